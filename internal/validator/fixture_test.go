package validator_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Accounts 0 and 1 are honest validators, the next four lie, and the rest are users.
const (
	firstLiar = 2
	firstUser = 6
	accounts  = 16
	funds     = 1_000_000

	bits        = 17
	withdrawals = 130 // an epoch, which makes two pages
)

// world is a small chain whose blocks the test makes, and its true history,
// worked out apart from the validator.
type world struct {
	*testing.T
	*sparring.Ledger
	ctx     context.Context
	genesis *genesis.Genesis
	secrets []ed25519.PrivateKey

	state  *machine.State // after the last closed epoch
	closed chain.Close
	truth  *history.History
	liars  []*sparring.Liar
}

func newWorld(t *testing.T, changes ...func(*chain.Constants)) *world {
	t.Parallel()
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks = bits, 1
	c.Window, c.CensorshipBudget, c.AbsenceBudget = 50, 5, 5
	for _, change := range changes {
		change(&c)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute) // so that a hang names its test
	t.Cleanup(cancel)
	w := &world{T: t, ctx: ctx, genesis: &genesis.Genesis{Constants: c, Guest: guest.ELF()}}
	g := w.genesis
	for i := range chain.Account(accounts) {
		w.secrets = append(w.secrets, ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(i))))
		g.Accounts = append(g.Accounts, genesis.Account{Key: w.key(i), Ledger: funds, Kestrel: funds})
		if i < firstLiar {
			g.Seats = append(g.Seats, genesis.Seat{Account: i, Stake: c.Bond})
		} else if i < firstUser {
			g.Seats = append(g.Seats, genesis.Seat{Account: i, Stake: 100 * c.Bond})
		}
	}
	var err error
	w.state, g.Program, err = machine.Genesis(g.Guest, g.Balances())
	w.must(err)
	g.Start = w.state.Root()
	w.must(g.Finalize())
	w.Ledger, err = sparring.New(g)
	w.must(err)
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) key(a chain.Account) chain.Key { return chain.KeyOf(w.secrets[a]) }

// options are those of validator 0, on an empty disk.
func (w *world) options() validator.Options {
	return validator.Options{
		Genesis: w.genesis, Balances: func() ([]uint64, error) { return w.genesis.Balances(), nil },
		DataDir: w.TempDir(), Secret: w.secrets[0], Cores: 2, Ledger: w.Ledger,
		Log: slog.New(slog.NewTextHandler(w.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
}

func (w *world) start(o validator.Options) *sparring.Player {
	p := w.Start(w.ctx, o)
	w.Cleanup(func() { _ = p.Stop() }) // a test that cares has asked already
	return p
}

// watcher starts a validator without a key, and serves its API.
func (w *world) watcher(l validator.Ledger) (*sparring.Player, *client.Watcher) {
	o := w.options()
	o.Secret, o.Ledger = nil, l
	p := w.start(o)
	return p, w.serve(p.Handler())
}

func (w *world) serve(handler http.Handler) *client.Watcher {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	go func() { _ = daemon.Serve(w.ctx, listener, handler, slog.New(slog.DiscardHandler)) }() // ends with the test
	watcher := client.DialWatcher(listener.Addr().String())
	w.Cleanup(watcher.Close)
	return watcher
}

func (w *world) offer(from chain.Account, move chain.Move) {
	w.Helper()
	if reason := w.Offer(w.key(from), move); reason != chain.OK {
		w.Fatalf("%s: %v", move.Kind(), reason)
	}
}

// block lets the players finish, lets the liars move, and commits a block.
func (w *world) block(players ...*sparring.Player) *chain.Block {
	w.Helper()
	for _, p := range players {
		w.must(p.Settle(w.ctx))
	}
	w.Play(w.liars)
	b, err := w.Commit()
	w.must(err)
	if b.Outcome.Closed != nil {
		w.execute(*b.Outcome.Closed)
	}
	return b
}

func (w *world) execute(c chain.Close) {
	h, err := history.New(w.state, w.genesis.Program, history.Options{Bits: bits, Cores: 1})
	w.must(err)
	defer h.Close()
	messages, err := w.Inbox(w.ctx, c.Epoch, 0)
	w.must(err)
	for _, m := range messages {
		h.Append([]chain.Hash{m.Chunk()})
	}
	h.CloseInbox()
	w.must(h.Wait(w.ctx))
	w.closed, w.truth, w.state, w.liars = c, h, h.End(), nil
}

// traffic offers an epoch's messages. The first user withdraws a cent at a time.
func (w *world) traffic() {
	for range withdrawals {
		w.offer(firstUser, chain.Withdraw{To: w.key(firstUser), Amount: 1})
	}
	w.offer(firstUser+1, chain.Call{Allowance: 40_000, Seed: w.Height()})
}

// closeEpoch fills an epoch and closes it. No game may be running.
func (w *world) closeEpoch(players ...*sparring.Player) {
	w.Helper()
	w.traffic()
	if w.block(players...).Outcome.Closed == nil {
		w.Fatal("the epoch did not close")
	}
}

// lie adds a liar for each position.
func (w *world) lie(positions ...uint64) {
	for i, at := range positions {
		key := w.key(chain.Account(firstLiar + i%(firstUser-firstLiar)))
		w.liars = append(w.liars, sparring.NewLiar(key, w.genesis.Constants, w.closed, w.truth, at))
	}
}

// lieEverywhere lies at the first step, a seal, mid-way, after the halt and in the end state.
func (w *world) lieEverywhere() {
	w.lie(0, 63, w.truth.HaltLeaf()/2, w.truth.HaltLeaf()+100, 1<<bits-1)
}

// decide plays until a claim is confirmed.
func (w *world) decide(players ...*sparring.Player) chain.Confirmation {
	w.Helper()
	for range 1000 {
		if c := w.block(players...).Outcome.Confirmed; c != nil {
			w.liars = nil
			return *c
		}
	}
	w.Fatal("no claim was confirmed")
	return chain.Confirmation{}
}

// win plays until the true claim is confirmed, and all is paid in the next block.
func (w *world) win(players ...*sparring.Player) {
	w.Helper()
	span := w.truth.Span(0, bits)
	if c := w.decide(players...); c.Span != span {
		w.Fatalf("%s was confirmed, but %s is true", c.Span, span)
	}
	if paid := len(w.block(players...).Outcome.Payouts); paid != withdrawals {
		w.Fatalf("the block after the confirmation paid %d withdrawals, want %d", paid, withdrawals)
	}
}

// confirm has a stranger claim the truth, and pay it.
func (w *world) confirm() {
	w.closeEpoch()
	w.offer(firstLiar, strategy.Claim(w.genesis.Constants, w.closed.Epoch, w.truth))
	w.decide()
	for number := range chain.Pages(withdrawals) {
		page, path := w.state.Page(number)
		w.offer(firstUser, chain.PayPage{Epoch: w.closed.Epoch, Number: number, Page: &page, Path: path})
	}
	w.block()
}

// due lists the true nodes that wait for a move.
func (w *world) due() (nodes []chain.Node) {
	w.Look(func(l *ledger.Ledger) {
		for _, d := range strategy.Due(l.Game(), w.truth.Span(0, bits)) {
			nodes = append(nodes, d.Node)
		}
	})
	return nodes
}

func (w *world) await(p *sparring.Player, condition func(*api.WatcherStatus) bool) {
	w.Helper()
	w.must(p.Await(w.ctx, condition))
}

// eventually waits for what a validator does in the background.
func (w *world) eventually(what string, condition func() bool) {
	w.Helper()
	for !condition() {
		if w.ctx.Err() != nil {
			w.Fatal("still waiting for " + what)
		}
		time.Sleep(time.Millisecond)
	}
}
