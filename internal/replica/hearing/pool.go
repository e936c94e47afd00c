package hearing

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// The first right answer to a listed question enters the pool, whether a seat or a peer brings it. That settles the
// question, adds its debt, and floods it. Answers are checked against the list alone.
//
// A claim is different, since a liar can make up any number, and give each replica another. Its question is named by its
// seat and its call, and never by its span. So each seat has one slot in each call, and no liar can displace an honest claim.
// If it comes late, it is left out of the report and flooded after it, so that it cannot hold up the close.

// freeClaims in each call add no debt, since a round has time to spare for flooding so many. Each further one adds its time on a link.
const freeClaims = 200

// pool holds the moves that the followed call lists. The zero pool has no call.
type pool struct {
	moves   []*pooled // They are oldest first.
	settled Bitmap    // These are their topics.
	late    []*pooled // These claims and votes have not been flooded yet.
	claims  int       // It has taken so many since the call.
}

type pooled struct {
	Move
	slot    worklist.Slot // It filled this slot of its call.
	source  uint8         // This peer brought it, or 0 for a seat.
	playing chain.Key     // For a claim or a vote, this was the seat's playing key at the call.
	placed  bool          // This leader has offered it to a block.
	calls   int           // So many later calls have listed it.
}

func (p *pooled) isClaim() bool { return p.Move.Move.Kind() == chain.KindClaim }

func (p *pooled) isVote() bool { return p.Move.Move.Kind() == chain.KindTally }

// bySeat reports whether moves of a kind are named by their seat and their call.
func bySeat(kind chain.Kind) bool { return kind == chain.KindClaim || kind == chain.KindTally }

// mostCalls is more calls than list a move on its way to a block. One that is listed for longer has been lost
// at some other replica. The links carry a move only once, so it is dropped here too, and then asked for again.
const mostCalls = 3

// relist drops what a new call does not list, which includes every claim and every vote.
func (p *pool) relist(x *worklist.Index) {
	p.settled, p.late, p.claims = newBitmap(x.Len()), nil, 0
	p.moves = slices.DeleteFunc(p.moves, func(m *pooled) bool {
		slot, listed := x.Find(chain.NameOf(m.Move.Move))
		if m.calls++; !listed || m.calls > mostCalls {
			return true
		}
		p.settled.add(x.Topic(slot))
		return false
	})
}

func (p *pool) flooded() []Move {
	moves := make([]Move, len(p.moves))
	for i, m := range p.moves {
		moves[i] = m.Move
	}
	return moves
}

// open reports whether a slot of the followed call still waits for an answer.
func (h *Hearer) open(s worklist.Slot) bool { return !h.pool.settled.has(h.call.Topic(s)) }

// wanted returns the slot that a seat's move of a name would fill, if that is open.
func (h *Hearer) wanted(seat chain.Key, name chain.Name) (worklist.Slot, bool) {
	if name.Kind != chain.KindClaim {
		slot, listed := h.call.Find(name)
		return slot, listed && h.open(slot)
	}
	slot, seated := h.call.SeatOf(seat)
	return slot, seated && h.open(slot) && h.call.CanClaim(slot, name.Node.Epoch, name.Node.Span) == chain.OK
}

// TakeMove takes a move that a peer has flooded. One of another term is dropped, since its sender is about to drop it too.
func (h *Hearer) TakeMove(m Move, source uint8) {
	if vote, ok := m.Move.(chain.Tally); ok && m.Call.Height == noCall {
		h.takeOfferedVote(m.Seat, vote)
		return
	}
	name := chain.NameOf(m.Move)
	if h.call == nil || m.Call.Term != h.call.Term || bySeat(name.Kind) && m.Call != h.call.CallID {
		return
	}
	if a, ok := m.Move.(chain.Agreement); ok {
		h.endorse(m.Seat, a, source)
		return
	}
	if tally, ok := m.Move.(chain.Tally); ok {
		h.poolVote(m.Seat, tally, source)
		return
	}
	h.noteArrival(name, source)
	if slot, ok := h.wanted(m.Seat, name); ok && h.Valid(h.call.Index, m.Move) {
		h.admit(slot, m.Seat, m.Move, source)
	}
}

// admit pools a right move in an open slot.
func (h *Hearer) admit(slot worklist.Slot, seat chain.Key, move chain.Move, source uint8) {
	m := &pooled{Move: Move{h.call.CallID, seat, move}, slot: slot, source: source}
	h.pool.moves = append(h.pool.moves, m)
	h.pool.settled.add(h.call.Topic(slot))
	switch size := chain.Size(move); {
	case m.isClaim():
		m.playing = h.playingKey(seat)
		if h.pool.claims++; h.pool.claims > freeClaims {
			h.clock.pooled(floodTime(size), size)
		}
	case m.isVote():
		m.playing = h.playingKey(seat)
		h.clock.pooled(floodTime(size), size)
	default:
		h.clock.pooled(h.Timing.debt(h.weight(slot)), size)
	}
	h.enqueue(m)
	if bySeat(move.Kind()) && h.round.state == listening && h.clock.reading > h.Timing.Claims {
		h.pool.late = append(h.pool.late, m)
		return
	}
	h.Peers.Move(m.Move, source)
}

// playingKey is that of a seat which the call lists.
func (h *Hearer) playingKey(owner chain.Key) chain.Key {
	seat, _ := h.call.SeatOf(owner)
	return h.call.Seats[seat].Playing
}

func (h *Hearer) weight(s worklist.Slot) int { return worklist.Weight(h.Constants, h.call.Name(s)) }

// inTime is the pool without its late claims and votes.
func (h *Hearer) inTime() Bitmap {
	named := slices.Clone(h.pool.settled)
	for _, m := range h.pool.late {
		named.remove(m.slot)
	}
	return named
}

func (h *Hearer) floodLateClaims() {
	for _, m := range h.pool.late {
		h.Peers.Move(m.Move, m.source)
	}
	h.pool.late = nil
}
