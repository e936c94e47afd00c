package validator_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Bug 1381. The heap is always past this validator's ceiling.
func TestAValidatorThatIsShortOfMemoryStillWinsTheOldestGame(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		o.Memory = 1 << 10
		w.start(o)
		w.busyUntil(5, func(p progress) bool { return p.open == 2 })
		w.lieInTheNewestGame(firstLiar, 1<<w.genesis.Constants.TraceBits-1)
		w.busyUntil(100, func(p progress) bool { return p.paid == 2 })
	}, continuous, rungs["one is pending"])
}

// All the games' clocks run at once, so the later ones cannot wait until the oldest is paid (bug 2064).
func TestAValidatorThatIsShortOfMemoryClaimsInTheLaterGamesInTime(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		o.Memory = 1 << 10
		w.start(o)
		closedAt, claimedAt := map[uint64]uint64{}, map[uint64]uint64{}
		for range 60 {
			b := w.busyBlock()
			if c := b.Outcome.Closed; c != nil {
				closedAt[c.Epoch] = b.Height
			}
			for _, e := range b.Entries {
				if claim, ok := e.Move.(chain.Claim); ok {
					claimedAt[chain.EpochOf(claim.Epoch)] = b.Height
				}
			}
		}
		for epoch := uint64(1); epoch <= 5; epoch++ {
			if claimedAt[epoch] == 0 || claimedAt[epoch] > closedAt[epoch]+w.genesis.Constants.AbsenceBudget {
				w.Errorf("epoch %d closed in block %d, and was claimed in block %d", epoch, closedAt[epoch], claimedAt[epoch])
			}
		}
	}, continuous)
}
