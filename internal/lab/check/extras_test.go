package check

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheModelAndTheLedgerAgreeOnTagsOpeningsAndData(t *testing.T) {
	var data, opened int
	for seed := range uint64(48) {
		s := newStage(t)
		c := &s.Genesis.Constants
		c.TraceBits, c.BlockSteps, c.ReservedWithdrawals = []int{12, 17, 24}[seed%3], []uint64{512, 1 << 16, 1 << 22}[seed/3%3], seed%4
		c.Window, c.CensorshipBudget, c.AbsenceBudget, c.MoveLifetime = 9, 0, 0, 4
		c.Rules, c.AccountFee, c.LaneMoves, c.BlockMoves = min(seed, 1), 1+seed%2*99, 2, []uint64{4, 100}[seed/2%2]
		s.Genesis.Seats[2].Stake = 50 * bond
		w := newTwins(s, seed)
		for range 100 {
			var entries []chain.Entry
			for range w.random.IntN(20) {
				e := w.drawEntry()
				extras := chain.Extras{Tag: pick[chain.Tag](w, "", "7"), MaxAccountFee: w.near(c.AccountFee), Data: strings.Repeat("\x01\x00\x00\x00", pick(w, 0, 1, 6, 7, 60))}
				if e.Move = extras.On(e.Move); e.Move.Kind() != chain.KindPay {
					entries = append(entries, e)
				}
			}
			for _, m := range w.offer(entries).Messages {
				if m.IsData() {
					data++
				}
			}
		}
		opened += w.ledger.Accounts() - people
	}
	if data < 50 || opened < 100 {
		t.Errorf("there were only %d messages of data, and %d accounts were opened", data, opened)
	}
}
