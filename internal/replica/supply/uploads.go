package supply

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

// partsPerRound spreads an upload over several blocks, on a chain that has one every minute. Every replica hashes, packs and
// syncs the same parts at the same moment. A whole state at once would leave no majority free to commit a block promptly.
const partsPerRound = 48

// Lacking implements hearing.Parts. The seats' loop calls it as it deals turns, so it never waits.
func (s *Service) Lacking() []parts.ID {
	ids := s.store.Lacking()
	if s.rolls() {
		return ids[:min(len(ids), partsPerRound)]
	}
	return ids
}

// Put implements hearing.Parts, and never waits. It drops a part if the store has fallen behind. It will be asked for again.
func (s *Service) Put(id parts.ID, data []byte) (kept bool, err error) {
	if err := id.Check(data, batchhash.Root); err != nil {
		return false, fmt.Errorf("checking %v: %w", id, err)
	}
	select {
	case s.uploads <- upload{id, bytes.Clone(data)}:
		return true, nil
	default:
		return false, nil
	}
}

func (s *Service) storeUploads(ctx context.Context) error {
	for {
		select {
		case u := <-s.uploads:
			if err := s.store.Put(u.id, u.data); err != nil && !errors.Is(err, partstore.ErrNotLacking) {
				s.Log.Warn("cannot store a part of a state", "error", err)
			}
		case <-ctx.Done():
			return nil
		}
	}
}
