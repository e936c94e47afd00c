package validator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const stopPatience = 2 * time.Second

// store holds the states that are in use, by the epoch that they end, and
// copies them to the disk on a goroutine of its own. No method waits for the
// disk, so a slow or full one costs nothing until the next crash.
type store struct {
	disk  disk
	log   *slog.Logger
	dirty chan struct{}

	mu       sync.Mutex
	held     map[uint64]*stored
	position *position // nil until the ledger has been heard
}

type stored struct {
	state *machine.State
	saved bool
}

func newStore(d disk, log *slog.Logger) *store {
	return &store{disk: d, log: log, dirty: make(chan struct{}, 1), held: map[uint64]*stored{}}
}

// put keeps a state, which nobody may change any more.
func (s *store) put(epoch uint64, state *machine.State, saved bool) {
	s.update(func() { s.held[epoch] = &stored{state, saved} })
}

// get is the state held for an epoch. The caller must check its root.
func (s *store) get(epoch uint64) (*machine.State, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if held, ok := s.held[epoch]; ok {
		return held.state, true
	}
	return nil, false
}

// states lists those that are held.
func (s *store) states() (all []*machine.State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, held := range s.held {
		all = append(all, held.state)
	}
	return all
}

// epochs lists those whose states are held, in order.
func (s *store) epochs() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.held))
}

// moveTo lets go of what the ledger has left behind.
func (s *store) moveTo(p position) { s.update(func() { s.position = &p }) }

func (s *store) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	if s.position != nil {
		// Unpaid pages are held apart, so memory need not keep their states.
		p := position{confirmed: s.position.confirmed}
		for _, epoch := range p.obsoleteStates(slices.Sorted(maps.Keys(s.held))) {
			if epoch <= p.confirmed {
				delete(s.held, epoch)
			}
		}
	}
	select {
	case s.dirty <- struct{}{}:
	default:
	}
}

// start keeps the disk up to date until stop is called, which waits only
// briefly for a write that has begun.
func (s *store) start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.run(ctx)
	}()
	return func() {
		cancel()
		select {
		case <-stopped:
		case <-time.After(stopPatience):
		}
	}
}

// run tries whatever failed again at the next change.
func (s *store) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.dirty:
		}
		s.prune() // first too, in case the disk is full
		for _, epoch := range s.epochs() {
			s.save(epoch)
		}
		s.prune()
	}
}

func (s *store) save(epoch uint64) {
	s.mu.Lock()
	held := s.held[epoch]
	s.mu.Unlock()
	if held == nil || held.saved {
		return
	}
	if err := s.disk.save(epoch, held.state); err != nil {
		s.log.Warn("cannot save a state; a restart will be slower", "epoch", epoch, "error", err)
		return
	}
	held.saved = true
}

func (s *store) prune() {
	s.mu.Lock()
	p := s.position
	s.mu.Unlock()
	if p == nil {
		return
	}
	if err := s.disk.prune(*p); err != nil {
		s.log.Warn("cannot prune the data directory", "error", err)
	}
}
