package validator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// An older state is tried too, soon after a majority of the replicas has said that it
// lacks this one. Replicas that say nothing are given much longer, since a validator
// that cannot reach a majority could not replay or move either.
const lackingPatience, silentPatience = 200 * time.Millisecond, 10 * time.Second

// fetcher downloads states for one recovery. It asks for no part twice, and for
// none that an older state at hand shares. It is safe for concurrent use.
type fetcher struct {
	replicas []api.StatesClient
	atHand   func() partclient.Source
	gotInbox func(epoch uint64) // is told when a replay has downloaded one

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

// fetchRecorded is fetch, once the ledger has recorded the state. Until then other
// seats decide which of its parts the replicas have. By uploading all but one, they
// could make it download a whole state for nothing before it turned to an older one.
func (f *fetcher) fetchRecorded(ctx context.Context, root chain.Hash, stuck func(error)) (*machine.State, error) {
	if err := partclient.AwaitRecord(ctx, f.replicas, root, silentPatience, stuck); err != nil {
		return nil, err
	}
	return f.fetch(ctx, root, stuck)
}

// fetch returns the state with the given root. It keeps asking until ctx ends,
// and calls stuck if the replicas do not seem to have it.
func (f *fetcher) fetch(ctx context.Context, root chain.Hash, stuck func(error)) (*machine.State, error) {
	patience := partclient.Patience{Lacking: lackingPatience, Silent: silentPatience, Stuck: stuck}
	if err := f.download(ctx, []parts.ID{parts.IndexOf(root)}, patience); err != nil {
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
	if err := f.download(ctx, index.IDs(), patience); err != nil {
		return nil, err
	}
	return machine.Assemble(index, f.part)
}

func (f *fetcher) download(ctx context.Context, ids []parts.ID, patience partclient.Patience) error {
	ids = slices.DeleteFunc(ids, func(id parts.ID) bool { return f.part(id) != nil })
	return partclient.Download(ctx, f.replicas, ids, patience, func(id parts.ID, data []byte) error {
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
