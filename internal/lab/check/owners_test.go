package check

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// These chains are of edition 4, and their owners resign, stake again, and name playing keys between outages.
func TestTheModelAndTheLedgerTreatOwnersAlike(t *testing.T) {
	var resigned, inherited, repeats int
	for seed := range uint64(16) {
		s := newStage(t)
		c := &s.Genesis.Constants
		c.Rules, c.TraceBits, c.ReservedWithdrawals, c.EpochBlocks, c.UnbondBlocks = fourthEdition, 24, 1, 5, 2+seed
		c.Window, c.CensorshipBudget, c.AbsenceBudget, c.MoveLifetime = 9, 0, 0, 4
		c.Seats, c.ClaimQuota, c.LaneMoves, c.BlockMoves = 4, 2+seed%5, 12, 100
		c.BlockSteps, c.CarrySteps, c.DormantTicks, c.CloseBlocks = c.EpochSteps()/8, c.EpochSteps()/7, 9, 1
		c.RecordEpochs, c.PipelineTicks = 20, []uint64{0, 2, 2, 3}[seed%4]
		w := newTwins(s, seed)
		w.sound = true
		for range 300 {
			entries := w.drawContinuous()
			for _, seat := range w.ledger.Seats() {
				if w.random.IntN(3) == 0 {
					move := pick[chain.Move](w, chain.Unstake{Amount: chain.WholeStake}, chain.Stake{Amount: c.Bond}, chain.Stake{Amount: c.Bond},
						chain.Rekey{Key: seat.Playing}, chain.Rekey{Key: seat.Playing}, chain.Rekey{Key: key(alice)})
					entries = slices.Insert(entries, 1, w.entry(key(alice), chain.Pay{To: seat.Key, Amount: 1}), w.entry(seat.Key, move))
				}
				repeats += int(seat.Repeats)
				if inherited += int(seat.Inherited); seat.Resigned && seat.Claims > 0 {
					resigned++
				}
			}
			if w.random.IntN(25) == 0 {
				entries[0] = chain.Entry{Move: chain.Roll{Height: w.model.height + 1, Restored: true}}
			}
			if w.offer(entries); w.model.wary != w.ledger.WaryTicks() {
				t.Fatalf("the model waits for %d ticks, and the ledger for %d", w.model.wary, w.ledger.WaryTicks())
			}
		}
	}
	if min(resigned, inherited, repeats) < 10 {
		t.Errorf("there were only %d resigned seats with a bond, %d inherited places and %d repeated moves", resigned, inherited, repeats)
	}
}
