package game

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

func compareWork(t *testing.T, g *Game, w Work, every int) {
	t.Helper()
	for i := 0; i < len(w.Claims); i += every {
		var want []chain.Node
		for _, d := range g.Due(g.Root(w.Claims[i].Span)) {
			want = append(want, d.Node)
		}
		var got []chain.Node
		for at := w.Claims[i].Last; at != NoWork; at = w.Due[at].Before {
			if w.Due[at].Before >= at {
				t.Fatalf("due node %d points forward", at)
			}
			got = append(got, w.Due[at].Node)
		}
		if slices.Reverse(got); !slices.Equal(got, want) {
			t.Fatalf("the list has %d nodes under claim %d, which are not the game's %d", len(got), i, len(want))
		}
	}
}

func TestTheWorkListSaysWhatIsDueUnderEachClaim(t *testing.T) {
	for seed := range uint64(2000) {
		s, g := newScribbler(seed)
		for range 30 {
			s.block(g, nil)
			w := g.Work()
			if compareWork(t, g, w, 1); len(w.Due) > max(2*(len(w.Claims)-1), 0) {
				t.Fatalf("seed %d: %d claims have %d due nodes", seed, len(w.Claims), len(w.Due))
			}
		}
	}
}

// sparse is a history of 2^32 leaves that differs from the truth at some of them. Its spans are stand-ins, which only a mirror takes.
type sparse []uint64

func (s sparse) span(start uint64, height int) chain.Span {
	inside := slices.DeleteFunc(slices.Clone(s), func(at uint64) bool { return at>>height != start>>height })
	return sha256.Sum256(fmt.Append(nil, start, height, inside))
}

// descend bisects every rivaled node above a height.
func descend(g *Game, told map[chain.Node]sparse, to int) {
	for height := g.TraceBits(); height > to; height-- {
		for id := range nodeID(len(g.levels[height].states)) {
			if s := g.levels[height].states[id]; s.rivaled && !s.bisected() {
				n := g.node(height, id)
				b := chain.Bisection{Node: n, Left: told[n].span(n.Start, height-1), Right: told[n].span(n.Start+1<<(height-1), height-1)}
				left, right := b.Children()
				told[left], told[right] = told[n], told[n]
				g.addChildren(id, b, nil, nil)
			}
		}
	}
	g.EndBlock(true)
}

func TestTheWorkListOfTheLargestGameIsSmall(t *testing.T) {
	const claims = 3200
	random := rand.New(rand.NewPCG(1, 2))
	for name, lie := range map[string]func(earlier []sparse) sparse{
		"each lie leaves the truth": func([]sparse) sparse { return sparse{random.Uint64N(1 << 32)} },
		"each leaves an earlier one": func(earlier []sparse) sparse {
			return append(slices.Clone(earlier[random.IntN(len(earlier))]), random.Uint64N(1<<32))
		},
	} {
		g, told, stories := New(1, chain.StateRoot{}, 32, 300), map[chain.Node]sparse{}, []sparse{nil}
		for len(stories) < claims {
			stories = append(stories, lie(stories))
		}
		for _, s := range stories {
			root := g.Root(s.span(0, 32))
			told[root] = s
			g.add(root, nil)
		}
		for _, height := range []int{25, 18, 12, 6, 0} {
			descend(g, told, height)
			began := time.Now()
			w := g.Work()
			t.Logf("%s, at height %d: %d due, listed in %v", name, height, len(w.Due), time.Since(began).Round(100*time.Microsecond))
			if compareWork(t, g, w, 50); len(w.Due) == 0 || len(w.Due) > 2*(claims-1) {
				t.Error("each lie should make one or two nodes due")
			}
		}
	}
}
