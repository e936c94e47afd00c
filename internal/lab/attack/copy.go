package attack

import (
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// The honest seat is asked as soon as a round begins, so a liar who first looks at the block
// loses most races to it. A squad that copies therefore has a few members carry all its lies,
// since any seat may answer for any node. The others just back the true claim, as the honest seat does.

func (s *squad) copies() bool { return s.uses(Copy, CopyAbandon) }

// players are the members who answer for a squad's lies. In one that copies, each has room for two nodes of each.
func (s *squad) players() []int {
	if !s.copies() {
		return s.members
	}
	const liesEach = seatwire.MaxNodes / 2
	return s.members[:min((s.Claims+liesEach-1)/liesEach, len(s.members))]
}

// races reports whether a member of a copying squad has nothing to do but back the true claim.
func (c *campaign) races(member int) bool {
	s := c.squadOf[member]
	return s != nil && s.copies() && c.trulyClaimed() && s.unposted[member] == 0 && !slices.Contains(s.players(), member) &&
		!slices.ContainsFunc(c.squads, func(other *squad) bool { return other != s && slices.Contains(other.members, member) })
}

// wantsCopy reports whether a squad makes the true move for a node.
func (c *campaign) wantsCopy(s *squad, n chain.Node) bool {
	return s.uses(Copy) || s.uses(CopyAbandon) && n.Height >= c.constants.TraceBits/2
}

// copyHonest posts the true claim if that is the squad's job. If no member is free
// to race the honest side to its moves, it deals those out among them all.
func (c *campaign) copyHonest(b *batch, s *squad) {
	t := c.truth
	if len(s.truthTeller) > 0 && strategy.Unclaimed(c.game, t.span) {
		c.enqueue(b, signer{s, s.truthTeller[0]}, taskKey{c.game.Root(t.span), true}, t)
	}
	if !s.copies() || slices.ContainsFunc(s.members, c.races) {
		return
	}
	for i, due := range strategy.Due(c.game, t.span) {
		if c.wantsCopy(s, due.Node) {
			c.enqueue(b, signer{s, inTurn(s.members, i)}, taskKey{node: due.Node}, t)
		}
	}
}

// raceFor gives a racing member's answer about a node, which all the members work out only once.
func (c *campaign) raceFor(member int, n chain.Node) (func() chain.Move, bool) {
	if !c.races(member) || !c.wantsCopy(c.squadOf[member], n) {
		return nil, false
	}
	if c.raced[n] == nil {
		c.raced[n] = sync.OnceValue(c.task(taskKey{node: n}, c.truth).move)
	}
	return c.raced[n], true
}
