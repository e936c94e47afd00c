package archive

import (
	"errors"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// No hash leads across a gap. Below one, a block is tied to the chain by the record of runs, which package lineage keeps.

var errLost = errors.New("the record of runs shows that a restore has undone the block")

type record struct {
	runs  api.Lineage
	whole bool // No replica is expected to have one that reaches further back.
}

// placing is what the record says of a block.
type placing int

const (
	noRecord placing = iota // Nobody keeps one for this archive.
	notYet                  // It does not reach the block, and is still growing.
	beyond                  // It will never reach the block.
	stands
	lost
)

// SetRuns gives the archive the record of runs, as the ledger's newest blocks have confirmed it. That may be empty at first.
// From the first call on, a block to which no hash leads is taken only if the record has it.
func (a *Archive) SetRuns(runs api.Lineage, whole bool) { a.record.Store(&record{runs, whole}) }

func (a *Archive) place(h chain.Header, at LogPosition) placing {
	r := a.record.Load()
	if r == nil {
		return noRecord
	}
	// A record that has not passed the anchor may be of the history that the archive has left.
	if len(r.runs) == 0 || r.runs[len(r.runs)-1].Last < max(h.Height, a.notes.anchor().height+1) {
		return notYet
	}
	switch standing := r.runs.Has(api.BlockName{Height: h.Height, BlockTag: api.BlockTag{Time: uint64(h.Time), Era: at.Era()}}); {
	case standing == api.Stands:
		return stands
	case standing == api.Lost:
		return lost
	case r.whole:
		return beyond
	}
	return notYet
}

// tiedByRuns decides on a block to which no hash leads. Without a record, it believes only those above a height.
func (a *Archive) tiedByRuns(h chain.Header, at LogPosition, doubtedUpTo uint64) bool {
	placed := a.place(h, at)
	if placed == notYet {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.unplaced = a.unplaced.with(only(h.Height))
	}
	return placed == stands || placed == noRecord && h.Height > doubtedUpTo
}

// retryUnplaced forgets which blocks of a range have been waiting for the record.
func (a *Archive) retryUnplaced(r Range) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unplaced = a.unplaced.without(r)
}
