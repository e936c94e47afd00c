package chain

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func TestFramesAreStreamedOnlyIfNoMoveEndsWithinOne(t *testing.T) {
	for bits := 10; bits <= 32; bits++ {
		for levels := 1; levels <= MaxSplitLevels; levels++ {
			c, within := Constants{TraceBits: bits, SplitLevels: levels}, false
			for height := bits; height > 0; height -= c.SplitWidth(height) {
				within = within || height <= 5
			}
			for c.Rules = range 4 {
				if c.Streamed() != (c.Rules >= 2 && !within) {
					t.Errorf("wrong for %d bits, %d levels and rules %d", bits, levels, c.Rules)
				}
			}
		}
	}
}

func TestOnlyAStreamedFramesBisectionCarriesItsSpan(t *testing.T) {
	encode := func(list ...Bisection) []byte {
		var w wire.Writer
		(&GameChanges{Bisections: list}).write(&w)
		return w
	}
	joined := func(height int) Bisection {
		b := Bisection{Node{Epoch: 1, Start: 128, Height: height}, Span{1}, Span{2}}
		b.Node.Span, _ = trace.Join(128, height, b.Left, b.Right)
		return b
	}
	streamed := joined(6)
	streamed.Node.Span = Span{3}
	list := []Bisection{streamed, joined(7), streamed, joined(6), streamed, joined(5)}
	r := wire.NewReader(encode(list...))
	if got := readGameChanges(r); r.Done() != nil || !slices.Equal(got.Bisections, list) {
		t.Errorf("read back as %v", got)
	}
	adding := func(b Bisection, span Span) []byte {
		text := encode(b)
		text[8] += 4
		return slices.Insert(text, len(text)-4, span[:]...)
	}
	if !bytes.Equal(encode(streamed), adding(joined(6), Span{3})) {
		t.Error("its encoding has changed")
	}
	for name, text := range map[string][]byte{"a needless span": adding(joined(6), joined(6).Node.Span), "no frame": adding(joined(7), Span{3})} {
		r := wire.NewReader(text)
		if readGameChanges(r); r.Done() == nil {
			t.Errorf("%s is taken", name)
		}
	}
}
