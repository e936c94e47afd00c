package api

import (
	"slices"
	"testing"
)

func FuzzLineage(f *testing.F) {
	f.Add(Lineage{{First: 1, Last: 9, Began: 1000, Ended: 9000}, {First: 10, Last: 12, Began: 30000, Ended: 32000, Outages: 1}}.String(), uint64(10))
	f.Fuzz(func(t *testing.T, text string, height uint64) {
		l, err := ParseLineage(text)
		if err != nil {
			return
		}
		again, err := ParseLineage(l.String())
		if err != nil || !slices.Equal(l, again) {
			t.Fatalf("%v is read back as %v: %v", l, again, err)
		}
		if block := (BlockName{Height: height, BlockTag: BlockTag{Time: 5000}}); l.Has(block) != again.Has(block) {
			t.Error("the two disagree on a block")
		}
	})
}
