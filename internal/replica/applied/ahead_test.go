package applied_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

const patience = time.Second

// busyBlock builds a block in which accounts are opened and references used, and many moves are tried and refused.
func busyBlock(r *rand.Rand) func(*ledger.Ledger) ledger.Ended {
	return func(l *ledger.Ledger) ledger.Ended {
		d := l.Draft(r.Int64())
		for range 60 {
			to, amount := replicatest.Account(r.IntN(replicatest.Accounts+40)), 1+r.Uint64N(replicatest.Funds)>>r.IntN(40)
			moves := []chain.Move{
				chain.Pay{To: to, Amount: amount, MaxAccountFee: 1 << 20}, chain.Deposit{To: to, Amount: amount},
				chain.Transfer{To: to, Amount: amount}, chain.Withdraw{To: to, Amount: amount},
			}
			e := chain.Entry{Sender: replicatest.Account(r.IntN(replicatest.Accounts)), Expiry: l.Height() + r.Uint64N(9), Move: moves[r.IntN(len(moves))]}
			e.Reference[0] = byte(r.IntN(2) * r.IntN(50))
			_ = d.Try(e) // Refusals are wanted too.
		}
		_ = d.Try(chain.Entry{Sender: replicatest.Account(1), Expiry: l.Height() + 1, Salt: r.Uint64(), Move: chain.Transfer{To: replicatest.Account(2), Amount: 1}})
		return d.End()
	}
}

func overlapping(t *testing.T) (leader, follower, plain *applied.Chain) {
	g := replicatest.Genesis(t, replicatest.Constants())
	leader, follower, plain = replicatest.Open(t, vfs.NewMem(), g), replicatest.Open(t, vfs.NewMem(), g), replicatest.Open(t, vfs.NewMem(), g)
	leader.Overlap, follower.Overlap = applied.Overlap{Patience: patience}, applied.Overlap{Patience: patience}
	return leader, follower, plain
}

func TestWhateverBecomesOfABlockThatIsExecutedAheadAllReachOneState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, follower, plain := overlapping(t)
		r := rand.New(rand.NewPCG(1, 2))
		for height := uint64(1); height <= 60; height++ {
			b, held := leader.Draft(busyBlock(r))
			if !held {
				t.Fatal("the leader has undone its draft")
			}
			data := applied.Proposal(b)
			follower.Foresee(data)
			switch r.IntN(6) {
			case 0:
				time.Sleep(patience) // The commit races with the timers.
			case 1:
				leader.Release()
			case 2, 3: // Another leader's block is committed instead.
				other, _ := plain.Draft(busyBlock(r))
				if data = applied.Proposal(other); r.IntN(2) == 0 {
					follower.Foresee(data)
				}
			}
			for _, replica := range []*applied.Chain{leader, follower, plain} {
				must(t, replica.Apply(consensus.Position{Term: 1, Index: height}, data))
			}
			want, err := plain.Archive.Read(height)
			must(t, err)
			for _, replica := range []*applied.Chain{leader, follower} {
				got, err := replica.Archive.Read(height)
				if err != nil || !bytes.Equal(got.Encoded, want.Encoded) || !bytes.Equal(replica.Snapshot().Encoded, plain.Snapshot().Encoded) {
					t.Fatalf("the replicas differ after block %d: %v", height, err)
				}
			}
		}
	})
}

func TestNoReaderSeesABlockThatIsNotCommittedOrWaitsLongForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, follower, _ := overlapping(t)
		r := rand.New(rand.NewPCG(3, 4))
		before := leader.Snapshot().Encoded
		for _, replica := range []*applied.Chain{leader, follower} {
			b, _ := leader.Draft(busyBlock(r))
			if replica == follower {
				follower.Foresee(applied.Proposal(b))
			}
			began := time.Now()
			if height := replica.Look(func(*ledger.Ledger) {}); height != 0 || time.Since(began) != patience {
				t.Errorf("after %s a reader sees block %d", time.Since(began), height)
			}
			if !bytes.Equal(replica.Snapshot().Encoded, before) {
				t.Error("the block has left a trace")
			}
		}
	})
}

func TestAnEntryThatIsNoGoodBlockIsForeseenWithoutHarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, follower, plain := overlapping(t)
		b, _ := plain.Draft(busyBlock(rand.New(rand.NewPCG(5, 6))))
		good := applied.Proposal(b)
		b.Results[0]++
		for _, data := range [][]byte{nil, good[:len(good)-1], applied.Proposal(b)} {
			follower.Foresee(data)
			if !follower.TryRLock() {
				t.Fatal("it holds a block that is no good")
			}
			follower.RUnlock()
		}
		must(t, follower.Apply(consensus.Position{Term: 1, Index: 1}, good))
	})
}
