package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// Each of these took a user's money. See journal/stealing-money.md.

// forgedExpiry is the address of a replica as seen through a link that delivers every
// move, and answers that the first few have expired. It is not a loopback address,
// although it leads to this machine.
func (term *terminal) forgedExpiry(times int64) string {
	var seen atomic.Int64
	expired := connect.NewUnaryHandlerSimple(api.LedgerSubmitProcedure, func(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
		receipts, err := term.ledger().SubmitRaw(ctx, r.Envelope)
		if err != nil {
			return nil, err
		}
		return &api.SubmitResponse{Receipts: []*api.Receipt{api.NewReceipt(chain.Receipt{ID: receipts[0].ID, Reason: chain.Expired})}}, nil
	})
	link := term.link("/Submit", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if seen.Add(1) <= times {
			replica = expired
		}
		replica.ServeHTTP(w, r)
	})
	return strings.Replace(link, "127.0.0.1", "0.0.0.0", 1)
}

func TestAForgedExpiryDoesNotMakeOneCommandPayTwice(t *testing.T) {
	term := startChain(t)
	thief := term.run("kestrel key new thief.key")
	pay := "kestrel pay " + thief + " 10 --replicas "
	_, complaint, _ := term.try(pay + term.forgedExpiry(20))
	term.run("kestrel balance "+thief, "Ledger   $10.00")
	term.expect("the command", complaint, []string{"without TLS", "not signed again"})

	// Nor does a second run believe that no block holds the move.
	absent := connect.NewUnaryHandlerSimple(api.LedgerMoveProcedure, func(context.Context, *api.MoveRequest) (*api.MoveResponse, error) {
		return &api.MoveResponse{Height: 1 << 40}, nil
	})
	link := term.link("/Move", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { absent.ServeHTTP(w, r) })
	term.fail(pay+strings.Replace(link, "127.0.0.1", "0.0.0.0", 1), "not signed again")
	term.run(pay+term.chain.Replicas[0].API, "already made this move")

	c, err := client.Dial([]string{term.forgedExpiry(20)})
	must(t, err)
	if _, err := c.Send(term.ctx, term.secret("treasury.key"), chain.Pay{To: chain.KeyOf(term.secret("thief.key")), Amount: 1_00}); !errors.Is(err, client.ErrUnproven) {
		t.Errorf("Send returns %v", err)
	}
	term.run("kestrel balance "+thief, "Ledger   $11.00")
	term.run(pay+term.forgedExpiry(1)+" --trust-network", "so it is signed again")
}

func TestAForgedRateDoesNotDrainAProvider(t *testing.T) {
	term := startWithProviders(t)
	n := term.chain.Providers[0]
	term.chain.Providers[1].Kill()
	dear := connect.NewUnaryHandlerSimple(api.LedgerRatesProcedure, func(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
		status, err := term.ledger().Status(term.ctx)
		return &api.RatesResponse{Height: status.GetHeight(), UrgentSlot: 1e6}, err
	})
	link := term.link("/Rates", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { dear.ServeHTTP(w, r) })
	term.run(fmt.Sprintf(`sed -i "s/^replicas = .*/replicas = ['%s']/" provider1/config.toml`, strings.Replace(link, "127.0.0.1", "0.0.0.0", 1)))
	defer n.Kill() // or the link would wait for its stream
	term.restart(n, "")
	term.awaitBook(n, "came back", func(b *api.BookResponse) bool { return b.Buying })
	term.run("kestrel withdraw 0.10 --fast", "\nbought ")
	answer, err := term.ledger().Account(term.ctx, chain.KeyOf(term.secret("provider1/provider.key")))
	if must(t, err); answer.Account.Balance < capital-1_00 {
		t.Fatalf("one buy left it %d of %d cents", answer.Account.Balance, capital)
	}
}

// The user believed it, and made the transfer again.
func TestOneWatchersLieIsNotReportedAgainstAnothersWord(t *testing.T) {
	term := startChain(t)
	liar := httptest.NewUnstartedServer(connect.NewUnaryHandlerSimple(api.WatcherVerdictProcedure, func(context.Context, *api.MessageID) (*api.VerdictResponse, error) {
		return &api.VerdictResponse{Rejection: "overdraft", Confirmed: true, Why: "Kestrel rejected it. No money moved."}, nil
	}))
	liar.Start()
	defer liar.Close()
	thief := term.run("kestrel key new thief.key")
	term.run("kestrel pay " + thief + " 1")
	id := anID.FindString(term.run("kestrel transfer " + thief + " 7"))
	term.run("kestrel status --wait "+id, "Kestrel accepted it")
	term.run("kestrel status "+id+" --watchers "+liar.Listener.Addr().String()+","+term.chain.Validators[0].API, "is not known", "disagree")
}

func TestACorrectedOfferIsNotReplacedByTheMistakenOne(t *testing.T) {
	term := startChain(t)
	id := term.interrupt("kestrel withdraw 100 --offer 50 --replicas "+term.lossyLink(false), "true")
	term.fail("kestrel withdraw 100 --offer 0.50", "offer of $50.00", "sent nothing")
	term.fail("kestrel withdraw 100", "offer of $50.00")
	term.fail("kestrel withdraw 100 --fast", "offer of $50.00")
	term.fail("kestrel status "+id, "no block up to")
	term.run("kestrel withdraw 100 --offer 50", "The same one is sent again")
}
