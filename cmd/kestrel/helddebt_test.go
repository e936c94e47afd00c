package main

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// A debt ends long after its page, which is the last that its cohort hears of.
func TestAHeldCallFollowsADebtUntilItIsPaid(t *testing.T) {
	elf := guesttest.Faulty(t, abi.RefundContract)
	term := startChainWith(t, func(p *setup.Plan) { p.Guest, p.Constants.Rules = elf, chain.KnownRules })
	term.run("kestrel pay $(kestrel key new thief.key) 1")
	c, thief := faultyChain{terminal: term, ledger: term.ledger()}, term.secret("thief.key")
	status, err := c.ledger.Status(c.ctx)
	must(t, err)
	c.send(thief, guesttest.Mint.Call(status.Escrow+1, 0))
	saved, err := c.ledger.Send(c.ctx, thief, chain.Withdraw{To: chain.KeyOf(thief), Amount: status.Escrow + 1})
	must(t, err)
	toppedUp := false
	w, err := c.ledger.AwaitWithdrawal(c.ctx, saved.ID, func(w *api.Withdrawal) {
		if w.Owed != nil && !toppedUp {
			toppedUp = true
			term.runBeside("sh -c 'sleep 3; kestrel pay escrow 0.01'") // The call is held by then, unless the machine is slow.
		}
	})
	if err != nil || !toppedUp || w.Stage != api.Stage_STAGE_PAID || w.Owed != nil || w.Payout.GetAmount() != status.Escrow+1 {
		t.Errorf("it was seen to be owed: %t; the wait ends with %v, %v", toppedUp, w, err)
	}
}
