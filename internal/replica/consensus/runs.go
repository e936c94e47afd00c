package consensus

// StartOfRun is the lowest position with so many Outages.
func StartOfRun(outages uint64) Position { return Position{Term: outages << outageShift} }
