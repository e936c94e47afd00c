package chain

// These are the sums of the protocol's rule 25, from ProgressRules on.

// RepeatsPerPlace is how many repeated moves of a bond take one place of a seat's quota. A new bond
// in that place could cause as many claims and splits, so the repeats lengthen no bound.
func (c Constants) RepeatsPerPlace() uint64 { return 1 + 2*(c.PathMoves()-2) }

// PlacesOfRepeats is how many places so many repeated moves take.
func (c Constants) PlacesOfRepeats(repeats uint64) uint64 {
	return ceilDiv(repeats, c.RepeatsPerPlace())
}

// KeyQuota is how many places a seat may hold while it plays with a key other than its owner's, if so many
// were taken before that key was named. The key gets half of the rest, which leaves half for the next.
// If that is less than an honest key can need, it gets what it needs, up to half the quota.
func (c Constants) KeyQuota(inherited uint64) uint64 {
	need := uint64(1)
	if c.Pipelined() {
		need += c.PlacesOfRepeats(c.missedEpochs())
	}
	rest := c.ClaimQuota - min(inherited, c.ClaimQuota)
	return min(inherited+max(rest/2, min(need, c.ClaimQuota/2), 1), c.ClaimQuota)
}
