package main

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"net/http/httptrace"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The sizes that a ledger must carry all at once.
const (
	loadAccounts    = 3_000_000
	loadUsers       = 40_000 // each keeps one withdrawal waiting
	loadWithdrawals = 200_000
	loadFollowers   = 200
	loadSenders     = 50 // seats that all send every page
)

// TestFullLoad checks the answers, and logs the times, which journal/old/replica.md
// quotes. Its blocks are eight times the reference's, so that it ends in minutes.
func TestFullLoad(t *testing.T) {
	needs.Time(t)
	if runtime.NumCPU() < 8 {
		t.Skip("it needs 8 cores for five replicas and all their clients")
	}
	l := startFullLoad(t)
	var following sync.WaitGroup
	defer following.Wait()
	defer l.cancel()
	for i := range loadFollowers {
		cl := l.dial(i)
		following.Go(func() { l.follow(cl, i == 0) })
	}
	l.withdraw()
	l.pay(l.claim())
	following.Wait()

	answer, err := l.clients[0].Account(l.ctx, l.genesis.Accounts[0].Key)
	must(t, err)
	if answer.Account.Balance != loadWithdrawals {
		t.Errorf("%d cents were paid, want %d", answer.Account.Balance, loadWithdrawals)
	}
}

func loadGenesis(t *testing.T, secrets []ed25519.PrivateKey, authority chain.Key) *genesis.Genesis {
	c := chain.Reference()
	c.BlockMoves, c.EpochBlocks, c.TraceBits, c.MoveFee = 8*c.BlockMoves, 25, 26, 0
	c.Window, c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget = 29, 1, 0, 0
	g := &genesis.Genesis{Constants: c, Authority: authority, Trial: true, Accounts: make([]genesis.Account, loadAccounts)}
	for i := range g.Accounts {
		binary.LittleEndian.PutUint64(g.Accounts[i].Key[:], uint64(i))
		if g.Accounts[i].Kestrel = 100; i < loadUsers {
			g.Accounts[i].Key = chain.KeyOf(secrets[i])
		}
		if i < loadSenders {
			g.Seats = append(g.Seats, genesis.Seat{Account: chain.Account(i), Stake: c.Bond})
		}
	}
	must(t, g.Finalize())
	return g
}

type fullLoad struct {
	t         *testing.T
	ctx       context.Context
	cancel    func()
	secrets   []ed25519.PrivateKey
	genesis   *genesis.Genesis
	id        chain.ID
	addrs     []string
	seatPorts []string
	clients   []*client.Client
	salt      atomic.Uint64
}

func startFullLoad(t *testing.T) *fullLoad {
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	t.Cleanup(cancel)
	l := &fullLoad{t: t, ctx: ctx, cancel: cancel}
	for range loadUsers {
		_, secret, _ := ed25519.GenerateKey(nil)
		l.secrets = append(l.secrets, secret)
	}
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	addrs, err := ports.Take(15)
	must(t, err)
	dir := t.TempDir()
	layout := setup.Layout{Replicas: addrs[:5], Peers: addrs[5:10], SeatPorts: addrs[10:], Exempt: []string{"127.0.0.1"}}
	authority, err := layout.Certify()
	must(t, err)
	l.genesis = loadGenesis(t, l.secrets, authority)
	must(t, setup.Write(dir, l.genesis, layout))
	nodes, err := cluster.Open(dir)
	must(t, err)
	t.Cleanup(func() {
		for _, n := range nodes.Replicas {
			t.Logf("%s used %+v", n.Name, n.Usage())
		}
		must(t, nodes.Stop())
	})
	must(t, nodes.Start(ctx, nodes.Replicas))
	l.id, l.addrs, l.seatPorts = l.genesis.ID(), layout.Replicas, layout.SeatPorts
	for i := range l.addrs {
		l.clients = append(l.clients, l.dial(i))
	}
	return l
}

// dial returns a client that prefers the i'th replica, counting round.
func (l *fullLoad) dial(i int) *client.Client {
	i %= len(l.addrs)
	c, err := client.Dial(slices.Concat(l.addrs[i:], l.addrs[:i]), client.InOrder())
	must(l.t, err)
	l.t.Cleanup(c.Close)
	return c
}

func (l *fullLoad) sign(sender int, moves ...chain.Move) chain.Envelope {
	return chain.Envelope{Chain: l.id, Expiry: 1000, Salt: l.salt.Add(1), Moves: moves}.Sign(l.secrets[sender])
}

// follow reads until it has seen every payout, and the block after.
func (l *fullLoad) follow(cl *client.Client, log bool) {
	payouts, last := 0, time.Now()
	for b, err := range cl.Follow(l.ctx, 1, client.GameOnly()) {
		if err != nil {
			l.t.Error(err)
			return
		}
		if out := b.Outcome; log && (len(out.Messages) > 0 || payouts+len(out.Payouts) > 0) {
			l.t.Logf("block %d: %d messages, %d payouts; seen %v after it was begun, and %v after the last", b.Height, len(out.Messages), len(out.Payouts),
				time.Since(time.UnixMilli(b.Time)).Round(time.Millisecond), time.Since(last).Round(time.Millisecond))
		}
		if last = time.Now(); payouts == loadWithdrawals {
			return
		}
		payouts += len(b.Outcome.Payouts)
	}
}

func (l *fullLoad) withdraw() {
	var users sync.WaitGroup
	for i := range loadUsers {
		users.Go(func() {
			for range loadWithdrawals / loadUsers {
				if _, err := l.clients[i%len(l.clients)].Deliver(l.ctx, l.sign(i, chain.Withdraw{To: l.genesis.Accounts[0].Key, Amount: 1})); err != nil {
					l.t.Error(err)
					return
				}
			}
		})
	}
	users.Wait()
}

// claim has the first epoch confirmed, with no history behind it, and returns the pages.
func (l *fullLoad) claim() (pages []chain.Move) {
	end, _, err := machine.Load(guest.ELF())
	must(l.t, err)
	end.Write(abi.Outbox, slices.Repeat(chain.Record{Status: abi.Accepted, Amount: 1}.Append(nil, 1), loadWithdrawals))
	claim := overlay.BlankClaim(l.genesis.Constants, 1, end.Root())
	for b, err := range l.clients[0].Follow(l.ctx, 1, client.GameOnly()) {
		must(l.t, err)
		if closed := b.Outcome.Closed; closed != nil && closed.Withdrawals != loadWithdrawals {
			l.t.Fatalf("the epoch closed with %d withdrawals", closed.Withdrawals)
		} else if closed != nil {
			must(l.t, overlay.Post(l.ctx, chain.KeyOf(l.secrets[0]), l.secrets[0], l.genesis, l.seatPorts, claim))
		}
		if b.Outcome.Confirmed != nil {
			break
		}
	}
	for n := range chain.Pages(loadWithdrawals) {
		page, path := end.Page(n)
		pages = append(pages, chain.PayPage{Epoch: 1, Number: n, Page: &page, Path: path})
	}
	return pages
}

// pay has every seat send every page. Just one copy of each may be answered as
// paid, and one must be, unless a client left its replica and so lost an answer.
func (l *fullLoad) pay(pages []chain.Move) {
	paid, resent := make([]atomic.Int64, len(pages)), make([]atomic.Bool, len(pages))
	var senders sync.WaitGroup
	for i := range loadSenders {
		cl := l.dial(i)
		for batch := range slices.Chunk(pages, 256) {
			senders.Go(func() {
				receipts, again := l.submit(cl, l.sign(i, batch...))
				for j, r := range receipts {
					page := batch[j].(chain.PayPage).Number
					if resent[page].CompareAndSwap(false, again); r.Reason == chain.OK {
						paid[page].Add(1)
					} else if r.Reason != chain.Duplicate {
						l.t.Errorf("a page was refused: %v", r.Reason)
						return
					}
				}
			})
		}
	}
	senders.Wait()
	for page := range pages {
		if n := paid[page].Load(); n > 1 || n == 0 && !resent[page].Load() {
			l.t.Fatalf("page %d was answered as paid %d times", page, n)
		}
	}
}

// submit also reports whether the envelope was sent more than once.
func (l *fullLoad) submit(cl *client.Client, e chain.Envelope) (_ []chain.Receipt, again bool) {
	var sent atomic.Int64
	ctx := httptrace.WithClientTrace(l.ctx, &httptrace.ClientTrace{WroteHeaders: func() { sent.Add(1) }})
	receipts, err := cl.Submit(ctx, e)
	if err != nil {
		l.t.Error(err)
	}
	if sent.Load() > 1 {
		l.t.Logf("an envelope was sent %d times", sent.Load())
	}
	return receipts, sent.Load() > 1
}
