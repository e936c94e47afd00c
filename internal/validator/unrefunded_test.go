package validator_test

import (
	"testing"
	"testing/synctest"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func TestADepositThatCannotBeRefundedHidesNoShortfall(t *testing.T) {
	program, bug := guesttest.Faulty(t, abi.FirstContract), known.Bug(t, 2001)
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, program, continuous)
		w.othersAgree()
		w.startAfresh()
		w.offer(firstUser, guesttest.Mint.Call(50, 0))
		w.closeBusyEpoch()
		for range 10 {
			w.offer(firstUser, chain.Deposit{To: w.key(firstUser), Amount: 1000})
			w.block()
		}
		if now := w.progress(); now.confirmed > 0 {
			bug.Errorf("it has endorsed an epoch that made money, and the ledger stands at %+v", now)
		}
	})
}
