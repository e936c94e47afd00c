package hearing

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// A seat that is late with its votes loses its veto, so a vote needs the guarantee that a claim has, and travels as one does.
// Each seat has two slots for votes in each call. What fills them is pooled, flooded and reported, so a tick holds it.
//
// A vote is not asked for, since it comes with the backing, which is sooner than the claim can. It travels as a tally with one signer.
// A liar can cost a round only two signatures' checks, and two small messages on each link.

// voteSlot returns the slot that a seat's vote would fill, if that is open and the call wants the vote.
func (h *Hearer) voteSlot(owner chain.Key, vote chain.Vote) (worklist.Slot, bool) {
	seat, seated := h.call.SeatOf(owner)
	if !seated || h.call.Votes == nil {
		return worklist.None, false
	}
	slot := h.call.VoteOf(seat, vote.Last())
	return slot, h.open(slot) && h.call.Votes.Wants(seat, vote)
}

// poolVote admits a vote from a seat or a peer, and reports whether it was wanted and rightly signed.
func (h *Hearer) poolVote(owner chain.Key, m chain.Tally, source uint8) bool {
	slot, wanted := h.voteSlot(owner, m.Vote)
	if !wanted || !m.Vote.Verify(h.call.Votes.Chain, h.playingKey(owner), m.Signers[0].Signature) {
		return false
	}
	h.admit(slot, owner, m, source)
	if h.lead != nil {
		h.Log.Debug("holds a vote", "seat", owner, "epoch", m.Vote.Last())
	}
	return true
}

// takeVote takes the vote that goes furthest among a seat's lines. A wrong one is forgotten, so that a twin's is tried in the next round.
func (h *Hearer) takeVote(s *Seat) {
	if h.call.Votes == nil || s.votedIn == h.round.number || !h.plays(s) {
		return
	}
	var best *seatwire.SignedVote
	for _, l := range s.lines {
		signed := &l.backing.Vote
		if _, wanted := h.voteSlot(s.Owner, signed.Vote); wanted && (best == nil || signed.Last() > best.Last()) {
			best = signed
		}
	}
	if best == nil {
		return
	}
	s.votedIn = h.round.number
	if !h.poolVote(s.Owner, chain.Tally{Vote: best.Vote, Signers: []chain.Signer{{Signature: best.Signature}}}, 0) {
		*best = seatwire.SignedVote{}
	}
}
