package archive

// An archive may want blocks that no replica has any more, as when it is refilled from peers that keep less. Those are its gaps.
// It reports them, and does not say why it lacks them: a file that was lost can look just like one that was never held.
// It keeps and serves the blocks below a gap, but can vouch for no absence there. Three rules say when it stops looking for a block.
//
// Some replica must have said that it let go of the block, and every peer must have answered without it. One that has stored it, and cannot read it, has not answered.
//
// A block that this archive knows to be damaged on its own disk stays lacking, since the disk may recover.
//
// What lies below a gap that every peer has confirmed needs no second answer from them all.
// After a restart the peers are asked again, since one may have been restored from a backup,
// but one that is down is not waited for.

// Gaps lists the blocks that the archive would keep, but that no replica could supply. They are asked for again at the next start.
func (a *Archive) Gaps() []Range {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.gaps.without(Range{1, a.KeptFrom() - 1})
}

// Excuse says that the ledger as a whole has let go of the blocks before a height. If all the gaps lie there, they count as pruned from now on.
func (a *Archive) Excuse(before uint64) {
	if floor := a.Floor(); floor <= before && a.excused.Swap(floor) < floor {
		a.poke()
	}
}

// Begins is where the archive's history starts. A gap that comes first, or that was pruned on purpose, lies before that, whatever
// older blocks have come back. Any other gap is a loss within the history, and only then is this below the floor.
func (a *Archive) Begins() uint64 {
	first := a.KeptFrom()
	for _, gap := range a.Gaps() {
		if gap.First <= first || gap.Last < a.notes.pruned.Load() {
			first = max(first, gap.Last+1)
		}
	}
	return first
}

// AboveLost is the height after the last block of a range that it lacks, and that every peer was asked for in vain. It is the range's first if there is none.
func (a *Archive) AboveLost(r Range) uint64 {
	lacking := a.Lacking(r)
	a.mu.Lock()
	defer a.mu.Unlock()
	above := r.First
	for _, missing := range lacking {
		for _, asked := range a.unsupplied {
			if last := min(missing.Last, asked.Last); last >= max(missing.First, asked.First) {
				above = max(above, last+1)
			}
		}
	}
	return above
}

// hearing is what came of asking every peer for some blocks.
type hearing struct {
	floor   uint64 // the highest that a peer named
	peers   int
	failing map[int]bool // the peers that failed to answer
}

func (h hearing) ofAll() bool { return len(h.failing) == 0 }

// ofMajority counts this replica too.
func (h hearing) ofMajority() bool { return 2*len(h.failing) <= h.peers }

// forgo stops looking for those blocks that the rules allow, of some that no peer has
// supplied, and returns the rest. No replica prunes a block that the ledger still needs.
func (a *Archive) forgo(lacking heights, heard hearing) heights {
	floor := a.Floor()
	if settled := a.notes.settled.Load(); settled > 1 && heard.ofMajority() && lacking.covers(only(settled-1)) {
		floor = max(floor, settled)
	}
	gone := lacking
	if heard.ofAll() {
		floor = max(floor, a.floorAbovePruned(lacking, heard.floor))
	} else {
		gone = a.wanted() // A peer that hangs would otherwise hold up each stretch of them in turn.
	}
	gone = gone.without(Range{floor, highest})
	a.mu.Lock()
	if heard.ofAll() {
		for _, r := range lacking {
			a.unsupplied = a.unsupplied.with(r)
		}
	}
	rest := lacking.without(Range{1, floor - 1})
	for _, r := range a.unplaced { // The record of runs may yet tie these to the chain.
		if lacking.has(r.Last) {
			rest = rest.with(r)
		}
		gone = gone.without(r)
	}
	for _, r := range gone {
		a.gaps = a.gaps.with(r)
	}
	if len(a.gaps) > 0 {
		a.notes.settled.Store(a.gaps[len(a.gaps)-1].Last + 1)
	}
	a.mu.Unlock()
	a.noteSettled()
	if len(gone) > 0 {
		a.complain("no replica could supply some blocks that this one would keep; restore them from a backup, or set keep_from",
			"first", gone[0].First, "last", gone[len(gone)-1].Last)
	}
	return rest
}

// floorAbovePruned is the height after the last of some lacking blocks that some replica has let go of, and that is not known to be damaged here. It is 1 if there is none.
func (a *Archive) floorAbovePruned(lacking heights, peersFloor uint64) uint64 {
	// What this replica has pruned counts as a peer's would, since after an outage no peer may be running that remembers it.
	own := max(a.notes.pruned.Load(), 1)
	pruned := lacking.without(Range{max(own, peersFloor), highest})
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, lost := range a.doubted {
		pruned = pruned.without(Range{max(lost.First, own), lost.Last})
	}
	if len(pruned) == 0 {
		return 1
	}
	return pruned[len(pruned)-1].Last + 1
}
