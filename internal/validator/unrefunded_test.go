package validator_test

import (
	"testing"
	"testing/synctest"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
)

// Bug 2001.
func TestADepositThatCannotBeRefundedHidesNoShortfall(t *testing.T) {
	program := guesttest.Faulty(t, abi.FirstContract)
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, program, continuous, func(c *chain.Constants) { c.Rules = chain.ProgressRules })
		w.othersAgree()
		w.startAfresh()
		w.offer(firstUser, guesttest.Mint.Call(50, 0))
		w.closeBusyEpoch()
		for range 10 {
			w.offer(firstUser, chain.Deposit{To: w.key(firstUser), Amount: 1000})
			w.block()
		}
		if now := w.progress(); now.confirmed > 0 {
			t.Errorf("it has endorsed an epoch that made money, and the ledger stands at %+v", now)
		}
	})
}

func TestADepositHidesNoShortfallInAnOlderEdition(t *testing.T) { // bug 2001
	program := guesttest.Faulty(t, abi.FirstContract)
	for _, leaderLacksIt := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorldOf(t, program, continuous, func(c *chain.Constants) { c.Rules = chain.StreamRules })
			if leaderLacksIt {
				w.WithholdInbox(2)
			}
			w.othersAgree()
			w.startAfresh()
			w.offer(firstUser, guesttest.Mint.Call(50, 0))
			w.closeBusyEpoch()
			for range 10 {
				w.offer(firstUser, chain.Deposit{To: w.key(firstUser), Amount: 1000})
				w.block()
			}
			if now := w.progress(); now.confirmed > 0 {
				t.Errorf("it has endorsed an epoch that made money, and the ledger stands at %+v; the leader lacks the deposit: %v", now, leaderLacksIt)
			}
		})
	}
}
