package main

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// These tests are of payments that were saved, and then refunded, lost in a restore, or denied.

func TestADepositThatTheLedgerRefundedIsReplacedWithoutAWatcher(t *testing.T) {
	c := startFaulty(t, abi.RefundContract)
	c.env = append(c.env, "KESTREL_KEY=user.key", "KESTREL_WATCHERS=")
	named, unnamed := "kestrel deposit 100 --reference one", "kestrel deposit 10"
	release := c.holdAnEpochOpen()
	epoch := c.send(c.treasury, guesttest.Fault.Call(0, 0)).Message.Epoch
	c.run(named + "; " + unnamed)
	release()
	c.awaitRecord(int(epoch))
	c.run("kestrel balance", "Ledger   $999.98")

	for _, deposit := range []string{named, unnamed} {
		c.fail(deposit, "sent nothing", "refunded", "--anew")
		c.run(deposit+" --anew", "This is a new payment", "Saved in block")
	}
	c.run(named+" --anew", "already made this move")
	c.repeat(unnamed)
	c.run("kestrel balance", "Ledger   $889.96")
}

// backUp copies every node's data. The function that it returns loses all that has happened since.
func (term *terminal) backUp() (restore func()) {
	whileStopped := func(script string) {
		for _, d := range term.chain.Daemons() {
			d.Kill()
		}
		for _, d := range term.chain.Daemons() {
			term.run(fmt.Sprintf("data=%q; %s", d.Data(), script))
		}
		must(term.t, term.chain.Start(term.ctx, term.chain.Daemons()))
	}
	whileStopped(`cp -a "$data" "$data.backup"`)
	return func() { whileStopped(`rm -r "$data"; mv "$data.backup" "$data"`) }
}

// Their orders are dated further ahead than the restored ledger allows.
func TestPaymentsThatARestoreHasLostAreMadeAgainAtOnce(t *testing.T) { // bug 722
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.MoveLifetime = 60 })
	shop, pay := term.shop()
	restore := term.backUp()
	term.awaitBlocks(90)
	term.run(pay + " --reference one")
	term.killOnceSaved(pay)
	restore()

	term.run(pay+" --reference one", "Saved in block")
	term.run(pay, "Saved in block")
	term.run(pay+" --reference one", "already made this move")
	term.run(inNewBox+pay+" --reference one", "already made this move")
	term.repeat(pay)
	term.holds(shop, 20)
	term.noOrderIsLeft()
}

// The restore loses a rejected transfer and its replacement, whose reference only the first machine can derive.
func TestAReplacedPaymentThatARestoreHasLostIsMadeOnce(t *testing.T) { // bug 723
	for name, machines := range map[string][2]string{"the first machine retries first": {"", inNewBox}, "another does": {inNewBox, ""}} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			alice, shop := term.run("kestrel key new alice.key"), term.run("kestrel key new shop.key")
			term.run("kestrel pay " + alice + " 5; kestrel pay " + shop + " 1")
			term.env = append(term.env, "KESTREL_KEY=alice.key")
			transfer, fund := "kestrel transfer "+shop+" 9 --reference one", "kestrel transfer "+alice+" 100 --key treasury.key"
			restore := term.backUp()
			term.fail(transfer+" --force", "rejected: overdraft")
			term.run(fund + "; " + transfer + " --anew")
			restore()

			term.run(fund)
			for _, machine := range machines {
				term.run(machine+transfer, "Kestrel accepted it")
			}
			term.run("kestrel balance "+shop, "$9.00, unconfirmed")
		})
	}
}

// The forger delivers the first order and denies it. To the retry he says that two months have passed, and that the ledger remembers for longer.
func TestAForgerGetsNoSignatureThatOutlastsTheLedgersMemory(t *testing.T) {
	term, bug := startChain(t), known.Bug(t, 726)
	_, pay := term.shop()
	ledger := term.ledger()
	honest, err := ledger.Status(term.ctx)
	must(t, err)
	term.fail(pay+" --replicas "+term.forgeExpiry(40), "expired unsaved")

	later := 2 * honest.ReferenceBlocks
	var latest atomic.Uint64
	forged := map[string]http.Handler{
		api.LedgerStatusProcedure: connect.NewUnaryHandlerSimple(api.LedgerStatusProcedure, func(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
			status, err := ledger.Status(ctx)
			if err == nil {
				status.Height, status.ReferenceBlocks = later, 2*later
			}
			return status, err
		}),
		api.LedgerMoveProcedure: connect.NewUnaryHandlerSimple(api.LedgerMoveProcedure, func(context.Context, *api.MoveRequest) (*api.MoveResponse, error) {
			return &api.MoveResponse{Height: later}, nil
		}),
		api.LedgerRatesProcedure: connect.NewUnaryHandlerSimple(api.LedgerRatesProcedure, func(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
			return &api.RatesResponse{Height: later}, nil
		}),
		api.LedgerAccountProcedure: connect.NewUnaryHandlerSimple(api.LedgerAccountProcedure, func(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
			return &api.AccountResponse{Height: later}, nil
		}),
		api.LedgerSubmitProcedure: connect.NewUnaryHandlerSimple(api.LedgerSubmitProcedure, func(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
			e, _ := chain.DecodeEnvelope(r.Envelope) // The command has just encoded it.
			latest.Store(e.Expiry)
			return &api.SubmitResponse{Refusal: chain.Expired.String()}, nil
		}),
	}
	term.fail(pay + " --watchers= --timeout 5s --replicas " + term.link("", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if h := forged[r.URL.Path]; h != nil {
			replica = h
		}
		replica.ServeHTTP(w, r)
	}))
	now, err := ledger.Status(term.ctx)
	must(t, err)
	if forgotten := now.Height + honest.ReferenceBlocks; latest.Load() > forgotten {
		bug.Errorf("he holds a second order for block %d, and the ledger may forget the first by block %d", latest.Load(), forgotten)
	}
}
