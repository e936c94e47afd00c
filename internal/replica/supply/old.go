package supply

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Blocks can be checked only from the state before them, and a replica cannot work one out. So it sets a recorded state
// aside now and then, and prunes its blocks only up to such a state. See journal/who-vouches.md.

const (
	// oldStatesKept is into how many periods the retention is cut. The first state that is recorded in each is kept.
	oldStatesKept = 16
	// Every askBlocks it asks the peers for the states that it missed, and every scrubBlocks it reads one of its own again.
	askBlocks, scrubBlocks = 32, 4096
)

// oldPlan is what decides which old states are kept, and how far blocks are pruned. It is pure.
type oldPlan struct {
	states   []partstore.OldState // These are held, oldest first. The genesis is among them while the first block is kept.
	keptFrom uint64               // The blocks before this have been let go of.
	span     uint64               // So many blocks are in the retention.
	recorded uint64               // This is the newest recorded epoch.
	// recordGap is the most epochs that lie between one recorded state and the next.
	recordGap uint64
}

func (s *Service) oldPlan() oldPlan {
	p := oldPlan{states: s.old.List(), keptFrom: s.Applied.Archive.KeptFrom()}
	s.Applied.Look(func(l *ledger.Ledger) {
		p.span, p.recorded = s.Applied.Retention.Span(l.Constants()), l.RecordedEpoch()
		p.recordGap = 2 * max(l.Constants().RecordEpochs, 1)
	})
	if p.keptFrom <= 1 {
		p.states = slices.Concat([]partstore.OldState{{Next: 1}}, p.states)
	}
	return p
}

// wants reports whether the blocks after a state are kept, and its period has no state yet.
func (p oldPlan) wants(candidate partstore.OldState) bool {
	period := p.span/oldStatesKept + 1
	samePeriod := func(held partstore.OldState) bool { return held.Next/period == candidate.Next/period }
	return candidate.Next >= p.keptFrom && !slices.ContainsFunc(p.states, samePeriod)
}

// firstToKeep goes back from the retention's first block to the one after a state. It does not if the states that should lie
// between are missing, as after the retention was shortened, since the disk would then have to hold far more than was planned.
func (p oldPlan) firstToKeep(first uint64) uint64 {
	nextEpoch := p.recorded
	for _, s := range slices.Backward(p.states) {
		if s.Next > first {
			nextEpoch = s.Epoch
		} else if first-s.Next <= p.span/4 || nextEpoch <= s.Epoch+p.recordGap {
			return s.Next
		}
	}
	return first
}

// FirstToKeep is for applied.Chain's HoldBack. A disk that is short of room keeps no block for the watchers' sake.
func (s *Service) FirstToKeep(first uint64) uint64 {
	if s.ShortOfRoom() {
		return first
	}
	return s.oldPlan().firstToKeep(first)
}

// keepOldStates returns when ctx ends. Nothing waits for it.
func (s *Service) keepOldStates(ctx context.Context) error {
	for tick, warned := 0, false; wait.For(ctx, s.BlockTime); {
		if !s.reads.HasPassed() { // Until then its ledger may be of a history that has been given up.
			continue
		}
		err := s.tendOldStates(ctx, tick)
		if err != nil && !warned && ctx.Err() == nil {
			s.Log.Warn("cannot keep an old state for new watchers, and will keep trying", "error", err)
		}
		if tick, warned = tick+1, err != nil; warned {
			wait.For(ctx, askBlocks*s.BlockTime)
		}
	}
	return nil
}

func (s *Service) tendOldStates(ctx context.Context, tick int) (err error) {
	plan := s.oldPlan()
	pruned := func(held partstore.OldState) bool { return held.Next < plan.keptFrom }
	unwanted := func(held partstore.OldState) bool { // A restore may have undone it.
		own, known := s.oldStateAfter(held.Epoch)
		return pruned(held) || held.Epoch > plan.recorded || known && own != held
	}
	if slices.ContainsFunc(s.old.List(), pruned) || tick%askBlocks == 0 && slices.ContainsFunc(s.old.List(), unwanted) {
		err = s.old.Remove(unwanted)
	}
	if s.ShortOfRoom() {
		return err
	}
	var unstored error
	for _, candidate := range s.candidates(ctx, tick%askBlocks == 0) {
		if s.oldPlan().wants(candidate) {
			unstored = errors.Join(unstored, s.old.Add(ctx, candidate, s.fetchOld))
		}
	}
	if unstored != nil {
		err = errors.Join(err, unstored, s.old.Remove(pruned))
	}
	held := s.old.List()
	for i, state := range held {
		if !s.old.Serves(state) || tick%scrubBlocks == 0 && tick/scrubBlocks%len(held) == i {
			err = errors.Join(err, s.old.Add(ctx, state, s.fetchOld))
		}
	}
	return err
}

// candidates lists the recorded state, after the peers' old ones if those are asked for. All are as its own ledger has them.
func (s *Service) candidates(ctx context.Context, askPeers bool) (states []partstore.OldState) {
	var epochs []uint64
	if askPeers {
		for answer := range s.askPeers(ctx) {
			for _, old := range answer.OldStates {
				epochs = append(epochs, old.Epoch)
			}
		}
	}
	if s.store.Whole() {
		epochs = append(epochs, lastRecorded(s.Applied.StatesToKeep()))
	}
	slices.Sort(epochs)
	for _, epoch := range slices.Compact(epochs) {
		if state, known := s.oldStateAfter(epoch); known && epoch > 0 {
			states = append(states, state)
		}
	}
	return states
}

// oldStateAfter reports false unless the ledger has recorded that epoch or a later one, and can still tell of the next.
func (s *Service) oldStateAfter(epoch uint64) (_ partstore.OldState, known bool) {
	var root chain.StateRoot
	s.Applied.Look(func(l *ledger.Ledger) {
		e, _ := l.Epoch(epoch)
		root, known = e.End, epoch <= l.RecordedEpoch()
	})
	if !known {
		return partstore.OldState{}, false
	}
	next, err := s.Applied.Epoch(epoch + 1)
	if root == (chain.StateRoot{}) { // The ledger has forgotten the epoch.
		root = next.Start
	}
	return partstore.OldState{Epoch: epoch, Next: next.OpenedAt, Root: root}, err == nil && root != chain.StateRoot{}
}

// fetchOld asks the peers one at a time. The downloader is left to what the seats are waiting for.
func (s *Service) fetchOld(ctx context.Context, id parts.ID) (packed []byte, err error) {
	if packed, ok := s.store.Get(id); ok {
		return packed, nil
	}
	for _, peer := range s.peers {
		asking, cancel := context.WithTimeout(ctx, PeerPatience)
		answer, err := peer.Part(asking, api.NewPartRequest(id))
		if cancel(); err == nil {
			return answer.Packed, nil
		}
	}
	return nil, partclient.ErrLacking
}

// describeOld is the old states that it serves, in the schema's form.
func (s *Service) describeOld() (states []*api.KeptState) {
	for _, old := range s.old.List() {
		if s.old.Serves(old) {
			states = append(states, &api.KeptState{Epoch: old.Epoch, Root: old.Root.String(), Recorded: true})
		}
	}
	return states
}
