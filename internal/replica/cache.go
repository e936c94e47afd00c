package replica

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
)

const (
	cacheBytes  = 96 << 20 // on each shelf
	cacheBlocks = 1024     // likewise
	cacheLoads  = 4        // at once, however many followers are catching up

	// partSize is the most of a block that a follower is handed at a time, and
	// so the most that one who does not read can keep in memory.
	partSize = 256 << 10
)

// blockCache holds the blocks last applied or asked for, so that each is
// encoded once however many follow the chain. The two are shelved apart, so that
// those who read old blocks cannot make a validator wait behind them for a new one.
type blockCache struct {
	archive         *archive.Archive
	loads           chan struct{}
	applied, loaded shelf
}

// shelf holds the blocks last added to it.
type shelf struct {
	mu     sync.Mutex
	blocks map[uint64]*cachedBlock
	order  []uint64 // their heights, the first to be evicted first
	bytes  int
}

type cachedBlock struct {
	whole              []byte
	gameOnly, forSeats func() ([]byte, error)
}

// form says how much of a block is encoded.
type form int

const (
	whole    form = iota
	gameOnly      // without the entries
	forSeats      // and with one payout for each page; see door.Block
)

func newBlockCache(a *archive.Archive) *blockCache {
	return &blockCache{archive: a, loads: make(chan struct{}, cacheLoads)}
}

func (s *shelf) add(height uint64, encoded []byte) *cachedBlock {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.blocks[height]; b != nil {
		return b
	}
	if s.blocks == nil {
		s.blocks = map[uint64]*cachedBlock{}
	}
	for len(s.order) >= cacheBlocks || len(s.order) > 0 && s.bytes > cacheBytes {
		s.bytes -= 2 * len(s.blocks[s.order[0]].whole)
		delete(s.blocks, s.order[0])
		s.order = s.order[1:]
	}
	b := &cachedBlock{whole: encoded, gameOnly: sync.OnceValues(func() ([]byte, error) { return withoutEntries(encoded) })}
	b.forSeats = sync.OnceValues(func() ([]byte, error) {
		encoded, err := b.gameOnly()
		if err != nil {
			return nil, err
		}
		return withFirstPayouts(encoded)
	})
	s.blocks[height], s.order = b, append(s.order, height)
	s.bytes += 2 * len(encoded) // for all its forms
	return b
}

func (s *shelf) find(height uint64) *cachedBlock {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.blocks[height]
}

func (c *blockCache) find(height uint64) *cachedBlock {
	return cmp.Or(c.applied.find(height), c.loaded.find(height))
}

func (c *blockCache) load(height uint64, f form) ([]byte, error) {
	b := c.find(height)
	if b == nil {
		c.loads <- struct{}{}
		defer func() { <-c.loads }()
		encoded, err := c.archive.Block(height)
		if err != nil {
			return nil, err
		}
		b = c.loaded.add(height, encoded)
	}
	switch f {
	case gameOnly:
		return b.gameOnly()
	case forSeats:
		return b.forSeats()
	default:
		return b.whole, nil
	}
}

// part copies out the part of an encoded block that starts at an offset, and
// says how many bytes follow it.
func (c *blockCache) part(height uint64, f form, offset int) (part []byte, rest uint32, err error) {
	encoded, err := c.load(height, f)
	if err != nil || len(encoded) <= partSize {
		return encoded, 0, err
	}
	end := min(offset+partSize, len(encoded))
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

func withFirstPayouts(encoded []byte) ([]byte, error) {
	b, err := chain.DecodeBlock(encoded)
	if err != nil || len(b.Outcome.Payouts) == 0 {
		return encoded, err
	}
	b.Outcome.Payouts = slices.DeleteFunc(b.Outcome.Payouts, func(p chain.Payout) bool { return p.Number%abi.PageRecords != 0 })
	return b.Encode(), nil
}
