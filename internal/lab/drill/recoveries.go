package drill

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// recoveries measures how the honest validators come back from their faults.
// The run's lock guards its fields.
type recoveries struct {
	*run
	all      []*recovery
	replayed uint32 // epochs, the most in one recovery
}

// start begins to time the return of a validator. It is called with the lock held.
func (rs *recoveries) start(epoch uint64, who string) {
	var duties []duty
	for _, p := range rs.disputes {
		duties = append(duties, p.duties()...)
	}
	rs.all = append(rs.all, newRecovery(epoch, who, rs.present(), duties))
}

// watchReplays notes the most epochs that an honest validator says it has
// replayed in one recovery. It keeps asking, since a fault may kill the
// validator, and with it the count, before the run ends.
func (rs *recoveries) watchReplays(v *victim) error {
	watcher := client.DialWatcher(v.API)
	defer watcher.Close()
	for wait.For(rs.ctx, pollTime) {
		ctx, cancel := context.WithTimeout(rs.ctx, 5*time.Second)
		status, _ := watcher.Status(ctx) // one that is down has replayed nothing more
		cancel()
		rs.mu.Lock()
		rs.replayed = max(rs.replayed, status.GetReplayedEpochs())
		rs.mu.Unlock()
	}
	return nil
}

// discharge credits the recoveries with what a block did for an epoch.
func (rs *recoveries) discharge(p *dispute, b *chain.Block) {
	for _, r := range rs.all {
		if r.open == 0 {
			continue
		}
		for _, done := range dutiesDone(&b.Outcome) {
			r.discharge(done, rs.now)
		}
		if p.claimed() {
			r.discharge(claimDuty(p.Epoch), rs.now)
		}
		if p.confirmed == b.Height {
			r.waive(p.Epoch, rs.now)
		}
	}
}

// answered is called with the duties that a leader has had on offer, and since when.
func (rs *recoveries) answered(waited map[duty]moment) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, r := range rs.all {
		for duty, since := range waited {
			r.discharge(duty, since)
		}
	}
}
