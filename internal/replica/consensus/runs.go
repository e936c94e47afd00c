package consensus

// AfterOutage reports whether a majority has been down since the position's era began.
func (p Position) AfterOutage() bool { return p.Outages() != p.Era()<<(eraShift-outageShift) }

// StartOfRun is the lowest position with so many Outages.
func StartOfRun(outages uint64) Position { return Position{Term: outages << outageShift} }
