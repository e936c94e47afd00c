package leader

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
)

// forger has the first seat sign rubbish. It notes whose votes the leader's test would have refused.
type forger struct {
	*world
	refused []chain.Key
}

func (f *forger) Offer(ctx context.Context, o hearing.Offer) *hearing.Acceptance {
	a := f.world.Offer(ctx, o)
	a.Signatures[replicatest.Account(0)] = chain.Signature{1}
	for owner, signature := range a.Signatures {
		if o.Genuine != nil && !o.Genuine(owner, chain.Tally{Vote: a.Vote, Signers: []chain.Signer{{Signature: signature}}}) {
			f.refused = append(f.refused, owner)
		}
	}
	return a
}

func TestAfterAForgedVoteTheLeaderHasEachVoteOnItsOffersChecked(t *testing.T) { // bug 5056
	f := &forger{world: newWorld(t, 2048, 8<<20)}
	f.prompt = true
	d := f.rules.Draft(0)
	if reason := d.Try(chain.Entry{Sender: user(0), Expiry: 9, Move: chain.Withdraw{To: user(0), Amount: 1}}); reason != chain.OK {
		t.Fatal(reason)
	}
	b := d.BuildAndUndo()
	for range 2 {
		if f.offer(t.Context(), f, hearing.Lane{MaySettle: true}, b, time.Now().Add(time.Hour)) != b {
			t.Fatal("the block has an appendix")
		}
	}
	if len(f.refused) != 1 || f.refused[0] != replicatest.Account(0) {
		t.Errorf("the votes of %v are refused", f.refused)
	}
}
