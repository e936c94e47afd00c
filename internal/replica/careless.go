package replica

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The ledger takes a settlement that passes over an awaited seat, and a leader of an earlier release makes those.
// While one may lead, a slow honest seat has no veto. Only this alarm shows that.

// carelessAlarm is used only by the goroutine that applies the blocks.
type carelessAlarm struct {
	applied  *applied.Chain
	log      *slog.Logger
	blocks   prometheus.Counter
	loggedAt time.Time
}

// check follows each block. One that was made before this replica started is history, which may be from before the upgrade.
func (a *carelessAlarm) check(b *chain.Block) {
	const named, logInterval = 5, time.Minute
	if b.Outcome.Confirmed == nil || b.Time < a.applied.OpenedAt.UnixMilli() {
		return
	}
	var owners []chain.Key
	a.applied.Look(func(l *ledger.Ledger) { owners = l.PassedOver() })
	if len(owners) == 0 {
		return
	}
	a.blocks.Inc()
	if time.Since(a.loggedAt) >= logInterval {
		a.loggedAt = time.Now()
		a.log.Error("ALARM: the leader has settled an epoch without a seat that is awaited, so a slow honest validator could be outvoted; upgrade every replica",
			"height", b.Height, "seats", len(owners), "owners", owners[:min(len(owners), named)])
	}
}
