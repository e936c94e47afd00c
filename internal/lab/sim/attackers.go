package sim

import (
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// band is a group at work in one round.
type band struct {
	Group
	w       *world
	r       *round
	outbox  *outbox
	stories []*story
	act     func()
	turn    int // seats take turns, to get the most of a full lane
}

func (w *world) muster(g Group, r *round) *band {
	b := &band{Group: g, w: w, r: r, outbox: newOutbox()}
	b.act = b.play
	switch g.Tactic {
	case Lie:
		for range g.Lies {
			b.stories = append(b.stories, b.invent())
		}
	case Copy:
		b.stories = []*story{r.truth}
	case Vandalize:
		b.outbox.illegal, b.act = true, b.vandalize
	case Churn:
		b.act = b.churn
	}
	return b
}

// attack lets the eager bands, or all the others, send their moves for the next block.
func (w *world) attack(eager bool) {
	if w.disputed == nil {
		return
	}
	for _, b := range w.disputed.bands {
		if (b.Timing == Eager) == eager && b.r.game.Ticks() >= b.Start {
			b.act()
		}
	}
}

// invent makes a lie, which may also steal.
func (b *band) invent() *story {
	rng, r := b.w.rng, b.r
	from, leaves := r.truth, uint64(1)<<r.truth.bits
	at := rng.Uint64N(leaves)
	switch {
	case b.Place == Edges:
		height := rng.IntN(r.truth.bits + 1)
		at = (at>>height<<height - rng.Uint64N(2)) % leaves
	case b.Place == Clustered && len(r.lies) > 0:
		at = r.lies[0].at ^ at%8
	case b.Place == Nested && len(r.lies) > 0:
		from = pick(rng, r.lies...)
	case b.Place == Paired:
		from, at = b.nextPair()
	}
	if rng.IntN(2) == 0 {
		from = from.paying(r.Epoch, theft)
	}
	lie := from.fork(at, 1+rng.Uint64N(2))
	r.lies = append(r.lies, lie)
	return lie
}

// nextPair says which story the next paired lie leaves, and where. Each time that
// the lies double, they part twice as far into the history.
func (b *band) nextPair() (from *story, at uint64) {
	made := len(b.stories)
	if made == 0 {
		return b.r.truth, 0
	}
	doublings, toCome := bits.Len(uint(made))-1, bits.Len(uint(b.Lies-1))-bits.Len(uint(made))
	return b.stories[made-1<<doublings], 1 << (b.r.truth.bits - 1) >> toCome
}

// play defends the band's stories as the honest strategy would, but only with
// the moves that its timing and its tastes allow. It claims without waiting.
func (b *band) play() {
	var moves []chain.Move
	ready := b.ready()
	if g := b.r.game; b.Timing == Eager {
		g.Begin()
		defer g.Rollback()
		for _, move := range b.w.defender.arrived {
			_ = g.Play(move) // some are duplicates
		}
		g.EndBlock(false)
	}
	for _, s := range b.stories {
		for _, move := range strategy.Moves(b.w.Constants, b.r.game, s) {
			about := chain.NameOf(move)
			if !b.outbox.waiting[about] && (about.Kind == chain.KindClaim || ready && b.wants(about.Node)) {
				moves = append(moves, move)
			}
		}
	}
	if lane := int(b.w.Constants.LaneMoves); b.Timing == Hoard && len(moves) >= lane {
		moves = moves[:lane]
	} else if b.Timing == Hoard && b.w.rng.IntN(4) > 0 {
		return
	}
	b.sendAll(moves)
}

func (b *band) ready() bool {
	switch b.Timing {
	case OnFault:
		return b.w.defender.absent || b.w.defender.censored
	case LastMoment:
		truth, _ := b.r.totals()
		return truth+2 >= b.w.Constants.Window
	}
	return true
}

func (b *band) wants(n chain.Node) bool {
	rival, contested := b.r.trueRival(n)
	switch {
	case n.Height < b.Floor, n.Height == 0 && (contested && rival != n || b.r.game.Ticks() < b.ProofsFrom):
		return false
	case b.Tactic == Lie && !b.SelfPlay && (!contested || rival == n):
		return false
	case b.Timing == Trickle:
		return b.w.rng.IntN(3) == 0
	case b.Timing == AfterHonest && contested && rival != n:
		info, _ := b.r.game.Info(rival)
		return info.Bisected
	}
	return true
}

// sendAll spreads moves over the attackers' seats. A claim goes to one that can make it.
func (b *band) sendAll(moves []chain.Move) {
	if len(moves) == 0 {
		return
	}
	c, seats := b.w.Constants, b.seats()
	for _, move := range moves {
		for range seats {
			b.turn++
			seat := &seats[b.turn%len(seats)]
			if move.Kind() == chain.KindClaim {
				if seat.Claims >= c.ClaimQuota || seat.Free < c.Bond {
					continue
				}
				seat.Claims++
			}
			b.w.send(b.outbox, seat.Account, move)
			break
		}
	}
}

func (b *band) seats() []ledger.Seat {
	return slices.DeleteFunc(b.w.ledger.Seats(), func(s ledger.Seat) bool { return s.Account == honestAccount })
}

// vandalize sends moves that the ledger must refuse, among them a spoiled copy
// of each honest move, ahead of it.
func (b *band) vandalize() {
	w, r := b.w, b.r
	moves := []chain.Move{
		chain.PayPage{Epoch: max(r.Epoch-1, 1), Page: r.truth.paying(max(r.Epoch-1, 1), theft).page},
		strategy.Claim(w.Constants, r.Epoch+2, r.truth),
	}
	for _, f := range w.defender.flying {
		if spoiled, ok := spoil(f.entry.Move); ok {
			moves = append(moves, spoiled)
		}
	}
	// These two would be legal, but for the time and for the sender. A move that
	// waits may become legal, so they are sent only to an empty pool.
	fresh := strategy.Claim(w.Constants, r.Epoch, r.truth.fork(0, 3+w.salt))
	switch ticks := r.game.Ticks(); {
	case w.pool.Len() > 0:
	case ticks >= w.Constants.Window && ticks < 2*w.Constants.Window && !w.FullBlocksTick:
		moves = append(moves, fresh)
	case !w.ledger.Seated(keyOf(outsiderAccount)):
		w.send(b.outbox, outsiderAccount, fresh)
	}
	b.sendAll(moves)
}

func spoil(move chain.Move) (chain.Move, bool) {
	switch m := move.(type) {
	case chain.Claim:
		m.End[0]++
		return m, true
	case chain.Split:
		m.Spans = slices.Clone(m.Spans)
		m.Spans[len(m.Spans)/2][8]++
		return m, true
	case chain.Prove:
		m.Witness = nil
		return m, true
	}
	return nil, false
}

// churn has one attacker try to leave with its stake, locked or not, or to take a seat.
// One that has a seat also names the honest key as its playing key.
func (b *band) churn() {
	w := b.w
	who := outsiderAccount + chain.Account(w.rng.Uint64N(w.Constants.Seats))
	if seat, ok := w.ledger.Seat(keyOf(who)); ok {
		w.send(b.outbox, who, chain.Rekey{Key: keyOf(honestAccount)})
		w.send(b.outbox, who, chain.Unstake{Amount: seat.Free + w.rng.Uint64N(2)*w.Constants.Bond})
	} else {
		w.send(b.outbox, who, chain.Stake{Amount: w.ledger.AccountAt(who).Balance + w.ledger.Unbonding(who).Amount - w.rng.Uint64N(2)*w.Constants.MoveFee})
	}
}
