package attack

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// On a chain with votes, a seat votes for the end of each history that it would otherwise endorse. The attacker's lock is held throughout.

// vote covers the pending epochs, up to the first that the seat does not sign. If that is the oldest, a stand-in votes on a
// confirmed epoch as a validator would, and a liar's vote is zero.
// But where blocks settle their own epochs a liar does so too, since only an elector can keep an epoch pending, and so attack it.
func (a *Attacker) vote(w way) chain.Vote {
	if w.illegal || len(a.line) == 0 {
		return chain.Vote{}
	}
	v := a.voteOnPending(w)
	if !v.Valid() && w.signer >= firstStandIn {
		return a.voteOnConfirmed(a.standIns[w.signer-firstStandIn])
	}
	if len(a.line) == 1 && a.decided == a.appended {
		return a.voteOnConfirmed(standIn{})
	}
	return v
}

// pastEpoch is what a vote on a confirmed epoch needs.
type pastEpoch struct {
	chain.Vote
	closing
}

// mostPast bounds Attacker.past, and with it the lag at which a stand-in still votes.
const mostPast = 1 << 10

// notePast follows the confirmation of an epoch's true end.
func (a *Attacker) notePast(p *pendingEpoch) {
	if p.Constants.Voting() {
		v := chain.Vote{First: p.Epoch, Start: p.campaign.close.Start, Epochs: []chain.VotedEpoch{{End: p.End}}}
		a.past = append(a.past[max(len(a.past)-mostPast, 0):], pastEpoch{v, p.closing})
	}
}

// voteOnConfirmed is for the newest confirmed epoch that the seat signs by now. That is how its empty bucket refills.
func (a *Attacker) voteOnConfirmed(seat standIn) chain.Vote {
	now := a.clock.Elapsed()
	for _, p := range slices.Backward(a.past) {
		if p.signedBy(seat, now, true) {
			return p.Vote
		}
	}
	return chain.Vote{}
}

func (a *Attacker) voteOnPending(w way) (v chain.Vote) {
	for _, p := range a.line[1:] {
		c := p.campaign
		if !c.constants.Voting() {
			break
		}
		span, signs := a.endorsement(w.signer, p)
		if !signs {
			break
		}
		if v.First == 0 {
			v.First, v.Start = p.Epoch, c.close.Start
		}
		said := chain.VotedEpoch{Inputs: chain.InputsDigest(c.truth.terms.Enactment.Name(a.chain), c.close.Inbox), End: p.End}
		if l := c.bySpan[span]; l != nil {
			said.End = l.claim.End
		} else if span != p.Truth {
			said.End = miscomputed(p.End)
		}
		v.Epochs = append(v.Epochs, said)
	}
	return v
}

// earlyPage is the one move that a stand-in gives. The leader asks only a few seats for the pages of an epoch that it is about
// to settle, and a seat that tells no lie has no reason to withhold those.
func (a *Attacker) earlyPage(name chain.Name) (workOut func() chain.Move, ok bool) {
	p := a.pendingAt(name.Node.Epoch)
	if name.Kind != chain.KindPayPage || p == nil || p.Epoch == a.decided || !p.Constants.Voting() {
		return nil, false
	}
	return func() chain.Move { return p.campaign.truth.payPage(name.Page) }, true
}

// countSettlement learns which game builds on a settled epoch, since that need not have its true claim, or any.
func (a *Attacker) countSettlement(m chain.Settlement) {
	p := a.pendingAt(m.Epoch)
	switch {
	case p == nil || p.next != 0:
	case p.afterLastClaim != 0:
		p.next = p.afterLastClaim
	default:
		p.next = chain.GameID(p.Epoch+1, p.claims)
	}
}

// spanOf names the history that a confirmation stands for. Votes confirm only an end, so theirs is the truth if that has it.
func (p *pendingEpoch) spanOf(won chain.Confirmation) chain.Span {
	if !won.Settled() {
		return won.Span
	}
	if won.End == p.End {
		return p.Truth
	}
	if i := slices.IndexFunc(p.campaign.lies, func(l *lie) bool { return l.claim.End == won.End }); i >= 0 {
		return p.campaign.lies[i].span
	}
	return chain.Span{}
}
