package replica

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/links"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// unplugged is a replica that has a ledger, and no log, disk or port.
func unplugged(t *testing.T, constants chain.Constants) *Replica {
	l, err := ledger.New(testGenesis(t, constants), nil)
	must(t, err)
	r := &Replica{applied: &applied.Chain{Ledger: l}, log: slog.New(slog.DiscardHandler), blockTime: time.Duration(constants.BlockTime), links: links.New(links.Config{})}
	r.reads = barrier.New(replicatest.CurrentLog{}, r.applied, r.blockTime, r.log)
	return r
}

func TestEveryPageOfABankRunIsAskedForAtOnce(t *testing.T) {
	const withdrawals = 10_000
	constants := testConstants()
	constants.EpochBlocks = 10
	r := unplugged(t, constants)
	l, moves := r.applied.Ledger, make([]chain.Move, withdrawals)
	for i := range moves {
		moves[i] = chain.Withdraw{To: account(1), Amount: 1}
	}
	replicatest.PlayUntil(t, l, chain.Disputing, account(1), moves...)
	replicatest.PlayUntil(t, l, chain.Paying, account(seated), overlay.BlankClaim(constants, 1, chain.StateRoot{1}))
	due := r.lastBlock().List.Payouts[0].Pages
	if len(due) != int(chain.Pages(withdrawals)) {
		t.Errorf("it asks for %d pages of %d", len(due), chain.Pages(withdrawals))
	}
}

func TestABlockThatLeavesOutAMoveOfTheLaneIsNoTick(t *testing.T) {
	constants := testConstants()
	constants.EpochBlocks = 1
	r := unplugged(t, constants)
	l, lead := r.applied.Ledger, newLeader(r, 1)
	replicatest.PlayUntil(t, l, chain.Disputing, account(1), chain.Withdraw{To: account(1), Amount: 1})
	for _, want := range []bool{true, false} {
		claim := overlay.BlankClaim(constants, 1, chain.StateRoot{1})
		if !want {
			claim.Span[0]++
		}
		d := l.Draft()
		lead.place(d, hearing.Lane{Tick: true, Entries: []hearing.Entry{{Seat: account(seated), Playing: account(seated), Move: claim}}})
		if b := d.BuildAndUndo(0); b.Tick != want {
			t.Errorf("with %d of 1 moves, it is %t that the block is a tick", len(b.Entries), b.Tick)
		}
	}
}

// A leader that has been deposed, and does not know it, judges moves by an old block.
func TestARefusalWaitsForTheNextBlockToCommit(t *testing.T) {
	lead, cut := newLeader(unplugged(t, testConstants()), 1), make(chan time.Time, 1)
	overdraft := chain.Entry{Sender: account(1), Expiry: 9, Move: chain.Pay{To: account(2), Amount: testFunds + 1}}
	go func() {
		// It fails only once the test has ended.
		lead.arrivals <- newPending(submission{entries: []chain.Entry{overdraft}}, func(d decision) { t.Errorf("it answers %+v with no commit", d) })
		cut <- time.Now()
	}()
	if err := lead.gather(t.Context(), cut); err != nil || len(lead.refused) != 1 {
		t.Errorf("it holds %d refusals: %v", len(lead.refused), err)
	}
}

// The leader's refusal and the block that it names come by different streams, so the block may never come.
func TestARefusalThatOutrunsItsBlockDoesNotHoldTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, arrivals := unplugged(t, testConstants()), make(chan *pending)
		r.intake.Set(intake{arrivals: arrivals})
		go func() { (<-arrivals).done(decision{1, []chain.Receipt{{Reason: chain.NoFunds}}}) }()
		s := submission{entries: []chain.Entry{{Sender: account(1), Expiry: 5, Move: chain.Pay{To: account(2), Amount: 1}}}, ids: []chain.MoveID{{1}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began := time.Now()
		if err := r.decide(ctx, []*filing{{submission: s}}); err == nil || time.Since(began) != r.reads.CallTimeout() {
			t.Errorf("after %s it answers %v", time.Since(began), err)
		}
	})
}
