package applied_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// settleOwn makes a block with a withdrawal, whose appendix confirms the epoch that it closes. It pays that epoch too, or leaves it to the next block.
func (s shortEpochs) settleOwn(pays bool) {
	l, end := s.Ledger, new(machine.State)
	page, path := end.Page(0)
	height, epoch := l.Height()+1, l.OpenEpoch()
	ok := func(reason chain.Reason) {
		s.t.Helper()
		if reason != chain.OK {
			s.t.Fatalf("block %d: %v", height, reason)
		}
	}
	d := l.Draft(int64(height))
	d.Record(l.TargetEpoch())
	if l.PaidEpoch() < l.ConfirmedEpoch() {
		ok(d.Try(chain.Entry{Expiry: height, Move: chain.PayPage{Epoch: l.ConfirmedEpoch(), Page: &page, Path: path}}))
	}
	ok(d.Try(chain.Entry{Sender: replicatest.Account(1), Expiry: height, Move: chain.Withdraw{To: replicatest.Account(1), Amount: 1}}))
	b := d.BuildAndUndo()
	said := chain.VotedEpoch{Inputs: chain.InputsDigest(l.EnactmentOf(epoch).Name(l.ID()), b.Outcome.Closed.Inbox), End: end.Root()}
	tally := chain.Tally{Vote: chain.Vote{First: epoch, Start: l.ConfirmedState(), Epochs: []chain.VotedEpoch{said}}}
	for _, seat := range l.Seats() {
		tally.Signers = append(tally.Signers, chain.Signer{Seat: seat.Account, Signature: tally.Vote.Sign(l.ID(), replicatest.Secret(int(seat.Account)))})
	}
	b, err := l.Append(b, func(d *ledger.Draft) {
		ok(d.Lead(chain.Appendix{Height: height}))
		ok(d.Lead(tally))
		if ok(d.Lead(chain.Settlement{Epoch: epoch, End: end.Root()})); pays {
			ok(d.Try(chain.Entry{Expiry: height, Move: chain.PayPage{Epoch: epoch, Page: &page, Path: path}}))
		}
	})
	must(s.t, err)
	must(s.t, s.Apply(consensus.Position{Term: 1, Index: height}, applied.Proposal(b)))
	if height%250 == 0 {
		must(s.t, s.Archive.SaveSnapshot(s.Snapshot()))
	}
	s.Prune()
}

func TestFeedsGoOnOnceBlocksThatSettledTheirOwnEpochsArePruned(t *testing.T) { // bug 3764
	c := chain.Reference()
	c.Rules, c.Window, c.CensorshipBudget, c.AbsenceBudget = chain.KernelRules, 60, 1, 1
	c.MoveLifetime, c.Bond, c.MoveFee = 10, replicatest.Constants().Bond, 0
	s := newShortEpochsWith(t, vfs.NewMem(), "/archive", c)
	for height := uint64(1); height <= 1200; height++ {
		s.settleOwn(height%3 > 0)
		floor := s.Archive.Floor()
		listed, err := s.ListedFrom()
		if err != nil || listed < floor || listed > floor+1 || s.FirstWholeEpoch() != floor { // Each block has the epoch of its own number.
			t.Fatalf("after block %d, with the floor at %d, feeds begin at %d and whole epochs at %d: %v", height, floor, listed, s.FirstWholeEpoch(), err)
		}
	}
	if floor := s.Archive.Floor(); floor < 500 {
		t.Errorf("the floor is only %d", floor)
	}
}
