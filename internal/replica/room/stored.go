package room

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// storeBuckets recalls the buckets from their file, and then keeps that up to date until ctx ends.
// So they outlive a restart of every replica at once. Nothing waits for the file, and losing it only refills them.
func (g *Guard) storeBuckets(ctx context.Context) {
	path := filepath.Join(g.Dir, datadir.Ration)
	stored, err := g.readBuckets(path)
	if err == nil {
		next := g.Height() + 1
		g.mergeBuckets(stored.notAfter(next), next)
	} else if !errors.Is(err, fs.ErrNotExist) {
		g.Log.Warn("cannot read how much of the disks' ration was used; only the peers can tell", "error", err)
	}
	for failing := false; wait.For(ctx, every); {
		now := g.bucketsNow()
		if now == stored {
			continue
		}
		data, _ := binary.Append(nil, binary.LittleEndian, now) // Its size is fixed.
		err := storage.Write(storage.Forgiving{FS: g.Disk}, path, data)
		if err == nil {
			stored = now
		} else if !failing {
			g.Log.Warn("cannot store how much of the disks' ration is used, so a restart of every replica would refill it", "error", err)
		}
		failing = err != nil
	}
}

func (g *Guard) readBuckets(path string) (b buckets, err error) {
	data, err := storage.Read(g.Disk, path)
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, &b)
	}
	return b, err
}

// notAfter moves the buckets back to a height, with all that they lack. A crash or a restore can leave the file ahead of the blocks.
func (b buckets) notAfter(height uint64) buckets {
	ahead := b.Height - min(b.Height, height)
	return buckets{b.Height - ahead, b.FreeFullAt - float64(ahead), b.PaidFullAt - float64(ahead)}
}
