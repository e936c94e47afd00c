package check

import (
	"maps"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

func TestOnlyEpochsThatAreStillBeingRebuiltAreExcusedAndOnlyWithinTheBudget(t *testing.T) {
	honest := chain.Key{1}
	// Epochs 1 to 4 are pending, block 1 has the fault, and the budget is 6 ticks.
	for name, tc := range map[string]struct {
		moves map[uint64]uint64 // the epoch of the honest move at each height
		want  map[uint64]backlog
	}{
		"it catches up":             {map[uint64]uint64{3: 1, 5: 2, 6: 4}, map[uint64]backlog{3: {1, 4}, 4: {1, 4}, 5: {2, 4}}},
		"it never does":             {map[uint64]uint64{5: 1}, map[uint64]backlog{5: {1, 4}, 6: {1, 4}}},
		"it starts with the newest": {map[uint64]uint64{3: 4, 4: 1}, nil},
	} {
		c := &checker{Record: &record.Record{}, honest: map[chain.Key]bool{honest: true}}
		c.Note.Faulted = []uint64{1}
		for height := uint64(1); height <= 12; height++ {
			b := &chain.Block{Header: chain.Header{Height: height, Tick: true}, Outcome: chain.Outcome{Epoch: 5}}
			if epoch := tc.moves[height]; epoch > 0 {
				b.Entries = []chain.Entry{{Sender: honest, Move: chain.Claim{Epoch: chain.GameID(epoch, 7)}}}
			}
			c.blocks = append(c.blocks, b)
		}
		if got := c.listBacklogs(func(uint64) uint64 { return 6 }); !maps.Equal(got, tc.want) {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}
