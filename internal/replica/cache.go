package replica

import (
	"bytes"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/archive"
)

const (
	cacheBytes  = 96 << 20
	cacheBlocks = 1024
	cacheLoads  = 4 // at once, however many followers are catching up

	// partSize is the most of a block that a follower is handed at a time, and
	// so the most that one who does not read can keep in memory.
	partSize = 256 << 10
)

// blockCache holds the blocks last applied or asked for, so that each is
// encoded once however many follow the chain.
type blockCache struct {
	archive *archive.Archive
	loads   chan struct{}

	mu     sync.Mutex
	blocks map[uint64]*cachedBlock
	order  []uint64 // their heights, the first to be evicted first
	bytes  int
}

type cachedBlock struct {
	whole    []byte
	gameOnly func() ([]byte, error)
}

func newBlockCache(a *archive.Archive) *blockCache {
	return &blockCache{archive: a, loads: make(chan struct{}, cacheLoads), blocks: map[uint64]*cachedBlock{}}
}

func (c *blockCache) add(height uint64, encoded []byte) *cachedBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b := c.blocks[height]; b != nil {
		return b
	}
	for len(c.order) >= cacheBlocks || len(c.order) > 0 && c.bytes > cacheBytes {
		c.bytes -= 2 * len(c.blocks[c.order[0]].whole)
		delete(c.blocks, c.order[0])
		c.order = c.order[1:]
	}
	b := &cachedBlock{encoded, sync.OnceValues(func() ([]byte, error) { return withoutUsers(encoded) })}
	c.blocks[height], c.order = b, append(c.order, height)
	c.bytes += 2 * len(encoded) // for both forms
	return b
}

func (c *blockCache) find(height uint64) *cachedBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.blocks[height]
}

func (c *blockCache) load(height uint64, gameOnly bool) ([]byte, error) {
	b := c.find(height)
	if b == nil {
		c.loads <- struct{}{}
		defer func() { <-c.loads }()
		encoded, err := c.archive.Block(height)
		if err != nil {
			return nil, err
		}
		b = c.add(height, encoded)
	}
	if gameOnly {
		return b.gameOnly()
	}
	return b.whole, nil
}

// part copies out the part of an encoded block that starts at an offset, and
// says how many bytes follow it.
func (c *blockCache) part(height uint64, gameOnly bool, offset int) (part []byte, rest uint32, err error) {
	encoded, err := c.load(height, gameOnly)
	if err != nil || len(encoded) <= partSize {
		return encoded, 0, err
	}
	end := min(offset+partSize, len(encoded))
	return bytes.Clone(encoded[offset:end]), uint32(len(encoded) - end), nil
}

func withoutUsers(encoded []byte) ([]byte, error) {
	b, err := chain.DecodeBlock(encoded)
	if err != nil {
		return nil, err
	}
	all := len(b.Entries)
	b.Entries = slices.DeleteFunc(b.Entries, func(e chain.Entry) bool { return !e.Move.Kind().Game() })
	if len(b.Entries) == all {
		return encoded, nil
	}
	return b.Encode(), nil
}
