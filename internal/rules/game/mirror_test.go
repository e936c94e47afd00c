package game

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// mirror writes a mirror by hand. Each node without children has a span of its
// own, and that of the leaf numbered spoilt is no step's effect.
func (d drawn) mirror(spoilt int) []byte {
	w := wire.Writer{1}
	w.Raw(drawn{d.ticks, d.winner, nil}.bytes()[:8+32+8+4+4])
	w.U8(uint8(len(d.levels) - 1))
	for height, nodes := range d.levels {
		w.Len(len(nodes))
		for i, n := range nodes {
			w.U32(uint32(n.timer))
			w.Bool(n.proved)
			if w.Bool(n.left != -1); n.left != -1 {
				w.U32(uint32(n.left))
				w.U32(uint32(n.right))
				continue
			}
			span := trace.Effect{PC: uint32(4 * i)}.Leaf()
			if height == 0 && i == spoilt {
				span[31] = 1
			}
			w.B32(span)
		}
	}
	return w
}

// oneClaim is a claim of four leaves that is bisected all the way down.
func oneClaim() drawn {
	leaf := drawnNode{left: -1, right: -1}
	return drawn{5, -1, [][]drawnNode{{leaf, leaf, leaf, leaf}, {{left: 0, right: 1}, {left: 2, right: 3}}, {{left: 0, right: 1, timer: 5}}}}
}

func TestAMirrorIsWrittenAsItsVersionSays(t *testing.T) {
	written := oneClaim().mirror(-1)
	g, err := ReadMirror(written)
	if err != nil || g.Len() != 7 || !bytes.Equal(g.AppendMirror(nil), written) {
		t.Fatalf("a sound mirror is read as another: %v", err)
	}
	_, err = ReadMirror(slices.Concat([]byte{9}, written[1:]))
	if want := wire.CheckVersion("the game's graph", 9, 1); !errors.Is(err, wire.ErrVersion) || err.Error() != want.Error() {
		t.Errorf("version 9 is refused with %v", err)
	}
}

func TestAMirrorThatNoGameCouldHaveIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(d *drawn){
		"a clock before its start":         func(d *drawn) { d.ticks = -1 },
		"too many heights":                 func(d *drawn) { *d = drawn{0, -1, make([][]drawnNode, 42)} },
		"a winner past the claims":         func(d *drawn) { d.winner = 1 },
		"a leaf with children":             func(d *drawn) { d.levels[0][1].left, d.levels[0][1].right = 0, 0 },
		"a child that is absent":           func(d *drawn) { d.levels[1][0].right = 4 },
		"a claim twice":                    func(d *drawn) { d.levels[2] = append(d.levels[2], d.levels[2][0]) },
		"a proof above the leaves":         func(d *drawn) { d.levels[1][1].proved = true },
		"a first timer ahead of the clock": func(d *drawn) { d.levels[0][0].timer = 6 },
		"a last timer ahead of the clock":  func(d *drawn) { d.levels[2][0].timer = 6 },
	} {
		d := oneClaim()
		spoil(&d)
		if _, err := ReadMirror(d.mirror(-1)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("one with %s is answered %v", name, err)
		}
	}
	for leaf := range 4 {
		if _, err := ReadMirror(oneClaim().mirror(leaf)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("one whose leaf %d does not join is answered %v", leaf, err)
		}
	}
}

// A validator's estimate of its return, and the limit on a chain's claims, rest on this figure.
func TestMirrorNodeSizeIsTheMeanOfABisectedNodeAndAnother(t *testing.T) {
	whole, bare := oneClaim(), oneClaim()
	bare.levels = [][]drawnNode{whole.levels[0][:2], whole.levels[1][:1], whole.levels[2]}
	whole.levels[0] = whole.levels[0][:3]
	if added := len(whole.mirror(-1)) - len(bare.mirror(-1)); added != 2*MirrorNodeSize {
		t.Errorf("one node of each kind takes %d bytes", added)
	}
}
