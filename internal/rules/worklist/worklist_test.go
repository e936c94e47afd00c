package worklist

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Package ledger's tests hold lists, their checks and their weights to the rules, and package game's hold the pointers to the graph.

// sampleGame has three claims. The first two share a split, and then have rival leaves. Nothing is due under the third.
func sampleGame(epoch uint64) Game {
	due := func(start uint64, height int, span byte, before int32) game.WorkNode {
		return game.WorkNode{Node: chain.Node{Epoch: epoch, Start: start, Height: height, Span: chain.Span{span}}, Before: before}
	}
	return Game{Epoch: epoch, Inputs: trace.EpochInputs{Bits: 32}, EntryOpen: true, Work: game.Work{
		Due:    []game.WorkNode{due(0, 6, 's', game.NoWork), due(64, 0, 'a', 0), due(64, 0, 'b', 0), due(128, 6, 't', 2)},
		Claims: []game.WorkClaim{{Span: chain.Span{1}, Total: 5, Last: 1}, {Span: chain.Span{2}, Last: 3}, {Span: chain.Span{3}, Last: game.NoWork}},
	}}
}

// In sample, slots 0 and 1 are the seats', 2 to 5 and 6 to 9 the games', and 10 and 11 the pages'.
func sample() *List {
	return &List{
		Games:   []Game{sampleGame(7), sampleGame(8)},
		Payouts: []Payout{{Epoch: 6, Pages: []uint32{0, 4}}},
		Seats:   []Seat{{Owner: chain.Key{'h'}}, {Owner: chain.Key{'l'}, Refusal: chain.OverQuota}},
	}
}

func TestABackingFindsItsSlotsInEachGame(t *testing.T) {
	x := NewIndex(sample())
	root := func(g int, span byte) chain.Node { return x.Games[g].Root(chain.Span{span}) }
	for name, c := range map[string]struct {
		nodes []chain.Node
		want  []Slot
	}{
		"one claim":                 {[]chain.Node{root(0, 1)}, []Slot{2, 3}},
		"a claim in each game":      {[]chain.Node{root(0, 2), root(1, 1)}, []Slot{2, 4, 5, 6, 7}},
		"claims that share a node":  {[]chain.Node{root(0, 1), root(0, 2), root(0, 1)}, []Slot{2, 3, 4, 5}},
		"a due node alone":          {[]chain.Node{x.Games[0].Due[2].Node}, []Slot{4}},
		"a due node and its claim":  {[]chain.Node{x.Games[0].Due[2].Node, root(0, 2)}, []Slot{2, 4, 5}},
		"a claim with nothing due":  {[]chain.Node{root(0, 3)}, nil},
		"a claim that nobody made":  {[]chain.Node{root(0, 4)}, nil},
		"a claim on another parent": {[]chain.Node{{Epoch: 7, Height: 32, Span: chain.Span{1}, Base: chain.Base{9}}}, nil},
	} {
		if got := slices.Sorted(slices.Values(x.Under(c.nodes))); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestRivalLeavesShareATopicWithinTheirGame(t *testing.T) {
	x := NewIndex(sample())
	var topics []Slot
	for s := range x.Len() {
		topics = append(topics, x.Topic(s))
	}
	if want := []Slot{0, 1, 2, 3, 3, 5, 6, 7, 7, 9, 10, 11}; !slices.Equal(topics, want) {
		t.Errorf("%v, want %v", topics, want)
	}
}

func TestTheLongestTurnAddsEachGamesBusiestClaimAndThePages(t *testing.T) {
	x := NewIndex(sample())
	for want, settled := range map[int][]Slot{8: nil, 7: {2}, 6: {4, 5, 10}, 0: {2, 3, 4, 5, 6, 7, 8, 9, 10, 11}} {
		if got := x.LongestTurn(func(s Slot) bool { return !slices.Contains(settled, s) }); got != want {
			t.Errorf("with %v settled it is %d, want %d", settled, got, want)
		}
	}
}

func encode(l *List) []byte {
	var w wire.Writer
	l.Write(&w)
	return w
}

func TestAListThatCouldNotBeWalkedIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Game){
		"a node points at itself":    func(g *Game) { g.Due[1].Before = 1 },
		"a pointer is negative":      func(g *Game) { g.Due[1].Before = -2 },
		"a claim points past them":   func(g *Game) { g.Claims[0].Last = 4 },
		"a node is of another epoch": func(g *Game) { g.Due[0].Epoch++ },
		"a node is above the claims": func(g *Game) { g.Inputs.Bits = 5 },
	} {
		l := sample()
		spoil(&l.Games[1])
		r := wire.NewReader(encode(l))
		if Read(r); r.Done() == nil {
			t.Errorf("%s, and the list is read", name)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(encode(sample()))
	f.Add(encode(new(List)))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		l := Read(r)
		if r.Done() != nil {
			return
		}
		if !bytes.Equal(encode(l), data) {
			t.Fatal("a list has two encodings")
		}
		x := NewIndex(l)
		longest := x.LongestTurn(func(Slot) bool { return true })
		for _, g := range l.Games {
			for _, c := range g.Claims {
				if due := x.Under([]chain.Node{g.Root(c.Span)}); len(due) > longest+1 {
					t.Fatalf("%d are due under a claim, and the longest turn has %d", len(due), longest)
				}
			}
		}
		for s := range x.Len() {
			if Weight(chain.Reference(), x.Name(s)) <= 0 {
				t.Fatalf("slot %d has no weight", s)
			}
		}
	})
}
