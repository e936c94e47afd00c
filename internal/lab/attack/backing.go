package attack

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// This file says what a seat backs, signs and answers, over all the games at once. The attacker's lock is held throughout.

// backing lacks only the signature of its epoch, if it has one.
func (a *Attacker) backing(w way) (b seatwire.Backing) {
	if !a.constants.Continuous() {
		for _, c := range a.playing() {
			b = c.backing(w, a.leeching)
		}
		return b
	}
	if oldest := a.pendingAt(a.decided + 1); oldest != nil && !w.illegal {
		if span, signs := a.endorsement(w.signer, oldest); signs {
			closed := oldest.campaign.close
			b.Epochs = []worklist.Executed{{Epoch: closed.Epoch, Start: closed.Start, Inbox: closed.Inbox, Span: span}}
		}
	}
	if w.signer >= firstStandIn {
		return b
	}
	for _, c := range a.playing() {
		b.Nodes = append(b.Nodes, c.backing(w, a.leeching).Nodes...)
	}
	if root, _, ok := a.nextOnBranch(w.signer); ok && !w.illegal {
		b.Nodes = append(b.Nodes, root)
	}
	b.Nodes = b.Nodes[:min(len(b.Nodes), seatwire.MaxNodes-len(b.Epochs))]
	return b
}

// endorsement is the span that a seat signs for a pending epoch. A liar signs the truth unless the epoch is attacked.
func (a *Attacker) endorsement(signer int, p *pendingEpoch) (_ chain.Span, signs bool) {
	c := p.campaign
	if signer >= firstStandIn {
		lastCall := c.game != nil && c.lastCall(c.game.Ticks())
		seat := a.standIns[signer-firstStandIn]
		if seat.conduct(p.closing.offered) == WrongEnd {
			return miscomputed(p.Truth), true
		}
		return p.Truth, p.closing.signedBy(seat, a.clock.Elapsed(), lastCall)
	}
	for _, s := range c.squads {
		if !s.uses(Endorse, VoteOnly) || !slices.Contains(s.members, signer) {
			continue
		}
		signed := func(l *lie) bool { return l.squad == s && l.index == 0 && (l.posted || s.uses(VoteOnly)) }
		if i := slices.IndexFunc(c.lies, signed); i >= 0 && a.hasTurnToSpare(signer) {
			s.signers[signer] = true
			s.outcome.Signers = len(s.signers)
			return c.lies[i].span, true
		}
	}
	return p.Truth, len(c.squads) == 0
}

// hasTurnToSpare reports whether a liar holds no move. To sign a lie it must back it, and the questions about that lie then use up its turn.
func (a *Attacker) hasTurnToSpare(signer int) bool {
	return !slices.ContainsFunc(a.playing(), func(c *campaign) bool { return !c.idle(signer) })
}

// branch is a line of claims that builds on one of a liar's lies. Each takes the bond of the one before, and so is free.
type branch struct {
	squad *squad // of the lie
	game  uint64 // The next claim goes into this.
	start chain.StateRoot
}

// grows reports whether a branch's lie has yet to lose.
func (a *Attacker) grows(tip branch) bool {
	return tip.squad != nil && a.pendingAt(tip.squad.Epoch).playable()
}

// nextOnBranch is the root of a liar's next claim on a false parent. That has the very
// bytes of its epoch's true claim, so only the game's id tells a replica that it is not that.
func (a *Attacker) nextOnBranch(member int) (chain.Node, *truth, bool) {
	tip := a.branches[member]
	p := a.pendingAt(chain.EpochOf(tip.game))
	if !a.grows(tip) || p == nil {
		return chain.Node{}, nil, false
	}
	return chain.Node{Epoch: tip.game, Height: p.Constants.TraceBits, Base: tip.start.Base(), Span: p.Truth}, p.campaign.truth, true
}

// answerInAnyGame answers a question that came after the block at a height. It ends the seat's backing in every game, until the next block.
func (a *Attacker) answerInAnyGame(w way, name chain.Name, height uint64) (workOut func() chain.Move, ok bool) {
	for _, c := range a.playing() {
		if c.game.Epoch() == name.Node.Epoch {
			workOut, ok = c.answer(w, name, height)
		}
		c.hand(w).askedAfter = max(c.hand(w).askedAfter, height)
	}
	if root, t, due := a.nextOnBranch(w.signer); due && name == (taskKey{root, true}).name() {
		return func() chain.Move { return strategy.Claim(t.terms.Constants, root.Epoch, t) }, true
	}
	return workOut, ok
}
