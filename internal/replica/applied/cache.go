package applied

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
)

const (
	cacheBytes  = 96 << 20 // for applied blocks, and as much again for loaded ones
	cacheBlocks = 1024     // likewise
	cacheLoads  = 4        // at once, however many clients are catching up

	// PieceSize is the most of a block that a client is handed at a time, and
	// so the most that one who does not read can keep in memory.
	PieceSize = 64 << 10
)

// BlockCache holds the blocks last applied and the blocks last read from the
// archive, so that each is encoded once however many follow the chain. It keeps
// the two apart, so that readers of old blocks cannot evict the new ones that
// providers are waiting for. It is safe for concurrent use.
type BlockCache struct {
	archive         *archive.Archive
	loads           chan struct{}
	applied, loaded *cachedBlocks
}

// cachedBlocks holds the blocks last added to it, within cacheBlocks and cacheBytes.
type cachedBlocks struct {
	mu     sync.Mutex
	blocks *simplelru.LRU[uint64, *cachedBlock]
	bytes  int
}

type cachedBlock struct {
	whole    []byte
	gameOnly func() ([]byte, error)
}

// Form says how much of a block is encoded.
type Form int

// The forms of a block.
const (
	Whole    Form = iota
	GameOnly      // without the entries
)

func newCachedBlock(encoded []byte) *cachedBlock {
	return &cachedBlock{whole: encoded, gameOnly: sync.OnceValues(func() ([]byte, error) { return withoutEntries(encoded) })}
}

// size allows for the block's other form, which is made when it is first asked for.
func (b *cachedBlock) size() int { return 2 * len(b.whole) }

func newBlockCache(a *archive.Archive) *BlockCache {
	return &BlockCache{archive: a, loads: make(chan struct{}, cacheLoads), applied: newCachedBlocks(), loaded: newCachedBlocks()}
}

func newCachedBlocks() *cachedBlocks {
	c := new(cachedBlocks)
	c.blocks, _ = simplelru.NewLRU(cacheBlocks, func(_ uint64, b *cachedBlock) { c.bytes -= b.size() }) // only a size below 1 is refused
	return c
}

func (c *cachedBlocks) add(height uint64, encoded []byte) *cachedBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b, ok := c.blocks.Peek(height); ok {
		return b
	}
	for c.bytes > cacheBytes {
		c.blocks.RemoveOldest()
	}
	b := newCachedBlock(encoded)
	c.blocks.Add(height, b)
	c.bytes += b.size()
	return b
}

func (c *cachedBlocks) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks.Purge()
}

// find does not count as a use, or a reader could choose which blocks stay.
func (c *cachedBlocks) find(height uint64) *cachedBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, _ := c.blocks.Peek(height)
	return b
}

func (c *BlockCache) find(height uint64) *cachedBlock {
	return cmp.Or(c.applied.find(height), c.loaded.find(height))
}

func (c *BlockCache) load(height uint64, f Form) ([]byte, error) {
	b := c.find(height)
	if b == nil {
		c.loads <- struct{}{}
		defer func() { <-c.loads }()
		stored, err := c.archive.Read(height)
		if err != nil {
			return nil, err
		}
		b = c.loaded.add(height, stored.Encoded)
	}
	if f == GameOnly {
		return b.gameOnly()
	}
	return b.whole, nil
}

// Piece copies out the piece of an encoded block that starts at an offset, and
// says how many bytes follow it.
func (c *BlockCache) Piece(height uint64, f Form, offset int) (piece []byte, rest uint32, err error) {
	encoded, err := c.load(height, f)
	if err != nil || len(encoded) <= PieceSize {
		return encoded, 0, err
	}
	end := min(offset+PieceSize, len(encoded))
	return bytes.Clone(encoded[offset:end]), uint32(len(encoded) - end), nil
}

func withoutEntries(encoded []byte) ([]byte, error) {
	b, err := chain.DecodeBlock(encoded)
	if err != nil {
		return nil, err
	}
	b.Entries = nil
	return b.Encode(), nil
}
