package replica

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
)

// rest follows so many more blocks, in which no user sends anything.
func (s *stream) rest(count int) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	for b, err := range s.dial(s.leader).Follow(ctx, s.height+1) {
		must(s.t, err)
		s.follow(b)
		if count--; count == 0 {
			return
		}
	}
}

// A validator that has heard of blocks which a restore has undone, or which an old key has made up, signs a vote that the
// ledger refuses. Someone lets that through to the leader, and then holds the path. The seat still has four sound ones.
func TestAVoteThatTheLedgerRefusesKeepsOutNoOther(t *testing.T) { // bug 3360
	simulate(t, func(t *testing.T) {
		s := newVotingStream(t)
		s.link("seat", severed, s.leader)
		s.link("held", severed, s.followers...)
		s.votes = nil
		s.connect(streamSeats)
		time.Sleep(3 * time.Second)
		for len(s.epochs) == 0 {
			s.run(2)
		}
		s.rest(1)

		misled := s.trueVote()
		misled.Epochs = append(misled.Epochs, chain.VotedEpoch{Inputs: chain.Hash{1}, End: chain.StateRoot{1}})
		s.seatOf(0, "held", func(chain.Name) chain.Move { return nil }).BackAndVote(nil, misled)
		s.rest(2)
		s.votes = func(int) chain.Vote { return s.trueVote() }
		s.rest(votingWindow + 10) // It fails as soon as the honest seat's bucket is low.
		s.requirePaid(1, 8)
	})
}

// The leader must get whatever a majority reports, though the replicas fill each of a liar's slots with different votes.
func TestLiarsWhoGiveEachReplicaAnotherVoteCostNoTick(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newVotingStream(t)
		s.spreadOut()
		s.connect(1)
		var faces []*seat.Client
		for _, m := range s.members {
			host := "liar of " + m.name
			s.link(host, severed, s.allBut(m)...)
			for liar := 1; liar < streamSeats; liar++ {
				faces = append(faces, s.seatOf(liar, host, func(chain.Name) chain.Move { return nil }))
			}
		}
		rng := rand.New(rand.NewPCG(1, 0))
		s.votes = func(int) chain.Vote {
			for _, face := range faces {
				face.BackAndVote(nil, anyVoteLike(rng, s.trueVote()))
			}
			return s.trueVote()
		}
		time.Sleep(3 * time.Second)
		s.run(3)
		for _, b := range s.run(votingWindow) {
			if !b.Tick {
				t.Errorf("block %d is no tick", b.Height)
			}
		}
		s.requireFullBucket(0)
	})
}

// anyVoteLike has false ends, and may begin later than a true vote, end sooner, or go further.
func anyVoteLike(rng *rand.Rand, v chain.Vote) chain.Vote {
	if !v.Valid() {
		return v
	}
	v.Epochs = append(v.Epochs, chain.VotedEpoch{})[:1+rng.IntN(len(v.Epochs)+1)]
	if len(v.Epochs) > 1 && rng.IntN(3) == 0 {
		v.First, v.Epochs = v.First+1, v.Epochs[1:]
	}
	for i := range v.Epochs {
		v.Epochs[i].End = chain.StateRoot{byte(rng.Uint32())}
	}
	return v
}
