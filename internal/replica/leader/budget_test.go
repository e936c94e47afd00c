package leader

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
)

func TestABlockOfTheLongestMovesFitsTheLogWithAllItsVotesAndPages(t *testing.T) { // bug 5050
	t.Parallel()
	w := newWorld(t, 100_000, 2<<20)
	for i := range 20_000 {
		w.send(i, 0, chain.Withdraw{To: user(0), Amount: 1})
	}
	for w.rules.OpenEpoch() < 10 {
		w.send(0, 0, chain.Transfer{To: user(1), Amount: 1})
		w.commit(hearing.Lane{})
	}
	for i := range 65_000 {
		w.send(i, 0, inAsset(1, chain.Withdraw{To: user(0)}))
	}
	for i := range chain.MaxBlockSales {
		w.send(i, 1, w.sale(i, 2, user(0)))
	}
	w.propose = w.mustTake
	if w.commit(w.votes()); w.rules.PaidEpoch() != 1 || w.proposed < consensus.MaxEntry/100*97 || len(w.waiting) == 0 {
		t.Errorf("a block of %d bytes has paid epoch %d, and left %d moves", w.proposed, w.rules.PaidEpoch(), len(w.waiting))
	}
}

func TestALeaderWhoseBlockIsRefusedBuildsASmallerOne(t *testing.T) { // bug 5050
	w := newWorld(t, 4096, 8<<20)
	w.longest = 200_000
	pay := func() {
		for i := range 2000 {
			w.send(i, 0, inAsset(1, chain.Pay{To: user(0)}))
		}
	}
	pay()
	w.commit(hearing.Lane{})
	for salt := range w.sent {
		if reason, answered := w.answers[salt+1]; !answered || reason != chain.Busy {
			t.Fatalf("a move of the refused block is answered %v, or not at all", reason)
		}
	}
	pay()
	for blocks := 0; len(w.waiting) > 0; blocks++ {
		if w.commit(hearing.Lane{}); w.proposed > w.longest || blocks > 3 {
			t.Fatalf("block %d has %d bytes, and %d moves wait", w.last.Height, w.proposed, len(w.waiting))
		}
	}
	if w.answers[w.sent] != chain.OK {
		t.Errorf("a move that was sent again is answered %v", w.answers[w.sent])
	}
}

func TestAFullBlockPaysTheEpochThatItSettles(t *testing.T) { // bug 5054
	for name, appendix := range map[string]bool{"by early pages": false, "by an appendix": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2048, 8<<20)
			for i := range 3000 {
				w.send(i, 1, chain.Withdraw{To: user(0), Amount: 1})
				w.send(i, 1, chain.Deposit{To: user(0), Amount: 1})
			}
			w.prompt = appendix
			if w.commit(hearing.Lane{}); !appendix {
				w.commit(w.votes())
			}
			if w.rules.ConfirmedEpoch() != 1 || w.rules.PaidEpoch() != 1 || len(w.last.Outcome.Messages) < 2000 {
				t.Errorf("a block of %d messages has confirmed epoch %d, and paid %d", len(w.last.Outcome.Messages), w.rules.ConfirmedEpoch(), w.rules.PaidEpoch())
			}
		})
	}
}
