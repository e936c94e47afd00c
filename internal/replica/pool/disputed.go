package pool

import "github.com/kestrel-bridge/kestrel/internal/rules/ledger"

// disputedSlots is how many slots a block has beside its lane during a large dispute. The bound on the wait allows a commit
// chain.CommitShare of a block's time, and many more moves take longer. Liars with few claims cannot use up that
// bound even so, and must not be able to slow an exodus. See journal/bugs/bug-1383-full-blocks-outlast-the-commit.md.
const disputedSlots = 8192

// slotsWithheld is how many of the next block's slots stay empty.
func slotsWithheld(l *ledger.Ledger) int {
	c := l.Constants()
	if c.BlockMoves <= c.LaneMoves+disputedSlots || l.RivalClaims() <= c.Seats*c.ClaimQuota/8 {
		return 0
	}
	return int(c.BlockMoves - c.LaneMoves - disputedSlots)
}

// room is how many more slots users may have.
func (f *filling[T]) room() int { return max(f.draft.Room()-f.withheld, 0) }
