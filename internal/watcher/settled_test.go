package watcher

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// newVotingWorld has one seat, which votes with the council's key.
func newVotingWorld(t *testing.T) *world {
	w := newWorldOf(t, guest.ELF(), pipelined, func(c *chain.Constants) {
		c.Rules, c.CloseBlocks, c.VoteTicks, c.RecordEpochs = chain.KnownRules, 1, 2, 40
	})
	w.block(seated, chain.Rekey{Key: chain.KeyOf(council)})
	return w
}

// settleNext closes an epoch with a withdrawal in it, claims a false history for it, and settles it. It returns the true end.
func (w *world) settleNext(e *executor, lie bool) *machine.State {
	w.must(w.feed(e, w.block(alice, selling(1))))
	said, _ := w.ledger.Epoch(e.closed().number)
	truth := e.closed().end
	end := truth.Root()
	if lie {
		end[0]++
	}
	w.must(w.feed(e, w.block(seated, overlay.BlankClaim(w.genesis.Constants, said.Number, end))))

	vote := chain.Vote{First: said.Number, Start: said.Start, Epochs: []chain.VotedEpoch{{Inputs: w.ledger.InputsOf(said.Number), End: end}}}
	d := w.ledger.Draft(0)
	for _, m := range []chain.Move{
		chain.Tally{Vote: vote, Signers: []chain.Signer{{Seat: 2, Signature: vote.Sign(w.genesis.ID(), council)}}},
		chain.Settlement{Epoch: said.Number, End: end},
	} {
		if reason := d.Lead(m); reason != chain.OK {
			w.Fatal(reason)
		}
	}
	b := d.BuildAndUndo()
	w.must(w.ledger.Apply(b))
	w.blocks = append(w.blocks, b)
	w.must(w.feed(e, b))
	return truth
}

func TestFindsASettledLieWheneverItStarted(t *testing.T) {
	w := newVotingWorld(t)
	live := w.executor(w.blocks[0], w.start)
	for _, lie := range []bool{false, false, true} {
		w.settleNext(live, lie)
	}
	for i, at := range w.blocks {
		e := w.executor(at, w.start)
		w.must(w.feed(e, w.blocks[i+1:]...))
		if lie, _ := errors.AsType[audit.Lie](e.alarm); lie.Epoch != 3 || e.confirmed.number != 2 {
			t.Errorf("from block %d the alarm is %v", at.Height, e.alarm)
		}
	}
}

// Votes confirm an end, and not the claim that had it.
func TestASettledEndRaisesNoAlarmAboutItsClaimsHistory(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The client's probes end.
		w := newVotingWorld(t)
		watch := func(recorded *machine.State) error { return w.watch(dir, recorded, (*process).keepCheckingHistories) }
		w.must(watch(w.start))
		live := w.executor(w.block(alice), w.start)
		for number := uint64(1); w.ledger.TargetEpoch() == 0; number++ {
			end := w.settleNext(live, false)
			if w.payPages(number, end); w.ledger.TargetEpoch() == number {
				w.record = number
				w.block(alice)
				w.must(watch(end))
				return
			}
			w.must(w.feed(live, w.blocks[live.height:]...))
		}
		t.Error("no state was recorded")
	})
}
