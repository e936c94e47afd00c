package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func withShortOrders(p *setup.Plan) { p.Constants.MoveLifetime = 60 }

// lifetimeToOutwait is for a test that must outwait an order. Every other order of that test must be saved within half of it, which is 10 s.
const lifetimeToOutwait = 200

func withLifetimeToOutwait(p *setup.Plan) { p.Constants.MoveLifetime = lifetimeToOutwait }

func TestAForgottenRowIsNotCalledRejectedOnAnEarlierRunsWord(t *testing.T) { // bug 2235
	term := startChainWith(t, withLifetimeToOutwait)
	shop := term.payroll(2)
	me := term.user(1)
	term.fail("sed -i '/^row-2/s/1.00$/7.00/' rows.csv; kestrel payout rows.csv --force --wait", "row 3: Kestrel rejected it")
	term.run("kestrel transfer " + me + " 7 --key treasury.key; kestrel withdraw 7 --reference row-2 --anew --to " + shop)
	term.awaitBlocks(lifetimeToOutwait + 1)
	term.exits(3, "kestrel payout rows.csv --replicas "+term.forgetful(lifetimeToOutwait))
	term.run("tail -1 rows.results.csv", ",7.00,forgotten,", "may have been paid")
	term.exits(1, "grep 'new reference' rows.results.csv")
}

func TestAPayoutDoesNotReportAnotherKeysResults(t *testing.T) { // bug 2235
	term := startChain(t)
	term.payroll(1)
	term.run("kestrel payout rows.csv --wait; kestrel key new other.key")
	const other = "kestrel payout rows.csv --json --key other.key"
	term.exits(1, other+" --replicas "+silentWatcher(t), `"result":"unknown"`)
	term.exits(1, other, `"result":"forgotten"`, "left as they were")
}

func TestAMachineThatFoundAnEarlierReleasesReplacementDoesNotPayItAgain(t *testing.T) { // bug 2236
	const memory = 150
	term := startChainWith(t, withShortOrders)
	address := term.user(1)
	ledger, secret := term.ledger(), term.secret("user.key")
	me := chain.KeyOf(secret)
	move := chain.Withdraw{To: me, Amount: 7_00}
	rejected, err := ledger.SendOnce(term.ctx, secret, "rent", move)
	must(t, err)
	term.run("kestrel transfer " + address + " 100 --key treasury.key; printf 'reference,to,amount\nrent," + address + ",7.00\n' >rows.csv")
	term.awaitBlocks(memory)
	o, err := ledger.Prepare(term.ctx, me, move)
	must(t, err)
	o.Reference = chain.HashReference(me, "\x00replaces "+rejected.ID.String())
	_, err = ledger.SendOrder(term.ctx, secret, o)
	must(t, err)
	term.run("kestrel withdraw 7 --reference rent --orders-dir single", "already made this move")
	term.run("kestrel payout rows.csv --orders-dir rows", "Saved before: 1 row")

	withoutTheFirst := connect.NewUnaryHandlerSimple(api.LedgerLookupProcedure, func(ctx context.Context, r *api.LookupRequest) (*api.LookupResponse, error) {
		r.References = slices.DeleteFunc(r.References, func(hash string) bool { return hash == chain.HashReference(me, "rent").String() })
		return api.NewLedgerClient(http.DefaultClient, term.chain.Replicas[0].URL()).Lookup(ctx, r)
	})
	replica := term.forgetfulWith(memory, withoutTheFirst)
	for _, machine := range []string{"single", "rows"} {
		term.exits(3, "kestrel payout rows.csv --orders-dir "+machine+" --replicas "+replica, "sent nothing")
	}
}

func TestACommandThatWaitsThroughARestoreDoesNotCallItsLostMoveSaved(t *testing.T) { // bug 2237
	term := startChainWith(t, withLongEpochs)
	term.payroll(1)
	restore := term.backUp()
	var commands sync.WaitGroup
	for _, command := range []string{"kestrel withdraw 7 --wait >single 2>&1", "kestrel payout rows.csv --wait >rows 2>&1"} {
		commands.Go(func() { term.exits(1, command) })
	}
	term.run("until grep -qs 'saved at' single && grep -qs 'Row 2' rows; do sleep 0.1; done")
	term.awaitBlocks(5)
	restore()
	commands.Wait()
	if said := term.run("cat single"); strings.Contains(said, "is saved and goes on") || !strings.Contains(said, "may be lost") {
		t.Errorf("withdraw says:\n%s", said)
	}
	term.run("cat rows.results.csv", ",1.00,unknown,,")
}

func TestAPayoutStopsAskingAWatcherThatDies(t *testing.T) { // bug 2238
	term := startChainWith(t, withLongEpochs)
	term.payroll(40)
	var mu sync.Mutex
	asked := map[string]bool{}
	dying := httptest.NewServer(connect.NewUnaryHandlerSimple(api.WatcherVerdictProcedure, func(_ context.Context, m *api.MessageID) (*api.VerdictResponse, error) {
		mu.Lock()
		defer mu.Unlock()
		if asked[m.String()] = true; len(asked) > 1 {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("it is stopping"))
		}
		return &api.VerdictResponse{Accepted: true}, nil
	}))
	term.exits(0, "kestrel payout rows.csv --watchers $KESTREL_WATCHERS,"+dying.URL)
	dying.Close()
	if len(asked) > 1+16 { // That is the row which it answered, and those that are asked about at once.
		t.Errorf("it was asked about %d rows", len(asked))
	}
}
