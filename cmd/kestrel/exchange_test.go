package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// exchangeTrial plays the customers of examples/exchange, and knows what each is owed without asking any feed.
type exchangeTrial struct {
	*terminal
	program  string
	id       chain.ID
	client   *client.Client
	treasury ed25519.PrivateKey
	payee    chain.Key // Every withdrawal goes here, and no two are of the same amount.
	requests struct {
		Addresses   map[string]chain.Key
		Withdrawals map[string]map[string]any
	}
	credited, debited map[string]uint64
	log               bytes.Buffer
	deposits, kills   int
}

// refusedRequests is how many withdrawals the exchange is asked for from the start, and must never pay.
const refusedRequests = 2

func startExchangeTrial(t *testing.T) *exchangeTrial {
	needs.Time(t)
	program := filepath.Join(t.TempDir(), "exchange")
	if out, err := exec.Command("go", "build", "-o", program, module+"examples/exchange").CombinedOutput(); err != nil {
		t.Fatalf("building the example: %v\n%s", err, out)
	}
	x := &exchangeTrial{program: program, credited: map[string]uint64{}, debited: map[string]uint64{}}
	x.terminal = startChainWith(t, func(p *setup.Plan) { p.Capital, p.Constants.MoveLifetime = 10_000_00, 60 })
	x.open()
	return x
}

func TestTheExampleExchangeMovesMoneyOnceHoweverItIsKilled(t *testing.T) {
	x := startExchangeTrial(t)
	x.trade(24)
	x.expectBooks()
	if strings.Contains(x.log.String(), "settling") {
		t.Fatalf("it met a gap, though its watcher never stopped:\n%s", &x.log)
	}

	// An order is refused, and expires while the exchange is down. Deposits come meanwhile, and
	// the exchange stays down until those are so old that a watcher with an empty disk cannot judge them.
	x.strandAnOrder()
	for range 7 {
		x.deposit("ann")
	}
	x.run(`e=$(kestrel status --json | jq -r .open_epoch)
		until (( $(kestrel status --json | jq -r .recorded_epoch) > e )); do kestrel deposit 1 --anew; done`) // An empty epoch would never close.
	x.chain.Watchers[0].Kill()
	must(t, os.RemoveAll(x.chain.Watchers[0].Data()))
	// Without the first accounts it cannot execute the chain again, just as if the first blocks were pruned.
	must(t, os.Remove(filepath.Join(x.chain.Watchers[0].Data(), "..", setup.GenesisDir, "accounts.bin")))
	must(t, x.chain.Start(x.ctx, x.chain.Watchers))
	x.run("until kestrel feed " + x.requests.Addresses["ann"].String() + " 2>&1 | grep -c 'was running then'; (( PIPESTATUS[1] == 0 )); do sleep 0.1; done")
	x.fail("kestrel feed "+x.requests.Addresses["ann"].String(), "is not known", "ask a watcher that was running then")
	x.chain.Replicas[0].Kill()
	x.trade(12)
	x.expectBooks()
	if log := x.log.String(); !strings.Contains(log, "settling ann") || !strings.Contains(log, "expired") {
		t.Errorf("it should have met a gap and an expired order:\n%s", log)
	}
	t.Logf("It was killed %d times, and paid %d withdrawals.", x.kills, len(x.requests.Withdrawals)-refusedRequests)
}

func (x *exchangeTrial) open() {
	x.client = x.ledger()
	status, err := x.client.Status(x.ctx)
	must(x.t, err)
	x.id = status.ChainID()
	x.treasury, err = client.ReadKey(filepath.Join(x.dir, setup.TreasuryKey))
	must(x.t, err)
	account := func(name string, cents uint64) chain.Key {
		secret, err := client.NewKey(filepath.Join(x.dir, name+".key"))
		must(x.t, err)
		x.send(chain.Pay{To: chain.KeyOf(secret), Amount: cents})
		return chain.KeyOf(secret)
	}
	account("exchange", 100_000_00)
	x.payee, x.requests.Addresses = account("payee", 1), map[string]chain.Key{}
	for _, name := range []string{"ann", "bob", "cyd"} {
		x.requests.Addresses[name], x.credited[name] = account(name, 100_00), 100_00
	}
	nobody := chain.KeyOf(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	x.requests.Withdrawals = map[string]map[string]any{
		"more than it has":     {"Customer": "bob", "To": x.payee, "Amount": 90_000_00},
		"a cent to no account": {"Customer": "bob", "To": nobody, "Amount": 1},
	}
}

func (x *exchangeTrial) send(move chain.Move) {
	x.t.Helper()
	_, err := x.client.Send(x.ctx, x.treasury, move)
	must(x.t, err)
}

// deposit sends a customer money in each of the seven ways in turn, two of which Kestrel rejects.
func (x *exchangeTrial) deposit(name string) {
	to, amount := x.requests.Addresses[name], 1_00+rand.Uint64N(50_00)
	x.deposits++
	switch x.deposits % 7 {
	case 0:
		x.send(chain.Pay{To: to, Amount: amount})
	case 1:
		x.send(chain.Deposit{To: to, Amount: amount})
	case 2:
		x.send(chain.Transfer{To: to, Amount: amount})
	case 3:
		x.send(chain.Withdraw{To: to, Amount: amount})
	case 4:
		arrived := x.run("kestrel withdraw 25 --fast --anew --watchers= --json --to " + to.String() + " | jq -r '.. | .arrived? // empty' | tail -1")
		_, err := fmt.Sscan(arrived, &amount)
		must(x.t, err)
	case 5:
		x.send(chain.Transfer{To: to, Amount: 2 * treasury})
		return
	case 6:
		x.send(chain.Withdraw{To: to, Amount: 2 * treasury})
		return
	}
	x.credited[name] += amount
}

func (x *exchangeTrial) withdraw(name string) {
	amount := uint64(2 + len(x.requests.Withdrawals) - refusedRequests)
	x.requests.Withdrawals[fmt.Sprint("w", amount)] = map[string]any{"Customer": name, "To": x.payee, "Amount": amount}
	x.debited[name] += amount
	text, err := json.Marshal(x.requests)
	must(x.t, err)
	must(x.t, os.WriteFile(filepath.Join(x.dir, "requests.new"), text, 0o644))
	must(x.t, os.Rename(filepath.Join(x.dir, "requests.new"), filepath.Join(x.dir, "requests.json")))
}

// live runs the exchange until the function that it returns kills it.
func (x *exchangeTrial) live() (kill func()) {
	var replicas []string
	for _, r := range x.chain.Replicas {
		replicas = append(replicas, r.API)
	}
	cmd := exec.CommandContext(x.ctx, x.program, "-chain", x.id.String(), "-replicas", strings.Join(replicas, ","), "-watcher", x.chain.Watchers[0].API)
	cmd.Dir, cmd.Stderr = x.dir, &x.log
	if err := cmd.Start(); err != nil {
		x.t.Errorf("starting the exchange: %v", err)
		return func() {}
	}
	return func() {
		_ = cmd.Process.Kill() // Wait says how it ended.
		if err := cmd.Wait(); cmd.ProcessState.Exited() {
			x.t.Errorf("the exchange ended by itself: %v\n%s", err, &x.log)
		}
		x.kills++
	}
}

// trade makes deposits and withdrawals, while the exchange lives for at most three blocks at a time.
func (x *exchangeTrial) trade(rounds int) {
	done, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			kill := x.live()
			time.Sleep(rand.N(300 * time.Millisecond))
			kill()
			select {
			case <-done:
				return
			default:
			}
		}
	}()
	defer func() {
		close(done)
		<-stopped
	}()
	names := []string{"ann", "ann", "ann", "bob", "bob", "cyd"}
	for range rounds {
		x.withdraw(names[rand.N(len(names))])
		x.deposit(names[rand.N(len(names))])
		x.deposit(names[rand.N(len(names))])
	}
}

type exchangeBooks struct {
	Credited, Debited map[string]uint64
	Paid              map[string]bool
}

// await lets the exchange run until its books are as wanted.
func (x *exchangeTrial) await(what string, wanted func(exchangeBooks) bool) {
	x.t.Helper()
	kill := x.live()
	var books exchangeBooks
	for giveUp := time.Now().Add(30 * time.Second); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		books = exchangeBooks{}
		text, _ := os.ReadFile(filepath.Join(x.dir, "books.json")) // There are none at first.
		if json.Unmarshal(text, &books) == nil && wanted(books) {
			kill()
			return
		}
	}
	kill()
	x.t.Fatalf("it never %s: it credited %v of %v, and debited %v of %v\n%s", what, books.Credited, x.credited, books.Debited, x.debited, &x.log)
}

// strandAnOrder has the exchange make an order while it has no money to pay with.
func (x *exchangeTrial) strandAnOrder() {
	secret, err := client.ReadKey(filepath.Join(x.dir, "exchange.key"))
	must(x.t, err)
	account, err := x.client.Account(x.ctx, chain.KeyOf(secret))
	must(x.t, err)
	_, err = x.client.Send(x.ctx, secret, chain.Pay{To: chain.KeyOf(x.treasury), Amount: account.Account.Balance - 1})
	must(x.t, err)
	x.withdraw("cyd")
	x.await("made the order", func(b exchangeBooks) bool { return maps.Equal(b.Debited, x.debited) })
	x.send(chain.Pay{To: chain.KeyOf(secret), Amount: 100_000_00})
}

// expectBooks compares the books with what was sent, and the ledger with what was asked for.
func (x *exchangeTrial) expectBooks() {
	x.t.Helper()
	due := len(x.requests.Withdrawals) - refusedRequests
	x.await("balanced its books", func(b exchangeBooks) bool {
		maps.DeleteFunc(b.Paid, func(_ string, paid bool) bool { return !paid })
		return maps.Equal(b.Credited, x.credited) && maps.Equal(b.Debited, x.debited) && len(b.Paid) == due
	})
	account, err := x.client.Account(x.ctx, x.payee)
	must(x.t, err)
	feed, err := x.client.Feed(x.ctx, &api.FeedRequest{Key: x.payee.String()})
	must(x.t, err)
	// With the cent that opened its account, the payee has had each amount from 1 to due + 1.
	amounts := map[uint64]bool{}
	for _, e := range feed.Events {
		amounts[e.Received] = true
	}
	if n := due + 1; account.Account.Balance != uint64(n*(n+1)/2) || len(feed.Events) != n || len(amounts) != n {
		x.t.Fatalf("after %d withdrawals the payee holds %d cents, from %d payments", due, account.Account.Balance, len(feed.Events))
	}
}
