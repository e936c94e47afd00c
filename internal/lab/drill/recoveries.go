package drill

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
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
func (rs *recoveries) start(epoch uint64, who string, after []scenario.Action) {
	var duties []duty
	for _, p := range rs.disputes {
		duties = append(duties, p.duties()...)
	}
	r := newRecovery(epoch, who, rs.present(), duties)
	r.after = after
	rs.all = append(rs.all, r)
}

// watchReplays notes the most epochs that an honest validator says it has
// replayed in one recovery. It keeps asking, since a fault may kill the
// validator, and with it the count, before the run ends.
func (rs *recoveries) watchReplays(v *victim) error {
	watcher := client.DialWatcher(v.URL())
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
	done := dutiesDone(&b.Outcome)
	if p.claimed() {
		done = append(done, claimDuty(p.Epoch))
	}
	for _, r := range rs.all {
		r.follow(done, b.Tick, rs.now)
		if p.confirmed == b.Height {
			r.waive(p.Epoch, rs.now)
		}
	}
}
