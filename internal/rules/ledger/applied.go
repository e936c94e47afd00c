package ledger

import "github.com/kestrel-bridge/kestrel/chain"

// appliedMoves remembers each applied user move for as long as any could live, which
// is what makes a retry safe. It holds the moves of at most MoveLifetime blocks.
//
// Moves are forgotten by the block, and not as they expire. Senders choose the
// expiries, and could have one block forget two million moves.
type appliedMoves struct {
	heights map[chain.MoveID]uint64
	// blocks has the moves of each block that holds any. Only the draft's list ever changes.
	blocks map[uint64][]chain.MoveID
}

func newAppliedMoves() appliedMoves {
	return appliedMoves{map[chain.MoveID]uint64{}, map[uint64][]chain.MoveID{}}
}

func (a appliedMoves) add(id chain.MoveID, height uint64) {
	a.heights[id] = height
	a.blocks[height] = append(a.blocks[height], id)
}

// forget removes the moves of one block.
func (a appliedMoves) forget(height uint64) {
	for _, id := range a.blocks[height] {
		delete(a.heights, id)
	}
	delete(a.blocks, height)
}

// AppliedAt is the height of the block that holds a user move. It is 0 if there is
// none, and also once MoveLifetime more blocks have passed, and the move has expired.
func (l *Ledger) AppliedAt(id chain.MoveID) uint64 { return l.applied.heights[id] }
