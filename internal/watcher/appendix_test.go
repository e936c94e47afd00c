package watcher

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// settleAtOnce makes a block that saves a withdrawal, and whose appendix settles that. It pays it too, unless the end is a lie.
func (w *world) settleAtOnce(start *machine.State, lie bool) (truth *machine.State) {
	d, next := w.ledger.Draft(0), w.ledger.Height()+1
	_ = d.Try(chain.Entry{Sender: alice, Expiry: next, Move: selling(1)}) // The block shows whether it was taken.
	plain := d.BuildAndUndo()
	closed := plain.Outcome.Closed
	inbox := []chain.Hash{plain.Outcome.Messages[0].Chunk()}
	truth, _, err := machine.Epoch{Start: start, Program: w.genesis.Program, Inbox: inbox, Bits: w.genesis.Constants.TraceBits}.Execute(w.Context())
	w.must(err)
	said := chain.VotedEpoch{Inputs: chain.InputsDigest(chain.Hash(w.genesis.ID()), closed.Inbox), End: truth.Root()}
	if lie {
		said.End[0]++
	}
	vote := chain.Vote{First: closed.Epoch, Start: closed.Start, Epochs: []chain.VotedEpoch{said}}
	page, path := truth.Page(0)
	b, err := w.ledger.Append(plain, func(d *ledger.Draft) {
		_ = d.Lead(chain.Appendix{Height: next})
		_ = d.Lead(chain.Tally{Vote: vote, Signers: []chain.Signer{{Seat: 2, Signature: vote.Sign(w.genesis.ID(), council)}}})
		_ = d.Lead(chain.Settlement{Epoch: closed.Epoch, End: said.End})
		_ = d.Try(chain.Entry{Expiry: next, Move: chain.PayPage{Epoch: closed.Epoch, Page: &page, Path: path}})
	})
	if w.must(err); !b.Outcome.SettlesOwn() || len(b.Outcome.Payouts) == 0 != lie {
		w.Fatalf("the block's outcome is %+v", b.Outcome)
	}
	w.must(w.ledger.Apply(b))
	w.blocks = append(w.blocks, b)
	return truth
}

func TestFollowsAppendicesAndFindsALieInOneWheneverItStarted(t *testing.T) {
	w := newVotingWorld(t)
	w.settleAtOnce(w.settleAtOnce(w.settleAtOnce(w.start, false), false), true)
	for i, at := range w.blocks {
		e := w.executor(at, w.start)
		for _, b := range w.blocks[i+1:] {
			if e.owed != e.escrow {
				t.Errorf("after block %d it takes %d to be owed, and the escrow holds %d", e.height, e.owed, e.escrow)
			}
			w.must(w.feed(e, b))
			e.settleOwn(b)
		}
		if lie, _ := errors.AsType[audit.Lie](e.alarm); lie.Epoch != 3 || e.confirmed.number != 2 {
			t.Errorf("from block %d the alarm is %v", at.Height, e.alarm)
		}
	}
}

func TestAuditsEpochsThatWereSettledInAppendicesWhileItWasDown(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The client's probes end.
		w := newVotingWorld(t)
		w.must(w.watch(dir, w.start))
		ends := []*machine.State{w.start}
		for w.ledger.TargetEpoch() == 0 {
			ends = append(ends, w.settleAtOnce(ends[len(ends)-1], false))
		}
		w.record = w.ledger.TargetEpoch()
		w.block(alice)
		if w.must(w.watch(dir, ends[w.record], (*process).keepCheckingHistories)); w.trusted > 0 {
			t.Errorf("it has taken epoch %d on trust", w.trusted)
		}
	})
}
