package chain

import "sync/atomic"

// WithWindowForVotes is WithVotes for a chain that is already running. If the budgets leave its window no room
// for a grace, it first lengthens that as little as it can, so that one amendment is enough to bring votes.
func (c Constants) WithWindowForVotes() Constants {
	for longer := c; c.Voting() && longer.Window < 2*c.Window; longer.Window++ {
		fitted := longer.FitWindow().WithVotes()
		if fitted.VoteTicks > 0 && fitted.Pipelined() && fitted.bucketCoversBudgets() {
			return fitted
		}
	}
	return c.WithVotes()
}

// lastFit is the last question that rememberedForVotes has answered. One is enough, since a chain gets votes only once.
var lastFit atomic.Pointer[voteFit]

type voteFit struct{ before, after Constants }

// rememberedForVotes is WithWindowForVotes, whose search can take milliseconds.
// The ledger asks for each top-up that it refuses, and anyone can send those for nothing.
func (c Constants) rememberedForVotes() Constants {
	fit := lastFit.Load()
	if fit == nil || fit.before != c {
		fit = &voteFit{c, c.WithWindowForVotes()}
		lastFit.Store(fit)
	}
	return fit.after
}
