package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// These tests run a stream whose epochs are settled by votes.

const votingWindow = 30

// votingStream applies each block to a ledger of its own, to see the buckets.
type votingStream struct {
	*stream
	rules *ledger.Ledger
}

func newVotingStream(t *testing.T) votingStream {
	s := newStream(t, func(c *chain.Constants) {
		c.Rules, c.VoteTicks, c.CloseBlocks, c.PipelineTicks = chain.KnownRules, 4, 1, 6
		c.CensorshipBudget, c.AbsenceBudget, c.Window, c.DormantTicks = 2, 4, votingWindow, votingWindow
	})
	rules, err := ledger.New(s.genesis, judge.Check)
	must(t, err)
	s.endorses = func(int) bool { return false }
	s.votes = func(int) chain.Vote { return s.trueVote() }
	v := votingStream{s, rules}
	s.onBlock = func(b *chain.Block) {
		must(t, rules.Apply(b))
		if v.tokens(0) < s.genesis.Constants.VoteTicks {
			t.Fatalf("after block %d the honest seat has %d tokens", b.Height, v.tokens(0))
		}
	}
	return v
}

// trueVote is on the pending epochs, or on the last confirmed one if there are none.
func (s *stream) trueVote() (v chain.Vote) {
	if len(s.epochs) == 0 {
		return v
	}
	epochs := s.epochs[min(int(s.confirmed), len(s.epochs)-1):]
	v.First, v.Start = epochs[0].Epoch, epochs[0].Start
	for _, e := range epochs {
		v.Epochs = append(v.Epochs, chain.VotedEpoch{Inputs: chain.InputsDigest(chain.Hash(s.genesis.ID()), e.Inbox), End: s.ends[e.Epoch-1].Root()})
	}
	return v
}

func (s votingStream) tokens(seat int) uint64 {
	return s.rules.Played().WaitBucket().Tokens(s.rules.Seats()[seat].Spent)
}

func (s votingStream) requireFullBucket(seat int) {
	s.t.Helper()
	if got, full := s.tokens(seat), s.genesis.Constants.WaitBucket().Tokens(0); got != full {
		s.t.Errorf("seat %d has %d tokens of %d", seat, got, full)
	}
}

// The honest seat's only path is to a follower, so its votes reach the leader only through that.
func TestVotesPayInTheBlockAfterTheSave(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newVotingStream(t)
		s.spreadOut()
		s.link("seat", severed, s.allBut(s.followers[0])...)
		s.connect(streamSeats)
		time.Sleep(3 * time.Second)
		blocks := s.run(20)
		s.requirePaid(17, 1)
		if i := slices.IndexFunc(blocks[3:], func(b *chain.Block) bool { return !b.Tick }); i >= 0 {
			t.Errorf("block %d is no tick", blocks[3+i].Height)
		}
		s.requireFullBucket(0)
	})
}

func TestASeatThatIsConnectedAndNeverVotesCostsOneWindowOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s, stuck := newVotingStream(t), true
		s.votes = func(seat int) chain.Vote {
			if seat == 1 && stuck {
				return chain.Vote{}
			}
			return s.trueVote()
		}
		s.connect(streamSeats)
		s.run(votingWindow + 10)
		s.requirePaid(5, votingWindow+2)
		s.waits = nil
		s.run(20)
		s.requirePaid(19, 1)

		stuck = false
		s.run(70)
		s.requirePaid(88, 1)
		s.requireFullBucket(1)
	})
}

// The liars sign a theft in every epoch. The honest seat is cut off for its budgets in every span, and otherwise has one path to a follower.
func TestLiarsWhoAllSignATheftNeverOutvoteACensoredSeat(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newVotingStream(t)
		s.votes = func(seat int) chain.Vote {
			v := s.trueVote()
			for i := range v.Epochs {
				if seat > 0 {
					v.Epochs[i].End = chain.StateRoot{'x'}
				}
			}
			return v
		}
		s.link("seat", severed, s.allBut(s.followers[0])...)
		s.connect(streamSeats)
		s.run(3)
		c := s.genesis.Constants
		for range 3 {
			s.link("seat", severed, s.followers[0])
			s.run(int(c.CensorshipBudget + c.AbsenceBudget))
			s.link("seat", soundPath, s.followers[0])
			s.run(2*votingWindow - int(c.CensorshipBudget+c.AbsenceBudget))
		}
		if s.confirmed < 100 || s.tokens(1) > 0 { // The stream fails at once if a lie is confirmed.
			t.Errorf("%d epochs are confirmed, and a liar has %d tokens", s.confirmed, s.tokens(1))
		}
	})
}

// No seat that the leader can ask proves a page. So each epoch's pages come a block later, but no backlog builds up.
func TestPagesKeepUpThoughNoneComesEarly(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newVotingStream(t)
		s.link("seat", severed, s.leader)
		s.link("liars", severed, s.leader)
		s.connect(streamSeats)
		time.Sleep(3 * time.Second)
		s.run(10)
		s.link("seat", severed, s.members...)
		s.run(3)
		s.link("seat", soundPath, s.followers...)
		s.run(15)
		s.waits = nil
		s.run(10)
		s.requirePaid(9, 2) // No withdrawal is sent between two runs.
	})
}

// After a power cut, old disks could have brought back a stolen key. So no vote may settle anything for a window.
func TestVotesOutliveALeaderButSettleNothingForAWindowAfterAPowerCut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newVotingStream(t)
		s.connect(streamSeats)
		s.run(6)
		s.cutPower(s.leader)
		s.cluster.start(s.leader)
		time.Sleep(10 * time.Second)
		s.leader, s.followers = s.roles()
		s.run(15)
		s.waits = nil
		s.run(6)
		s.requirePaid(5, 1)

		s.cutPower(s.members...)
		s.startAll()
		s.leader, s.followers = s.roles()
		blocks := s.run(2 * votingWindow)
		restored := heightsOf(blocks, every[chain.Outage]) // The chain has no witnesses.
		settled := slices.DeleteFunc(heightsOf(blocks, func(chain.Settlement) bool { return true }), func(h uint64) bool { return h < restored[0] })
		if len(settled) == 0 || settled[0] <= restored[0]+votingWindow {
			t.Errorf("the outage is told in %v, and epochs are settled in %v", restored, settled)
		}
	})
}
