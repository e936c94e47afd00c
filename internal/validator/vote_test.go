package validator_test

import (
	"testing"
	"testing/synctest"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// voting has a bucket of 46 tokens, of which a seat needs 28 for its budgets.
func voting(c *chain.Constants) {
	continuous(c)
	c.Rules, c.VoteTicks, c.CloseBlocks, c.Window, c.DormantTicks, c.RecordEpochs = chain.KnownRules, 4, 1, 50, 50, 80
}

func (w *world) tokens() (tokens uint64) {
	w.Look(func(l *ledger.Ledger) { tokens = l.Played().WaitBucket().Tokens(l.Seats()[0].Spent) })
	return tokens
}

// votingBlock plays a block with a withdrawal in it, which must confirm only true ends.
func (w *world) votingBlock(ends map[uint64]chain.StateRoot) *chain.Block {
	w.Helper()
	w.offer(firstUser, chain.Withdraw{To: w.key(firstUser), Amount: 1})
	b := w.block()
	ends[w.closed.Epoch] = w.state.Root()
	for _, c := range b.Outcome.Confirmations() {
		if c.End != ends[c.Epoch] {
			w.Fatalf("a lie has won epoch %d", c.Epoch)
		}
	}
	return b
}

func TestVotesOnEachEpochInTheBlockAfterItsCloseAndAfterAWipe(t *testing.T) {
	play(t, func(w *world) {
		w.othersAgree()
		ends := map[uint64]chain.StateRoot{}
		for range 2 {
			p := w.startAfresh()
			for range 6 {
				w.votingBlock(ends)
			}
			for range 50 {
				if b := w.votingBlock(ends); b.Outcome.Confirmed == nil || !b.Outcome.Confirmed.Settled() || b.Outcome.Closed == nil {
					w.Fatalf("block %d settles %+v", b.Height, b.Outcome.Confirmed)
				}
			}
			if s := p.Status(); s.Alarm != "" || !s.Ready || w.tokens() != 46 {
				w.Errorf("it has %d tokens, and its status is %v", w.tokens(), s)
			}
			w.must(p.Stop())
			for range 10 {
				w.votingBlock(ends)
			}
		}
	}, voting)
}

func TestRefillsItsBucketOnAnIdleChainByVotingOnAConfirmedEpoch(t *testing.T) {
	play(t, func(w *world) {
		w.offer(firstUser, chain.Transfer{To: w.key(0), Amount: 1})
		w.block()
		w.claimAsAStranger()
		w.decide()
		if w.tokens() > 0 {
			w.Fatalf("after a window away it has %d tokens", w.tokens())
		}
		p := w.startAfresh()
		w.block()
		w.block()
		w.expectMetrics(p, "bucket_drained 1")
		for range 200 {
			w.block()
		}
		if w.expectMetrics(p, "bucket_drained 0"); w.tokens() != 46 {
			w.Errorf("it has %d tokens", w.tokens())
		}
	}, voting)
}

func TestHoldsBackItsVoteWhileTheGuestHasMadeMoneyButKeepsWhatItsBudgetsNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, guesttest.Minting(), voting)
		w.othersAgree()
		p, bucket := w.startAfresh(), w.genesis.Constants.WaitBucket()
		var waits []uint64
		for range 6 {
			w.offer(firstUser, chain.Deposit{To: w.key(firstUser), Amount: 1})
			var blocks uint64
			for open := w.progress().open; w.progress().confirmed < open; blocks++ {
				if w.block(); w.tokens() < bucket.SafeTokens() {
					w.Fatalf("it has only %d tokens", w.tokens())
				}
			}
			waits = append(waits, blocks)
		}
		if spare := bucket.Tokens(0) - bucket.SafeTokens() - bucket.ShortGrace; waits[0] < bucket.Grace+spare {
			w.Errorf("with %d tokens to spare, the epochs took %v blocks", spare, waits)
		}
		w.expectMetrics(p, "uncovered_cents 594")
	})
}

// A dispute takes no tokens, so the bucket alone would let the validator hold back until the game's end had emptied it.
func TestHoldsBackNoVoteForAWholeDispute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, guesttest.Minting(), voting)
		w.startAfresh()
		w.offer(firstUser, chain.Deposit{To: w.key(firstUser), Amount: 1})
		w.blocks(3)
		w.lieInTheNewestGame(1, 5)
		for w.progress().confirmed == 0 {
			w.block()
		}
		if full := w.genesis.Constants.WaitBucket().Tokens(0); w.tokens() != full {
			w.Errorf("it has %d tokens of %d", w.tokens(), full)
		}
	})
}
