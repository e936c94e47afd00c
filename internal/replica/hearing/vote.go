package hearing

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// A seat that is late with its votes loses its veto, so a vote needs the guarantee that a claim has, and travels as one does.
// Each seat has three slots for votes in each call. What fills them is pooled, flooded and reported, so a tick holds it.
//
// A vote is not asked for, since it comes with the backing, which is sooner than the claim can. It travels as a tally with one signer.
// A liar can cost a round only three signatures' checks, and three small messages on each link.

// voteSlot returns the slot that a seat's vote would fill, if that is open and the call wants the vote.
func (h *Hearer) voteSlot(owner chain.Key, vote chain.Vote) (worklist.Slot, bool) {
	seat, seated := h.call.SeatOf(owner)
	if !seated || h.call.Votes == nil {
		return worklist.None, false
	}
	slot := h.call.VoteOf(seat, h.call.Votes.KindOf(vote))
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

// takeVotes takes at most two of a seat's votes in a round, so that one which the ledger may refuse keeps out none that it will take.
func (h *Hearer) takeVotes(s *Seat) {
	if h.call.Votes != nil && h.plays(s) {
		h.takeVote(s, true, &s.votedIn)
		h.takeVote(s, false, &s.uncheckedIn)
	}
}

// takeVote takes the vote that goes furthest among a seat's lines, of those that the call can check or of the rest.
// A wrong one is forgotten, so that a twin's is tried in the next round.
func (h *Hearer) takeVote(s *Seat, checked bool, takenIn *int) {
	if *takenIn == h.round.number {
		return
	}
	var best *seatwire.SignedVote
	for _, l := range s.lines {
		signed := &l.backing.Vote
		if checked == (h.call.Votes.KindOf(signed.Vote) == worklist.UncheckedVote) {
			continue
		}
		if _, wanted := h.voteSlot(s.Owner, signed.Vote); wanted && (best == nil || signed.Last() > best.Last()) {
			best = signed
		}
	}
	if best == nil {
		return
	}
	*takenIn = h.round.number
	if !h.poolVote(s.Owner, chain.Tally{Vote: best.Vote, Signers: []chain.Signer{{Signature: best.Signature}}}, 0) {
		*best = seatwire.SignedVote{}
	}
}
