package hearing

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// A round may last for many blocks, and those may confirm and pay epochs that its call lists. A validator then stops backing
// them, and passes their questions. That must cost the later games nothing. So a line remembers the epochs
// that it has backed, and a question about an epoch that the leader's head shows to be over counts as settled.

// progress is what the newest head says.
type progress struct {
	leader                chain.Key
	term, confirmed, paid uint64
}

// TakeHead takes the head that the replica passes on to its seats.
func (h *Hearer) TakeHead(leader chain.Key, term uint64, s seatwire.Settlement) {
	h.progress = progress{leader, term, s.Confirmed, s.Paid}
}

// moot reports whether a move's epoch is over. Only the caller's own head counts, since another's may be from before a restore.
func (h *Hearer) moot(name chain.Name) bool {
	p := h.progress
	if h.call == nil || name.Kind == 0 || p.leader != h.call.Term.Leader || p.term != h.call.Term.Number {
		return false
	}
	if name.Kind == chain.KindPayPage {
		return name.Node.Epoch <= p.paid
	}
	return chain.EpochOf(name.Node.Epoch) <= p.confirmed
}

// needed reports whether the seats are still to be asked for a slot.
func (h *Hearer) needed(s worklist.Slot) bool { return h.open(s) && !h.moot(h.call.Name(s)) }

// noteOutrun gives up a call whose first epoch was confirmed while seats were calling again. A new line remembers
// nothing, so its backing would lead to none of the call's later games, and an honest seat would not be asked for its moves there.
// A seat may hear of a confirmation a trip before this replica does.
func (h *Hearer) noteOutrun(s Sweep) {
	r := &h.round
	if r.dialling = s.JustOpened || r.dialling && h.clock.reading < h.Timing.Trip; !r.dialling || r.state != listening {
		return
	}
	over := func(g worklist.Game) bool { return chain.EpochOf(g.Epoch) <= h.progress.confirmed }
	if games := h.call.Games; slices.ContainsFunc(games, over) && slices.ContainsFunc(games, func(g worklist.Game) bool { return !over(g) }) {
		r.outrun, r.void = true, true
	}
}

// continued puts before a new backing's epochs those of the old that lead up to them.
func continued(old, epochs []worklist.Executed) []worklist.Executed {
	if len(epochs) == 0 {
		return nil
	}
	end := 1 + slices.IndexFunc(old, func(e worklist.Executed) bool { return e.Epoch+1 == epochs[0].Epoch })
	return slices.Concat(old[max(end-chain.MaxUnpaid, 0):end], epochs)
}

// backed returns the nodes of the call that a line backs. A backing about other inputs has none, so a stale one cannot spend a bond.
func (h *Hearer) backed(l *Line) []chain.Node {
	if l.nodesOf == h.call {
		return l.nodes
	}
	b := &l.backing
	l.nodes, l.nodesOf = h.call.Follow(b.Epochs), h.call
	l.depth = len(l.nodes)
	if g := h.call.Game(b.Epoch); b.Epoch == 0 || g != nil && b.Start == g.Inputs.Start && b.Inbox == g.Inputs.Inbox {
		l.nodes = append(l.nodes, b.Nodes...)
	}
	return l.nodes
}

// lags reports whether another of its seat's lines backs more of the pending epochs. A twin that has stopped
// executing answers all that it is asked, and would otherwise keep the turn while a lie won a later game.
func (h *Hearer) lags(l *Line) bool {
	h.backed(l)
	return slices.ContainsFunc(l.seat.lines, func(other *Line) bool {
		h.backed(other)
		return other.depth > l.depth
	})
}

// plays reports whether the call lists the key that a seat's lines have proved.
func (h *Hearer) plays(s *Seat) bool {
	slot, seated := h.call.SeatOf(s.Owner)
	return seated && h.call.Seats[slot].Playing == s.Playing
}
