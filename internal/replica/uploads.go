package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// upload is a part that a seat has supplied, on its way to the store.
type upload struct {
	id   parts.ID
	data []byte
}

// The queue of uploads holds two lanes of parts. Several are stored at once, since each must be packed.
const uploadsQueued, uploadWriters = 128, 4

// uploads takes the parts that seats supply. The seats' loop calls it, so it never waits. It implements hearing.Parts.
type uploads struct{ replica *Replica }

func (u uploads) Lacking() []parts.ID { return u.replica.kept.store.Lacking() }

// Put drops a part if the store has fallen behind. It will be asked for again.
func (u uploads) Put(id parts.ID, data []byte) (kept bool, err error) {
	if err := id.Check(data, batchhash.Root); err != nil {
		return false, fmt.Errorf("checking %v: %w", id, err)
	}
	select {
	case u.replica.uploads <- upload{id, bytes.Clone(data)}:
		return true, nil
	default:
		return false, nil
	}
}

func (r *Replica) storeUploads(ctx context.Context) error {
	for {
		select {
		case u := <-r.uploads:
			if err := r.kept.store.Put(u.id, u.data); err != nil && !errors.Is(err, partstore.ErrNotLacking) {
				r.log.Warn("cannot store a part of a state", "error", err)
			}
		case <-ctx.Done():
			return nil
		}
	}
}
