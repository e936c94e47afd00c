package supply

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Seats that keep asking for some old epochs must not keep another seat's from being read.
func TestOldEpochsAreReadInTurn(t *testing.T) {
	var p past
	var read []uint64
	last := ^uint64(0)
	for range 6 {
		for _, epoch := range []uint64{9, 0, 4} {
			p.note(epoch)
		}
		last, _ = p.take(last)
		read = append(read, last)
	}
	if want := []uint64{0, 4, 9, 0, 4, 9}; !slices.Equal(read, want) {
		t.Errorf("it read %v, want %v", read, want)
	}
}

// closeWithOneWithdrawal returns a chain whose first epoch is closed, and the only part of its inbox.
func closeWithOneWithdrawal(t *testing.T, g *genesis.Genesis, term, amount uint64) (*applied.Chain, parts.ID) {
	a := replicatest.Open(t, vfs.NewMem(), g)
	for height := uint64(1); a.Ledger.OpenEpoch() == 1; height++ {
		d := a.Ledger.Draft(int64(height))
		if height == 1 {
			withdrawal := chain.Entry{Sender: replicatest.Account(1), Expiry: height, Move: chain.Withdraw{To: replicatest.Account(1), Amount: amount}}
			if reason := d.Try(withdrawal); reason != chain.OK {
				t.Fatal(reason)
			}
		}
		must(t, a.Apply(consensus.Position{Term: term, Index: height}, applied.Proposal(d.BuildAndUndo())))
	}
	must(t, a.Sync())
	return a, parts.InboxIDs(a.Ledger.Standing().Closed, 0)[0]
}

// A replica with a disk from before an accepted loss catches up, while a seat keeps asking for an old epoch (bug 495).
func TestTheMessagesOfALostChainAreNotLentOnceTheReplicaHasCaughtUp(t *testing.T) {
	c := replicatest.Constants()
	c.EpochBlocks = 2
	g := replicatest.Genesis(t, c)
	lost, _ := closeWithOneWithdrawal(t, g, 1, 5)
	current, id := closeWithOneWithdrawal(t, g, 1<<30, 6)
	next, err := lost.Ledger.Load(current.Ledger.Snapshot())
	must(t, err)
	synctest.Test(t, func(t *testing.T) {
		r := &Service{Config: Config{Applied: lost, Log: slog.New(slog.DiscardHandler), BlockTime: time.Second}}
		go r.lendInbox(t.Context(), 1)
		givesWrongMessages := func() (wrong bool) {
			for range 50 {
				time.Sleep(100 * time.Millisecond)
				packed, ok := r.past.get(id, false)
				_, err := partclient.Unpack(id, packed)
				wrong = ok && err != nil
			}
			return wrong
		}
		if !givesWrongMessages() {
			t.Error("the old disk's messages are not held, so the test shows nothing")
		}
		lost.Lock()
		*lost.Ledger = *next
		lost.Unlock()
		if givesWrongMessages() {
			t.Error("it still gives the lost chain's messages")
		}
	})
}
