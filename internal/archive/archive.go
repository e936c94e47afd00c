// Package archive is a replica's committed blocks on disk, with the indexes
// that its queries need and a snapshot of the ledger.
//
// The blocks are the truth. The indexes are written in the same batch as each
// block, and the snapshot only saves replaying the blocks before it. Writes
// are not synced as they happen: until Sync returns, the consensus log is what
// keeps a block safe, and a crash leaves the archive at some earlier block.
//
// An archive is safe for concurrent use, with one writer of blocks and one of snapshots.
package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/consensus"
	"github.com/kestrel-bridge/kestrel/internal/wire"
)

// A key is one of these bytes, then big-endian numbers or an id.
const (
	keyAccount = 'a' // account, epoch, number: the id of a withdrawal that it sent
	keyBlock   = 'b' // height: the encoded block
	keyChain   = 'c' // the chain's id
	keyHeight  = 'h' // the height of the last block
	keyInbox   = 'i' // epoch, count of messages so far: one block's messages
	keyMark    = 'k' // the Mark
	keyMove    = 'm' // id: the height of a user move, and the rest of a Withdrawal
	keyPage    = 'p' // epoch, page: the height that paid it, and its statuses
	keyTime    = 't' // height: the block's time
)

func key(kind byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 1+8*len(numbers)), kind)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

// ErrOtherChain reports an archive that was started from another genesis.
var ErrOtherChain = errors.New("the blocks on disk belong to another chain")

// Mark is where the ledger stands: its height, and that block's place in the
// consensus log. The archive may hold later blocks, fetched from a peer.
type Mark struct {
	Height uint64
	consensus.Position
}

// Archive is an open archive.
type Archive struct {
	chain  chain.ID
	fs     vfs.FS
	dir    string
	db     *pebble.DB
	height atomic.Uint64
}

// Open opens the archive in dir, or creates it.
func Open(fs vfs.FS, dir string, id chain.ID, log *slog.Logger) (*Archive, error) {
	options := &pebble.Options{
		FS: fs, Logger: pebbleLog{log}, FormatMajorVersion: pebble.FormatNewest,
		CacheSize: 64 << 20,
		// A block that fills half a memtable would make its writer wait for the disk.
		MemTableSize: 48 << 20, MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold: 64,
	}
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression } // it is mostly hashes
	}
	db, err := pebble.Open(fs.PathJoin(dir, "blocks"), options)
	if err != nil {
		return nil, err
	}
	a := &Archive{chain: id, fs: fs, dir: dir, db: db}
	if err := a.load(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return a, nil
}

func (a *Archive) load() error {
	id, err := a.get(key(keyChain))
	switch {
	case err != nil:
		return err
	case id == nil:
		return a.db.Set(key(keyChain), a.chain[:], pebble.Sync)
	case !bytes.Equal(id, a.chain[:]):
		return ErrOtherChain
	}
	height, err := a.get(key(keyHeight))
	a.height.Store(wire.NewReader(height).U64())
	return err
}

// Close closes the archive, which nothing may be using.
func (a *Archive) Close() error { return a.db.Close() }

// get returns a copy of a value, which is nil if there is none.
func (a *Archive) get(key []byte) ([]byte, error) {
	value, closer, err := a.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil //nolint:nilnil // no stored value is empty
	} else if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// Height is the height of the last block. None before it is missing.
func (a *Archive) Height() uint64 { return a.height.Load() }

// Append stores the next block, given in both its forms. A block that is
// stored already is left as it is.
func (a *Archive) Append(b *chain.Block, encoded []byte) error {
	switch height := a.Height(); {
	case b.Height <= height:
		return nil
	case b.Height > height+1:
		return fmt.Errorf("block %d does not follow block %d", b.Height, height)
	}
	batch := a.db.NewBatchWithSize(len(encoded) + 256*len(b.Entries) + 4096)
	defer batch.Close()
	put := func(key, value []byte) { _ = batch.Set(key, value, nil) } // only an indexed batch can fail
	put(key(keyBlock, b.Height), encoded)
	put(key(keyHeight), binary.LittleEndian.AppendUint64(nil, b.Height))
	index(a.chain, b, put)
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	a.height.Store(b.Height)
	return nil
}

// Block reads a stored block, encoded.
func (a *Archive) Block(height uint64) ([]byte, error) {
	encoded, err := a.get(key(keyBlock, height))
	if err == nil && encoded == nil {
		err = fmt.Errorf("block %d is not in the archive", height)
	}
	return encoded, err
}

// SetMark records where the ledger stands, which must be at a stored block.
func (a *Archive) SetMark(m Mark) error {
	var w wire.Writer
	w.U64(m.Height)
	w.U64(m.Term)
	w.U64(m.Index)
	return a.db.Set(key(keyMark), w, pebble.NoSync)
}

// Mark is what SetMark recorded last, or zero.
func (a *Archive) Mark() (Mark, error) {
	value, err := a.get(key(keyMark))
	r := wire.NewReader(value)
	return Mark{r.U64(), consensus.Position{Term: r.U64(), Index: r.U64()}}, err
}

// Sync makes everything that was written before it survive a power cut.
func (a *Archive) Sync() error { return a.db.LogData(nil, pebble.Sync) }

type pebbleLog struct{ log *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return: Pebble calls it when the disk has failed a write.
func (l pebbleLog) Fatalf(format string, args ...any) {
	panic("the archive cannot be written: " + fmt.Sprintf(format, args...))
}
