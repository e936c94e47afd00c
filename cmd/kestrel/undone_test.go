package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// These tests are of payments that were saved, and then refunded, lost in a restore, or denied.

func TestADepositThatTheLedgerRefundedIsReplacedWithoutAWatcher(t *testing.T) {
	c := startFaulty(t, abi.RefundContract)
	c.env = append(c.env, "KESTREL_KEY=user.key", "KESTREL_WATCHERS=")
	named, unnamed := "kestrel deposit 100 --reference one --despite-alarm", "kestrel deposit 10 --despite-alarm"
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

// startReplacing has a transfer rejected after a backup. Its sender is then given the money.
func startReplacing(t *testing.T, flag string) (term *terminal, shop, transfer string, restore func()) {
	term = startChain(t)
	alice, shop := term.run("kestrel key new alice.key"), term.run("kestrel key new shop.key")
	term.run("kestrel pay " + alice + " 5; kestrel pay " + shop + " 1")
	term.env = append(term.env, "KESTREL_KEY=alice.key")
	transfer, fund := "kestrel transfer "+shop+" 9"+flag, "kestrel transfer "+alice+" 100 --key treasury.key"
	lose := term.backUp()
	term.fail(transfer+" --force", "rejected: overdraft")
	term.run(fund)
	return term, shop, transfer, func() { lose(); term.run(fund) }
}

func TestACopyOfAReplacementThatARestoreHasLostIsRefused(t *testing.T) { // bug 723
	term, shop, transfer, restore := startReplacing(t, " --reference one")
	var request api.SubmitRequest
	term.run(transfer + " --anew --print >request.json")
	must(t, protojson.Unmarshal([]byte(term.run("cat request.json")), &request))
	restore()

	term.run(inNewBox+transfer, "Kestrel accepted it")
	if receipts, err := term.ledger().SubmitRaw(term.ctx, request.Envelope); err != nil || receipts[0].Saved() {
		t.Errorf("the copy gives %+v, %v", receipts, err)
	}
	term.awaitBlocks(30) // The chain has a block at the height that the copy names.
	if receipts, err := term.ledger().SubmitRaw(term.ctx, request.Envelope); err != nil || receipts[0].Reason != chain.UnknownBlock {
		t.Errorf("later the copy gives %+v, %v", receipts, err)
	}
	term.run("kestrel balance "+shop, "$9.00, unconfirmed")
}

func TestAnUnnamedReplacementThatWasKilledIsMadeOnce(t *testing.T) { // bug 723
	t.Run("with no restore", func(t *testing.T) {
		term, shop, transfer, _ := startReplacing(t, "")
		term.killUnheard(transfer + " --anew")
		term.run(transfer, "An earlier run ordered this move", "Kestrel accepted it")
		term.repeat(inNewBox + transfer)
		term.run("kestrel balance "+shop, "$9.00, unconfirmed")
	})
	for name, machines := range map[string][2]string{"the first machine retries first": {"", inNewBox}, "another does": {inNewBox, ""}} {
		t.Run(name, func(t *testing.T) {
			term, shop, transfer, restore := startReplacing(t, "")
			term.killOnceSaved(transfer + " --anew")
			restore()
			term.run(machines[0]+transfer, "Kestrel accepted it")
			term.repeat(machines[1] + transfer)
			term.run("kestrel balance "+shop, "$9.00, unconfirmed")
		})
	}
}

// forgeMemory is a link that says that the ledger has no move, and never forgets. If later is not 0, it gives that as the height. It keeps what is signed.
func (term *terminal) forgeMemory(later uint64, kept *atomic.Pointer[chain.Envelope]) string {
	ledger := term.ledger()
	height := func(ctx context.Context) uint64 {
		status, _ := ledger.Status(ctx) // A height of 0 makes the command ask again.
		return max(later, status.GetHeight())
	}
	forged := map[string]http.Handler{
		api.LedgerStatusProcedure: connect.NewUnaryHandlerSimple(api.LedgerStatusProcedure, func(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
			status, err := ledger.Status(ctx)
			if err == nil {
				status.Height, status.ReferenceBlocks = max(later, status.Height), 1<<40
			}
			return status, err
		}),
		api.LedgerMoveProcedure: connect.NewUnaryHandlerSimple(api.LedgerMoveProcedure, func(ctx context.Context, _ *api.MoveRequest) (*api.MoveResponse, error) {
			return &api.MoveResponse{Height: height(ctx)}, nil
		}),
		api.LedgerRatesProcedure: connect.NewUnaryHandlerSimple(api.LedgerRatesProcedure, func(ctx context.Context, _ *api.RatesRequest) (*api.RatesResponse, error) {
			return &api.RatesResponse{Height: height(ctx)}, nil
		}),
		api.LedgerAccountProcedure: connect.NewUnaryHandlerSimple(api.LedgerAccountProcedure, func(ctx context.Context, _ *api.AccountRequest) (*api.AccountResponse, error) {
			return &api.AccountResponse{Height: height(ctx)}, nil
		}),
		api.LedgerAttestProcedure: connect.NewUnaryHandlerSimple(api.LedgerAttestProcedure, func(ctx context.Context, _ *api.AttestRequest) (*api.AttestResponse, error) {
			return &api.AttestResponse{Height: height(ctx)}, nil
		}),
		api.LedgerSubmitProcedure: connect.NewUnaryHandlerSimple(api.LedgerSubmitProcedure, func(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
			e, _ := chain.DecodeEnvelope(r.Envelope) // The command has just encoded it.
			kept.Store(&e)
			return &api.SubmitResponse{Refusal: chain.Expired.String()}, nil
		}),
	}
	return " --watchers= --timeout 5s --replicas " + term.link("", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if h := forged[r.URL.Path]; h != nil {
			replica = h
		}
		replica.ServeHTTP(w, r)
	})
}

// The forger delivers the first order and denies it. He has retries signed for a date when the ledger has forgotten it, and sends
// them then. He also waits for that date, and tells a true retry that the ledger remembers.
func TestAForgerGetsNoSignatureThatOutlastsTheLedgersMemory(t *testing.T) { // bug 726
	needs.Time(t)
	term := startPruningChain(t)
	shop, pay := term.shop()
	term.run("kestrel pay $(kestrel key new other.key) 1000")
	ledger := term.ledger()
	now := func() *api.StatusResponse {
		status, err := ledger.Status(term.ctx)
		must(t, err)
		return status
	}
	term.fail(pay+" --replicas "+term.forgeExpiry(40), "may or may not be saved")
	saved := now().Height
	term.holds(shop, 10)

	// He cannot know just when the block will be pruned, so he collects a signature for each stretch.
	var kept atomic.Pointer[chain.Envelope]
	var held []chain.Envelope
	sign := func(machine string, later uint64) chain.Envelope {
		kept.Store(nil)
		term.fail(machine+pay+term.forgeMemory(later, &kept), "may or may not be saved")
		return *kept.Load()
	}
	for later := saved + 200; later < saved+4000; later += 150 {
		held = append(held, sign("", later), sign(inNewBox, later))
	}
	term.awaitFloor(saved)
	held = append(held, sign("", 0))
	refusals := map[chain.Reason]int{}
	for _, e := range held {
		receipt, err := ledger.SubmitOne(term.ctx, e)
		if err != nil && !errors.Is(err, client.ErrPruned) || receipt.Saved() {
			t.Errorf("an order for block %d gives %+v, %v", e.Expiry, receipt, err)
		}
		refusals[receipt.Reason]++
	}
	if refusals[chain.ReferenceForgotten] < 2 || refusals[chain.UnknownBlock] == 0 {
		t.Errorf("at block %d they were refused as %v", now().Height, refusals)
	}
	term.holds(shop, 10)
}

// The ledger says that it remembers the first run, and has forgotten it when the rows arrive.
func TestAPayoutIsNotPaidAgainThoughTheMemoryIsShorterThanItWasTold(t *testing.T) { // bug 820
	needs.Time(t)
	term := startPruningChain(t)
	shop, pay := term.shop()
	term.run(pay + "; kestrel pay $(kestrel key new other.key) 1000; printf 'reference,to,amount\\none," + shop + ",7\\n' >rows.csv")
	term.run("kestrel payout rows.csv --watchers=")
	ledger := term.ledger()
	first, err := ledger.Status(term.ctx)
	must(t, err)
	term.awaitFloor(first.Height)
	hopeful := connect.NewUnaryHandlerSimple(api.LedgerStatusProcedure, func(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
		status, err := ledger.Status(ctx)
		if err == nil {
			status.ReferenceBlocks = 1 << 40
		}
		return status, err
	})
	link := term.link("/Status", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { hopeful.ServeHTTP(w, r) })
	term.fail("kestrel payout rows.csv --watchers= --replicas "+link, "may have been paid")
	treasury := chain.KeyOf(term.secret(setup.TreasuryKey))
	if again, err := ledger.FindReference(term.ctx, treasury, chain.HashReference(treasury, "one")); err != nil || again.Move != nil {
		t.Errorf("the row was saved again: %v, %v", again, err)
	}
}
