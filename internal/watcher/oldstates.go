package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
)

// The replicas keep a state from before their oldest block, and some later ones. A watcher that has no state of its own
// to go on from executes the chain from one of those.

var (
	errNoOldState  = errors.New("the replicas keep no state to go on from")
	errNoneAnswers = errors.New("no replica says which states it keeps")
)

// keptByReplicas has the answer of each replica that says in time what it keeps.
func (p past) keptByReplicas(ctx context.Context) []*api.KeptStatesResponse {
	ctx, cancel := context.WithTimeout(ctx, feedPatience)
	defer cancel()
	replicas := p.ledger.Parts()
	answers := make([]*api.KeptStatesResponse, len(replicas))
	var asking sync.WaitGroup
	for i, replica := range replicas {
		asking.Go(func() { answers[i], _ = replica.KeptStates(ctx, &api.KeptStatesRequest{}) }) // It is nil after an error.
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(a *api.KeptStatesResponse) bool { return a == nil })
}

// mayBeKept reports whether some replica keeps an epoch's blocks, or one that does not answer may.
func (p past) mayBeKept(ctx context.Context, epoch uint64) bool {
	oldest, olderElsewhere := uint64(math.MaxUint64), true
	for _, kept := range p.keptByReplicas(ctx) {
		if kept.FirstEpoch < oldest || kept.FirstEpoch == oldest && !kept.OlderElsewhere {
			oldest, olderElsewhere = kept.FirstEpoch, kept.OlderElsewhere
		}
	}
	return oldest <= epoch || olderElsewhere
}

// oldState names the state after an epoch.
type oldState struct {
	epoch uint64
	root  chain.StateRoot
}

// oldStates lists those that any replica keeps, oldest first.
func (p past) oldStates(ctx context.Context) (states []oldState, _ error) {
	answers := p.keptByReplicas(ctx)
	if len(answers) == 0 {
		return nil, errNoneAnswers
	}
	for _, kept := range answers {
		for _, said := range kept.OldStates {
			s := oldState{epoch: said.Epoch}
			if s.root.UnmarshalText([]byte(said.Root)) == nil && !slices.Contains(states, s) {
				states = append(states, s)
			}
		}
	}
	slices.SortFunc(states, func(a, b oldState) int { return cmp.Compare(a.epoch, b.epoch) })
	return states, nil
}

// oldestBetween returns a cursor at the oldest state that lies between two epochs, and from which the ledger went on.
func (p past) oldestBetween(ctx context.Context, after, before uint64) (audit.Cursor, error) {
	states, err := p.oldStates(ctx)
	if err != nil {
		return audit.Cursor{}, err
	}
	return p.fetchFirstOf(ctx, slices.DeleteFunc(states, func(s oldState) bool { return s.epoch <= after || s.epoch >= before }))
}

// fetchFirstOf downloads the first of some states from which the ledger began an epoch that it still keeps.
func (p past) fetchFirstOf(ctx context.Context, states []oldState) (audit.Cursor, error) {
	for _, s := range states {
		next, err := p.ledger.Epoch(ctx, s.epoch+1)
		switch {
		case errors.Is(err, client.ErrPruned), errors.Is(err, client.ErrUnheard):
		case err != nil:
			return audit.Cursor{}, fmt.Errorf("looking up epoch %d: %w", s.epoch+1, err)
		case next.Epoch.GetStart() == s.root.String():
			return p.fetch(ctx, s)
		}
	}
	return audit.Cursor{}, errNoOldState
}

// fetch gives up once no replica lists the state, since a download would wait for ever.
func (p past) fetch(ctx context.Context, s oldState) (audit.Cursor, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for wait.For(ctx, p.longestSilence()) {
			if states, _ := p.oldStates(ctx); !slices.Contains(states, s) {
				return
			}
		}
	}()
	state, err := p.downloadState(ctx, s.root)
	return audit.Cursor{Epoch: s.epoch, End: state}, err
}
