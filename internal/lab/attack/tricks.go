package attack

import (
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// This file holds the moves that a correct ledger refuses.

// tricks are the illegal orders that go along with some legal ones.
func (c *campaign) tricks(legal []order) []order {
	var orders []order
	for _, s := range c.squads {
		if s.uses(Illegal) {
			orders = append(orders, c.shadow(s, legal)...)
		}
		if !s.probed && c.game.Len() > 0 {
			s.probed, orders = true, append(orders, c.jumpTheGun(s)...)
		}
		if s.uses(Illegal) && !s.sentLate && !c.game.EntryOpen() {
			s.sentLate, orders = true, append(orders, c.withDecoys(s.trick(), 0))
		}
	}
	return append(append(orders, c.falseProofs()...), c.stretchBonds()...)
}

func (s *squad) trick(moves ...chain.Move) order {
	return order{squad: s, signer: s.members[0], tasks: ready(moves...), illegal: true}
}

// withDecoys adds well-formed claims to an illegal order. A correct ledger does not ask for them.
func (c *campaign) withDecoys(o order, numbers ...int) order {
	for _, number := range numbers {
		claim := c.decoyClaim(o.squad, number, c.game.Epoch())
		o.tasks = append(o.tasks, task{key: taskKey{c.game.Root(claim.Span), true}, move: func() chain.Move { return claim }})
	}
	return o
}

// shadow gives each of a squad's legal moves an illegal twin: unbonded, late,
// malformed and replayed, in turn. They share three orders, since three for each
// member would cost the attack more time than its own moves do. The twins that
// a seat sends are also given as answers, to the question that the legal move answers.
func (c *campaign) shadow(s *squad, legal []order) []order {
	var tasks []task
	seated := order{squad: s, illegal: true}
	for _, o := range legal {
		if o.squad == s {
			tasks, seated.signer = append(tasks, o.tasks...), o.signer
		}
	}
	unbonded, expired := seated, seated
	unbonded.signer, expired.expiry = thief, c.height
	for _, t := range tasks {
		switch s.illegal++; {
		case s.illegal%4 == 1:
			unbonded.tasks = append(unbonded.tasks, task{move: t.move})
		case s.illegal%4 == 2 && (t.key.node.Epoch == 1 || s.illegal%8 == 2):
			expired.tasks = append(expired.tasks, task{move: t.move})
		case s.illegal%4 == 2:
			seated.tasks = append(seated.tasks, task{key: t.key, move: func() chain.Move { return inEpoch(t.move(), t.key.node.Epoch-1) }})
		case s.illegal%4 == 0 && c.lastMove != nil:
			replayed := c.lastMove
			seated.tasks = append(seated.tasks, task{key: t.key, move: func() chain.Move { return replayed }})
		default:
			seated.tasks = append(seated.tasks, task{key: t.key, move: func() chain.Move { return mangled(t.move()) }})
		}
	}
	return []order{seated, unbonded, expired}
}

func inEpoch(move chain.Move, epoch uint64) chain.Move {
	switch m := move.(type) {
	case chain.Claim:
		m.Epoch = epoch
		return m
	case chain.Split:
		m.Node.Epoch = epoch
		return m
	case chain.Prove:
		m.Node.Epoch = epoch
		return m
	}
	return move
}

func mangled(move chain.Move) chain.Move {
	switch m := move.(type) {
	case chain.Claim:
		m.Path = m.Path[1:]
		return m
	case chain.Split:
		return narrowed(m)
	case chain.Prove:
		m.Node.Height = 1
		return m
	}
	return move
}

// narrowed publishes one level less than a split must. Its spans are right, and if
// the ledger took such splits, the liars could fill more blocks than the bound allows.
func narrowed(m chain.Split) chain.Split {
	spans := make([]chain.Span, len(m.Spans)/2)
	height := m.Node.Height - bits.TrailingZeros(uint(len(spans)))
	for i := range spans {
		spans[i], _ = trace.Join(m.Node.Start+uint64(i)<<height, height, m.Spans[2*i], m.Spans[2*i+1])
	}
	return chain.Split{Node: m.Node, Spans: spans}
}

// falseProofs shows the judge each first false leaf that has been reached, with
// the witness of the true one.
func (c *campaign) falseProofs() []order {
	var orders []order
	for _, n := range c.falseLeaves {
		l := c.owners[n]
		orders = append(orders, order{squad: l.squad, signer: l.member(), tasks: []task{c.task(taskKey{node: n}, l)}, illegal: true})
	}
	c.falseLeaves = nil
	return orders
}

// decoy is a false history that is never meant to be taken.
func (c *campaign) decoy(s *squad, kind Kind, number int) *forgery {
	salt := 1<<63 | uint64(s.index)<<32 | uint64(number)
	return forge(c.truth, sketch{kind: kind, leafSalt: salt, salt: salt, draw: uint64(max(len(c.truth.accepted), 1) - 1)})
}

func (c *campaign) decoyClaim(s *squad, number int, epoch uint64) chain.Claim {
	return strategy.Claim(c.constants, epoch, c.decoy(s, Garbage, number))
}

// onFalseState is a move of the next epoch's game, as if a theft had been confirmed.
func (c *campaign) onFalseState(s *squad) chain.Move {
	t, next := c.truth, c.decoy(s, Garbage, 0)
	root := chain.Node{Epoch: t.epoch + 1, Height: t.bits, Base: c.decoy(s, Steal, 0).ending.root().Base(), Span: next.span}
	return strategy.Answer(c.constants, root, next)
}

// buildsEarly reports whether a squad moves in a game that has not begun. On a continuous chain it has, and those moves are legal.
func (c *campaign) buildsEarly(s *squad) bool {
	return s.uses(BuildOnFalse) && !c.constants.Continuous()
}

// jumpTheGun acts as if a theft had been confirmed, when the game has only begun.
func (c *campaign) jumpTheGun(s *squad) []order {
	var orders []order
	if c.buildsEarly(s) && !c.lastCall(c.game.Ticks()) {
		o := s.trick(c.decoyClaim(s, 0, c.truth.epoch+1), c.onFalseState(s))
		o.expiry = min(c.height+c.constants.Window-c.game.Ticks(), expiry(c.constants, c.height)) // any later, and the claim might be legal
		orders = append(orders, o)
	}
	if s.uses(ForgedPayout) {
		orders = append(orders, s.trick(chain.PayPage(*c.decoy(s, Steal, 0).ending)))
	}
	return orders
}

// stretchBonds has a member whose bond is locked try to take it back and, under
// DoubleBond, to claim on it twice more. Each tries once, when it has no more
// claims to post, and its turn is free.
func (c *campaign) stretchBonds() []order {
	var orders []order
	for _, s := range c.squads {
		for _, member := range s.members {
			truthful := slices.Contains(s.truthTeller, member)
			if truthful && c.constants.Continuous() {
				continue // An agreement may free a true claim's bond in any block.
			}
			abandons := s.uses(ClaimAbandon) && truthful
			if s.doubled[member] || !abandons && !s.uses(DoubleBond) || !c.hasPosted(member) || s.uses(DoubleBond) && !c.idle(member) {
				continue
			}
			o := s.trick(chain.Unstake{Amount: c.constants.Bond})
			o.signer, o.bare, s.doubled[member] = member, true, true
			if truthful && c.lastCall(c.game.Ticks()) {
				o.illegal = false // its claim may have won by then, which frees the bond
			}
			if s.uses(DoubleBond) {
				o = c.withDecoys(o, 2*member+1, 2*member+2)
			}
			orders = append(orders, o)
		}
	}
	return orders
}

// hasPosted reports whether a validator has a bond locked, and needs no more.
func (c *campaign) hasPosted(member int) bool {
	needed := 0
	for _, s := range c.squads {
		needed += s.unposted[member]
		if slices.Contains(s.truthTeller, member) && !c.trulyClaimed() {
			return false
		}
	}
	return needed == 0 && c.bonded[member]
}

// lastTricks are tried once the truth has been confirmed.
func (c *campaign) lastTricks() []order {
	t := c.truth
	var orders []order
	for _, s := range c.squads {
		if s.uses(Illegal) {
			root := c.game.Root(t.span)
			orders = append(orders, s.trick(c.decoyClaim(s, 0, c.game.Epoch()), strategy.Answer(c.constants, root, t)))
		}
		if c.buildsEarly(s) {
			orders = append(orders, s.trick(c.onFalseState(s)))
		}
		if s.uses(ForgedPayout) {
			orders = append(orders, c.forgePayouts(s)...)
		}
	}
	return orders
}

// forgePayouts offers a thief's page on the true path and on its own, a true page
// that lies past the epoch's withdrawals, and then a real one twice.
func (c *campaign) forgePayouts(s *squad) []order {
	t := c.truth
	forged := chain.PayPage(*c.decoy(s, Steal, 0).ending)
	genuine := t.payPage(forged.Number)
	grafted := genuine
	grafted.Page = forged.Page
	twice := s.trick(genuine, genuine)
	twice.illegal = false // the first may well be the one that pays
	return []order{s.trick(grafted, forged, t.payPage(chain.Pages(uint32(len(t.withdrawals))))), twice}
}
