package scenarios_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// The owner has no money on the ledger, and the stuffers outbid it for every slot.
func TestAPlayingKeyIsReplacedInTheMiddleOfAGameWhileBlocksAreStuffed(t *testing.T) {
	needs.Time(t)
	r, out, passed := play(t, write(t, `
		chain = { block_time = "250ms", trace_bits = 20, window = 70, block_moves = 200 }
		validators.dishonest = 8
		load.withdrawals = 300
		stuffing = { blocks = true, tip = 5 }
		attack = [{ claims = 8, lie_kind = ["steal"], start = "after_honest" }]
		fault = [{ on = "first_rival", who = "honest1", action = "rekey", for_s = 1 }]
		expect = { at_least = { false_claims = 8, paid = 300, proofs = 1 }, at_most = { honest_bonds_peak = 1 } }`))
	if !passed {
		t.Fatalf("violations: %v", r.Violations)
	}
	var rekeyed *chain.Entry
	var proofsSince int
	for _, b := range must(record.Load(out)).Blocks {
		for _, e := range b.Entries {
			if rekeyed != nil && e.Sender == rekeyed.Sender && e.Move.Kind() == chain.KindProve {
				proofsSince++
			}
			if e.Move.Kind() == chain.KindRekey {
				rekeyed = &e
			}
		}
	}
	if proofsSince == 0 {
		t.Errorf("the seat proved nothing after the rekey %+v", rekeyed)
	}
}
