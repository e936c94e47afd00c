package main

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/bench"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

var small = bench.Workload{Bits: 20, Accounts: 1000, Seed: 1}

func TestTheTruthWinsAtEitherDepth(t *testing.T) {
	for levels := 1; levels <= 2; levels++ {
		f := flood{lies: 200, cores: 2, wipeGames: 50, wipeWidth: 1 << 20}
		r, err := f.run(t.Context(), small, levels)
		if err != nil || r.RecoveryMoves == 0 || r.LargestProof == 0 || (r.HonestBonds == 1) != (levels == 1) {
			t.Errorf("%+v, %v", r, err)
		}
	}
}

// Every leaf of the first stretches is provable, and the state at the end is the single level's.
func TestStateRootsAreTrue(t *testing.T) {
	e, err := small.Epoch()
	if err != nil {
		t.Fatal(err)
	}
	judged := trace.Context{Program: e.Program, Start: e.Start.Root(), Inbox: merkle.Root(e.Inbox, trace.InboxHeight), Bits: e.Bits}
	d := newTwoLevels(e, judged, 1)
	two, _ := d.commit(t.Context(), 2)
	one, _ := newOneLevel(e, judged, 1).commit(t.Context(), 2)
	if one.claim().End != two.claim().End {
		t.Fatal("the two histories end differently")
	}
	var check func(n chain.Node)
	check = func(n chain.Node) {
		if n.Start*d.width(chain.Node{Epoch: n.Epoch}) > 3000 {
			return
		}
		switch m := two.answer(n).(type) {
		case chain.Bisect:
			left, right := m.Children()
			check(left)
			check(right)
		case refine:
			check(d.subRoot(m))
		case proof:
			ok := d.judge(m)
			if m.Node.Span[0]++; !ok || d.judge(m) {
				t.Fatalf("step %d is misjudged", n.Start)
			}
		}
	}
	check(d.root(two.claim().Span))
}
