package attack

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// campaign is the attack on one epoch, from its close to its decision. Blocks,
// forgeries and questions go in, and orders, backings and answers come out.
type campaign struct {
	constants chain.Constants
	squads    []*squad
	squadOf   map[int]*squad    // the first to which each member belongs
	ours      map[chain.Key]int // the dishonest validators
	close     chain.Close
	game      *game.Game

	closed, height uint64
	fault          uint64     // the height at which the honest validator last failed
	opposed        bool       // someone else has moved
	lastMove       chain.Move // that the ledger took

	truth  *truth // nil until it is computed
	lies   []*lie // as they are forged
	bySpan map[chain.Span]*lie
	// foremost is the posted lie that goes wrong first. No other lie rivals its
	// nodes off that path, so it is the best placed to gain while the honest
	// side is away.
	foremost *lie

	owners  map[chain.Node]*lie // of the nodes that a lie means to defend
	pending []chain.Node        // owned and rivaled; some have been answered
	ordered map[taskKey]bool    // Each legal move is ordered once, and stays in a hand until it is needed no more.
	hands   map[way]*hand
	ration  ration
	raced   map[chain.Node]func() chain.Move // the true moves that racers have been asked for

	nextVolley uint64 // Liars who prove wait for this tick.

	falseLeaves []chain.Node // reached by lies that will try to prove them
	bonded      map[int]bool // validators who have a bond locked
}

func newCampaign(c chain.Constants, closing *chain.Block, squads []*squad, ours map[chain.Key]int) *campaign {
	closed := closing.Outcome.Closed
	squadOf := map[int]*squad{}
	for _, s := range slices.Backward(squads) {
		for _, member := range s.members {
			squadOf[member] = s
		}
	}
	return &campaign{
		constants: c, squads: squads, squadOf: squadOf, ours: ours, close: *closed,
		game:   game.New(closed.Epoch, closed.Start, c.TraceBits, c.Window),
		closed: closing.Height, height: closing.Height,
		bySpan: map[chain.Span]*lie{}, owners: map[chain.Node]*lie{}, ordered: map[taskKey]bool{},
		hands: map[way]*hand{}, raced: map[chain.Node]func() chain.Move{}, ration: newRation(), bonded: map[int]bool{},
	}
}

func (c *campaign) add(l *lie) {
	if c.bySpan[l.span] == nil {
		c.lies, c.bySpan[l.span] = append(c.lies, l), l
	}
}

// follow takes the next block, and finds the nodes that it made due.
func (c *campaign) follow(b *chain.Block) error {
	if err := c.game.Follow(b); err != nil {
		return err
	}
	c.height = b.Height
	for _, e := range b.Entries {
		switch m := e.Move.(type) {
		case chain.Claim:
			c.sawClaim(e.Sender, m)
		case chain.Split, chain.Prove:
		default:
			continue
		}
		member, ours := c.ours[e.Sender]
		if s := c.squadOf[member]; ours && s != nil {
			s.outcome.Moves++
		}
		c.lastMove, c.opposed = e.Move, c.opposed || !ours
	}
	for _, span := range b.Outcome.Game.Claims {
		c.sawNode(c.game.Root(span), c.bySpan[span])
	}
	for _, bisection := range b.Outcome.Game.Bisections {
		left, right := bisection.Children()
		c.sawNode(left, c.owners[bisection.Node])
		c.sawNode(right, c.owners[bisection.Node])
	}
	c.redeal()
	return nil
}

func (c *campaign) sawClaim(sender chain.Key, m chain.Claim) {
	if l := c.bySpan[m.Span]; l != nil {
		s := l.squad
		l.posted, l.postedTick, s.steps[l.at] = true, c.game.Ticks(), true
		s.unposted[l.member()]--
		if c.foremost == nil || l.at < c.foremost.at {
			c.foremost = l
		}
		s.outcome.Claims, s.outcome.Lies = s.outcome.Claims+1, len(s.steps)
	}
	if member, ours := c.ours[sender]; ours {
		c.bonded[member] = true
		return
	}
	for _, s := range c.squads {
		if s.Start == BeforeHonest && s.outcome.Claims == 0 && s.Claims > 0 {
			s.note("the honest claim came first, in block %d", c.height)
		}
	}
}

// sawNode handles a node that a block has just made or linked, under the lie l
// if there is one. It may be due, and so may the rival that had been alone.
func (c *campaign) sawNode(n chain.Node, l *lie) {
	c.adopt(n, l)
	for rival := range c.game.Rivals(n) {
		if c.owners[rival.Node] != nil && !rival.Bisected {
			c.pending = append(c.pending, rival.Node)
		}
		break // only the eldest can have been alone
	}
}

// adopt makes l answer for n and below it: for the path to its first false leaf
// and, if it plays other lies, for all that follows too. The true nodes before that
// path are left to the honest side, which it would only help to answer for them.
func (c *campaign) adopt(n chain.Node, l *lie) {
	if l == nil || c.owners[n] != nil {
		return
	}
	if follows := n.Start > l.at && l.playsLies(); !follows && !positionOf(n).holds(l.at) {
		return
	}
	c.owners[n] = l
	switch info, _ := c.game.Info(n); {
	case info.Bisected:
		left, right := info.Children()
		c.adopt(left, l)
		c.adopt(right, l)
	case n.Height == 0 && n.Start == l.at && l.squad.uses(Illegal):
		c.falseLeaves = append(c.falseLeaves, n)
	case info.Rivaled:
		c.pending = append(c.pending, n)
	}
}

// orders are the moves to work out now.
func (c *campaign) orders() []order {
	c.start()
	if c.truth == nil {
		return nil
	}
	var b batch
	for _, s := range c.squads {
		c.copyHonest(&b, s) // first, since it is a race
	}
	c.postClaims(&b)
	if c.contested() {
		c.defendLies(&b)
	} else {
		c.pushChampion(&b)
	}
	return append(b.orders, c.tricks(b.orders)...)
}

func (c *campaign) postClaims(b *batch) {
	for _, l := range c.lies {
		if l.posted || !c.mayClaim(l) {
			continue
		}
		c.enqueue(b, signer{l.squad, l.member()}, taskKey{c.game.Root(l.span), true}, l)
	}
}

// contested reports whether anyone defends the true claim.
func (c *campaign) contested() bool {
	return c.opposed || c.trulyClaimed() && slices.ContainsFunc(c.squads, (*squad).copies)
}

// pushChampion plays for a win, while nobody defends the truth: one lie answers
// all its rivals, a thief's if there is one, and the others let it.
func (c *campaign) pushChampion(b *batch) {
	i := slices.IndexFunc(c.lies, func(l *lie) bool { return l.posted && l.kind == Steal })
	if i < 0 {
		i = slices.IndexFunc(c.lies, func(l *lie) bool { return l.posted })
	}
	if i < 0 {
		return
	}
	l := c.lies[i]
	for _, due := range c.game.Due(c.game.Root(l.span)) {
		if n := due.Node; (n.Height > 0 || n.Start < l.at) && c.mayMove(l, n) {
			c.enqueue(b, l.signer(), taskKey{node: n}, l)
		}
	}
}

// defendLies answers the pending nodes whose time has come, and forgets those
// that need no answer any more.
func (c *campaign) defendLies(b *batch) {
	seen := make(map[chain.Node]bool, len(c.pending))
	c.pending = slices.DeleteFunc(c.pending, func(n chain.Node) bool {
		info, _ := c.game.Info(n)
		done := seen[n] || info.Bisected || info.Proved || n.Height == 0 && info.Refuted
		seen[n] = true
		return done || !c.owners[n].plays(n)
	})
	for _, n := range c.pending {
		c.defend(b, c.owners[n], n)
	}
}

// defend answers a rivaled node if it has a true rival. A rival that is only another
// lie is left alone, so that the foremost lie can run ahead of them all.
func (c *campaign) defend(b *batch, l *lie, n chain.Node) {
	if c.ordered[taskKey{node: n}] {
		return
	}
	opposed := false
	if positionOf(n).holds(l.at) {
		_, opposed = c.game.Info(l.trueRival(n))
	}
	if answers := opposed || l == c.foremost || l.playsLies(); !answers || !c.mayMove(l, n) {
		return
	}
	c.enqueue(b, l.signer(), taskKey{node: n}, l)
}

// decided takes the epoch's confirmation, and gives the last orders.
func (c *campaign) decided(confirmed *chain.Confirmation) []order {
	for _, s := range c.squads {
		if s.uses(VoteOnly) {
			continue
		}
		if o := s.outcome; o.Claims < s.Claims {
			s.note("only %d of %d claims were made in time", o.Claims, s.Claims)
		} else if o.Lies < s.plannedSteps() {
			s.note("only %d of %d lies are distinct, as some must fall on the same leaf", o.Lies, s.plannedSteps())
		}
		if s.uses(Prove) && !slices.ContainsFunc(c.lies, func(l *lie) bool { return l.squad == s && l.nest != nil }) {
			s.note("there was nothing to prove, since no two claims share a false prefix")
		}
		if s.Timing == OnFault && !c.faulted(s) {
			s.note("no fault came, so the moves were held until their last moment")
		}
	}
	winner := c.bySpan[confirmed.Span]
	switch {
	case winner != nil:
		winner.squad.outcome.Won = true
		return winner.collect()
	case c.truth == nil:
		return nil
	}
	return c.lastTricks()
}

// collect pays out the state of a lie that has been confirmed, the forged page
// first, while the escrow is at its fullest.
func (l *lie) collect() []order {
	o := order{squad: l.squad, signer: l.member()}
	for _, number := range l.truth.pages() {
		if page, ok := l.payPage(number); ok && l.ending != nil && number == l.ending.Number {
			o.tasks = append(ready(page), o.tasks...)
		} else if ok {
			o.tasks = append(o.tasks, ready(page)...)
		}
	}
	return []order{o}
}
