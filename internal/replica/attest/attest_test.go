package attest

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// Bug 2423.
func TestNoReplicaSignsASumForAnUnstakeOfTheWholeStake(t *testing.T) {
	for amount, want := range map[uint64]string{chain.WholeStake: "", 25_00: "25.00"} {
		if s := stateMove(&api.Move{Kind: "unstake", Amount: amount, Saved: new(api.Moment)}, new(uint64)); s["dollars"] != want {
			t.Errorf("it states %v", s)
		}
	}
}
