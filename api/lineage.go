package api

import (
	"fmt"
	"sort"
	"strings"
)

// A restore undoes the ledger's last blocks, and others take their heights. Only one history grows at a time, so every
// lost block was made while the surviving history stood still. It is therefore enough to keep, for good, the heights
// and the times between which that history was running. journal/naming-a-history.md has the other designs.

// Run is a row of blocks that were made with no outage between them.
type Run struct {
	First, Last  uint64 // These are heights.
	Began, Ended uint64 // These are the times of those two blocks, in Unix milliseconds.
	Era          uint64
	Outages      uint64 // It is 0 until a majority of the replicas is first down, and rises each time that one is.
}

// The low OutageBits of a run's Outages count within its era, and the rest are that era.
const (
	OutageBits = 14
	// FoundByWitnesses is where that count starts in an era that the witnesses called for. In one that the replicas were told of it starts at 0.
	FoundByWitnesses = 1 << (OutageBits - 1)
)

// Lineage is the runs of one history, oldest first, with no height left out between them. It begins at block 1, unless
// the blocks before were pruned by a release that kept no such record.
type Lineage []Run

// BlockName is what a cursor, a receipt or a stored file says of a block.
type BlockName struct {
	Height   uint64
	BlockTag        // It is zero for a bare height.
	Began    uint64 // This is the time at which the block's run began, or 0 if that was not said.
}

// Standing says whether a history has a block.
type Standing int

// The standings. Whoever is told Unknown must neither go on from the block, nor take it for lost.
const (
	Unknown Standing = iota
	Stands
	Lost
)

// Has says whether a block is of this history. Everything that asks that question, from a feed to a receipt, asks it here.
func (l Lineage) Has(b BlockName) Standing {
	switch {
	case b.Height == 0:
		return Stands
	case len(l) == 0:
		return Unknown
	case b.BlockTag == BlockTag{} && b.Height <= l.Unbroken():
		return Stands
	case b.BlockTag == BlockTag{}:
		return Unknown
	}
	switch r := l.RunAt(b.Height); {
	case b.Height < r.First && b.Time < r.Began && r.Outages > 0:
		return Unknown
	case b.Height < r.First && b.Time < r.Began && b.Era == 0:
		return Stands
	case b.Height < r.First || b.Height > r.Last || b.Time < r.Began || b.Time > r.Ended || b.Era != r.Era:
		return Lost
	case b.Began != 0 && b.Began != r.Began && (r.First == 1 || r != l[0]): // A record that begins late lacks its first run's start.
		return Lost
	}
	return Stands
}

// Unbroken is the last height before the first outage, or 0 if that is not known. No restore can have replaced a block up to there.
func (l Lineage) Unbroken() uint64 {
	if len(l) == 0 || l[0].Outages > 0 {
		return 0
	}
	return l[0].Last
}

// RunAt returns the run that holds a height, or else the nearest. There must be one.
func (l Lineage) RunAt(height uint64) Run {
	return l[max(sort.Search(len(l), func(i int) bool { return l[i].First > height })-1, 0)]
}

// runFormat is a run in a receipt, which states its era elsewhere.
const runFormat = "%d-%d-%d-%d-%d"

// String writes FIRST-LAST-BEGAN-ENDED-OUTAGES for each run, with spaces between. It leaves out the eras.
func (l Lineage) String() string {
	var runs []string
	for _, r := range l {
		runs = append(runs, fmt.Sprintf(runFormat, r.First, r.Last, r.Began, r.Ended, r.Outages))
	}
	return strings.Join(runs, " ")
}

// ParseLineage is the inverse of String.
func ParseLineage(text string) (l Lineage, _ error) {
	for field := range strings.FieldsSeq(text) {
		var r Run
		if _, err := fmt.Sscanf(field, runFormat, &r.First, &r.Last, &r.Began, &r.Ended, &r.Outages); err != nil {
			return nil, fmt.Errorf("%q is not a run of blocks: %w", field, err)
		}
		l = append(l, r)
	}
	return l, nil
}
