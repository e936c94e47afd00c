package chain

import (
	"cmp"
	"errors"
	"fmt"
)

// Voting reports whether epochs are settled by the seats' votes, in place of rolls and agreements. See docs/votes.md.
// An hourly chain confirms by its window alone, in every edition.
func (c Constants) Voting() bool { return c.Has(Votes) && c.Continuous() }

// usualGrace keeps tokens in the bucket of a seat that is up to 80 s behind, at the reference constants. See journal/votes.md.
const usualGrace = 30

// WithVotes gives the usual constants of votes to a chain that has just become Voting, and leaves any other alone.
// Epochs close in every block, and states are recorded as many blocks apart as before. Unless a grace has been named,
// it is 30 ticks, or the longest that the window allows. What is out of range is left for Validate to refuse.
func (c Constants) WithVotes() Constants {
	if !c.Voting() || c.hourly().Validate() != nil {
		return c
	}
	recordBlocks := c.RecordEpochs * c.CloseBlocks
	c.CloseBlocks = ceilDiv(c.Window, maxRecordEpochs-MaxUnpaid) // This is 1, unless the window is hours long.
	c.PipelineTicks = cmp.Or(c.PipelineTicks, c.usualPipelineTicks())
	c.RecordEpochs = max(c.leastRecordEpochs(), min(recordBlocks/c.CloseBlocks, maxRecordEpochs))
	if c.VoteTicks == 0 {
		c.VoteTicks = max(usualGrace, 2*c.TicksPerMove)
		for c.VoteTicks > 2*c.TicksPerMove && !c.bucketCoversBudgets() {
			c.VoteTicks--
		}
	}
	return c
}

// WaitBucket is the token bucket that limits how long users wait for one seat's votes. A token is one tick of waiting.
// Levels are counted in units, and as what has been spent, so that 0 is a full bucket.
type WaitBucket struct {
	Token    uint64 // A late tick spends so many units.
	Refill   uint64 // Any other tick gives back so many.
	Capacity uint64 // in units

	Grace      uint64 // A vote is owed so many ticks after its epoch's close.
	ShortGrace uint64 // This is the grace while fewer than Grace tokens are left.
	// Cover is the most tokens that a seat within its budgets ever lacks.
	Cover uint64
}

// NewWaitBucket sizes a bucket for a seat that is late for at most allowance ticks in each span.
func NewWaitBucket(tokens, allowance, span, grace, ticksPerMove uint64) WaitBucket {
	token := span - allowance
	return WaitBucket{
		Token: token, Refill: allowance, Capacity: tokens * token,
		// A vote may have to wait for one of its seat's that has just set out.
		Grace: grace, ShortGrace: 2 * ticksPerMove,
		// Lateness can outlast the span that caused it, by as long as two votes take.
		Cover: allowance + 2*ticksPerMove,
	}
}

// MostLate is how many ticks a seat can be late for, if it loses at most so many.
//
// Its first vote after a loss is covered by the grace. But while it is late, another epoch closes in each period,
// and a vote on that takes ticksPerMove more ticks that are not lost. proofs/votes checks this formula.
func MostLate(lost, ticksPerMove, period uint64) uint64 {
	return lost + ticksPerMove*ceilDiv(lost, period-ticksPerMove)
}

// WaitBucket is zero unless the constants are Voting.
func (c Constants) WaitBucket() WaitBucket {
	if !c.Voting() {
		return WaitBucket{}
	}
	lost := c.CensorshipBudget + c.AbsenceBudget
	stall := lost + c.PathMoves()*c.TicksPerMove
	allowance := max(stall, MostLate(lost, c.TicksPerMove, max(c.VoteTicks, c.PipelineTicks)))
	span := c.pipelineBounds(Bounds{StallTicks: stall, SendTicks: 2 * c.TicksPerMove}).BudgetTicks
	return NewWaitBucket(c.Window-c.VoteTicks, allowance, span, c.VoteTicks, c.TicksPerMove)
}

// Tokens counts the whole tokens that are left. A bucket with none is empty.
func (b WaitBucket) Tokens(spent uint64) uint64 { return (b.Capacity - spent) / b.Token }

// GraceAt is the grace of a seat that has spent so much.
func (b WaitBucket) GraceAt(spent uint64) uint64 {
	if b.Tokens(spent) < b.Grace {
		return b.ShortGrace
	}
	return b.Grace
}

// AfterTick is what a seat has spent after a tick. A counted tick is one at whose start some closed epoch was unpaid.
// A spared tick is one during a dispute or just after it, when liars can keep an honest seat too busy to vote.
func (b WaitBucket) AfterTick(spent uint64, late, counted, spared bool) uint64 {
	switch {
	case !late, spared && b.Tokens(spent) > 0:
		return spent - min(spent, b.Refill)
	case counted:
		return min(spent+b.Token, b.Capacity)
	}
	return spent
}

// SafeTokens is the fewest with which a seat can lose its budgets, and still keep its whole grace.
func (b WaitBucket) SafeTokens() uint64 { return b.Cover + b.Grace }

// HasSpare reports whether a seat that has been late for so many ticks in a row can afford to hold its votes back.
// A vote that has been held back until now takes a few ticks more. A dispute takes no tokens, but it forgives no long silence.
func (b WaitBucket) HasSpare(spent, silent uint64) bool {
	full := b.Tokens(0)
	return min(b.Tokens(spent), full-min(full, silent)) >= b.SafeTokens()+b.ShortGrace
}

// SafeOwedBlocks is for how long a seat can owe a vote, and still lose both budgets before a game could pass it over.
func (c Constants) SafeOwedBlocks() uint64 { return c.Window - c.CensorshipBudget - c.AbsenceBudget }

// MaxVotingSeats keeps a block's tallies under 1 MiB, even if each seat has votes of its own on every pending epoch.
const MaxVotingSeats = 400

func (c Constants) bucketCoversBudgets() bool {
	return c.VoteTicks < c.Window && c.Window-c.VoteTicks >= c.WaitBucket().SafeTokens()
}

// checkVotes refuses constants under which a seat within its budgets could run dry. The others have been checked.
func (c Constants) checkVotes() error {
	switch least := 2 * c.TicksPerMove; {
	case !c.Voting() && c.VoteTicks > 0:
		return fmt.Errorf("vote_ticks needs a continuous chain, and rules of %d or more", firstEdition[Votes])
	case !c.Voting():
		return nil
	case !c.Pipelined():
		return errors.New("pipeline_ticks is 0, and a chain whose seats vote needs it")
	case c.Seats > MaxVotingSeats:
		return fmt.Errorf("seats is %d; on a chain whose seats vote, set it to at most %d", c.Seats, MaxVotingSeats)
	case c.VoteTicks < least:
		return fmt.Errorf("%w: vote_ticks is %d, and must be at least %d, the ticks that an honest vote may take", ErrUnsafe, c.VoteTicks, least)
	case c.VoteTicks >= c.Window:
		return fmt.Errorf("vote_ticks is %d; set it to less than window, %d", c.VoteTicks, c.Window)
	case !c.bucketCoversBudgets():
		cover := c.WaitBucket().Cover
		return fmt.Errorf("%w: a seat within its budgets may need %d ticks of waiting, so window must be at least that and twice vote_ticks, %d",
			ErrUnsafe, cover, cover+2*c.VoteTicks)
	}
	return nil
}
