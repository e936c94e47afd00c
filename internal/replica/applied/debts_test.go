package applied_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// A debt can arise some blocks after the next epoch has opened, and keep_from can lie on either side of that (bug 5044).
func TestTheBlocksOfADebtOutlastTheRetention(t *testing.T) {
	for _, row := range []struct{ lag, keepFrom uint64 }{{1, 0}, {3, 0}, {1, 400}, {3, 400}, {3, 15}, {3, 17}} {
		t.Run(fmt.Sprintf("%+v", row), func(t *testing.T) {
			t.Parallel()
			c := chain.Reference()
			c.Rules, c.Window, c.CensorshipBudget, c.AbsenceBudget = chain.KernelRules, 60, 1, 1
			c.MoveLifetime, c.Bond, c.MoveFee = 10, replicatest.Constants().Bond, 0
			s := newShortEpochsWith(t, vfs.NewMem(), "/archive", c)
			s.KeepFrom = row.keepFrom
			l, user := s.Ledger, replicatest.Account(1)
			const owedEpoch, tooMuch = 5, 2 * replicatest.Accounts * replicatest.Funds
			var owed chain.MoveID
			ok := func(reason chain.Reason) {
				t.Helper()
				if reason != chain.OK {
					t.Fatalf("block %d: %v", l.Height()+1, reason)
				}
			}
			for height := uint64(1); height <= 1200; height++ {
				d := l.Draft(int64(height))
				d.Record(l.TargetEpoch())
				if e, _ := l.Epoch(l.ConfirmedEpoch() + 1); e.ClosedAt == 0 {
					entry := chain.Entry{Sender: user, Expiry: height, Move: chain.Withdraw{To: user, Amount: 1}}
					if ok(d.Try(entry)); e.Number == owedEpoch {
						owed = entry.ID(l.ID())
					}
				} else if height >= e.ClosedAt+row.lag {
					end := new(machine.State)
					if e.Number == owedEpoch {
						end.Write(abi.Outbox, chain.Record{Status: abi.Accepted, To: 1, Amount: tooMuch}.Append(nil, e.Stamp()))
					}
					tally := chain.Tally{Vote: chain.Vote{First: e.Number, Start: e.Start, Epochs: []chain.VotedEpoch{{Inputs: l.InputsOf(e.Number), End: end.Root()}}}}
					for _, seat := range l.Seats() {
						tally.Signers = append(tally.Signers, chain.Signer{Seat: seat.Account, Signature: tally.Vote.Sign(l.ID(), replicatest.Secret(int(seat.Account)))})
					}
					page, path := end.Page(0)
					ok(d.Lead(tally))
					ok(d.Lead(chain.Settlement{Epoch: e.Number, End: end.Root()}))
					ok(d.Try(chain.Entry{Expiry: height, Move: chain.PayPage{Epoch: e.Number, Page: &page, Path: path}}))
				}
				must(t, s.Apply(consensus.Position{Term: 1, Index: height}, applied.Proposal(d.BuildAndUndo())))
				if height%250 == 0 {
					must(t, s.Archive.SaveSnapshot(s.Snapshot()))
				}
				s.Prune()
			}
			if len(l.Debts()) != 1 {
				t.Fatalf("the debts are %v", l.Debts())
			}
			if _, found, err := s.Archive.Move(owed, 1); !found {
				t.Errorf("the withdrawal is still owed, the floor is %d, and a query for it gets: %v", s.Archive.Floor(), err)
			}
			before, err := s.ListedFrom()
			must(t, err)
			d := l.Draft(1201)
			for i := range replicatest.Accounts {
				ok(d.Try(chain.Entry{Sender: replicatest.Account(i), Expiry: 1201, Move: chain.Pay{To: chain.Escrow, Amount: replicatest.Funds}}))
			}
			must(t, s.Apply(consensus.Position{Term: 1, Index: 1201}, applied.Proposal(d.BuildAndUndo())))
			s.Prune()
			after, err := s.ListedFrom()
			if before == 1 {
				t.Error("nothing was pruned")
			}
			if l.InDebt() || err != nil || after != before {
				t.Errorf("once block 1201 has paid the debt (in debt: %v), every account's feed begins at %d, and not at %d: %v", l.InDebt(), after, before, err)
			}
		})
	}
}
