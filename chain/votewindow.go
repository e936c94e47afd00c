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

// GraceIsShort reports whether the chain has votes, and less than the usual grace for them.
// A seat that is slower than its grace runs dry, and so earns no stipend, and lapses in the end.
func (c Constants) GraceIsShort() bool { return c.Voting() && c.VoteTicks < usualGrace }

// WithUsualGrace raises a short grace, and lengthens the window by the least that leaves room for that and for a brake.
// The constants must be valid.
func (c Constants) WithUsualGrace() Constants {
	if !c.GraceIsShort() {
		return c
	}
	c.VoteTicks = usualGrace
	for c.Window <= usualGrace || !c.WaitBucket().HasSpare(0, 0) {
		c.Window++
	}
	return c.FitWindow()
}
