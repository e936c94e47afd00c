package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const capital = 100_00

func startWithProviders(t *testing.T) *terminal {
	return startChainWith(t, func(p *setup.Plan) { p.Capital = capital })
}

func (term *terminal) ledger() *client.Client {
	c, err := client.Dial(cluster.Addrs(term.chain.Replicas))
	must(term.t, err)
	return c
}

func (term *terminal) secret(file string) ed25519.PrivateKey {
	secret, err := client.ReadKey(filepath.Join(term.dir, file))
	must(term.t, err)
	return secret
}

// awaitBook returns the first book of a provider's that is as wanted.
func (term *terminal) awaitBook(d *cluster.Daemon, what string, wanted func(*api.BookResponse) bool) *api.BookResponse {
	term.t.Helper()
	provider := client.DialProvider(d.API)
	defer provider.Close()
	for ; ; time.Sleep(20 * time.Millisecond) {
		book, err := provider.Book(term.ctx)
		if err == nil && wanted(book) {
			return book
		}
		if term.ctx.Err() != nil {
			log, _ := os.ReadFile(d.Log)
			term.t.Fatalf("%s never %s:\n%s", d.Name, what, log)
		}
	}
}

func (term *terminal) restart(d *cluster.Daemon, settings string) {
	d.Kill()
	term.run(fmt.Sprintf("printf '%s' >>%s/config.toml", settings, d.Name))
	must(term.t, d.Start())
}

func TestAFastWithdrawalIsPaidByAProviderAndTheProviderByTheEscrow(t *testing.T) {
	term := startWithProviders(t)
	cheap, dear := term.chain.Providers[0], term.chain.Providers[1]
	term.restart(dear, `flat_fee = "0.20"\n`)
	term.awaitBook(dear, "raised its price", func(b *api.BookResponse) bool { return b.Buying && b.FlatFee == 20 })
	alice := term.run("kestrel key new alice.key")
	term.run("kestrel pay " + alice + " 1")

	id := anID.FindString(term.run("kestrel withdraw 25.00 --fast --to "+alice, "At least $24.73 will arrive", "$24.88 has arrived", "\nbought "))
	term.run("kestrel balance "+alice, "Ledger   $25.88")
	term.run("kestrel status --mine", "$25.00  bought for $24.88")
	term.run("until kestrel status " + id + " | grep 'has since paid the buyer'; do sleep 0.1; done")
	term.run("kestrel balance "+alice, "Ledger   $25.88")
	term.run("kestrel feed --key provider1/provider.key", id+"  sale       -$24.90", id+"  payout     +$25.00")
	term.awaitBook(cheap, "was repaid", func(b *api.BookResponse) bool { return b.Exposure == 0 && b.Balance > capital })

	// An overdraft fails at once. Whatever else is not bought is not made either, until its owner says so.
	term.fail("kestrel withdraw 30 --fast --key alice.key", "it is an overdraft", "holds $0.00")
	term.fail("kestrel withdraw 150 --fast", "no provider bought it", "has run dry", "without --fast")
	term.fail("kestrel withdraw 10 --fast --max-cost 0.05 --to "+alice, "and the limit is $0.05")
	term.run("for i in 1 2; do kestrel withdraw 10 --wait --reference $i --to "+alice+"; done", "\npaid ")

	term.run("kestrel transfer " + alice + " 2000000 --watchers=")
	listed := strings.Split(term.run("kestrel feed "+alice, "payment    +$1.00", id+"  withdrawal ($25.00)", id+"  sale       +$24.88"), "\n")
	rest := term.run("kestrel feed " + alice + " --after " + strings.Fields(listed[2])[0])
	if len(listed) != 8 || rest != strings.Join(listed[3:], "\n") || strings.Count(rest, "payout     +$10.00") != 2 {
		t.Errorf("the feed is %q, and after its third event come %q", listed, rest)
	}
	term.run("kestrel feed "+alice, "transfer   ($2,000,000.00) rejected: overdraft")
	term.run("kestrel feed --watchers= "+alice, "transfer   ($2,000,000.00) no verdict")
	cheap.Kill()
	dear.Kill()
	term.fail("kestrel withdraw 1 --fast", "no provider bought it", "gave no quote")
}

func TestAFastWithdrawalGoesTheFreeWayOnlyWhenAskedAndUnderTheSameID(t *testing.T) {
	needs.Program(t, "script")
	term := startWithProviders(t)
	term.awaitBook(term.chain.Providers[0], "started", func(b *api.BookResponse) bool { return b.Buying })
	term.fail(typed("n", "kestrel withdraw 5 --fast"), "At least $4.92 will arrive", "sent nothing")
	term.run(typed("y", "kestrel withdraw 5 --fast"), "At least $4.92 will arrive", "$4.92 has arrived")

	// This provider's quotes are well signed, but it has no money.
	ledger, pauper := term.ledger(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	bait := httptest.NewServer(connect.NewUnaryHandlerSimple(api.ProviderQuoteProcedure, func(ctx context.Context, r *api.QuoteRequest) (*api.QuoteResponse, error) {
		status, err := ledger.Status(ctx)
		if err != nil {
			return nil, err
		}
		q := chain.Quote{Seller: chain.Account(r.Seller), Price: r.Amount, Height: status.Height, Expiry: status.Height + 30, Cover: r.Amount}
		err = q.Block.UnmarshalText([]byte(status.Head))
		return &api.QuoteResponse{Quote: api.NewQuote(q.Sign(status.ChainID(), r.Amount, pauper)), Height: q.Height}, err
	}))
	defer bait.Close()
	baited := "kestrel withdraw 6 --fast --providers " + bait.URL
	out, complaint, _ := term.try(baited)
	term.expect(baited, complaint, []string{"no provider bought it", "provider_dry", "without --fast"})
	id := anID.FindString(out)
	term.fail(typed("y n", baited), "the free way instead", "you did not agree", "Order "+id+", or that of a rerun in its place, may yet be made, up to block")
	term.fail("kestrel status "+id, "no block up to")
	term.run(typed("y y", baited), "the free way instead", "not a fast withdrawal", "sent again with the same reference")
	term.run("kestrel withdraw 7 --fast --providers "+bait.URL+",$KESTREL_PROVIDERS", "At least $6.92 will arrive", "$6.92 has arrived")

	// An order that was left without --fast is sold. If it was saved, that is said, and no second is made.
	term.interrupt("kestrel withdraw 8 --replicas "+term.lossyLink(false), "true")
	term.run("kestrel withdraw 8 --fast", "sent again with the same reference", "has arrived")
	id = term.interrupt("kestrel withdraw 9 --replicas "+term.lossyLink(true), "kestrel status $id")
	term.repeat("kestrel withdraw 9 --fast", "Move "+id, "not a fast withdrawal")
	if listed := term.run("kestrel status --mine"); strings.Count(listed, "epoch") != 5 {
		t.Errorf("five orders made these withdrawals:\n%s", listed)
	}
}

// For two cents, a crook can buy its own overdraft of $10,000 to a shop.
func TestASelfBoughtOverdraftLeadsWithWhatArrived(t *testing.T) {
	term := startChain(t)
	term.run("kestrel pay $(kestrel key new shop.key) 0.01; kestrel pay $(kestrel key new crook.key) 0.02")
	crook, ledger := term.secret("crook.key"), term.ledger()
	account, err := ledger.Account(term.ctx, chain.KeyOf(crook))
	must(t, err)
	status, err := ledger.Status(term.ctx)
	must(t, err)
	q := chain.Quote{Seller: chain.Account(account.Account.Index), Price: 2, Height: status.Height, Expiry: status.Height + 30, Cover: 10_000_00}
	must(t, q.Block.UnmarshalText([]byte(status.Head)))
	e, err := ledger.Sign(term.ctx, crook, chain.Withdraw{
		To: chain.KeyOf(term.secret("shop.key")), Amount: 10_000_00, Quotes: []chain.Quote{q.Sign(status.ChainID(), 10_000_00, crook)},
	})
	must(t, err)
	receipt, err := ledger.Deliver(term.ctx, e)
	must(t, err)
	if out := term.run("kestrel status " + receipt.ID.String()); !strings.HasPrefix(out, "$0.01 has arrived") {
		t.Errorf("the shop is shown:\n%s", out)
	}
}

func TestAWatcherShowsTheNewestBalanceOfItsOwnChain(t *testing.T) {
	term := startHourlyChainWith(t, func(p *setup.Plan) { p.Constants.EpochBlocks, p.Constants.TraceBits = 5000, 22 })
	alice := term.run("kestrel key new alice.key")
	term.run("kestrel pay " + alice + " 1; kestrel transfer " + alice + " 7 --watchers=")
	term.run("until kestrel balance "+alice+" | grep -B1 unconfirmed; do sleep 0.1; done", "$0.00, at genesis", "$7.00, unconfirmed")
	if out := term.run("kestrel withdraw 7 --key alice.key"); strings.Contains(out, "Warning") {
		t.Errorf("a good withdrawal was warned of:\n%s", out)
	}
	if b, err := client.DialWatcher(term.chain.Watchers[0].API).Balance(term.ctx, chain.ID{1}, 0); err == nil {
		t.Errorf("a watcher gave a balance for another chain: %v", b)
	}
}

// The epoch is long, so nothing is repaid.
func TestAProviderThatIsWipedAgainAndAgainKeepsItsBook(t *testing.T) {
	term := startHourlyChainWith(t, func(p *setup.Plan) { p.Capital, p.Constants.EpochBlocks, p.Constants.TraceBits = capital, 5000, 22 })
	n := term.chain.Providers[0]
	term.chain.Providers[1].Kill()
	var exposure uint64
	for range 4 {
		book := term.awaitBook(n, "came back", func(b *api.BookResponse) bool { return b.Buying && b.Exposure >= exposure })
		if book.Balance+book.Exposure != capital {
			t.Fatalf("its book is %v", book)
		}
		term.run("kestrel withdraw 24 --fast --anew", "has arrived")
		exposure = book.Exposure + 23_00
		n.Kill()
		must(t, os.RemoveAll(n.Data()))
		must(t, n.Start())
	}
	term.awaitBook(n, "came back", func(b *api.BookResponse) bool { return b.Buying })
	term.fail("kestrel withdraw 24 --fast --anew", "has run dry")
}

func TestAProviderStopsAsALieRunsAndForGoodOnceItWins(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Capital, p.Constants.Window = capital, 60 })
	n := term.chain.Providers[0]
	term.chain.Validators[0].Kill()
	term.awaitBook(n, "started", func(b *api.BookResponse) bool { return b.Buying })
	term.run("kestrel withdraw 5 --fast --watchers=", "\nbought ")
	term.claimFalsely()

	term.awaitBook(n, "saw the lie run", func(b *api.BookResponse) bool { return strings.Contains(b.Why, "a lie has run") })
	term.fail("kestrel withdraw 5 --fast --anew --watchers=", "It is not buying")
	stopped := func(b *api.BookResponse) bool { return strings.Contains(b.Why, "confirmed a false claim") }
	term.awaitBook(n, "saw the lie win", stopped)
	term.run("until test -s provider1/data/false-claim; do sleep 0.1; done")
	term.restart(n, "")
	term.awaitBook(n, "remembered", func(b *api.BookResponse) bool { return stopped(b) && strings.Contains(b.Why, "delete that") })

	rules, err := os.ReadFile("../../deploy/alerts.yml")
	must(t, err)
	metrics := term.run("curl -s "+n.API+"/metrics", "kestrel_watcher_false_confirmed 1")
	term.expect("its metrics", metrics, providerMetric.FindAllString(string(rules), -1))
}

// claimFalsely has the validator's key claim that the first epoch ends in a state of its invention.
func (term *terminal) claimFalsely() {
	term.run(`until kestrel status | grep 'is being decided'; do sleep 0.05; done`)
	g, err := genesisdir.ReadManifest(filepath.Join(term.dir, setup.GenesisDir))
	must(term.t, err)
	var seatPorts []string
	for _, r := range term.chain.Replicas {
		seatPorts = append(seatPorts, r.SeatPort)
	}
	owner, playing := chain.KeyOf(term.secret("owner1.key")), term.secret("validator1/validator.key")
	must(term.t, overlay.Post(term.ctx, owner, playing, g, seatPorts, overlay.BlankClaim(g.Constants, 1, chain.StateRoot{1})))
}

var providerMetric = regexp.MustCompile(`kestrel_(provider|watcher)_\w+`)

// stuff keeps moves with a tip waiting, many more than a block holds, until the test ends.
func (term *terminal) stuff(tip *atomic.Uint64) {
	ledger, secret := term.ledger(), term.secret(setup.TreasuryKey)
	ctx, cancel := context.WithCancel(term.ctx)
	template, err := ledger.Sign(ctx, secret, chain.Pay{To: chain.KeyOf(secret), Amount: 1})
	must(term.t, err)
	template.Reference, template.Conditions = chain.ReferenceHash{}, chain.Conditions{} // Its copies would otherwise all be one payment.
	var stuffers sync.WaitGroup
	for range 60 {
		stuffers.Go(func() {
			for e := template; ctx.Err() == nil; {
				e.Salt, e.Tip, e.Expiry = rand.Uint64(), tip.Load(), ledger.Height()+500
				_, _ = ledger.Submit(ctx, e.Sign(secret)) // any answer makes room for another
			}
		})
	}
	term.t.Cleanup(func() {
		cancel()
		stuffers.Wait()
	})
}

func TestUsersOutbidStuffers(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) {
		c := &p.Constants
		p.Capital, c.BlockMoves, c.LaneMoves, c.Seats, c.ClaimQuota, c.EpochBlocks, c.TraceBits = capital, 8, 2, 2, 1, 5000, 26
	})
	alice, bob := term.run("kestrel key new alice.key"), term.run("kestrel key new bob.key")
	term.run(fmt.Sprintf("kestrel pay %s 5; kestrel transfer %[1]s 9; kestrel pay %s 0.01; kestrel transfer %[2]s 9", alice, bob))
	var tip atomic.Uint64
	tip.Store(7)
	term.stuff(&tip)
	term.run("until kestrel status | grep 'Tips     $0.08 for a slot'; do sleep 0.1; done")

	// A fast exit pays its tip out of the price, so it needs nothing on the ledger. Without one, Bob must go free.
	term.run("kestrel withdraw 2 --fast --key alice.key", "a tip of $0.09", "$1.84 has arrived")
	if out := term.run("kestrel withdraw 2 --key bob.key"); strings.Contains(out, "a tip") {
		t.Errorf("a withdrawal that could not meet the rate was not the free one:\n%s", out)
	}
	term.run("kestrel withdraw 2 --fast --anew --key bob.key", "a tip of $0.09", "\nbought ")

	// A move that is signed just before the stuffers raise their bids is signed again, and is made once, at the new rate.
	term.run("kestrel balance "+alice, "Ledger   $6.84")
	link := term.linkThat(func() {
		tip.Store(20)
		term.stuff(&tip) // most of the others still wait with their old bids, and alone the rest might not fill a block
		term.run("until kestrel status | grep 'Tips     $0.21 for a slot'; do sleep 0.1; done")
	})
	term.run("kestrel pay "+bob+" 1 --key alice.key --replicas "+link, "a tip of $0.08", "a tip of $0.21", "Saved in block")
	term.run("kestrel balance "+alice, "Ledger   $5.62")
	term.run("test -z $(find *.orders -name '*.json')")

	// One that may not bid enough keeps trying past its timeout, and is saved when the rate falls.
	time.AfterFunc(3*time.Second, func() { tip.Store(1) })
	term.run("kestrel pay "+bob+" 1 --anew --key alice.key --max-tip 0.03 --timeout 2s", "a tip of $0.03", "keeps trying", "Saved in block")
}

// linkThat is the address of a replica as seen through a link that holds up the first Submit while it does something.
func (term *terminal) linkThat(first func()) string {
	once := sync.OnceFunc(first)
	return term.link("/Submit", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		once()
		replica.ServeHTTP(w, r)
	})
}

// forger is the address of a replica as seen through a link that forges blocks, hashes and all,
// so that every deposit seems to go to one account. While hides is set, the ledger's status agrees.
func (term *terminal) forger(favourite chain.Account, hides *atomic.Bool) string {
	var hashes sync.Map // These are of the forged blocks, by height.
	follow := func(ctx context.Context, r *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
		var parent chain.Hash
		for b, err := range term.ledger().Follow(ctx, 1) {
			if err != nil {
				return err
			}
			for i, m := range b.Outcome.Messages {
				if m.Kind == abi.Deposit {
					b.Outcome.Messages[i].To = favourite
				}
			}
			b.Parent, b.Results = cmp.Or(parent, b.Parent), b.Outcome.Digest()
			parent = b.Hash()
			hashes.Store(b.Height, parent.String())
			if b.Height >= r.From {
				_ = stream.Send(&api.FollowResponse{Block: b.Encode(), Head: b.Height, BlockTimeMs: 10_000}) // ctx ends with the stream
			}
		}
		return nil
	}
	ledger := term.ledger()
	status := func(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
		answer, err := ledger.Status(ctx)
		if err == nil && hides.Load() {
			// The block may reach the provider before this answer does, so the answer waits until the block is forged.
			hash, forged := hashes.Load(answer.Height)
			for !forged && wait.For(ctx, time.Millisecond) {
				hash, forged = hashes.Load(answer.Height)
			}
			answer.Head, _ = hash.(string)
		}
		return answer, err
	}
	return term.link("", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		switch r.URL.Path {
		case api.LedgerFollowProcedure:
			replica = connect.NewServerStreamHandlerSimple(api.LedgerFollowProcedure, follow)
		case api.LedgerStatusProcedure:
			replica = connect.NewUnaryHandlerSimple(api.LedgerStatusProcedure, status)
		}
		replica.ServeHTTP(w, r)
	})
}

// Its blocks come in time, but each question about its money takes longer than a block.
func TestAProviderKeepsUpThoughItsReplicaAnswersSlowly(t *testing.T) {
	term := startWithProviders(t)
	n := term.chain.Providers[0]
	term.chain.Providers[1].Kill()
	slow := term.link("/Account", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		time.Sleep(250 * time.Millisecond)
		replica.ServeHTTP(w, r)
	})
	term.run(fmt.Sprintf(`sed -i "s/^replicas = .*/replicas = ['%s']/" provider1/config.toml`, slow))
	defer n.Kill() // or the link would wait for its stream
	term.restart(n, "")
	term.awaitBook(n, "came back", func(b *api.BookResponse) bool { return b.Buying })
	term.awaitBlocks(30)
	term.run("kestrel withdraw 5 --fast", "\nbought ")
}

func TestAProviderThatIsFedFalseBlocksBuysNoOverdraftAndRecovers(t *testing.T) {
	term := startHourlyChainWith(t, func(p *setup.Plan) { p.Capital, p.Constants.EpochBlocks, p.Constants.TraceBits = capital, 5000, 22 })
	n := term.chain.Providers[0]
	term.chain.Providers[1].Kill()
	term.run("kestrel pay $(kestrel key new alice.key) 1")
	alice, err := term.ledger().Account(term.ctx, chain.KeyOf(term.secret("alice.key")))
	must(t, err)
	var hides atomic.Bool
	forger := term.forger(chain.Account(alice.Account.Index), &hides)
	term.run(fmt.Sprintf(`sed -i "s/^replicas = \[/&'%s', /" provider1/config.toml`, forger))
	defer n.Kill() // or the link would wait for its stream
	term.restart(n, "")
	term.awaitBook(n, "followed the forger", func(b *api.BookResponse) bool { return b.Buying })

	// It takes the treasury's deposit for Alice's, and quotes for her overdraft. The ledger must refuse that quote.
	hides.Store(true)
	term.run("kestrel deposit 60")
	status, err := term.ledger().Status(term.ctx)
	must(t, err)
	term.run(fmt.Sprintf(`until (($(curl -s --json {} %s/kestrel.v1.Watcher/Status | jq -r '.height // 0') >= %d)); do sleep 0.05; done`, n.URL(), status.Height))
	term.awaitBook(n, "took the false block", (*api.BookResponse).GetBuying)
	term.fail("kestrel withdraw 50 --fast --key alice.key --watchers=", "no provider bought it", "stale_quote")

	hides.Store(false)
	term.run("until grep -q 'are not the ledger' provider1/log; do sleep 0.1; done")
	term.awaitBook(n, "found a true replica", func(b *api.BookResponse) bool { return b.Buying && b.Exposure == 0 })
	term.run("kestrel withdraw 5 --fast", "\nbought ")
}

// A replica that has pruned cannot say that no block holds an id, unless it is told the order's expiry too.
func TestTheFreeWayIsOfferedOnAChainThatHasBeenPruned(t *testing.T) {
	term := startChain(t)
	ledger := api.NewLedgerClient(http.DefaultClient, term.chain.Replicas[0].URL())
	move := connect.NewUnaryHandlerSimple(api.LedgerMoveProcedure, func(ctx context.Context, r *api.MoveRequest) (*api.MoveResponse, error) {
		answer, err := ledger.Move(ctx, r)
		if err == nil && answer.Move == nil && r.Expiry == 0 && r.Reference == "" {
			return nil, connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
		}
		return answer, err
	})
	pruned := term.link("/Move", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { move.ServeHTTP(w, r) })
	term.interrupt("kestrel withdraw 8 --replicas "+term.lossyLink(false), "true")
	term.fail("kestrel withdraw 8 --fast --providers= --replicas "+pruned, "no provider bought it", "without --fast")
}
