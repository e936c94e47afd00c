package pool

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// amendingSlot holds the one amendment or piece that the next block can take. Only a
// valid one gets in, so whoever keeps the slot busy is doing the council's work.
type amendingSlot[T any] struct {
	entry  *chain.Entry
	ticket T
}

func (s *amendingSlot[T]) add(e chain.Entry, ticket T) chain.Reason {
	if s.entry != nil {
		return chain.Busy
	}
	s.entry, s.ticket = &e, ticket
	return chain.OK
}

// fill comes after the game's moves. A lane that is not full has room for a proof, so the block still fits in the log.
func (s *amendingSlot[T]) fill(d *ledger.Draft, height uint64) []Answer[T] {
	if s.entry == nil || d.LaneFull() {
		return nil
	}
	receipt := chain.Receipt{Reason: d.Try(*s.entry)}
	if receipt.Reason == chain.OK {
		receipt.Height = height
	}
	return []Answer[T]{{s.drain()[0], receipt}}
}

func (s *amendingSlot[T]) drain() (tickets []T) {
	if s.entry != nil {
		tickets = []T{s.ticket}
	}
	*s = amendingSlot[T]{}
	return tickets
}
