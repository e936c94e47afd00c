package check

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheModelAndTheLedgerHoldTheSamePlacesInADrain(t *testing.T) { // bug 3782
	seen := sightings{}
	for seed := range uint64(8) {
		w := newVoters(t, seed, seed%4 > 0)
		c := &w.Genesis.Constants
		c.TraceBits, c.ReservedWithdrawals, w.Genesis.Accounts[alice].Ledger = 17, 1+seed%3*6, 1<<40
		c.BlockSteps, c.CarrySteps = c.EpochSteps()/16, c.EpochSteps()/7
		if seed%2 == 1 { // Earlier epochs then have two blocks in which to settle.
			c.Window, c.DormantTicks, c.LapseTicks, c.RecordEpochs = 61, 61, 0, 100
		}
		w.twins = newTwins(w.stage, seed)
		w.sound = true
		for m := w.model; m.height < 300; {
			held, entries := m.heldInDrain, w.drawBlock(false)
			for range min(held, w.random.Uint64N(80)) {
				move := pick[chain.Move](w.twins, chain.Transfer{To: key(bob), Amount: 1}, chain.Withdraw{To: key(bob), Amount: 3})
				entries = append([]chain.Entry{w.entry(key(alice), move)}, entries...)
			}
			if w.offer(entries); m.announced == nil && m.height%20 == 0 {
				w.offer([]chain.Entry{w.drawVoteTerms()})
			}
			reserved := less(m.scheduledClose(), m.height-1) * m.PlacesReserve()
			spent := held > 0 && m.heldInDrain > 0 && uint64(len(m.open.chunks))+reserved+held >= m.EpochMessages()
			seen.add("a share that was used up while an epoch was pending", spent && m.confirmed < m.open.epoch-1)
			seen.add("a share that was used up afterwards", spent && m.confirmed == m.open.epoch-1)
		}
	}
	seen.want(t, 5)
}
