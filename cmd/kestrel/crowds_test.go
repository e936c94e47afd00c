package main

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// inARush is the address of a replica that says that blocks are crowded, and takes no move until so many blocks after the first came.
func (term *terminal) inARush(blocks int) string {
	ledger, queue := term.ledger(), sync.OnceFunc(func() { term.awaitBlocks(blocks) })
	crowded := connect.NewUnaryHandlerSimple(api.LedgerRatesProcedure, func(ctx context.Context, _ *api.RatesRequest) (*api.RatesResponse, error) {
		rates, err := ledger.Rates(ctx)
		return &api.RatesResponse{Height: rates.GetHeight(), Slot: 1}, err
	})
	return term.link("", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		switch r.URL.Path {
		case api.LedgerRatesProcedure:
			replica = crowded
		case api.LedgerSubmitProcedure, api.LedgerSubmitBatchProcedure:
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			queue()
		}
		replica.ServeHTTP(w, r)
	})
}

func TestAWithdrawalThatWaitsForLongerThanItsOrderLastsIsSavedOnce(t *testing.T) { // bug 2068
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.MoveLifetime = 60 })
	shop := term.payroll(1)
	term.exits(0, "kestrel withdraw 2 --max-tip 0 --to "+shop+" --replicas "+term.inARush(35))
	term.exits(0, "kestrel payout rows.csv --max-tip 0 --timeout 5s --watchers= --replicas "+term.inARush(60))
	c, err := client.Dial([]string{term.inARush(35)}, client.WithMaxTip(0))
	must(t, err)
	defer c.Close()
	saved, err := c.Send(term.ctx, term.secret(setup.TreasuryKey), chain.Withdraw{To: chain.KeyOf(term.secret("shop.key")), Amount: 4_00})
	must(t, err)
	term.run("kestrel status --wait " + saved.ID.String())
	term.holds(shop, 8)
}

func TestCommandsAtOnceEachGetTheirFeeFromKestrel(t *testing.T) { // bug 2080
	term := startChainWith(t, withNewRules)
	term.run("kestrel transfer $(kestrel key new ann.key) 100")
	term.run(`for n in 1 2 3; do kestrel transfer $(kestrel key new $n.key) 1 --key ann.key --fee-from-kestrel & pids="${pids:-} $!"; done
		kestrel transfer $(kestrel key new 4.key) 1 --key ann.key --orders-dir elsewhere --fee-from-kestrel
		for pid in $pids; do wait $pid; done`)
}

func TestCommandsOnManyMachinesLeaveTheFeeOfTheNextRefill(t *testing.T) { // bug 2141
	term := startChainWith(t, func(p *setup.Plan) {
		p.Constants = chain.ReferenceContinuous() // No second withdrawal is free for 1,800 blocks.
		p.Constants.BlockTime = chain.Duration(100 * time.Millisecond)
	})
	term.run("kestrel transfer $(kestrel key new ann.key) 100")
	shop := term.run("kestrel key new shop.key")
	term.run("kestrel pay " + shop + " 1")
	term.run(`for n in $(seq 16); do kestrel transfer ` + shop + ` 1 --reference $n --key ann.key --orders-dir machine$n --fee-from-kestrel & pids="${pids:-} $!"; done
		for pid in $pids; do wait $pid; done`)
}

func TestAPayoutPaysForANewRecipientsAccountOnce(t *testing.T) { // bug 2074
	term := startChainWith(t, withNewRules)
	term.user(100)
	shop := term.run("kestrel key new shop.key")
	term.run(`{ echo reference,to,amount; seq -f 'row-%.0f,` + shop + `,1.00' 30; } >rows.csv; kestrel payout rows.csv --max-account-fee 2 --wait`)
	term.holds(shop, 30)
}

func TestEveryMoveOpensAnAccountThatCostsNothing(t *testing.T) { // bug 2073
	term := startChainWith(t, func(p *setup.Plan) { withNewRules(p); p.Constants.AccountFee = 0 })
	term.run("kestrel transfer $(kestrel key new 1.key) 1; kestrel deposit 1 --to $(kestrel key new 2.key); kestrel withdraw 1 --to $(kestrel key new 3.key)")
	term.fail("kestrel transfer $(kestrel key new 4.key) 1 --max-account-fee 0", "unknown_account")
}
