package supply

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

const (
	// PeerPatience is how long the peers may be silent before they are asked afresh.
	PeerPatience = 2 * time.Second
	// bootPause spaces the calls to peers that may be about to start too.
	bootPause = 50 * time.Millisecond
	// lackPatience is how long a starting replica waits for parts that a majority of its peers lacks.
	lackPatience = time.Second
)

// keepStates keeps the store of Kestrel's states in step with the ledger, and tells the leader when one may be recorded.
// It has a goroutine for each job, and no block waits for any of them.
func (s *Service) keepStates(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	context.AfterFunc(ctx, s.loading.cancel)
	for _, task := range []func(context.Context){s.follow, s.prune, s.mend, s.save, s.poll} {
		tasks.Go(func() { task(ctx) })
	}
	// The gate stays shut meanwhile, or catchUp could give up on parts that the disk has.
	if err := s.loading.await(); err != nil && ctx.Err() == nil {
		return datadir.Unusable(err)
	}
	s.catchUp(ctx)
	<-ctx.Done()
	return nil
}

// update tells the store which states the ledger wants now, and returns them.
func (s *Service) update() []partstore.State {
	s.updating.Lock()
	defer s.updating.Unlock()
	// No barrier passes until catchUp has ended. So after one, the ledger knows all that a peer truly said.
	current := s.reads.HasPassed()
	states := s.Applied.StatesToKeep()
	s.Applied.Look(func(l *ledger.Ledger) {
		s.ownRolls.Store(l.Played().Rolling())
		if l.OldestKept() > 0 && current {
			s.first.drop()
		}
	})
	if ahead := s.ahead.Load(); !current && ahead != nil && lastRecorded(*ahead) > lastRecorded(states) {
		states = *ahead
	}
	s.store.Keep(states)
	return states
}

func (s *Service) follow(ctx context.Context) {
	s.Applied.AfterEachBlock(ctx, func() { s.update() })
}

// prune first passes a barrier. After a crash the ledger may be some blocks
// behind, and not yet know of a state that this replica has said that it holds.
func (s *Service) prune(ctx context.Context) {
	var pruned []partstore.State
	for wait.For(ctx, s.BlockTime) {
		if slices.Equal(s.update(), pruned) || s.reads.Barrier(ctx) != nil {
			continue
		}
		current := s.update()
		if done, err := s.store.Prune(ctx); done || err != nil {
			pruned = current
			if err != nil && ctx.Err() == nil {
				s.Log.Warn("cannot delete an old state", "error", err)
			}
		}
	}
}

// mend downloads from the peers whatever is lacking. The peers may be getting it too,
// as they are when a new state reaches the leader, and the download asks until they have.
func (s *Service) mend(ctx context.Context) {
	for wait.For(ctx, s.BlockTime/8) {
		if ids := s.store.Lacking(); len(ids) > 0 {
			s.fetch(ctx, ids)
		}
	}
}

// fetch downloads some parts into the store. It returns early once none of them is wanted any more, or some other part is.
func (s *Service) fetch(ctx context.Context, ids []parts.ID) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for wait.For(ctx, s.BlockTime/8) {
			if now := s.store.Lacking(); len(now) == 0 || !isSubset(now, ids) {
				return
			}
		}
	}()
	// It fails only when ctx ends.
	_ = s.Downloader.Parts(ctx, ids, func(id parts.ID, data []byte) error {
		_ = s.store.Put(id, data) // The part has been checked, so it is refused only if it is no longer lacking.
		return nil
	})
}

// save is the only job that writes parts to the disk, and nothing that a seat needs waits for it.
func (s *Service) save(ctx context.Context) {
	for ctx.Err() == nil {
		if err := s.store.Save(ctx); err != nil && ctx.Err() == nil {
			s.Log.Warn("cannot store a part of a state, and will try again", "error", err)
			wait.For(ctx, min(PeerPatience, 4*s.BlockTime))
			continue
		}
		select {
		case <-s.store.ToSave():
		case <-ctx.Done():
		}
	}
}

func isSubset(some, all []parts.ID) bool {
	known := make(map[parts.ID]bool, len(all))
	for _, id := range all {
		known[id] = true
	}
	return !slices.ContainsFunc(some, func(id parts.ID) bool { return !known[id] })
}

// catchUp lets the boot gate open once the recorded state is on the disk.
// This replica may have been one of the majority that held it, and cannot know
// from its own ledger, which may be old or empty. So it asks the peers.
//
// It gives up on parts that a majority of the peers lacks too. Only a validator
// can supply those, and waiting for one would keep it out of the ledger for nothing.
func (s *Service) catchUp(ctx context.Context) {
	defer s.member.Release()
	obtainable := func(id parts.ID) bool { return s.Downloader.Lacking(id) <= len(s.peers)/2 }
	for left, since := 0, time.Now(); len(s.peers) > 0 && ctx.Err() == nil; wait.For(ctx, bootPause) {
		if !s.learnFromPeers(ctx) {
			continue
		}
		switch lacking := s.store.Unsaved(); {
		case len(lacking) == 0:
			return
		case len(lacking) != left || slices.ContainsFunc(lacking, obtainable):
			if len(lacking) > left {
				s.Log.Info("fetching the recorded state from the peers", "parts", len(lacking))
			}
			left, since = len(lacking), time.Now()
		case time.Since(since) > lackPatience:
			s.Log.Warn("the peers lack parts of the recorded state too, so a validator must upload them", "parts", len(lacking))
			return
		}
	}
}

// learnFromPeers has the store keep the newest states that any of a majority of
// the peers keeps. It reports false if too few answer. The gate needs as many.
func (s *Service) learnFromPeers(ctx context.Context) bool {
	var newest []partstore.State
	heard := 0
	for answer := range s.askPeers(ctx) {
		var states []partstore.State
		for _, h := range answer.States {
			state := partstore.State{Epoch: h.Epoch, Recorded: h.Recorded}
			if state.Root.UnmarshalText([]byte(h.Root)) == nil {
				states = append(states, state)
			}
		}
		if lastRecorded(states) > lastRecorded(newest) {
			newest = states
		}
		heard++
		if heard > len(s.peers)/2 {
			s.ahead.Store(&newest)
			s.update()
			return true
		}
	}
	return false
}

func lastRecorded(states []partstore.State) (epoch uint64) {
	for _, state := range states {
		if state.Recorded {
			epoch = state.Epoch
		}
	}
	return epoch
}

// describe is what the store holds, in the schema's form.
func (s *Service) describe() (states []*api.KeptState) {
	for _, h := range s.store.Holdings() {
		states = append(states, &api.KeptState{Epoch: h.Epoch, Root: h.Root.String(), Recorded: h.Recorded, Lacking: uint32(len(h.Unsaved))})
	}
	return states
}

// askPeers yields the kept states of each peer that answers, as the answers come.
func (s *Service) askPeers(ctx context.Context) iter.Seq[*api.KeptStatesResponse] {
	return func(yield func(*api.KeptStatesResponse) bool) {
		ctx, cancel := context.WithTimeout(ctx, PeerPatience)
		defer cancel()
		answers := make(chan *api.KeptStatesResponse, len(s.peers))
		for _, peer := range s.peers {
			go func() {
				answer, _ := peer.KeptStates(ctx, &api.KeptStatesRequest{}) // consensus logs a peer that cannot be reached
				answers <- answer
			}()
		}
		for range s.peers {
			if answer := <-answers; answer != nil && !yield(answer) {
				return
			}
		}
	}
}

// HeldByMajority is the newest epoch whose state a majority of the replicas had
// on disk a moment ago, or 0. It is known only to the leader, and only until it is recorded.
func (s *Service) HeldByMajority() uint64 { return s.held.Load() }

func (s *Service) poll(ctx context.Context) {
	for wait.For(ctx, s.BlockTime/2) {
		held, answered := uint64(0), true
		view, _ := s.member.View()
		if states := s.update(); view.Leading && len(states) > 0 && states[len(states)-1].Epoch > lastRecorded(states) {
			held, answered = s.askWhoHolds(ctx)
		}
		s.member.SetFetching(view.Term, answered)
		s.held.Store(held)
	}
}

// askWhoHolds returns as soon as it has counted a majority for a state that is
// not yet recorded, so a peer that hangs delays nothing. It also says whether a majority answered at all.
func (s *Service) askWhoHolds(ctx context.Context) (held uint64, answered bool) {
	heard := [][]*api.KeptState{s.describe()}
	for answer := range s.askPeers(ctx) {
		heard = append(heard, answer.States)
		if newestHeld(heard, s.Replicas) > 0 {
			break
		}
	}
	return newestHeld(heard, s.Replicas), len(heard) > s.Replicas/2
}

// newestHeld is the newest state that the first replica lists as not yet
// recorded, and of which a majority of all the replicas lacks nothing. It is 0 if there is none.
func newestHeld(heard [][]*api.KeptState, replicas int) uint64 {
	for _, state := range slices.Backward(heard[0]) {
		holders := 0
		for _, states := range heard {
			if slices.ContainsFunc(states, func(h *api.KeptState) bool { return h.Root == state.Root && h.Lacking == 0 }) {
				holders++
			}
		}
		if !state.Recorded && holders > replicas/2 {
			return state.Epoch
		}
	}
	return 0
}
