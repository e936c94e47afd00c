package validator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/machine"
	"github.com/kestrel-bridge/kestrel/internal/partclient"
	"github.com/kestrel-bridge/kestrel/internal/parts"
)

// fetchPatience is how long replicas that say nothing are waited for, before an
// older state is tried too. It is long, since a validator that cannot reach a
// majority cannot replay or move either.
const fetchPatience = 10 * time.Second

// fetcher downloads states for one recovery. It asks for no part twice, and for
// none that an older state at hand shares. It is safe for concurrent use.
type fetcher struct {
	replicas []api.StatesClient
	atHand   func() partclient.Source

	mu  sync.Mutex
	got map[parts.ID][]byte // at most the parts of keptBack + 1 states
}

func (v *Validator) newFetcher() *fetcher {
	return &fetcher{replicas: v.States, got: map[parts.ID][]byte{}, atHand: sync.OnceValue(func() partclient.Source {
		states := v.store.states()
		if len(states) == 0 {
			states = v.store.disk.newest(diskHeadStart)
		}
		return partsOf(states)
	})}
}

// fetch returns the state with the given root.
func (f *fetcher) fetch(ctx context.Context, root chain.Hash) (*machine.State, error) {
	if err := f.download(ctx, []parts.ID{parts.IndexOf(root)}); err != nil {
		return nil, err
	}
	index, err := parts.DecodeIndex(root, f.part(parts.IndexOf(root)))
	if err != nil {
		return nil, err
	}
	atHand := f.atHand()
	for _, id := range index.IDs() {
		if data := atHand(id); data != nil {
			f.keep(id, data)
		}
	}
	if err := f.download(ctx, index.IDs()); err != nil {
		return nil, err
	}
	return machine.Assemble(index, f.part)
}

func (f *fetcher) download(ctx context.Context, ids []parts.ID) error {
	ids = slices.DeleteFunc(ids, func(id parts.ID) bool { return f.part(id) != nil })
	return partclient.Download(ctx, f.replicas, ids, fetchPatience, func(id parts.ID, data []byte) error {
		f.keep(id, data)
		return nil
	})
}

func (f *fetcher) part(id parts.ID) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.got[id]
}

func (f *fetcher) keep(id parts.ID, data []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.got[id] = data
}

// partsOf gives the index and the parts of each of some states.
func partsOf(states []*machine.State) partclient.Source {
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
