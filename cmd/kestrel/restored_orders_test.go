package main

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// forgetful is the address of a replica that says that it remembers so many blocks, and that has no row of a payout.
func (term *terminal) forgetful(blocks uint64) string {
	ledger := term.ledger()
	nothing := connect.NewUnaryHandlerSimple(api.LedgerLookupProcedure, func(ctx context.Context, _ *api.LookupRequest) (*api.LookupResponse, error) {
		status, err := ledger.Status(ctx)
		return &api.LookupResponse{Height: status.GetHeight()}, err
	})
	return term.forgetfulWith(blocks, nothing)
}

// forgetfulWith is forgetful with other answers to Lookup.
func (term *terminal) forgetfulWith(blocks uint64, lookup http.Handler) string {
	return term.link("", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		switch r.URL.Path {
		case api.LedgerStatusProcedure:
			forgetsAfter(term.t, blocks)(w, r, replica)
		case api.LedgerLookupProcedure:
			lookup.ServeHTTP(w, r)
		default:
			replica.ServeHTTP(w, r)
		}
	})
}

// The restore loses more blocks than the ledger is said to remember, so the heights in the files say nothing of the new history.
func TestWhatAMachineKeptIsDatedByTheRestoreThatLostIt(t *testing.T) { // bugs 2030 and 2059
	needs.Time(t)
	const memory = 200
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.MoveLifetime = 60 })
	shop := term.payroll(1)
	pay := "kestrel pay " + shop + " 10 --reference one"
	restore := term.backUp()
	term.awaitBlocks(memory + 100)
	term.run(pay + "; kestrel payout rows.csv")
	restore()

	short := " --replicas " + term.forgetful(memory)
	term.exits(0, pay+short, "Saved in block")
	term.run(inNewBox + "kestrel payout rows.csv --out other.csv")
	term.awaitBlocks(memory)
	term.exits(3, "kestrel payout rows.csv"+short, "sent nothing", "older than the ledger's memory")
	term.run("cat rows.results.csv", ",forgotten,")
}

func TestAnOrderWithNoNameIsGoodInOneHistoryOnly(t *testing.T) { // bug 2004
	term := startChain(t)
	shop, pay := term.shop()
	term.run(pay)
	restore := term.backUp()
	term.awaitBlocks(5)
	var printed api.SubmitRequest
	must(t, protojson.Unmarshal([]byte(term.run(pay+" --print")), &printed))
	secret, to := term.secret(setup.TreasuryKey), chain.KeyOf(term.secret("shop.key"))
	o, err := term.ledger().Prepare(term.ctx, chain.KeyOf(secret), chain.Pay{To: to, Amount: 1_00})
	must(t, err)
	restore()

	term.awaitBlocks(20)
	for _, envelope := range [][]byte{printed.Envelope, term.sign(o, secret, 0).Encode()} {
		if receipts, err := term.ledger().SubmitRaw(term.ctx, envelope); err != nil || receipts[0].Reason != chain.UnknownBlock {
			t.Errorf("in another history it gives %+v, %v", receipts, err)
		}
	}
	_, err = term.ledger().SendOrder(term.ctx, secret, o) // Its owner can still sign it again.
	must(t, err)
	term.holds(shop, 11)
}

// A receipt of era 0 is passed on beside a status that knows of a restore, as a replica that kept an old receipt could.
func TestAnExpiryIsNotConfirmedByAReceiptOfAnEarlierEra(t *testing.T) { // bug 2021
	term := startChain(t)
	term.awaitBlocks(3)
	ledger := term.ledger()
	o, err := ledger.Prepare(term.ctx, chain.KeyOf(term.secret(setup.TreasuryKey)), chain.Stake{Amount: 1})
	must(t, err)
	o.Expiry = 1
	must(t, ledger.ConfirmExpired(term.ctx, o))
	restored := connect.NewUnaryHandlerSimple(api.LedgerStatusProcedure, func(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
		status, err := ledger.Status(ctx)
		if err == nil {
			status.Era = 1
		}
		return status, err
	})
	c, err := client.Dial([]string{term.link("/Status", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { restored.ServeHTTP(w, r) })})
	must(t, err)
	defer c.Close()
	if err := c.ConfirmExpired(term.ctx, o); !errors.Is(err, client.ErrUnproven) {
		t.Errorf("it gives %v", err)
	}
}

func TestARunningClientGoesOnAfterARestore(t *testing.T) { // bug 2191
	term := startChain(t)
	restore := term.backUp()
	term.awaitBlocks(200)
	ledger, secret := term.ledger(), term.secret(setup.TreasuryKey)
	before, err := ledger.Status(term.ctx)
	must(t, err)
	restore()
	if now, err := ledger.Status(term.ctx); !errors.Is(err, client.ErrRestored) {
		t.Fatalf("after block %d it gives block %d, %v", before.Height, now.GetHeight(), err)
	}
	_, err = ledger.SendOnce(term.ctx, secret, "one", chain.Pay{To: chain.KeyOf(secret), Amount: 1})
	must(t, err)
}

func TestARunningClientTakesReceiptsOnceTheEraHasGoneDown(t *testing.T) { // bug 5016
	term := startChain(t)
	term.awaitBlocks(3)
	ledger := term.ledger()
	var era atomic.Uint64
	status := connect.NewUnaryHandlerSimple(api.LedgerStatusProcedure, func(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
		status, err := ledger.Status(ctx)
		if err == nil {
			status.Era = era.Load()
		}
		return status, err
	})
	c, err := client.Dial([]string{term.link("/Status", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { status.ServeHTTP(w, r) })})
	must(t, err)
	defer c.Close()
	era.Store(1)
	o, err := c.Prepare(term.ctx, chain.KeyOf(term.secret(setup.TreasuryKey)), chain.Stake{Amount: 1})
	must(t, err)
	o.Expiry = 1
	era.Store(0)
	must(t, c.ConfirmExpired(term.ctx, o))
}
