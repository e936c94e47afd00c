package ledger

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Ended is a draft whose block is complete. The ledger shows that block, and nothing else may use the ledger until Keep or Undo.
type Ended struct {
	Block *chain.Block
	draft *Draft
}

// End completes the block.
func (d *Draft) End() Ended { return Ended{d.endBlock(), d} }

// Keep leaves the ledger as Apply of the block would.
func (e Ended) Keep() { e.draft.keep() }

// Undo leaves the ledger as it was before the draft.
func (e Ended) Undo() { e.draft.rollBack() }

// Rehearse is Execute for a block that may yet have to be undone. After an error the ledger is as it was.
func (l *Ledger) Rehearse(h chain.Header, entries []chain.Entry) (Ended, error) {
	d, err := l.redraft(h, entries)
	if err != nil {
		return Ended{}, err
	}
	ours := d.End()
	if b := ours.Block; b.Header != h {
		ours.Undo()
		return Ended{}, fmt.Errorf("diverged: block %d is %s, but applying it gives block %d, %s", h.Height, h.Hash(), b.Height, b.Hash())
	}
	return ours, nil
}
