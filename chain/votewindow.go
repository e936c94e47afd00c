package chain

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
