package ledger

import (
	"math"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The rules bound a block's slots, but not its length. So whoever builds a block gives its draft a budget of bytes, on which every
// entry draws, whoever adds it. A block that is being replayed has no budget, so nothing here decides whether a block is valid.

// Space is a share of one block.
type Space struct{ Slots, Bytes int }

type budget struct {
	limited bool
	bytes   int // The entries to come may take so many.
	aside   Space
}

// LimitBytes has the draft refuse, as Busy, any entry with which its entries would take more than so many bytes.
func (d *Draft) LimitBytes(most int) {
	d.budget.limited, d.budget.bytes = true, most
	for _, e := range d.entries {
		d.budget.bytes -= e.Size()
	}
}

// SetAside keeps some space for later entries, until the next call. Room and BytesLeft leave it out.
func (d *Draft) SetAside(s Space) { d.budget.aside = s }

// Room is how many more moves the block can hold.
func (d *Draft) Room() int {
	return max(int(d.l.constants.BlockMoves-d.used.moves)-d.budget.aside.Slots, 0)
}

// BytesLeft is the length of the longest entry that the budget allows.
func (d *Draft) BytesLeft() int {
	if !d.budget.limited {
		return math.MaxInt
	}
	return max(d.budget.bytes-d.budget.aside.Bytes, 0)
}

// SpaceForPages is what so many pages take, or as many of them as RoomInLane would allow.
func (d *Draft) SpaceForPages(pages int) (s Space) {
	page := chain.Entry{Move: chain.PayPage{}}
	moves, bytes, each := d.used.laneMoves, d.used.laneBytes, uint64(chain.Size(page.Move))
	for ; s.Slots < pages && !d.l.constants.LaneFull(moves+1, bytes+each); s.Slots++ {
		moves, bytes = moves+1, bytes+each
	}
	s.Bytes = s.Slots * page.Size()
	return s
}

// payBytes takes an entry's bytes from the budget, or reports that they are not there.
func (d *Draft) payBytes(e *chain.Entry) bool {
	if !d.budget.limited {
		return true
	}
	size := e.Size()
	if size > d.BytesLeft() {
		return false
	}
	d.budget.bytes -= size
	return true
}
