package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/pace"
)

// runner is one playing of a scenario: what all of its parts share.
//
// The parts have one lock between them, mu. A trigger must start its censors,
// faults and floods in the same step in which the director takes in the block
// that fires it, or an honest move could slip in between.
type runner struct {
	*stage
	ctx  context.Context
	stop context.CancelCauseFunc
	busy sync.WaitGroup // faults, floods and copies of disks

	paid     chan struct{} // closed once every epoch has been paid
	longPaid chan struct{} // closed a minute after that

	mu       sync.Mutex
	now      moment
	disputes []*dispute // of the epochs that have closed, from the first
	flow     *flow      // It takes their place on a continuous chain, and is nil on any other.
	notes    []string
	owed     uint64 // the sum of the debts

	leader              int    // the index of the last replica that was seen to lead
	firstTerm, lastTerm uint64 // in which one was; 0 until then
}

func newRun(ctx context.Context, s *stage) *runner {
	r := &runner{stage: s, paid: make(chan struct{}), longPaid: make(chan struct{})}
	s.clock = new(pace.Clock)
	if s.ByTicks {
		s.clock = pace.ByTicks(time.Duration(s.Chain.BlockTime))
	}
	if s.Chain.Continuous() {
		r.flow = &flow{due: map[duty]bool{}, shown: map[uint64]uint64{}, games: map[uint64]*dispute{}}
	}
	r.ctx, r.stop = context.WithCancelCause(ctx)
	s.onClose(func() { r.stop(errOver) })
	return r
}

func (r *runner) height() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.now.height
}

func (r *runner) leading() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leader
}

// fail ends the run, unless err is nil or the run has ended already.
func (r *runner) fail(err error) {
	if err != nil {
		r.stop(err)
	}
}

func (r *runner) present() moment { return moment{r.now.height, time.Now()} }

func (r *runner) note(format string, args ...any) {
	r.notes = append(r.notes, fmt.Sprintf(format, args...))
}

// lockOut keeps a second drill out of the directory, whose nodes' files it would replace.
func (r *runner) lockOut() error {
	dir, err := os.Open(r.out)
	if err != nil {
		return err
	}
	r.onClose(func() { dir.Close() })
	if errors.Is(syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return fmt.Errorf("another drill is running in %s; name another directory", r.out)
	}
	return nil
}

// isPaid reports whether one of the scenario's epochs has had its last payout. It is called with the lock held.
func (r *runner) isPaid(epoch uint64) bool {
	if r.flow != nil {
		return r.flow.loadIsPaid
	}
	return epoch <= uint64(len(r.disputes)) && r.disputes[epoch-1].settled > 0
}
