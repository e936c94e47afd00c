package attack

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// On a chain with votes, a seat votes for the end of each history that it would otherwise endorse. The attacker's lock is held throughout.

// vote covers the pending epochs, up to the first that the seat does not sign. It is zero if that is the oldest.
func (a *Attacker) vote(w way) (v chain.Vote) {
	if w.illegal || len(a.line) < 2 {
		return v
	}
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
		if span != p.Truth {
			said.End = c.bySpan[span].claim.End
		}
		v.Epochs = append(v.Epochs, said)
	}
	return v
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
