package check

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func TestTheModelStreamsFramesAsTheRulesDo(t *testing.T) {
	for i := range 23 * chain.MaxSplitLevels * 3 {
		if c := (chain.Constants{TraceBits: 10 + i%23, SplitLevels: 1 + i%chain.MaxSplitLevels, Rules: uint64(i % 3)}); streamed(c) != c.Streamed() {
			t.Errorf("they differ about %+v", c)
		}
	}
	for spoiled := range 128 * 32 {
		leaves := make([]chain.Span, 128)
		for i := range leaves {
			leaves[i] = trace.Effect{PC: uint32(i)}.LeafAt(uint64(i), true)
		}
		leaves[spoiled/32][spoiled%32]++
		for _, streams := range []bool{false, true} {
			got, ok := fold(0, 7, leaves, streams)
			if want, wantOK := trace.Fold(0, 7, leaves, streams); ok != wantOK || ok && got != want {
				t.Fatalf("they differ with byte %d changed", spoiled)
			}
		}
	}
}
