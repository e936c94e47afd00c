package drill

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// moment is a time, and the height of the newest block at that time.
type moment struct {
	height uint64
	time   time.Time
}

// recovery times an honest validator's return: from its restart until every move then due was committed.
type recovery struct {
	epoch uint64
	who   string
	after []scenario.Action // the faults that had it down
	due   int
	owed  map[duty]bool

	from, until moment // The second is the last block that discharged a duty.
	// busy counts the blocks that took some of the moves and were no ticks. The validator
	// was back by then, and could do no more.
	busy uint64
}

func newRecovery(epoch uint64, who string, from moment, duties []duty) *recovery {
	r := &recovery{epoch: epoch, who: who, from: from, until: from, due: len(duties), owed: map[duty]bool{}}
	for _, d := range duties {
		r.owed[d] = true
	}
	return r
}

// follow takes the duties that a block discharged.
func (r *recovery) follow(done []duty, tick bool, at moment) {
	before := len(r.owed)
	for _, d := range done {
		delete(r.owed, d)
	}
	if len(r.owed) == before {
		return
	}
	r.until = at
	if !tick && len(r.owed) > 0 {
		r.busy++
	}
}

// waive closes the duties of an epoch's game, once it is decided without them.
func (r *recovery) waive(epoch uint64, at moment) {
	before := len(r.owed)
	maps.DeleteFunc(r.owed, func(d duty, _ bool) bool { return d.node.Epoch == epoch && d.inGame() })
	if len(r.owed) < before {
		r.until = at
	}
}

// took is how many blocks the validator missed, and how long it was until its last move
// was committed. A duty that is still owed counts until now.
func (r *recovery) took(now moment) (blocks uint64, elapsed time.Duration) {
	end := r.until
	if len(r.owed) > 0 {
		end = now
	}
	blocks = end.height - r.from.height
	return blocks - min(blocks, 1+r.busy), end.time.Sub(r.from.time)
}

// recoveries measures how the honest validators come back from their faults.
// The run's lock guards its fields.
type recoveries struct {
	*runner
	all      []*recovery
	replayed uint32 // epochs, the most in one recovery
}

// start begins to time the return of a validator. It is called with the lock held.
func (rs *recoveries) start(epoch uint64, who string, after []scenario.Action) {
	var duties []duty
	if rs.flow != nil {
		duties = slices.Collect(maps.Keys(rs.flow.due))
	}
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
