package check

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/history"
	"github.com/kestrel-bridge/kestrel/internal/judge"
	"github.com/kestrel-bridge/kestrel/internal/ledger"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// The model and the ledger were written apart. Here both are offered the same
// moves, most of them illegal, at every width. They must take the same ones,
// reach the same outcomes, and give every node the same timers.
func TestTheModelAndTheLedgerPlayTheSameGames(t *testing.T) {
	proofs := 0
	for seed := range uint64(70) {
		s := newStage(t)
		truth := s.fill()
		c := &s.Genesis.Constants
		c.SplitLevels, c.ClaimQuota, c.LaneMoves, c.Window = 1+int(seed%7), 5, 6, 25
		for i := range s.Genesis.Seats {
			s.Genesis.Seats[i].Stake = 4 * bond
		}
		l, err := ledger.New(s.Genesis, judge.Check)
		must(t, err)
		w := &twins{stage: s, ledger: l, random: rand.New(rand.NewPCG(seed, 0)), truth: truth}
		s.model = newModel(s.Genesis, nil)
		w.drawLies()
		for _, b := range s.Blocks {
			w.offer(b.Entries)
		}
		for block := 0; block < 80 && l.Game() != nil; block++ {
			proofs += len(w.offer(w.drawMoves()).Game.Proofs)
		}
	}
	if proofs < 70 {
		t.Fatalf("the games reached only %d proofs", proofs)
	}
}

type twins struct {
	*stage
	ledger *ledger.Ledger
	random *rand.Rand
	truth  *history.History

	players []spans  // the truth, and lies that build on it or on one another
	leaves  []uint64 // at which they part
}

func (w *twins) drawLies() {
	w.players = []spans{remembered(w.truth.Span)}
	for range 5 {
		leaf, value := w.random.Uint64N(1<<w.random.IntN(bits+1)), trace.Effect{PC: w.random.Uint32()}.Leaf()
		if w.random.IntN(8) == 0 {
			value[31] = 1 // no effect, so a split that reaches it may not fold
		}
		lie := lieAtLeaf(w.players[w.random.IntN(len(w.players))], leaf, value)
		w.players, w.leaves = append(w.players, remembered(lie)), append(w.leaves, leaf)
	}
}

func remembered(span spans) spans {
	known := map[[2]uint64]chain.Hash{}
	return func(start uint64, height int) chain.Hash {
		place := [2]uint64{start, uint64(height)}
		if _, ok := known[place]; !ok {
			known[place] = span(start, height)
		}
		return known[place]
	}
}

func (w *twins) drawMoves() (entries []chain.Entry) {
	for range w.random.IntN(60) {
		player, leaf := w.players[w.random.IntN(len(w.players))], w.leaves[w.random.IntN(len(w.leaves))]
		n := w.node(player, leaf, w.random.IntN(bits+1))
		var move chain.Move
		if n.Height == 0 {
			move = chain.Prove{Node: n, Witness: w.truth.Witness(leaf)}
		} else {
			levels := width(n.Height, w.model.SplitLevels)
			if w.random.IntN(8) == 0 {
				levels = 1 + w.random.IntN(min(n.Height, 7))
			}
			if move = (chain.Split{Node: n, Spans: player.below(n.Start, n.Height, levels)}); n.Height == bits {
				move = player.claimOfWidth(levels)
			}
		}
		entries = append(entries, chain.Entry{Sender: key(honest + w.random.IntN(3)), Expiry: 500, Move: move})
	}
	return entries
}

// offer makes a block of the entries that the ledger takes, as far as they fit.
func (w *twins) offer(entries []chain.Entry) *chain.Outcome {
	d, playing := w.ledger.Draft(), w.model.game
	for _, e := range entries {
		if reason := d.Try(e); reason == chain.Busy {
			break
		} else if e.Move.Kind().Game() {
			if b := w.model.apply(e); (b == nil) != (reason == chain.OK) {
				w.t.Fatalf("the ledger answers a %s with %s, and the model with %+v", e.Move.Kind(), reason, b)
			}
		}
	}
	b := d.Finish(0)
	must(w.t, w.ledger.Apply(b))
	// The model has had the game's moves already. It counts them again, and finds nothing new in them.
	want := w.model.step(b.Entries, func(chain.Entry, *breach) {})
	if playing != nil && playing.mayList(b.Outcome.Game.Bisections, want.Game.Bisections) {
		want.Game.Bisections = b.Outcome.Game.Bisections
	}
	if want.Digest() != b.Outcome.Digest() {
		w.t.Fatalf("block %d has the outcome\n%+v, and the model\n%+v", b.Height, b.Outcome, want)
	}
	if g := w.ledger.Game(); g != nil {
		for name, n := range w.model.game.nodes {
			info, _ := g.Info(name)
			if g.Len() != len(w.model.game.nodes) || min(info.Total, 1000) != min(n.total, 1000) || info.Refuted != n.refuted {
				w.t.Fatalf("after block %d the ledger has %+v, and the model %+v", b.Height, info, n)
			}
		}
	}
	return &b.Outcome
}
