package hearing

// A replica of an older release stops at a block with a hold. So each report says whether its replica knows holds.

// Release is what it says.
type Release uint8

const (
	oldRelease     Release = iota
	newAndStarting         // It may need the old ones to open its gate.
	newAndRunning
)

func (h *Hearer) ownRelease() Release {
	if h.starting {
		return newAndStarting
	}
	return newAndRunning
}

// Upgrade is how far the replicas have come.
type Upgrade uint8

// The leader's answers.
const (
	UpgradeUnknown Upgrade = iota // No majority has reported in this term, and earlier reports may be from before an upgrade.
	MostAreOld                    // A hold would leave no majority running.
	OldAreNeeded                  // Most may know holds, but so many of those are silent that a hold would stop the ledger.
	MostKnowHolds
)

// Upgrade is for the leader. Only reports show that most are old, and never a silence, since a missing hold can cost money.
func (h *Hearer) Upgrade() Upgrade {
	var old, starting, running int // The last are those that still report.
	for i := range h.signers {
		switch s := &h.signers[i]; {
		case s.holder.Place == 0:
		case s.report.Release == oldRelease:
			old++
		case s.report.Release == newAndStarting:
			starting++
		case h.now-s.reportedAt <= h.Timing.Patience:
			running++
		}
	}
	switch all := len(h.signers); {
	case running > all/2:
		return MostKnowHolds
	case !h.lead.answered:
		return UpgradeUnknown
	case old > 0 && all-old-starting <= all/2:
		return MostAreOld
	case old > 0:
		return OldAreNeeded
	}
	return MostKnowHolds
}
