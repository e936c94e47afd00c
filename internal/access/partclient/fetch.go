package partclient

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Fetcher downloads whole states. It keeps every part that it gets, so it asks
// for none twice, and its memory grows with the states that it is asked for. It
// is safe for concurrent use.
type Fetcher struct {
	Replicas []api.StatesClient
	// AtHand, if set, supplies parts that need not be downloaded. It is called
	// only once an index has arrived.
	AtHand func() Shelf

	got sync.Map // from parts.ID to []byte
}

// Fetch downloads the state with the given root, and returns its index. Part then gives each of its parts.
func (f *Fetcher) Fetch(ctx context.Context, root trace.StateRoot, patience Patience) (*parts.Index, error) {
	if err := f.download(ctx, []parts.ID{parts.IndexOf(root)}, patience); err != nil {
		return nil, fmt.Errorf("downloading the index of state %s: %w", root, err)
	}
	index, err := parts.DecodeIndex(root, f.Part(parts.IndexOf(root)))
	if err != nil {
		return nil, fmt.Errorf("reading the index of state %s: %w", root, err)
	}
	if f.AtHand != nil {
		atHand := f.AtHand()
		for _, id := range index.IDs() {
			if data := atHand(id); data != nil {
				f.got.Store(id, data)
			}
		}
	}
	if err := f.download(ctx, index.IDs(), patience); err != nil {
		return nil, fmt.Errorf("downloading state %s: %w", root, err)
	}
	return index, nil
}

func (f *Fetcher) download(ctx context.Context, ids []parts.ID, patience Patience) error {
	ids = slices.DeleteFunc(ids, func(id parts.ID) bool { return f.Part(id) != nil })
	return Download(ctx, f.Replicas, ids, patience, func(id parts.ID, data []byte) error {
		f.got.Store(id, data)
		return nil
	})
}

// Part returns a part that has been fetched, or nil.
func (f *Fetcher) Part(id parts.ID) []byte {
	value, _ := f.got.Load(id)
	data, _ := value.([]byte)
	return data
}
