package replica

import (
	"context"
	"encoding/binary"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/genesis"
	"github.com/kestrel-bridge/kestrel/internal/machine"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// The sizes that a ledger must carry all at once.
const (
	loadAccounts    = 3_000_000
	loadUsers       = 40_000 // each keeps one withdrawal waiting
	loadWithdrawals = 200_000
	loadFollowers   = 200
	loadSenders     = 50 // seats that all send every page
)

// TestFullLoad checks the answers, and logs the times, which journal/replica.md
// quotes. Its blocks are eight times the reference's, so that it ends in minutes.
func TestFullLoad(t *testing.T) {
	if os.Getenv("KESTREL_LONG") == "" {
		t.Skip("set KESTREL_LONG=1")
	}
	c := startClusterFrom(t, 5, loadGenesis(t))
	l := &load{cluster: c, start: time.Now()}
	for i := range c.members {
		l.clients = append(l.clients, c.dial(slices.Concat(c.members[i:], c.members[:i])...))
	}
	var following sync.WaitGroup
	for i := range loadFollowers {
		cl := c.dial(c.members[i%len(c.members)])
		following.Go(func() { l.follow(cl, i == 0) })
	}
	l.withdraw()
	l.pay(l.claim())
	following.Wait()

	answer, err := l.clients[0].Account(c.ctx, account(0))
	must(t, err)
	if answer.Account.Balance != loadWithdrawals {
		t.Errorf("%d cents were paid, want %d", answer.Account.Balance, loadWithdrawals)
	}
}

func loadGenesis(t *testing.T) *genesis.Genesis {
	c := chain.Reference()
	c.BlockMoves, c.EpochBlocks, c.TraceBits, c.MoveFee = 8*c.BlockMoves, 25, 26, 0
	c.Window, c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget = 29, 1, 0, 0
	g := &genesis.Genesis{Constants: c, Accounts: make([]genesis.Account, loadAccounts)}
	for i := range g.Accounts {
		binary.LittleEndian.PutUint64(g.Accounts[i].Key[:], uint64(i))
		if g.Accounts[i].Kestrel = 100; i < loadUsers {
			g.Accounts[i].Key = account(i)
		}
		if i < loadSenders {
			g.Seats = append(g.Seats, genesis.Seat{Account: chain.Account(i), Stake: c.Bond})
		}
	}
	must(t, g.Seal())
	return g
}

type load struct {
	*cluster
	start   time.Time
	clients []*client.Client
}

// follow reads until it has seen every payout, and the block after.
func (l *load) follow(cl *client.Client, log bool) {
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

func (l *load) withdraw() {
	var users sync.WaitGroup
	for i := range loadUsers {
		users.Go(func() {
			for range loadWithdrawals / loadUsers {
				if _, err := l.clients[i%len(l.clients)].Deliver(l.ctx, l.sign(i, chain.Withdraw{To: loadPayee, Amount: 1})); err != nil {
					l.t.Error(err)
					return
				}
			}
		})
	}
	users.Wait()
}

var loadPayee = account(0)

// claim has the first epoch confirmed, with no history behind it, and returns the pages.
func (l *load) claim() (pages []chain.Move) {
	end, _, err := machine.Load(guest.ELF())
	must(l.t, err)
	end.Write(abi.Outbox, slices.Repeat(chain.Record{Status: abi.Accepted, Amount: 1}.Append(nil), loadWithdrawals))
	claim := chain.Claim{Epoch: 1, End: end.Root(), Path: make([]chain.Hash, l.genesis.Constants.TraceBits)}
	claim.Span, _ = trace.SpanEndingWith(0, claim.End, claim.Path)
	for b, err := range l.clients[0].Follow(l.ctx, 1, client.GameOnly()) {
		must(l.t, err)
		if closed := b.Outcome.Closed; closed != nil && closed.Withdrawals != loadWithdrawals {
			l.t.Fatalf("the epoch closed with %d withdrawals", closed.Withdrawals)
		} else if closed != nil {
			_, err := l.clients[0].Deliver(l.ctx, l.sign(0, claim))
			must(l.t, err)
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

func (l *load) pay(pages []chain.Move) {
	var paid atomic.Int64
	var senders sync.WaitGroup
	for i := range loadSenders {
		cl := l.dial(l.members[i%len(l.members)])
		for batch := range slices.Chunk(pages, 256) {
			senders.Go(func() { paid.Add(l.submit(l.ctx, cl, l.sign(i, batch...))) })
		}
	}
	senders.Wait()
	if paid.Load() != int64(len(pages)) {
		l.t.Fatalf("%d pages were answered as paid, want %d", paid.Load(), len(pages))
	}
}

func (l *load) submit(ctx context.Context, cl *client.Client, e chain.Envelope) (applied int64) {
	receipts, err := cl.Submit(ctx, e)
	if err != nil {
		l.t.Error(err)
	}
	for _, r := range receipts {
		if r.Reason == chain.OK {
			applied++
		} else if r.Reason != chain.Duplicate {
			l.t.Errorf("a page was refused: %v", r.Reason)
			break
		}
	}
	return applied
}
