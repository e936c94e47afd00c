package game

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// drawn is a snapshot written by hand, so that it can say what no game would.
type drawn struct {
	ticks, winner int32
	levels        [][]drawnNode
}

type drawnNode struct {
	start              uint64
	left, right, timer int32
	proved             bool
}

func (d drawn) bytes() []byte {
	var w wire.Writer
	w.U64(1)
	w.B32(chain.Span{})
	w.U64(window)
	w.U32(uint32(d.ticks))
	w.U32(uint32(d.winner))
	w.U8(uint8(len(d.levels) - 1))
	for _, nodes := range d.levels {
		wire.WriteList(&w, nodes, func(n drawnNode, w *wire.Writer) {
			w.U64(n.start)
			w.Raw(make([]byte, 2*32))
			w.U32(uint32(n.left))
			w.U32(uint32(n.right))
			w.U32(uint32(n.timer))
			w.Bool(n.proved)
			w.Len(0)
		})
	}
	return w
}

// A snapshot that got through would make the game read outside its lists later.
func TestASnapshotThatNoGameCouldHaveIsRefused(t *testing.T) {
	sound := func() drawn {
		return drawn{5, 0, [][]drawnNode{{{0, -1, -1, 0, true}, {1, -1, -1, 5, false}}, {{0, 0, 1, 0, false}}}}
	}
	for _, d := range []drawn{sound(), {0, -1, make([][]drawnNode, 41)}} {
		if err := new(Game).UnmarshalBinary(d.bytes()); err != nil {
			t.Fatalf("%+v is refused: %v", d, err)
		}
	}
	for name, spoil := range map[string]func(d *drawn){
		"a clock before its start":    func(d *drawn) { *d = drawn{-1, -1, make([][]drawnNode, 2)} },
		"too many heights":            func(d *drawn) { *d = drawn{0, -1, make([][]drawnNode, 42)} },
		"a winner past the claims":    func(d *drawn) { d.winner = 1 },
		"a winner far past them":      func(d *drawn) { d.winner = 7 },
		"a winner before them":        func(d *drawn) { d.winner = -2 },
		"a node twice":                func(d *drawn) { d.levels[0] = append(d.levels[0], d.levels[0][1]) },
		"a negative timer":            func(d *drawn) { d.levels[0][1].timer = -1 },
		"a timer ahead of the clock":  func(d *drawn) { d.levels[0][1].timer = 6 },
		"a proof above the leaves":    func(d *drawn) { d.levels[1][0].proved = true },
		"a leaf with children":        func(d *drawn) { d.levels[0][1].left, d.levels[0][1].right = 0, 0 },
		"no left child":               func(d *drawn) { d.levels[1][0].left = -1 },
		"no right child":              func(d *drawn) { d.levels[1][0].right = -1 },
		"a left child that is absent": func(d *drawn) { d.levels[1][0].left = 2 },
		"a right one that is absent":  func(d *drawn) { d.levels[1][0].right = 2 },
	} {
		d := sound()
		if spoil(&d); new(Game).UnmarshalBinary(d.bytes()) == nil {
			t.Errorf("one with %s was taken", name)
		}
	}
	if new(Game).UnmarshalBinary(append(sound().bytes(), 0)) == nil {
		t.Error("one with a byte too many was taken")
	}
}

func TestASnapshotHoldsOnlyTheSpansThatAreStillNeeded(t *testing.T) {
	g := newWideTable(t)
	g.block(counting().wideClaim(), counting(15).wideClaim())
	// Each claim has been bisected down to height 2, except for the first half that they share. It has two spans left.
	if extra := len(snapshot(g.Game)) - len(withoutPublished(g.Game)); extra != 2*32 {
		t.Errorf("the published spans take %d bytes", extra)
	}
	var restored Game
	if err := restored.UnmarshalBinary(snapshot(g.Game)); err != nil || restored.Epoch() != 1 || restored.Window() != window ||
		!slices.Equal(restored.Claims(), g.Claims()) {
		t.Errorf("it is restored as another game: %v", err)
	}
}
