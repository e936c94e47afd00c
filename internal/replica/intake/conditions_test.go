package intake

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/references"
)

// Replicas that had forgotten the first order took the second, and this one keeps both (bug 2036).
func TestASavedOrderIsADuplicateThoughItsReferenceWasUsedAgain(t *testing.T) {
	constants := replicatest.Constants()
	constants.MoveLifetime = 20
	g := replicatest.Genesis(t, constants)
	s := replicatest.Open(t, vfs.NewMem(), g)
	var orders []chain.Entry
	for _, amount := range []uint64{1, 2, 2} {
		height, d := s.Height()+1, s.Ledger.Draft(0)
		e := chain.Entry{Sender: replicatest.Account(1), Expiry: height, Reference: chain.ReferenceHash{1}, Move: chain.Pay{To: replicatest.Account(2), Amount: amount}}
		if reason := d.Try(e); reason != chain.OK {
			t.Fatal(reason)
		}
		if err := s.Apply(consensus.Position{Term: 1, Index: 2 * height}, applied.Proposal(d.BuildAndUndo())); err != nil {
			t.Fatal(err)
		}
		replicatest.Extend(t, s, 25, 0)
		orders = append(orders, e)
	}
	in := &Service{
		Chain: g.ID(), Constants: constants, Applied: s, References: &references.Index{Applied: s, Constants: constants, Replicas: 1},
		Reads: barrier.New(replicatest.CurrentLog{}, s, time.Second, slog.New(slog.DiscardHandler)),
	}
	for _, e := range orders {
		d, found, err := in.recallReference(t.Context(), e, s.Height())
		if err != nil || !found || d.Receipts[0].Reason != chain.Duplicate || d.Receipts[0].Height != e.Expiry {
			t.Errorf("the order of block %d is answered %+v, %v", e.Expiry, d.Receipts, err)
		}
	}
}
