package ledger

import "github.com/kestrel-bridge/kestrel/chain"

// appliedMoves remembers each applied user move until it expires, which is
// what makes a retry safe. It holds at most BlockMoves x MoveLifetime ids.
type appliedMoves struct {
	heights  map[chain.MoveID]uint64
	byExpiry map[uint64][]chain.MoveID
}

func newAppliedMoves() appliedMoves {
	return appliedMoves{map[chain.MoveID]uint64{}, map[uint64][]chain.MoveID{}}
}

func (a appliedMoves) add(id chain.MoveID, height, expiry uint64) {
	a.heights[id] = height
	a.byExpiry[expiry] = append(a.byExpiry[expiry], id)
}

// removeLast undoes the last add with this expiry.
func (a appliedMoves) removeLast(expiry uint64) {
	ids := a.byExpiry[expiry]
	last := len(ids) - 1
	delete(a.heights, ids[last])
	if last == 0 {
		delete(a.byExpiry, expiry)
	} else {
		a.byExpiry[expiry] = ids[:last]
	}
}

// expire forgets the moves that no block after this height can take.
func (a appliedMoves) expire(height uint64) {
	for _, id := range a.byExpiry[height] {
		delete(a.heights, id)
	}
	delete(a.byExpiry, height)
}

// AppliedAt is the height of the block that holds a user move, or 0 if there
// is none or the move has since expired.
func (l *Ledger) AppliedAt(id chain.MoveID) uint64 { return l.applied.heights[id] }
