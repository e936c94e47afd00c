package replica

import (
	"slices"
	"testing"
)

// Seats that keep asking for some old epochs must not keep another seat's from being read.
func TestOldEpochsAreReadInTurn(t *testing.T) {
	var p past
	var read []uint64
	last := ^uint64(0)
	for range 6 {
		for _, epoch := range []uint64{9, 0, 4} {
			p.note(epoch)
		}
		last, _ = p.take(last)
		read = append(read, last)
	}
	if want := []uint64{0, 4, 9, 0, 4, 9}; !slices.Equal(read, want) {
		t.Errorf("it read %v, want %v", read, want)
	}
}
