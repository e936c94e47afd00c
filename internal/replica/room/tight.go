package room

import "math"

// usable is the room that the archive may take in all: what it holds, and what is free beside the reserve.
// So it leaves out what the file system keeps for itself, and whatever else is stored on the disk.
func (g *Guard) usable(m *measure) float64 { return max(m.held+g.spare(m), 0) }

func (g *Guard) spare(m *measure) float64 { return float64(m.AvailBytes) - g.reserve(m, short) }

// tightBelow is the spare room below which a disk is tight. A disk that is too small to keep ForRations keeps half
// of itself, so that it is not slow while it is nearly empty. But a few full blocks could use up less than the working room.
//
// A larger disk first gives users as much as Needed. It keeps what it has beyond that, until all the longest games fit.
func (g *Guard) tightBelow(m *measure) float64 {
	forAllGames := min(g.needs().Needed, g.usable(m)-g.needs().Needed)
	return max(forAllGames, min(g.needs().ForRations, max(g.usable(m)/2, workingRoom)))
}

// ownTightness is short if users must be rationed for this disk to last.
func (g *Guard) ownTightness() state {
	s, m := g.ownState(), g.own.Load()
	switch {
	case s == silent:
		return silent
	case g.needs().ForRations > 0 && !m.inMemory && g.spare(m) < g.tightBelow(m):
		return short
	}
	return roomy
}

// warnIfTooSmall reports whether it did.
func (g *Guard) warnIfTooSmall(m *measure) bool {
	if m.TotalBytes == 0 || g.usable(m) >= g.needs().Needed {
		return false
	}
	g.Log.Warn("disputes and users could fill this disk within the retention", "usable_gb", math.Floor(g.usable(m)/1e9), "needed_gb", math.Ceil(g.needs().Needed/1e9))
	return true
}
