package validator

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// hearConfirmed has a follower hear that the epochs up to one are confirmed, and perhaps that the next is pending.
func hearConfirmed(f *follower, confirmed uint64, pending bool) {
	inbox := func(epoch uint64) chain.Inbox { return chain.Inbox{Epoch: epoch, Messages: 1} }
	var news seat.News
	s := &news.Newest.Settlement
	s.Confirmed = confirmed
	for epoch := uint64(1); epoch <= confirmed; epoch++ {
		if epoch > 1 {
			s.Before = parts.EpochHeader{Start: s.Latest.Start, Inbox: s.Latest.Inbox, Before: s.Before}.ID().Hash
		}
		s.Latest.Start, s.Latest.Inbox, s.Latest.End = s.Latest.End, inbox(epoch), chain.StateRoot{byte(epoch)}
	}
	if pending {
		s.Pending = make([]seatwire.Epoch, 1)
		s.Pending[0].Inbox = inbox(confirmed + 1)
	}
	news.Newest.Standing.Open.Epoch = confirmed + uint64(len(s.Pending)) + 1
	f.hear(news)
	f.epochHeaders[confirmed] = f.agenda.epochHeaders[0]
}

// Bug 5452. The other seats could otherwise stop a returning validator's replay in every second block.
func TestABlockThatConfirmsTwoEpochsStopsNoReplay(t *testing.T) {
	f := &follower{epochHeaders: map[uint64]parts.EpochHeader{}}
	hearConfirmed(f, 1, true)
	if hearConfirmed(f, 3, false); !slices.Equal(f.lacking(), []uint64{1, 2, 3, 4}) {
		t.Errorf("it would execute %v", f.lacking())
	}
}

// It has the epoch header of the first epoch, and could execute that while it fetches the second's.
func TestAMissedHeadStopsNoReplay(t *testing.T) {
	bug, f := known.Bug(t, 5453), &follower{epochHeaders: map[uint64]parts.EpochHeader{}}
	hearConfirmed(f, 1, false)
	if hearConfirmed(f, 3, false); !slices.Contains(f.lacking(), 1) {
		bug.Errorf("it would execute only %v", f.lacking())
	}
}
