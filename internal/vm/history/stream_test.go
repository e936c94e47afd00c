package history

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The judge vouches for each leaf in turn, and Fold for all above them.
func TestEverySpanOfAStreamedHistoryFollowsTheRules(t *testing.T) {
	for _, e := range []machine.Epoch{scribbler(t, 6, 100, 0xffff), scribbler(t, 12, 0, 0), scribbler(t, 12, 308, 0x3ffff), scribbler(t, 12, 1000, 0x7ffffff), kestrel(t, 13, 8)} {
		h, other := whole(t, e, Options{Streamed: true}, fine), whole(t, e, Options{Streamed: true}, layoutOf(Options{Bits: e.Bits}))
		if err := h.Prove(t.Context(), 0, 1<<e.Bits); err != nil {
			t.Fatal(err)
		}
		var leaves []trace.Span
		for at := range uint64(1) << e.Bits {
			leaves = append(leaves, h.Span(at, 0))
		}
		for height := range e.Bits + 1 {
			for start := uint64(0); start < 1<<e.Bits; start += 1 << height {
				if want, ok := trace.Fold(start, height, leaves[start:][:1<<height], true); !ok || h.Span(start, height) != want || other.Span(start, height) != want {
					t.Fatalf("the span of height %d at %d is not that of its leaves", height, start)
				}
			}
		}
	}
}

func TestAFileServesOnlyItsOwnFormat(t *testing.T) {
	e, dir := scribbler(t, 12, 200, 0xffff), t.TempDir()
	for i, streamed := range []bool{true, true, false, false, true} {
		kept, file := keptIn(t, dir)
		h := whole(t, e, Options{Streamed: streamed, File: file}, fine)
		if h.Span(0, e.Bits) != whole(t, e, Options{Streamed: streamed}, fine).Span(0, e.Bits) || h.Computed() != (i%2 == 0) {
			t.Errorf("start %d has the wrong span, or computed is %t", i, h.Computed())
		}
		kept.Flush()
	}
}
