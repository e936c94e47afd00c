package trace

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// If two pairs of halves gave one span, a liar could bisect a true node into
// false children. Packing drops half of each leaf, so this is where it would be.
func TestNoBitOfAHalfIsIgnored(t *testing.T) {
	halves := [2]Span{Effect{PC: 0x1004, Word: 5, Value: 7}.Leaf(), Effect{PC: 0x1008}.Leaf()}
	for _, node := range []struct {
		start  uint64
		height int
		packed bool
	}{{0, 1, true}, {FrameLeaves - 4, 1, true}, {FrameLeaves - 2, 1, false}, {FrameLeaves, 1, true}, {0, 2, false}} {
		span, ok := Join(node.start, node.height, halves[0], halves[1])
		if !ok || (span != Span(merkle.Pair(merkle.Hash(halves[0]), merkle.Hash(halves[1])))) != node.packed {
			t.Fatalf("%+v: true halves are refused, or joined the other way", node)
		}
		seen := map[Span]bool{span: true}
		for bit := range 512 {
			other := halves
			other[bit/256][bit%256/8] ^= 1 << (bit % 8)
			span, ok := Join(node.start, node.height, other[0], other[1])
			if dropped := node.packed && bit%256 >= 8*EffectSize; ok == dropped || ok && seen[span] {
				t.Fatalf("%+v: with bit %d flipped, Join says %v and gives %v", node, bit, ok, span)
			}
			seen[span] = true
		}
	}
}
