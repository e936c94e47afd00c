// Package worklist says what the ledger wants of the seats after a block.
//
// A list holds all that is due, and all that is needed to check an answer. So a replica that has the
// list can ask its seats and judge their answers, though it lacks the block, or has no working disk.
package worklist

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// List is a pure function of one block. It shares nothing with the ledger, and never changes.
type List struct {
	Continuous bool // The next block may have a roll.

	Games   []Game // They are in the order of their epochs.
	Payouts []Payout
	Seats   []Seat // They are listed only while there is a game, or the chain has votes.
	// Endorse is what the seats sign, with a span, to confirm the oldest pending epoch. It is zero if there is none, or the chain is hourly or has votes.
	Endorse chain.Endorsement
	Votes   *Votes // It is nil unless the chain has votes.
}

// Game is a dispute that is being played.
type Game struct {
	Epoch     uint64     // Its moves name it by this. See chain.GameID.
	Parent    chain.Node // It builds on this claim, which is zero for the oldest game.
	Movers    []Slot     // These seats can claim in it by moving a bond, whatever their Refusal.
	Inputs    trace.EpochInputs
	Ticks     uint64 // It has had so many since its first claim.
	EntryOpen bool
	game.Work
}

// Root is the node that a claim of a span makes.
func (g *Game) Root(span chain.Span) chain.Node {
	return chain.Node{Epoch: g.Epoch, Height: g.Inputs.Bits, Base: g.Inputs.Start.Base(), Span: span}
}

// Payout is an epoch that is confirmed and not yet paid. Epochs are paid strictly in order.
type Payout struct {
	Epoch uint64
	End   chain.StateRoot
	Pages []uint32 // These can be paid now. There may be none, if the escrow is short.
}

// Seat says who may claim.
type Seat struct {
	Owner, Playing chain.Key
	Refusal        chain.Reason // It is OK if the seat has the quota and the bond for one more claim.
	Leaving        bool         // It is asked for no moves, but may endorse.
}

// Of lists what is due after a ledger's last block.
func Of(l *ledger.Ledger) *List {
	list := &List{Continuous: l.Constants().Continuous()}
	slots := map[chain.Account]Slot{}
	voting := l.Played().Voting()
	if l.Game() != nil || voting {
		for i, s := range l.Seats() {
			slots[s.Account] = Slot(i)
			list.Seats = append(list.Seats, Seat{s.Key, s.Playing, s.CanBack(l.Played()), s.Leaving(l.Played()) && s.Leaving(l.Constants())})
		}
	}
	if voting {
		list.Votes = votesOf(l)
	} else if l.Game() != nil && l.Played().Continuous() {
		list.Endorse = l.Endorsement(chain.Span{})
	}
	for _, d := range l.Disputes() {
		g := Game{Epoch: d.Game.Epoch(), Parent: d.Parent, Inputs: d.Inputs, Ticks: d.Game.Ticks(), EntryOpen: d.Game.EntryOpen(), Work: d.Game.Work()}
		for _, a := range d.Movers {
			g.Movers = append(g.Movers, slots[a])
		}
		list.Games = append(list.Games, g)
	}
	if e, _ := l.Epoch(l.PaidEpoch() + 1); e.Stage() == chain.Paying {
		list.Payouts = []Payout{{e.Number, e.End, l.UnpaidPages(e.Number)}}
		if voting {
			list.Payouts = append(list.Payouts, laterPayouts(l, list.Payouts[0])...)
		}
	}
	return list
}

// Idle reports whether nothing is disputed or unpaid, or was until the block's appendix. A tick then counts for nothing.
func (l *List) Idle() bool {
	return len(l.Games)+len(l.Payouts) == 0 && (l.Votes == nil || !l.Votes.TickCounts)
}
