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

// setAside comes before the first user's move. Users may have at most so many bytes.
func (f *filling[T]) setAside(mostForUsers int) {
	f.aside = f.draft.SpaceForPages(f.mostPages())
	f.aside.Bytes = max(f.aside.Bytes+f.ending.Bytes+EndingBytes, f.draft.BytesLeft()-mostForUsers)
	f.draft.SetAside(f.aside)
}

// freeSpareSlots gives users those that were set aside for pages which the block, as far as it has come, cannot have.
func (f *filling[T]) freeSpareSlots() {
	f.aside.Slots = min(f.aside.Slots, f.mostPages())
	f.draft.SetAside(f.aside)
}

// mostPages bounds the pages of the ending, whichever of the waiting moves the block goes on to take.
func (f *filling[T]) mostPages() int {
	open, _ := f.ledger.Epoch(f.ledger.OpenEpoch())
	more := min(f.draft.Room()+f.aside.Slots, f.ending.OfferMessages-int(open.Messages))
	if more < 0 {
		return f.ending.Pages
	}
	pages := func(records uint32, queues ...queueID) int {
		waiting := 0
		for _, q := range queues {
			waiting += f.lane.queues[q].len()
		}
		return int(chain.Pages(records + uint32(min(waiting, more))))
	}
	apart := pages(open.Withdrawals, freeQueue, withdrawalQueue, quotedQueue, transferQueue) + pages(open.Deposits, depositQueue)
	return f.ending.Pages + min(apart, int(chain.Pages(open.Withdrawals+open.Deposits+uint32(more)))+1)
}

// holdBytes keeps from the moves to come the bytes of so many free withdrawals, or half of those that are left.
func (f *filling[T]) holdBytes(free int) {
	f.draft.SetAside(f.aside)
	f.draft.SetAside(ledger.Space{Slots: f.aside.Slots, Bytes: f.aside.Bytes + min(free*chain.MaxUnsoldSize, f.draft.BytesLeft()/2)})
}
