package hearing

import (
	"maps"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A backing may bring the seat's endorsement of the oldest pending epoch. A replica checks it against the call, keeps it and floods it.
// It adds no debt, and no report names it, since a lost one costs only time. Each call has it flooded again, which repairs any loss.
//
// Each seat has one slot for that in each call. So a liar can cost a round only one signature's check, and one small message on each link.

// Endorsement is a signature that has been checked.
type Endorsement struct {
	Statement chain.Endorsement
	Playing   chain.Key
	Signature chain.Signature
}

// Endorsements has the newest of each seat, by its owner.
type Endorsements map[chain.Key]Endorsement

// relistEndorsements follows a new call. It drops those of another epoch or of a key that has been replaced.
func (h *Hearer) relistEndorsements() {
	h.endorsedInCall = map[chain.Key]bool{}
	maps.DeleteFunc(h.endorsements, func(owner chain.Key, e Endorsement) bool {
		current, ok := h.endorsementOf(owner, e.Statement.Epoch, e.Statement.Span, e.Signature)
		return !ok || e != current
	})
}

// endorsementOf says what a signature must be of, and by which key, if the call wants it.
func (h *Hearer) endorsementOf(owner chain.Key, epoch uint64, span chain.Span, signature chain.Signature) (e Endorsement, wanted bool) {
	if h.call == nil || epoch == 0 || epoch != h.call.Endorse.Epoch {
		return e, false
	}
	slot, seated := h.call.SeatOf(owner)
	if !seated {
		return e, false
	}
	e = Endorsement{h.call.Endorse, h.call.Seats[slot].Playing, signature}
	e.Statement.Span = span
	return e, true
}

// endorse fills a seat's slot, unless it is filled or the endorsement is wrong. That travels as an agreement with one signer.
func (h *Hearer) endorse(owner chain.Key, a chain.Agreement, source uint8) (taken bool) {
	e, wanted := h.endorsementOf(owner, a.Epoch, a.Span, a.Signers[0].Signature)
	if !wanted || h.endorsedInCall[owner] || e != h.endorsements[owner] && !e.Statement.Verify(e.Playing, e.Signature) {
		return false
	}
	h.endorsements[owner], h.endorsedInCall[owner] = e, true
	h.Peers.Move(Move{h.call.CallID, owner, a}, source)
	return true
}

// takeEndorsement looks for one on any of a seat's lines. A wrong one is forgotten, so that a twin's is tried in the next round.
func (h *Hearer) takeEndorsement(s *Seat) {
	want := h.call.Endorse
	if want.Epoch == 0 || s.endorsedIn == h.round.number {
		return
	}
	for _, l := range s.lines {
		signed := l.backing.Endorsement
		if signed.Epoch != want.Epoch {
			continue
		}
		for _, e := range l.backing.Epochs {
			if e.Epoch != want.Epoch || e.Start != want.Start || e.Inbox != want.Inbox {
				continue
			}
			s.endorsedIn = h.round.number
			a := chain.Agreement{Epoch: e.Epoch, Span: e.Span, Signers: []chain.Signer{{Signature: signed.Signature}}}
			if !h.endorse(s.Owner, a, 0) && !h.endorsedInCall[s.Owner] && h.plays(s) {
				l.backing.Endorsement = seatwire.Endorsement{}
			}
			return
		}
	}
}

// Endorsers returns the oldest pending epoch of the followed call, and the seats that have endorsed any claim in it.
func (h *Hearer) Endorsers() (epoch uint64, owners []chain.Key) {
	if h.call == nil {
		return 0, nil
	}
	for _, s := range h.call.Seats {
		if _, signed := h.endorsements[s.Owner]; signed {
			owners = append(owners, s.Owner)
		}
	}
	return h.call.Endorse.Epoch, owners
}
