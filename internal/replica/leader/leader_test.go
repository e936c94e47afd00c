package leader

import (
	"context"
	"log/slog"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// A crook fills a queue with high bids, and voids them all with one sale that takes its money. That
// once kept the victim out of every block, for a few cents each. See journal/stealing-quotes.md.
func TestBidsThatAreVoidWithinABlockKeepNobodyOut(t *testing.T) {
	const crook, accomplice, victim, provider, queue = 1, 2, 3, 4, 1 << 16
	sale := func(l *ledger.Ledger, buyer int, seller chain.Account, price uint64) chain.Move {
		return chain.Withdraw{To: replicatest.Account(int(seller)), Amount: price, Quotes: []chain.Quote{{
			Provider: replicatest.Account(buyer), Seller: seller, Price: price, Height: 1, Block: l.Head().Hash(), Expiry: 9, Cover: math.MaxUint64,
		}}}
	}
	for kind, move := range map[string]func(l *ledger.Ledger, buyer int, sender chain.Account) chain.Move{
		"payments": func(*ledger.Ledger, int, chain.Account) chain.Move {
			return chain.Pay{To: replicatest.Account(0), Amount: 1}
		},
		"calls": func(*ledger.Ledger, int, chain.Account) chain.Move { return chain.Call{Allowance: abi.BasicAllowance} },
		"sales": func(l *ledger.Ledger, buyer int, seller chain.Account) chain.Move { return sale(l, buyer, seller, 9) },
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			l, err := ledger.New(replicatest.Genesis(t, replicatest.Constants()), nil)
			must(t, err)
			must(t, l.Apply(l.Draft(0).BuildAndUndo()))
			early := chain.Entry{Sender: replicatest.Account(victim), Expiry: 9, Tip: 1, Move: move(l, provider, victim)}
			late := early
			late.Salt++
			entries := []chain.Entry{early, {Sender: replicatest.Account(accomplice), Expiry: 9, Tip: 3, Move: sale(l, crook, accomplice, replicatest.Funds)}}
			void := chain.Entry{Sender: replicatest.Account(crook), Expiry: 9, Tip: 2, Move: move(l, crook, crook)}
			for void.Salt = range uint64(queue) {
				entries = append(entries, void)
			}
			entries = append(entries, late)

			lead := New(Config{Applied: &applied.Chain{Ledger: l}}, 1)
			lead.Arrivals = make(chan *Pending, len(entries))
			for _, e := range entries {
				lead.Arrivals <- NewPending(NewSubmission(l.ID(), e), nil)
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
func buildOnceQuiet(t *testing.T, lead *Leader) {
	for len(lead.Arrivals) > 0 && !lead.pool.Sated() {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		_ = lead.gather(ctx, nil) // It ends only with its context.
		cancel()
	}
	l := lead.Applied.Ledger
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
		l, err := ledger.New(replicatest.Genesis(t, replicatest.Constants()), nil)
		must(t, err)
		lead := New(Config{Applied: &applied.Chain{Ledger: l}}, 1)
		for salt := range uint64(20_000) {
			e := chain.Entry{Sender: replicatest.Account(1), Expiry: 1, Salt: salt, Move: chain.Pay{To: replicatest.Account(0), Amount: 1}}
			lead.admit(NewPending(NewSubmission(l.ID(), e), nil))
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

func TestEveryPageOfABankRunIsAskedForAtOnce(t *testing.T) {
	const withdrawals = 10_000
	constants := replicatest.Constants()
	constants.EpochBlocks = 10
	r := unplugged(t, constants)
	l, moves := r.Applied.Ledger, make([]chain.Move, withdrawals)
	for i := range moves {
		moves[i] = chain.Withdraw{To: replicatest.Account(1), Amount: 1}
	}
	replicatest.PlayUntil(t, l, chain.Disputing, replicatest.Account(1), moves...)
	replicatest.PlayUntil(t, l, chain.Paying, replicatest.Account(replicatest.Seated), overlay.BlankClaim(constants, 1, chain.StateRoot{1}))
	due := New(r, 1).lastBlock().List.Payouts[0].Pages
	if len(due) != int(chain.Pages(withdrawals)) {
		t.Errorf("it asks for %d pages of %d", len(due), chain.Pages(withdrawals))
	}
}

func TestABlockThatLeavesOutAMoveOfTheLaneIsNoTick(t *testing.T) {
	constants := replicatest.Constants()
	constants.EpochBlocks = 1
	r := unplugged(t, constants)
	l, lead := r.Applied.Ledger, New(r, 1)
	replicatest.PlayUntil(t, l, chain.Disputing, replicatest.Account(1), chain.Withdraw{To: replicatest.Account(1), Amount: 1})
	for _, want := range []bool{true, false} {
		claim := overlay.BlankClaim(constants, 1, chain.StateRoot{1})
		if !want {
			claim.Span[0]++
		}
		d := l.Draft(0)
		lead.place(d, hearing.Lane{Tick: true, Entries: []hearing.Entry{{Seat: replicatest.Account(replicatest.Seated), Playing: replicatest.Account(replicatest.Seated), Move: claim}}})
		if b := d.BuildAndUndo(); b.Tick != want {
			t.Errorf("with %d of 1 moves, it is %t that the block is a tick", len(b.Entries), b.Tick)
		}
	}
}

// A leader that has been deposed, and does not know it, judges moves by an old block.
func TestARefusalWaitsForTheNextBlockToCommit(t *testing.T) {
	lead, cut := New(unplugged(t, replicatest.Constants()), 1), make(chan time.Time, 1)
	overdraft := chain.Entry{Sender: replicatest.Account(1), Expiry: 9, Move: chain.Pay{To: replicatest.Account(2), Amount: replicatest.Funds + 1}}
	go func() {
		// It fails only once the test has ended.
		lead.Arrivals <- NewPending(NewSubmission(lead.Applied.Ledger.ID(), overdraft), func(d Decision) { t.Errorf("it answers %+v with no commit", d) })
		cut <- time.Now()
	}()
	if err := lead.gather(t.Context(), cut); err != nil || len(lead.refused) != 1 {
		t.Errorf("it holds %d refusals: %v", len(lead.refused), err)
	}
}

func TestAnswersLeaveOnceTheirOwnBlockIsCommittedAndNeverOtherwise(t *testing.T) {
	for _, c := range []struct {
		height, term uint64
		want         bool
	}{{7, 2, true}, {6, 2, false}, {7, 3, false}} {
		r, answered := unplugged(t, replicatest.Constants()), false
		p := NewPending(Submission{Entries: make([]ledger.Prepared, 1)}, func(Decision) { answered = true })
		r.Applied.Committed.Set(archive.LogPosition{Height: c.height, Position: consensus.Position{Term: c.term}})
		deposed, depose := context.WithCancel(t.Context())
		depose()
		New(r, 2).deliver(deposed, 7, []pool.Answer[ticket]{{Ticket: ticket{Pending: p}}})
		if answered != c.want {
			t.Errorf("after block %d of term %d, it is %t that block 7 of term 2 is answered", c.height, c.term, answered)
		}
	}
}

// unplugged has a ledger, and no log, disk or port.
func unplugged(t *testing.T, constants chain.Constants) Config {
	l, err := ledger.New(replicatest.Genesis(t, constants), nil)
	must(t, err)
	return Config{Applied: &applied.Chain{Ledger: l}, Log: slog.New(slog.DiscardHandler), BlockTime: time.Duration(constants.BlockTime)}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
