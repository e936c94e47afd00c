package replica

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// A crook fills a queue with high bids, and voids them all with one sale that takes its money. That
// once kept the victim out of every block, for a few cents each. See journal/stealing-quotes.md.
func TestBidsThatAreVoidWithinABlockKeepNobodyOut(t *testing.T) {
	const crook, accomplice, victim, provider, queue = 1, 2, 3, 4, 1 << 16
	sale := func(l *ledger.Ledger, buyer int, seller chain.Account, price uint64) chain.Move {
		return chain.Withdraw{To: account(int(seller)), Amount: price, Quotes: []chain.Quote{{
			Provider: account(buyer), Seller: seller, Price: price, Height: 1, Block: l.Head().Hash(), Expiry: 9, Cover: math.MaxUint64,
		}}}
	}
	for kind, move := range map[string]func(l *ledger.Ledger, buyer int, sender chain.Account) chain.Move{
		"payments": func(*ledger.Ledger, int, chain.Account) chain.Move { return chain.Pay{To: account(0), Amount: 1} },
		"calls":    func(*ledger.Ledger, int, chain.Account) chain.Move { return chain.Call{Allowance: abi.BasicAllowance} },
		"sales":    func(l *ledger.Ledger, buyer int, seller chain.Account) chain.Move { return sale(l, buyer, seller, 9) },
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			l, err := ledger.New(testGenesis(t, testConstants()), nil)
			must(t, err)
			must(t, l.Apply(l.Draft().BuildAndUndo(0)))
			early := chain.Entry{Sender: account(victim), Expiry: 9, Tip: 1, Move: move(l, provider, victim)}
			late := early
			late.Salt++
			entries := []chain.Entry{early, {Sender: account(accomplice), Expiry: 9, Tip: 3, Move: sale(l, crook, accomplice, testFunds)}}
			void := chain.Entry{Sender: account(crook), Expiry: 9, Tip: 2, Move: move(l, crook, crook)}
			for void.Salt = range uint64(queue) {
				entries = append(entries, void)
			}
			entries = append(entries, late)

			lead := newLeader(&Replica{applied: &applied.Chain{Ledger: l}}, 1)
			lead.arrivals = make(chan *pending, len(entries))
			for _, e := range entries {
				lead.arrivals <- newPending(submission{entries: []chain.Entry{e}}, nil)
			}
			for range 2 {
				buildOnceQuiet(t, lead)
			}
			if l.AppliedAt(early.ID(l.ID())) == 0 || l.AppliedAt(late.ID(l.ID())) == 0 || l.Totals().Fees > 7 {
				t.Errorf("a move of the victim's is not saved, or else the fees of %d show that the bids were not void", l.Totals().Fees)
			}
		})
	}
}

// buildOnceQuiet has a leader take in moves for as long as it will, and then applies its block.
func buildOnceQuiet(t *testing.T, lead *leader) {
	for len(lead.arrivals) > 0 && !lead.pool.Sated() {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		_ = lead.gather(ctx, nil) // It ends only with its context.
		cancel()
	}
	l := lead.replica.applied.Ledger
	b, _ := lead.pool.Build(l, 0, func(*ledger.Draft) {})
	must(t, l.Apply(b))
}

func TestABlockAfterASlowCommitLeavesTimeToTakeInWhatPiledUp(t *testing.T) {
	const ms = time.Millisecond
	due := time.Unix(100, 0)
	for _, c := range []struct{ back, away, want time.Duration }{
		{back: -1900 * ms, away: 100 * ms, want: 0},
		{back: -500 * ms, away: 500 * ms, want: 0}, // The block before was as late as seats can make it.
		{back: -50 * ms, away: 1000 * ms, want: 200 * ms},
		{back: time.Minute, away: time.Minute, want: time.Minute + 500*ms},
	} {
		if got := cutAt(due, due.Add(c.back), c.away, 2*time.Second).Sub(due); got != c.want {
			t.Errorf("%+v: the block is cut %v after it was due", c, got)
		}
	}
}

func TestTheLeaderClearsBetweenBlocksTheExpiredMovesThatABlockLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, err := ledger.New(testGenesis(t, testConstants()), nil)
		must(t, err)
		lead := newLeader(&Replica{applied: &applied.Chain{Ledger: l}}, 1)
		for salt := range uint64(20_000) {
			e := chain.Entry{Sender: account(1), Expiry: 1, Salt: salt, Move: chain.Pay{To: account(0), Amount: 1}}
			lead.admit(newPending(submission{entries: []chain.Entry{e}}, nil))
		}
		buildOnceQuiet(t, lead)
		left := lead.pool.Len()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = lead.gather(ctx, nil) // It ends only with its context, and the bubble's clock moves only once it is idle.
		if left == 0 || lead.pool.Len() > 0 {
			t.Errorf("the block left %d moves, and the leader then left %d", left, lead.pool.Len())
		}
	})
}

func TestBlocksKeepTheirScheduleAndMissedOnesAreNotMadeUp(t *testing.T) {
	for built, want := range map[int64]int64{10_000: 12_000, 11_499: 12_000, 11_500: 14_000, 31_000: 32_000} {
		if got := nextDue(time.UnixMilli(10_000), time.UnixMilli(built), 2*time.Second); got.UnixMilli() != want {
			t.Errorf("after a block built at %d, the next is due at %d", built, got.UnixMilli())
		}
	}
}
