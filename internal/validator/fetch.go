package validator

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// An older state is tried too, soon after a majority of the replicas has said that it
// lacks this one. Replicas that say nothing are given much longer, since a validator
// that cannot reach a majority could not replay or move either.
const lackingPatience, silentPatience = 200 * time.Millisecond, 10 * time.Second

// fetcher downloads states for one recovery, which needs at most maxStateAge + 1.
// It asks for no part that an older state at hand shares.
type fetcher struct {
	partclient.Fetcher
	gotInbox func(epoch uint64) // is called when a replay has downloaded an epoch's inbox
}

func (v *Validator) newFetcher() *fetcher {
	atHand := sync.OnceValue(func() partclient.Shelf {
		states := v.store.states()
		if len(states) == 0 {
			states = v.store.disk.newest(diskHeadStart)
		}
		return partsOf(states)
	})
	return &fetcher{Fetcher: partclient.Fetcher{Replicas: v.States, AtHand: atHand}}
}

// fetchRecorded is fetch, once the ledger has recorded the state. Until then other
// seats decide which of its parts the replicas have. By uploading all but one, they
// could make it download a whole state for nothing before it turned to an older one.
func (f *fetcher) fetchRecorded(ctx context.Context, root chain.StateRoot, stuck func(error)) (*machine.State, error) {
	if err := partclient.AwaitRecord(ctx, f.Replicas, root, silentPatience, stuck); err != nil {
		return nil, err
	}
	return f.fetch(ctx, root, stuck)
}

// fetch returns the state with the given root. It keeps asking until ctx ends,
// and calls stuck if the replicas do not seem to have it.
func (f *fetcher) fetch(ctx context.Context, root chain.StateRoot, stuck func(error)) (*machine.State, error) {
	index, err := f.Fetch(ctx, root, partclient.Patience{Lacking: lackingPatience, Silent: silentPatience, Stuck: stuck})
	if err != nil {
		return nil, err
	}
	return machine.Assemble(index, f.Part)
}

// partsOf gives the index and the parts of each of some states.
func partsOf(states []*machine.State) partclient.Shelf {
	encoders := map[parts.ID]func() []byte{}
	for _, state := range states {
		index := state.Index()
		encoders[parts.IndexOf(state.Root())] = index.Encode
		for _, e := range index.Entries {
			encoders[e.ID()] = func() []byte { return state.Part(e.Place) }
		}
	}
	return func(id parts.ID) []byte {
		if encode, ok := encoders[id]; ok {
			return encode()
		}
		return nil
	}
}
