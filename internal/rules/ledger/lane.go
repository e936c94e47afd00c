package ledger

import "github.com/kestrel-bridge/kestrel/chain"

// Lane collects the seats' moves for the next block as they arrive, while others go on reading
// the ledger. It changes nothing, and yet a block takes every move that it has taken, if they
// go first and the lane has room. That matters, because a copy of such a move is thrown away.
//
// Each move is checked against the last block alone. That is enough because a move that is due stays
// due until it is made, with two exceptions, which are counted here. The zero Lane is empty.
type Lane struct {
	Entries []chain.Entry // Their names all differ, since the caller offers none twice.

	claims map[chain.Key]uint64 // Each of a seat's claims locks one of its bonds.
	proved map[chain.Node]bool  // A proof refutes its leaf's rivals. These leaves have no span.
}

// Add takes a seat's game move for the block after l's last, or says why not.
func (lane *Lane) Add(l *Ledger, sender chain.Key, move chain.Move) chain.Reason {
	e := chain.Entry{Sender: sender, Expiry: l.Height() + 1, Move: move}
	if _, reason := check(l, usage{}, e); reason != chain.OK {
		return reason
	}
	if lane.Entries == nil {
		lane.claims, lane.proved = map[chain.Key]uint64{}, map[chain.Node]bool{}
	}
	switch m := move.(type) {
	case chain.Claim:
		if l.Played().Pipelined() && lane.claims[sender] > 0 {
			return chain.Busy
		}
		seat, _ := l.Seat(sender)
		seat.Claims += lane.claims[sender]
		seat.Free -= lane.claims[sender] * l.Played().Bond
		if reason := canClaim(l, seat, m.Epoch, m.Span); reason != chain.OK {
			return reason
		}
		lane.claims[sender]++
	case chain.Prove:
		place := m.Node
		place.Span = chain.Span{}
		if lane.proved[place] {
			return chain.Refuted
		}
		lane.proved[place] = true
	}
	lane.Entries = append(lane.Entries, e)
	return chain.OK
}

// CanClaim says whether Game would take a seat's claim of a span, if its hashes were right.
func (l *Ledger) CanClaim(sender chain.Key, span chain.Span) chain.Reason {
	seat, _ := l.Seat(sender)
	return canClaim(l, seat, l.Game().Epoch(), span)
}
