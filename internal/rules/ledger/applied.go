package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// appliedMoves remembers each applied user move for as long as any could live, which
// is what makes a retry safe. It holds the moves of at most MoveLifetime blocks.
//
// Moves are forgotten by the block, and not as they expire. Senders choose the
// expiries, and could have one block forget two million moves.
type appliedMoves = *window[chain.MoveID]

const idSize = len(chain.MoveID{})

func writeID(id chain.MoveID, w *wire.Writer) { w.B32(id) }
func readID(r *wire.Reader) chain.MoveID      { return r.B32() }

// AppliedAt is the height of the block that holds a user move. It is 0 if there is
// none, and also once MoveLifetime more blocks have passed, and the move has expired.
func (l *Ledger) AppliedAt(id chain.MoveID) uint64 { return l.applied.heightOf(id) }
