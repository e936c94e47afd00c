package ledger

// An epoch that drains cannot close until all before it are recorded, which takes over a window beside a holdout. Heavy traffic
// would use up its places in minutes, and then stop. So it holds places back for the blocks that it may still last; see docs/guard.md.

// holdPlaces ends the block at a height, after any record or close. It sets how many places no message of the next block may take.
func (l *Ledger) holdPlaces(height uint64) {
	c, open, closed := l.constants, l.open(), l.OpenEpoch()-1
	if l.heldPlaces = 0; !c.Rolling() || !l.drains() || l.RecordedEpoch() == closed {
		return
	}
	window := l.Played().Window
	tail := (window + 2) / 3 // for pages and uploads, and for a dispute that outlasts its window
	blocks := tail
	if oldest := l.ConfirmedEpoch() + 1; oldest <= closed && height >= l.epoch(oldest).ClosedAt+window/30 {
		blocks += left(window, l.sinceClose)
	}
	common := c.EpochMessages() - c.EpochBlocks*c.PlacesReserve()
	places := left(c.EpochMessages(), uint64(open.Messages)+(blocksAfter(c, open.OpenedAt, height+1)+1)*c.PlacesReserve())
	// The first term is an even share for each of those blocks. If earlier ones have eaten into that, the second shares out what is left.
	l.heldPlaces = min(common*blocks/(window+tail), places*(blocks-1)/blocks)
}

// Paced reports whether the places that a draining epoch holds back keep the next block from being full. No rule reads it.
func (l *Ledger) Paced() bool {
	return l.heldPlaces > 0 && l.RoomForTransfers() < l.constants.BlockMoves
}
