package ledger_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Which moves are taken, and what they do, is also set against a second model in
// package check. That model gives no reasons, so they are pinned here.

func TestGameMovesAreRefusedOutsideTheDisputedEpoch(t *testing.T) {
	w := disputing(t, small(), 1)
	first, page := outbox(1, accepted(1, 1))
	w.expect(chain.OK, honest, first.claim(1))
	w.until(confirmed)
	forged := page
	forged.Page = new(chain.Page)
	w.expect(chain.BadProof, stranger, forged)
	w.expect(chain.OK, stranger, page)
	w.expect(chain.OK, alice, chain.Deposit{To: bob, Amount: 1})
	w.expect(chain.OK, honest, anyStory(2).claim(2))
	w.expect(chain.OK, alice, chain.Deposit{To: bob, Amount: 1})
	w.until(closed)
	for epoch, want := range []chain.Reason{chain.Malformed, chain.Late, chain.Late, chain.UnknownNode, chain.Early, chain.Early} {
		n := chain.Node{Epoch: uint64(epoch)}
		w.expect(want, honest, chain.Prove{Node: n})
		n.Height = 6
		w.expect(want, honest, chain.Split{Node: n})
	}
	for epoch, want := range []chain.Reason{chain.Malformed, chain.Duplicate, chain.Malformed, chain.Early, chain.Early, chain.Early} {
		w.expect(want, stranger, chain.PayPage{Epoch: uint64(epoch), Page: new(chain.Page)})
	}
	w.expect(chain.Malformed, stranger, chain.PayPage{Epoch: 1, Number: 2, Page: new(chain.Page)})
	w.expect(chain.Unbonded, stranger, anyStory('x').claim(3))
}

// On a short trace the last span of a claim can be half a frame.
func TestAClaimIsTakenAtEverySizeOfTraceAndWidth(t *testing.T) {
	c := small()
	c.Window = 40
	for c.TraceBits = 10; c.TraceBits <= 32; c.TraceBits++ {
		for c.SplitLevels = 1; c.SplitLevels <= chain.MaxSplitLevels; c.SplitLevels++ {
			disputing(t, c, 1).expect(chain.OK, honest, overlay.BlankClaim(c, 1, chain.StateRoot{31: 't'}))
		}
	}
}

func TestAFullBlockLeavesAMoveForLater(t *testing.T) {
	c := small()
	c.LaneMoves, c.BlockMoves = 1, 2
	w, pay := disputing(t, c, 1), chain.Pay{To: bob, Amount: 1}
	_, got := w.try(w.entry(alice, pay), w.entry(alice, pay), w.entry(alice, pay), w.entry(honest, anyStory('t').claim(1)))
	if !slices.Equal(got, []chain.Reason{chain.OK, chain.OK, chain.Busy, chain.Busy}) {
		t.Fatal(got)
	}
}

// A draft is undone as a whole, so a trace of a refusal would show only inside it.
func TestARefusedMoveIsNotRemembered(t *testing.T) {
	c := small()
	c.LaneMoves, c.BlockMoves = 1, 2
	w := newWorld(t, c)
	ours, theirs := w.entry(pauper, chain.Withdraw{To: bob, Amount: 1}), chain.Withdraw{To: bob, Amount: 1}
	d := w.Draft(0)
	got := []chain.Reason{d.Try(w.entry(alice, theirs)), d.Try(w.entry(alice, theirs)), d.Try(ours), d.Try(ours)}
	account, _ := w.Account(pauper)
	if d.BuildAndUndo(); !slices.Equal(got[2:], []chain.Reason{chain.Busy, chain.Busy}) || account.Withdrew {
		t.Fatalf("the answers are %v; the free withdrawal is used: %v", got, account.Withdrew)
	}
}

func TestEveryMoveIsForgottenOnceItMustHaveExpired(t *testing.T) {
	c := small()
	c.MoveLifetime = 12
	w, pay := newWorld(t, c), chain.Pay{To: bob, Amount: 1}
	first, second := w.entry(alice, pay), w.entry(alice, pay)
	second.Expiry = 1 + c.MoveLifetime
	for w.try(first, second); w.Height() < second.Expiry; w.try() {
		if w.AppliedAt(first.ID(w.ID())) != 1 || w.AppliedAt(second.ID(w.ID())) != 1 {
			t.Fatalf("one is forgotten after block %d", w.Height())
		}
	}
	if w.AppliedAt(first.ID(w.ID()))+w.AppliedAt(second.ID(w.ID())) != 0 {
		t.Fatal("one is remembered")
	}
}

func TestACallIsOversizedOnlyIfNoBlockCouldTakeIt(t *testing.T) {
	c := small()
	for _, blockSteps := range []uint64{1000, c.BlockSteps} {
		c.BlockSteps = blockSteps
		w, most := newWorld(t, c), uint32(min(blockSteps, c.EpochSteps()-c.BlockReserve()))
		for w.Height() < c.EpochBlocks-1 { // from its last block on, an epoch keeps one block's reserve
			w.try()
		}
		w.expect(chain.Oversized, alice, chain.Call{Allowance: most + 1})
		w.expect(chain.OK, alice, chain.Call{Allowance: most})
	}
}

func TestAnUnstakePaysItsFeeOutOfWhatItTakesBack(t *testing.T) {
	c := small()
	c.MoveFee = 3
	w := newWorld(t, c)
	w.expect(chain.NoFunds, liar, chain.Unstake{Amount: 2})
	w.expect(chain.OK, liar, chain.Unstake{Amount: 3})
}

func TestAPageMayEmptyTheEscrowButNoMore(t *testing.T) {
	for last, want := range map[uint64]uint64{3*funds - 1: 0, 3 * funds: 3 * funds} {
		w := disputing(t, small(), 3)
		story, page := outbox(1, accepted(0, 1), chain.Record{Status: abi.Overdraft, Amount: 9}, accepted(4, last))
		w.expect(chain.OK, liar, story.claim(1))
		w.until(confirmed)
		if left := w.expect(chain.OK, liar, page).Outcome.Escrow; left != want {
			t.Fatalf("a page of %d leaves %d in the escrow", 1+last, left)
		}
	}
}

func TestTheLastAccountIsDearAndNoneIsOpenedAfterIt(t *testing.T) {
	g := &genesis.Genesis{Constants: small(), Accounts: make([]genesis.Account, abi.MaxAccounts-1)}
	for i := range g.Accounts {
		binary.LittleEndian.PutUint32(g.Accounts[i].Key[1:], uint32(i))
	}
	g.Accounts[0] = genesis.Account{Key: alice, Ledger: funds}
	l, err := ledger.New(g, toyJudge)
	if err != nil {
		t.Fatal(err)
	}
	d := l.Draft(0)
	for i, c := range []struct {
		to         chain.Key
		most, fees uint64
		want       chain.Reason
	}{
		{bob, 59_99, 0, chain.AccountTooDear}, {bob, 70_00, 60_01, chain.OK}, {stranger, 70_00, 60_01, chain.AccountsFull}, {bob, 0, 60_02, chain.OK},
	} {
		got := d.Try(chain.Entry{Sender: alice, Expiry: 1, Salt: uint64(i), Move: chain.Pay{To: c.to, Amount: 1, MaxAccountFee: c.most}})
		if got != c.want || l.Totals().Fees != c.fees {
			t.Fatalf("payment %d: %v, and the fees come to %d", i, got, l.Totals().Fees)
		}
	}
}

func TestNewRefusesAGenesisThatCannotBePlayed(t *testing.T) {
	twice := &genesis.Genesis{Constants: small(), Accounts: []genesis.Account{{Key: alice}, {Key: alice}}}
	for _, g := range []*genesis.Genesis{{}, twice} {
		if _, err := ledger.New(g, toyJudge); err == nil {
			t.Errorf("it took %+v", g)
		}
	}
}

func TestApplyRefusesABlockWithARefusedMove(t *testing.T) {
	w := newWorld(t, small())
	d := w.Draft(7)
	_ = d.Try(w.entry(alice, chain.Pay{To: bob, Amount: 1}))
	b, before := d.BuildAndUndo(), w.Snapshot()
	bad := *b
	bad.Entries = append(bad.Entries, w.entry(stranger, chain.Pay{To: bob, Amount: 1}))
	if err := w.Apply(&bad); !errors.Is(err, chain.UnknownAccount) || !bytes.Equal(before, w.Snapshot()) {
		t.Fatalf("it says %v, or the block changed the ledger", err)
	}
	if err := w.Apply(b); err != nil || w.Head().Time != 7 {
		t.Fatalf("the sound block gives the head %+v, %v", w.Head(), err)
	}
}

func TestASnapshotIsOnlyForItsOwnChain(t *testing.T) {
	c := small()
	c.MoveFee++
	if newWorld(t, c).Restore(newWorld(t, small()).Snapshot()) == nil {
		t.Fatal("another chain's snapshot was taken")
	}
}

// A replica that lags restores a snapshot over the state that it has.
func TestRestoreLeavesNothingOfTheStateBefore(t *testing.T) {
	w := newWorld(t, small())
	w.expect(chain.OK, bob, chain.Pay{To: chain.Key{'n'}, Amount: 1, MaxAccountFee: 100})
	early := w.Snapshot()
	w.expect(chain.OK, alice, chain.Withdraw{To: bob, Amount: 1})
	w.until(closed)
	w.try(w.entry(alice, chain.Pay{To: stranger, Amount: 1, MaxAccountFee: 100}), w.entry(alice, chain.Stake{Amount: bond}),
		w.entry(alice, chain.Withdraw{To: bob, Amount: 1}), w.entry(honest, anyStory('t').claim(1)))
	if err := w.Restore(early); err != nil || !bytes.Equal(w.Snapshot(), early) {
		t.Fatalf("the state is not the snapshot's: %v", err)
	}
	if _, ok := w.Account(stranger); ok {
		t.Fatal("an account from the future is still found")
	}
}
