package archive

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// summary is what the index knows of a block as a whole.
type summary struct {
	known        bool // The index covers the block. Otherwise the rest is zero.
	height       uint64
	time         int64
	hash, parent chain.Hash
	// groupsInIndex says that the block was not stored packed when it was indexed.
	groupsInIndex bool
}

func summaryOf(b *chain.Block, packed bool) summary {
	return summary{true, b.Height, b.Time, b.Hash(), b.Parent, !packed}
}

func (s summary) encode() (w wire.Writer) {
	w.U64(uint64(s.time))
	w.B32(s.hash)
	w.B32(s.parent)
	w.Bool(s.groupsInIndex)
	return w
}

// summaryCache has those that were read last, by their heights. A withdrawal's description needs five.
type summaryCache [1 << 12]atomic.Pointer[summary]

func (c *summaryCache) slot(height uint64) *atomic.Pointer[summary] { return &c[height%uint64(len(c))] }

func (v *view) summary(height uint64) summary {
	slot := v.d.summaries.slot(height)
	if cached := slot.Load(); cached != nil && cached.height == height && v.covered.has(height) {
		return *cached
	}
	value := v.get(height, key(keyTime, height))
	if value == nil {
		return summary{}
	}
	r := wire.NewReader(value)
	s := summary{true, height, int64(r.U64()), r.B32(), r.B32(), r.Bool()}
	slot.Store(&s)
	return s
}

// Time is the time of a stored block.
func (a *Archive) Time(height uint64) (time.Time, error) {
	var s summary
	_, err := a.search(height, func(v *view) bool {
		s = v.summary(height)
		return s.known
	})
	return time.UnixMilli(s.time), err
}
