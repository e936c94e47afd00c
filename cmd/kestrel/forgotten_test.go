package main

import (
	"context"
	"sync"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// The other tests of forgotten payments have hourly chains. This one prunes only after some hundred epochs, so a deposit closes one in each block.
func TestTheDefaultChainDoesNotMakeAForgottenPaymentAgain(t *testing.T) {
	needs.Time(t)
	term := startPruningChainWith(t, func(*setup.Plan) {})
	shop, pay := term.shop()
	term.run("kestrel pay $(kestrel key new other.key) 1000")
	term.run(pay + " --reference mine; " + inNewBox + pay + " --reference theirs; " + pay + " --reference theirs")
	ledger, other := term.ledger(), term.secret("other.key")
	status, err := ledger.Status(term.ctx)
	must(t, err)

	ctx, stop := context.WithCancel(term.ctx)
	var depositing sync.WaitGroup
	defer depositing.Wait()
	defer stop()
	depositing.Go(func() {
		for ctx.Err() == nil {
			_, _ = ledger.Send(ctx, other, chain.Deposit{To: chain.KeyOf(other), Amount: 1}) // The floor would not rise if all failed.
		}
	})
	term.awaitFloor(status.Height)
	for _, name := range []string{"mine", "theirs"} {
		term.repeat(pay+" --reference "+name, "may have been made")
	}
	term.holds(shop, 20)
	term.run(pay+" --reference new", "Saved in block")
	term.holds(shop, 30)
}
