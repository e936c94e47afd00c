package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// Here every move is drafted, encoded, and applied by a second ledger that keeps restarting
// from its snapshot. The liars may build on moves of the same block, which no leader would
// ask them for. The honest side reads only a mirror, and answers as late as it may.
func TestNoTheftAtAnyTraceLengthOrWidth(t *testing.T) {
	for levels := 1; levels <= chain.MaxSplitLevels; levels++ {
		t.Run(fmt.Sprint(levels, " levels"), func(t *testing.T) {
			t.Parallel()
			room, full := uint64(1000), uint64(0)
			for bits := 10; bits <= 32; bits++ {
				d := newDuel(t, bits, levels, 0)
				for d.ConfirmedEpoch() == 0 {
					d.block()
				}
				room, full = min(room, d.bounds.StallTicks-d.bestLie), full+d.full
			}
			// A lie cannot gain from the proof's two ticks, or from the block of its own claim.
			if room != 3 || full == 0 {
				t.Errorf("the liars are too weak to show anything: %d ticks short of the bound, and %d full blocks", room, full)
			}
		})
	}
}

// duel is one epoch's game between the seats honest and liar.
type duel struct {
	*world
	t      *testing.T
	c      chain.Constants
	bounds chain.Bounds
	random *rand.Rand

	truth strategy.History
	lies  []strategy.History

	draft    *ledger.Draft
	sent     []chain.Entry // These were tried in the draft, whatever came of them.
	follower *ledger.Ledger
	mirror   *game.Game
	waited   map[chain.Name]uint64 // the ticks for which each honest move has been due

	ticks, full, censored, bestLie uint64
	moves                          map[chain.Kind]uint64
}

func newDuel(t *testing.T, bits, levels int, rules uint64) *duel {
	d := &duel{t: t, random: rand.New(rand.NewPCG(uint64(bits), uint64(levels))), waited: map[chain.Name]uint64{}, moves: map[chain.Kind]uint64{}}
	c := small()
	c.TraceBits, c.SplitLevels, c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget = bits, levels, 2, 5, 0
	c.Seats, c.ClaimQuota, c.Bond, c.LaneMoves = 2, 12, 1, []uint64{3, 7, 100}[bits%3]
	c.Window, c.Rules = c.Bounds().StallTicks+1, rules
	d.c, d.bounds, d.world = c, c.Bounds(), disputing(t, c, 1)
	d.truth = d.alter(overlay.Blank{}, 1<<bits-1)
	d.invent()
	d.Ledger, d.follower = d.restart(d.Ledger), d.restart(d.Ledger)
	d.mirror = game.New(1, chain.StateRoot(d.Game().Root(chain.Span{}).Base), bits, c.Window)
	return d
}

// invent makes each lie from the truth or from an earlier lie, so that they share
// nodes, true and false. They go wrong beside one another, within one packed pair,
// at a seal, at a frame's last effect, and in the end state.
func (d *duel) invent() {
	last := uint64(1)<<d.c.TraceBits - 1
	for at := d.random.Uint64() & last; uint64(len(d.lies)) < d.c.ClaimQuota; {
		places := []uint64{at, at ^ 1, at | 63, at | 63 ^ 1, at ^ 1<<d.random.IntN(d.c.TraceBits), d.random.Uint64() & last, 0, last}
		at = places[d.random.IntN(len(places))]
		from := d.truth
		if len(d.lies) > 0 && d.random.IntN(2) == 0 {
			from = d.lies[d.random.IntN(len(d.lies))]
		}
		d.lies = append(d.lies, d.alter(from, at))
	}
	if d.c.TraceBits%4 == 0 {
		d.lies = d.lies[:1] // with no other lie to stop its timers, it gains the most
	}
}

func (d *duel) alter(h strategy.History, at uint64) strategy.History {
	e := trace.Effect{Word: 1, Value: d.random.Uint64()}
	return overlay.Leaf(h, d.c.TraceBits, at, e.LeafAt(at, d.c.Streamed() && e.Value%2 == 0))
}

// judge is the weakest that the rules allow for. Under a false base it takes any leaf.
func (d *duel) judge(ctx trace.EpochInputs, at uint64, base chain.Base, leaf chain.Span, _ []byte) error {
	if n := strategy.Descend(chain.Node{Height: ctx.Bits, Base: ctx.Start.Base()}, d.truth, at, 0); base == n.Base && leaf != n.Span {
		return errors.New("wrong leaf")
	}
	return nil
}

func (d *duel) restart(from *ledger.Ledger) *ledger.Ledger {
	d.world.judge = d.judge
	l, err := ledger.New(d.genesis, d.judge)
	d.must(err)
	d.must(l.Restore(from.Snapshot()))
	return l
}

func (d *duel) must(err error) {
	d.t.Helper()
	d.require(err == nil, "%v", err)
}

func (d *duel) require(ok bool, format string, args ...any) {
	d.t.Helper()
	if !ok {
		d.t.Fatalf("%d bits, block %d: %s", d.c.TraceBits, d.Height(), fmt.Sprintf(format, args...))
	}
}

// send tries a seat's moves in the draft, and returns the reasons.
func (d *duel) send(seat chain.Key, moves ...chain.Move) (reasons []chain.Reason) {
	for _, m := range moves {
		e := chain.Entry{Sender: seat, Expiry: d.Height() + 1, Move: m}
		d.sent, reasons = append(d.sent, e), append(reasons, d.draft.Try(e))
	}
	return reasons
}

// defend sends each honest move in the last of its ticks, or later while the
// censorship budget lasts. It returns the moves that are due.
func (d *duel) defend() (due []chain.Move, reasons []chain.Reason, censored bool) {
	due = strategy.Moves(d.c, d.mirror, d.truth)
	ripe := slices.DeleteFunc(slices.Clone(due), func(m chain.Move) bool { return d.waited[chain.NameOf(m)] < d.c.TicksPerMove-1 })
	if len(ripe) > 0 && d.censored < d.c.CensorshipBudget && (len(d.lies) == 1 || d.random.IntN(2) == 0) {
		return due, nil, true
	}
	return due, d.send(honest, ripe...), false
}

// attack plays a lie as far down as it can go in this block. The first lie always
// moves, and enters at once. The others enter late, pause, and walk away.
func (d *duel) attack(i int) {
	h := d.lies[i]
	if i > 0 && d.random.IntN(1+i) > 0 {
		return
	}
	root := d.mirror.Root(h.Span(0, d.c.TraceBits))
	if strategy.Unclaimed(d.mirror, root.Span) {
		d.forge(strategy.Claim(d.c, 1, h))
	}
	// The mirror does not show this block's nodes, so the drafted game is asked about each.
	var visit func(n chain.Node)
	visit = func(n chain.Node) {
		if d.Game().CanSplit(n) == chain.OK || d.Game().CanProve(n) == chain.OK {
			d.forge(strategy.Answer(d.c, n, h))
		}
		if d.Game().CanSplit(n) == chain.Duplicate {
			visit(strategy.Descend(n, h, n.Start, n.Height-1))
			visit(strategy.Descend(n, h, n.Start+1<<(n.Height-1), n.Height-1))
		}
	}
	visit(root)
}

// forge tries each way to spoil a move's spans, and then sends the move itself.
func (d *duel) forge(move chain.Move) {
	var forged []chain.Move
	switch m := move.(type) {
	case chain.Claim:
		for _, m.Spans = range d.spoil(m.Spans, 0, d.c.TraceBits) {
			forged = append(forged, m)
		}
	case chain.Split:
		for _, m.Spans = range d.spoil(m.Spans, m.Node.Start, m.Node.Height) {
			forged = append(forged, m)
		}
	}
	for _, m := range forged {
		d.require(d.send(liar, m)[0] != chain.OK, "a forged %s was taken", m.Kind())
	}
	d.send(liar, move)
}

// spoil returns spans that are one level narrower but fold alike, and spans with a
// bit set where packing two effects would drop it.
func (d *duel) spoil(spans []chain.Span, start uint64, height int) [][]chain.Span {
	var narrower []chain.Span
	for i, size := 0, uint64(1)<<height/uint64(len(spans)); i < len(spans); i += 2 {
		span, _ := trace.Fold(start+uint64(i)*size, height-d.c.SplitWidth(height)+1, spans[i:i+2], false)
		narrower = append(narrower, span)
	}
	dirty := slices.Clone(spans)
	dirty[d.random.IntN(len(dirty))][31] ^= 1
	return [][]chain.Span{narrower, dirty}
}

func (d *duel) block() {
	d.draft, d.sent = d.Draft(0), nil
	// Moving first, the liars can fill the lane. Moving last, they answer at once.
	attack := func() {
		for i := range d.lies {
			d.attack(i)
		}
	}
	if d.random.IntN(2) == 0 {
		attack()
	}
	due, reasons, censored := d.defend()
	attack()
	b := d.commit()
	for _, r := range reasons {
		d.require(r == chain.OK || r == chain.Duplicate || r == chain.Busy && !b.Tick, "an honest move was answered %v", r)
	}
	if !b.Tick {
		d.full++
	} else {
		if d.ticks++; censored {
			d.censored++
		}
		for _, m := range due {
			d.waited[chain.NameOf(m)]++
		}
	}
	d.checkBounds(b)
}

// commit builds the block, and checks that every copy of the game agrees on it.
func (d *duel) commit() *chain.Block {
	b, err := chain.DecodeBlock(d.draft.BuildAndUndo().Encode())
	d.must(err)
	for _, e := range b.Entries {
		d.moves[e.Move.Kind()]++
	}
	d.compareList(d.sent)
	d.must(errors.Join(d.Apply(b), d.follower.Apply(b), d.mirror.Follow(b)))
	if d.random.IntN(16) == 0 {
		d.require(bytes.Equal(d.Snapshot(), d.follower.Snapshot()), "the replicas differ")
		for height := 0; d.Game() != nil && height <= d.c.TraceBits; height++ {
			d.require(slices.Equal(slices.Collect(d.Game().Nodes(height)), slices.Collect(d.mirror.Nodes(height))), "the mirror differs")
		}
		d.follower = d.restart(d.follower)
	}
	return b
}

func (d *duel) checkBounds(b *chain.Block) {
	span := d.truth.Span(0, d.c.TraceBits)
	for _, claim := range d.mirror.Claims() {
		if claim.Span != span {
			d.bestLie = max(d.bestLie, claim.Total)
		}
		d.require(claim.Span != span || !claim.Refuted, "the true claim is refuted")
	}
	// These bounds are for the claims that were made, which may be fewer than the quota.
	made := d.c
	made.Seats, made.ClaimQuota = 1, max(1, d.moves[chain.KindClaim])
	most := made.Bounds()
	d.require(b.Outcome.Confirmed == nil || b.Outcome.Confirmed.Span == span, "a lie is confirmed")
	d.require(d.bestLie <= most.StallTicks, "a lie has reached %d", d.bestLie)
	d.require(d.ticks <= d.c.Window+most.StallTicks, "the wait has reached %d ticks", d.ticks)
	d.require(d.full <= most.SmallMoveBlocks+most.ProofBlocks, "%d blocks were full", d.full)
	d.require(d.moves[chain.KindClaim]+d.moves[chain.KindSplit] <= most.SmallMoves && d.moves[chain.KindProve] <= most.Proofs, "the moves are %v", d.moves)
	// This keeps an outcome small, however many spans were published earlier.
	d.require(len(b.Outcome.Game.Bisections) <= 2*d.c.SplitLevels*len(b.Entries), "%d moves made %d bisections", len(b.Entries), len(b.Outcome.Game.Bisections))
}
