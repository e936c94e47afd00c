package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

const (
	// FirstAdjustment is the index of a block's first adjustment. It lies after all the events that the ledger numbers.
	FirstAdjustment = 1 << 31
	// EndOfBlock is the index that lies after all of a block's events.
	EndOfBlock = math.MaxUint32
)

// Position is the place in a feed that a cursor names.
type Position struct{ Height, Index uint64 }

// PositionOf reads a cursor that a feed has given or accepted. One that is malformed counts as the end of block 0.
func PositionOf(cursor string) Position {
	p, _, err := ParseCursor(cursor)
	if err != nil {
		return Position{Index: EndOfBlock}
	}
	return p
}

// Cursor is the bare cursor of a position, which names no history.
func (p Position) Cursor() string {
	if p.Index == EndOfBlock {
		return fmt.Sprint(p.Height)
	}
	return fmt.Sprintf("%d-%d", p.Height, p.Index)
}

// Compare orders positions, oldest first.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Height, q.Height), cmp.Compare(p.Index, q.Index))
}

// Position is the event's place in its feed.
func (e *Event) Position() Position { return PositionOf(e.Cursor) }

// BlockTag tells a block from any other that has had its height. The genesis has the zero BlockTag.
type BlockTag struct {
	Time uint64 // That of its header, in Unix milliseconds.
	Era  uint64
}

// Cursor names a position in the block tag's block.
func (s BlockTag) Cursor(p Position) string {
	if s == (BlockTag{}) {
		return p.Cursor()
	}
	return fmt.Sprintf("%d-%d-%d-%d", p.Height, p.Index, s.Time, s.Era)
}

// Place gives an event its cursor, in both of the fields that hold it.
func (e *Event) Place(p Position, block BlockTag) {
	e.Cursor = block.Cursor(p)
	e.Resume = e.Cursor
}

// EndAt does the same for a page that is read oldest first.
func (f *FeedResponse) EndAt(cursor string) { f.Cursor, f.Resume = cursor, cursor }

// EraAt is the era of one of the page's blocks.
func (f *FeedResponse) EraAt(height uint64) (era uint64) {
	for i, s := range f.Stretches {
		if i == 0 || s.First <= height {
			era = s.Era
		}
	}
	return era
}

// ErrBadCursor is the error for a text that no feed of the chain can have given.
var ErrBadCursor = errors.New("cursor must come from this chain's feed, or be the height of one of its blocks")

// ParseCursor reads HEIGHT, HEIGHT-INDEX or HEIGHT-INDEX-TIME-ERA. The first two have the zero BlockTag, and are called bare.
func ParseCursor(cursor string) (Position, BlockTag, error) {
	numbers := [4]uint64{1: EndOfBlock}
	parts := strings.SplitN(cursor, "-", len(numbers))
	for i, part := range parts {
		var err error
		if numbers[i], err = strconv.ParseUint(part, 10, 64); err != nil {
			return Position{}, BlockTag{}, ErrBadCursor
		}
	}
	p := Position{numbers[0], numbers[1]}
	if len(parts) == 3 || p.Index > EndOfBlock || p.Height == 0 && len(parts) > 1 {
		return Position{}, BlockTag{}, ErrBadCursor
	}
	return p, BlockTag{Time: numbers[2], Era: numbers[3]}, nil
}
