package archive

// An archive that would keep more than any replica has must settle for less, or it would
// count as a lost disk for ever. To forgo a block raises the floor above it, and so above all
// older ones. Three rules say when that is right.
//
// A block is forgone if some replica has pruned it, and every peer has answered without it. One that has stored it, and cannot read it, has not answered.
//
// A block that this archive has lost to damage was not pruned. It stays lacking, so that
// the older ones are still answered for, and the operator is told to supply it from a backup.
//
// What lies below a floor that has been settled so needs no second answer from every peer.
// After a restart the peers are asked again, since one may have been restored from a backup,
// but one that is down is not waited for.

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
	a.mu.Lock()
	for _, r := range gone.without(Range{floor, highest}) {
		a.forgone = a.forgone.with(r)
	}
	if len(a.forgone) > 0 {
		a.notes.settled.Store(a.forgone[len(a.forgone)-1].Last + 1)
	}
	a.mu.Unlock()
	a.noteSettled()
	return lacking.without(Range{1, floor - 1})
}

// floorAbovePruned is the height after the last of some lacking blocks that was pruned, and not lost. It is 1 if there is none.
func (a *Archive) floorAbovePruned(lacking heights, peersFloor uint64) uint64 {
	// What this replica has pruned counts as a peer's would, since after an outage no peer may be running that remembers it.
	own := max(a.notes.pruned.Load(), a.unnotedFloor.Load(), 1)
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

// floorOfFiles is how far the archive has pruned, by the look of its files, or 0 if they show no pruning. Pruning
// deletes whole files, the oldest first, after their keys have left the index, and never passes a snapshot.
func (a *Archive) floorOfFiles() uint64 {
	listed, err := a.blocks.files()
	if err != nil || len(listed) == 0 {
		return 0
	}
	first, covered := listed[0].First, a.index.current.Load().coverage()
	if first > a.oldestSnapshot() || len(covered) > 0 && covered[0].First < first {
		return 0
	}
	if _, err := a.blocks.read(first); err != nil {
		return 0 // The archive may have been fetching this file.
	}
	return first
}
