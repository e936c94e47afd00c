package params

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
)

// Bug 1842. A guest that stores seldom can still fill all of its memory in time.
func TestAValidatorRecoversInTimeFromAllThatATimedGuestMayKeep(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/raw-guests.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []chain.Constants{chain.Reference(), chain.ReferenceContinuous()} {
		state := uint64(fullState)
		if limit := regexp.MustCompile(`keeps at most (\d+) MiB of its own`).FindSubmatch(guide); limit != nil {
			mib, _ := strconv.ParseUint(string(limit[1]), 10, 64)
			state = LargestState(c) + mib<<20
		}
		if r := WorstRecovery(c, UsualHardware(), state); !r.Fits() {
			t.Errorf("a state of %d MiB takes %s, and the budget is %s", state>>20, r.Total(), r.Budget)
		}
	}
}

func TestOnlyDenseHistoriesBoundAnyGuest(t *testing.T) {
	if BoundedBits != history.DenseBits {
		t.Errorf("BoundedBits is %d, and history.DenseBits %d", BoundedBits, history.DenseBits)
	}
}
