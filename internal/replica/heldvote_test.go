package replica

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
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
