package pool

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// A block has one budget of slots and bytes, which its draft keeps. The seats' moves draw on it first. Then the space for
// the leader's own entries and for payouts is set aside, though those come last in the block. Users get the rest.

const (
	// MaxBlockBytes is the budget of a block's entries. The rest of an entry of the log is for the header and the rates.
	MaxBlockBytes = consensus.MaxEntry - 1<<10
	// EndingBytes are set aside in every block. They hold an agreement of all the seats that a chain can have, and a hold.
	// A chain with votes has a tenth of those seats, so there they hold every settlement and the votes of an appendix.
	EndingBytes = chain.MaxSeats*(4+len(chain.Signature{})) + 1<<10
)

// Ending is what the leader may add to a block after the users' moves, beyond EndingBytes.
type Ending struct {
	Bytes int // of its tallies
	Pages int // of earlier epochs
	// An appendix may pay the block's own epoch, if that has at most so many messages.
	OfferMessages int
}

// SetAside has the blocks to come leave room for an ending. The function that adds the seats' moves may call it.
func (p *Pool[T]) SetAside(e Ending) { p.ending = e }

// Shrink follows a block of some length that the log has refused. Users get at most half of that in the blocks to come.
// It reports false if they had nothing already.
func (p *Pool[T]) Shrink(refused int) bool {
	had := p.mostForUsers
	p.mostForUsers = min(had, refused) / 2
	return had > 0
}

// spaceAside is what users must leave of a draft that has the seats' moves.
func (p *Pool[T]) spaceAside(d *ledger.Draft) ledger.Space {
	s := d.SpaceForPages(p.ending.Pages + p.users.mostPages(min(p.ending.OfferMessages, d.Room())))
	s.Bytes = max(s.Bytes+p.ending.Bytes+EndingBytes, d.BytesLeft()-p.mostForUsers)
	return s
}

// mostPages bounds the pages that pay and refund so many of the moves that wait.
func (u *userLane[T]) mostPages(messages int) int {
	pages := func(records int) int { return int(chain.Pages(uint32(min(records, messages)))) }
	withdrawals := u.queues[freeQueue].len() + u.queues[withdrawalQueue].len() + u.queues[quotedQueue].len()
	others := u.queues[transferQueue].len()
	return min(pages(withdrawals+others)+pages(others), pages(messages)+1)
}
