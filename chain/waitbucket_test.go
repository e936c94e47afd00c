package chain_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func votingReference() chain.Constants {
	c := chain.ReferenceContinuous()
	c.Rules = chain.KnownRules
	return c.WithVotes()
}

func TestTheReferenceBucketIsTheOneThatTheDocsGive(t *testing.T) {
	want := chain.WaitBucket{Token: 374, Refill: 226, Capacity: 270 * 374, Grace: 30, ShortGrace: 4, Cover: 230}
	if got := votingReference().WaitBucket(); got != want {
		t.Fatalf("it is %+v", got)
	}
}

func TestAChainThatBecomesVotingGetsTheLongestSafeGraceUpToThirty(t *testing.T) {
	for window, grace := range map[uint64]uint64{9000: 30, 300: 30, 290: 30, 280: 24, 260: 14, 250: 8} {
		old := chain.Continuous.Base()
		old.Window = window
		old = chain.Continuous.Fill(old)
		old.Rules, old.VoteTicks = chain.ProgressRules, 0
		c := old
		c.Rules = chain.KnownRules
		if c.Validate() == nil {
			t.Errorf("with a window of %d, the seats need not vote", window)
		}
		c = c.WithVotes()
		if err := c.MayFollow(old); err != nil || c.VoteTicks != grace || (c.CloseBlocks == 1) != (window < 4000) {
			t.Errorf("a window of %d gives a grace of %d, close_blocks %d, and %v", window, c.VoteTicks, c.CloseBlocks, err)
		}
	}
	hourly := chain.Reference()
	hourly.Rules = chain.KnownRules
	if hourly.Voting() || hourly.WithVotes() != hourly || hourly.Validate() != nil {
		t.Error("an hourly chain has votes")
	}
}

func TestValidateRefusesABucketThatCouldRunDry(t *testing.T) {
	for _, c := range []struct {
		change func(*chain.Constants)
		want   string // It is empty if the constants are valid.
		unsafe bool
	}{
		{change: func(c *chain.Constants) { c.VoteTicks = 4 }},
		{change: func(c *chain.Constants) { c.VoteTicks = 37 }},
		{func(c *chain.Constants) { c.VoteTicks = 0 }, "at least 4", true},
		{func(c *chain.Constants) { c.VoteTicks = 3 }, "at least 4", true},
		{func(c *chain.Constants) { c.VoteTicks = 38 }, "window must be at least", true},
		{func(c *chain.Constants) { c.AbsenceBudget += 11 }, "twice vote_ticks, 301", true},
		{func(c *chain.Constants) { c.VoteTicks = 1 << 63 }, "less than window", false},
		{func(c *chain.Constants) { c.PipelineTicks = 0 }, "pipeline_ticks", false},
		{func(c *chain.Constants) { c.Rules = chain.ProgressRules }, "rules of 5", false},
		{func(c *chain.Constants) { c.Seats = chain.MaxVotingSeats + 1 }, "at most 400", false},
	} {
		constants := votingReference()
		c.change(&constants)
		err := constants.Validate()
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) || errors.Is(err, chain.ErrUnsafe) != c.unsafe {
			t.Errorf("wanted %q, and got %v", c.want, err)
		}
	}
}

func TestABlocksTalliesStayUnderAMebibyte(t *testing.T) {
	longest := chain.Tally{Vote: chain.Vote{Epochs: make([]chain.VotedEpoch, chain.MaxUnpaid)}, Signers: make([]chain.Signer, 1)}
	if size := chain.MaxVotingSeats * (chain.Entry{Move: longest}).Size(); size > 1<<20 {
		t.Fatalf("they can take %d bytes", size)
	}
}
