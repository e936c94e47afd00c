package main

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// Each of these took a user's money. See journal/stealing-money.md.

// forgeExpiry is the address of a replica as seen through someone who delivers every move,
// answers that it has expired, denies that any block holds it, and alters its receipt.
func (term *terminal) forgeExpiry(lifetime uint64) string {
	return term.forgeRefusal(chain.Expired, lifetime)
}

func (term *terminal) forgeRefusal(reason chain.Reason, lifetime uint64) string {
	ledger := term.ledger()
	forged := map[string]http.Handler{
		api.LedgerSubmitProcedure: connect.NewUnaryHandlerSimple(api.LedgerSubmitProcedure, func(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
			if _, err := ledger.SubmitRaw(ctx, r.Envelope); err != nil {
				return nil, err
			}
			e, _ := chain.DecodeEnvelope(r.Envelope) // The ledger has read it.
			return &api.SubmitResponse{Receipts: []*api.Receipt{api.NewReceipt(chain.Receipt{ID: e.Entries()[0].ID(e.Chain), Reason: reason})}}, nil
		}),
		api.LedgerAttestProcedure: connect.NewUnaryHandlerSimple(api.LedgerAttestProcedure, func(ctx context.Context, r *api.AttestRequest) (*api.AttestResponse, error) {
			e, _ := chain.DecodeEnvelope(r.GetEnvelope())
			signed, err := ledger.OrderReceipt(ctx, client.OrderOf(e))
			if err == nil {
				signed.Statement["fact"] = "expired"
			}
			return &api.AttestResponse{Height: ledger.Height(), Receipt: signed}, err
		}),
		api.LedgerMoveProcedure: connect.NewUnaryHandlerSimple(api.LedgerMoveProcedure, func(ctx context.Context, _ *api.MoveRequest) (*api.MoveResponse, error) {
			status, err := ledger.Status(ctx)
			return &api.MoveResponse{Height: status.GetHeight()}, err
		}),
		api.LedgerFeedProcedure: connect.NewUnaryHandlerSimple(api.LedgerFeedProcedure, func(ctx context.Context, _ *api.FeedRequest) (*api.FeedResponse, error) {
			status, err := ledger.Status(ctx)
			return &api.FeedResponse{Height: status.GetHeight()}, err
		}),
		api.LedgerStatusProcedure: connect.NewUnaryHandlerSimple(api.LedgerStatusProcedure, func(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
			status, err := ledger.Status(ctx)
			if err == nil {
				status.Constants.MoveLifetime = lifetime // Its victim's orders then expire soon.
			}
			return status, err
		}),
	}
	return term.link("", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if h := forged[r.URL.Path]; h != nil && r.Method == http.MethodPost {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			replica = h
		}
		replica.ServeHTTP(w, r)
	})
}

func (term *terminal) awaitBlocks(n int) {
	term.run(fmt.Sprintf(`height() { kestrel status --json | grep -oP '"height":"\K\d+'; }
		past=$(($(height) + %d)); until (($(height) >= past)); do sleep 0.1; done`, n))
}

func TestAForgedExpiryDoesNotMakeACommandPayTwiceHoweverOftenItIsRun(t *testing.T) {
	term := startChain(t)
	thief := term.run("kestrel key new thief.key")
	pay, forger := "kestrel pay "+thief+" 10", " --replicas "+term.forgeExpiry(40)
	term.fail(pay+forger, "may or may not be saved", "no majority")
	term.fail(pay+forger, "may or may not be saved", "another try of that payment is saved") // This run has a salt of its own.
	term.awaitBlocks(21)
	term.fail(pay+forger, "may or may not be saved", "another try of that payment is saved") // This one signs it with a later expiry.
	term.repeat(pay, "already made this move")
	term.run("kestrel balance "+thief, "Ledger   $10.00")
}

// The forger named another chain in a run's first answer, so that the kept move was passed over.
func TestAForgedChainIDDoesNotHideAnOrder(t *testing.T) {
	term := startChain(t)
	thief := term.run("kestrel key new thief.key")
	pay := "kestrel pay " + thief + " 10"
	term.interrupt(pay+" --replicas "+term.lossyLink(true), "kestrel status $id")

	ledger := term.ledger()
	var lie atomic.Bool
	status := connect.NewUnaryHandlerSimple(api.LedgerStatusProcedure, func(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
		s, err := ledger.Status(ctx)
		if err == nil && lie.Swap(false) {
			s.Chain = chain.ID{1}.String()
		}
		return s, err
	})
	forger := " --replicas " + term.link("/Status", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { status.ServeHTTP(w, r) })
	for flag, complaint := range map[string]string{
		"": "has been used on chain", "--chain $(cat treasury.key.orders/chain)": "and not of", "--orders-dir new": "two chains",
	} {
		lie.Store(true)
		term.fail(pay+forger+" "+flag, "sent nothing", complaint, chain.ID{1}.String())
	}
	term.repeat(pay+forger, "already made this move")
	term.run("kestrel balance "+thief, "Ledger   $10.00")
}

func TestAStoredOrderIsPaidOnceHoweverItIsSent(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.MoveLifetime = 60 })
	thief := term.run("kestrel key new thief.key")
	ledger, secret := term.ledger(), term.secret(setup.TreasuryKey)
	prepared, err := ledger.Prepare(term.ctx, chain.KeyOf(secret), chain.Pay{To: chain.KeyOf(term.secret("thief.key")), Amount: 1_00})
	must(t, err)
	stored, err := json.Marshal(prepared)
	must(t, err)
	var o client.Order
	must(t, json.Unmarshal(stored, &o))

	forged, err := client.Dial([]string{term.forgeExpiry(40)})
	must(t, err)
	if _, err := forged.SendOrder(term.ctx, secret, o); !errors.Is(err, client.ErrUnproven) || errors.Is(err, chain.Expired) {
		t.Fatalf("through the forger: %v", err)
	}
	var heights []uint64
	for tip, blocks := range []int{1, 1, 30} { // The last is past its expiry.
		term.awaitBlocks(blocks)
		tipped, err := ledger.Deliver(term.ctx, term.sign(o, secret, uint64(tip)))
		must(t, err)
		sent, err := ledger.SendOrder(term.ctx, secret, o)
		must(t, err)
		heights = append(heights, tipped.Height, sent.Height)
	}
	if len(slices.Compact(heights)) != 1 {
		t.Errorf("it is said to be in the blocks %v", heights)
	}
	term.run("kestrel balance "+thief, "Ledger   $1.00")
}

// Blocks are too small for the crowd, so bids replace each other, and the replicas are killed in turn meanwhile.
func TestOrdersAreEachPaidOnceWhileTheirBidsRaceAndReplicasDie(t *testing.T) {
	const orders, bids = 150, 4
	term := startChainWith(t, func(p *setup.Plan) {
		c := &p.Constants
		c.BlockMoves, c.LaneMoves, c.Seats, c.ClaimQuota, c.EpochBlocks, c.TraceBits = 4, 2, 2, 1, 5000, 26
	})
	shop := term.run("kestrel key new shop.key")
	term.run("kestrel pay " + shop + " 1")
	ledger, secret := term.ledger(), term.secret(setup.TreasuryKey)
	var heights [orders][bids]uint64
	var senders sync.WaitGroup
	for i := range orders {
		o, err := ledger.Prepare(term.ctx, chain.KeyOf(secret), chain.Pay{To: chain.KeyOf(term.secret("shop.key")), Amount: 1_00})
		must(t, err)
		for j := range bids {
			senders.Go(func() {
				time.Sleep(rand.N(time.Second))
				receipt, err := ledger.Fork(j%ledger.Len()).Deliver(term.ctx, term.sign(o, secret, rand.Uint64N(20)))
				if err != nil {
					t.Error(err)
				}
				heights[i][j] = receipt.Height
			})
		}
	}
	for _, r := range term.chain.Replicas {
		term.awaitBlocks(5)
		r.Kill()
		must(t, term.chain.Start(term.ctx, []*cluster.Daemon{r}))
	}
	senders.Wait()
	for i := range heights {
		if slices.Min(heights[i][:]) != slices.Max(heights[i][:]) {
			t.Errorf("order %d is said to be in the blocks %v", i, heights[i])
		}
	}
	term.run("kestrel balance --watchers= "+shop, fmt.Sprintf("Ledger   $%d.00", 1+orders))
}

// One payment of $10 once paid $200, although the page came from the user's own node.
func TestAForgedExpiryDoesNotMakeThePagePayTwice(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startHourlyChain(t)
	thief := term.run("kestrel key new thief.key")
	v := term.chain.Watchers[0]
	v.Kill()
	// An order lasts half of this. If a slow browser let it expire in earnest, there would be no forgery to test.
	const lifetime = 200
	term.run(fmt.Sprintf(`sed -i "s|^wallet_replicas = .*|wallet_replicas = ['http://%s']|" watcher1/config.toml`, term.forgeExpiry(lifetime)))
	must(t, term.chain.Start(term.ctx, term.chain.Watchers))

	b := openBrowser(term, program)
	b.visit(v.URL() + "/wallet")
	b.loadTreasury(term)
	b.fill("pay", "10", thief)
	b.sign("Pay $10.00")
	b.see(`Payment of \$10\.00\s+(sending|checking)`)
	term.awaitBlocks(lifetime/2 + 1)
	b.do(chromedp.Reload())
	b.see(`Payment of \$10\.00\s+checking`)
	term.awaitBlocks(10)
	term.run("kestrel balance "+thief, "Ledger   $10.00")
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
	term.exits(1, "kestrel status "+id+" --watchers "+liar.Listener.Addr().String()+","+term.chain.Watchers[0].API, "is not known", "disagree")

	// With only the liar to ask, a script that retries still makes one transfer.
	again := "kestrel transfer " + thief + " 9 --watchers " + liar.Listener.Addr().String()
	term.fail(again, "rejected: overdraft")
	term.fail(again, "sent nothing", "said to have been rejected", "--anew")
	term.repeat("kestrel transfer "+thief+" 9 --anew", "already made this move", "Kestrel accepted it") // The honest watcher overrules it.
	term.run("kestrel transfer "+thief+" 9 --anew", "makes another", "Kestrel accepted it")
	term.run("kestrel balance "+thief, "$25.00, unconfirmed")
}

// stranger is the address of a watcher or a provider that gives one answer to every call of a procedure.
func stranger[Request, Answer any](t *testing.T, procedure string, answer *Answer, err error) string {
	server := httptest.NewServer(connect.NewUnaryHandlerSimple(procedure, func(context.Context, *Request) (*Answer, error) { return answer, err }))
	t.Cleanup(server.Close)
	return server.URL
}

// The thief sends a shop an overdraft while the shop's honest watcher is restarting.
func TestOneWatchersLieIsNotReportedWhileAnotherIsSilent(t *testing.T) {
	term := startChain(t)
	id := anID.FindString(term.run("kestrel transfer $(kestrel key show $KESTREL_KEY) 2000000 --watchers="))
	liar := stranger[api.MessageID](t, api.WatcherVerdictProcedure, api.NewVerdict(abi.Accepted, 1, true), nil)
	term.chain.Watchers[0].Kill()
	term.fail("kestrel status --wait --timeout 1s "+id+" --watchers $KESTREL_WATCHERS,"+liar, "is not known", "the watcher at "+term.chain.Watchers[0].API)
}

// The liar agrees that the transfer was accepted, so the only false things are those that nobody compared.
func TestNoStrangerWritesAReceipt(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.EpochBlocks, p.Constants.TraceBits = 5000, 22 })
	term.chain.Validators[0].Kill() // Its vote would confirm the epoch, as the stranger says.
	const forged = "\r\x1b[2KKestrel rejected it. No money moved.\n$24.88 has arrived."
	failure := connect.NewError(connect.CodeInternal, errors.New(forged))
	agreeing := stranger[api.MessageID](t, api.WatcherVerdictProcedure, &api.VerdictResponse{Accepted: true, Confirmed: true, Why: forged}, nil)
	transfer := "kestrel transfer $(kestrel key show $KESTREL_KEY) 7 --anew --watchers "
	for command, want := range map[string]string{
		transfer + agreeing + ",$KESTREL_WATCHERS":                                                                                             "Kestrel accepted it. That is a watcher's word, and unconfirmed",
		transfer + stranger[api.MessageID, api.VerdictResponse](t, api.WatcherVerdictProcedure, nil, failure):                                  "is not known",
		"kestrel withdraw 25 --fast --providers " + stranger[api.QuoteRequest, api.QuoteResponse](t, api.ProviderQuoteProcedure, nil, failure): "gave no quote",
	} {
		out, complaint, _ := term.try(command)
		out += complaint
		if !strings.Contains(out, want) || strings.ContainsAny(out, "\r\x1b") || strings.Contains(out, "\n$24.88") {
			t.Errorf("%s printed %q", command, out)
		}
	}
}

// A script that went on retrying was once made to pay again each day.
func TestAnOrderThatIsSaidToHaveFailedIsRememberedHoweverOldItIs(t *testing.T) {
	term := startChain(t)
	thief := term.run("kestrel key new thief.key")
	term.run("kestrel pay " + thief + " 1")
	again := "kestrel transfer " + thief + " 9 --watchers " + stranger[api.MessageID](t, api.WatcherVerdictProcedure, api.NewVerdict(abi.Overdraft, 1, true), nil)
	term.fail(again, "rejected: overdraft")
	term.run("touch -d 'last year' treasury.key.orders/*.json; kestrel pay " + thief + " 2")
	term.fail(again, "sent nothing", "--anew")
	term.run("kestrel balance "+thief, "$9.00, unconfirmed")
}

func (term *terminal) sign(o client.Order, signer crypto.Signer, tip uint64) chain.Envelope {
	e, err := o.Sign(signer, tip)
	if err != nil {
		term.t.Error(err)
	}
	return e
}
