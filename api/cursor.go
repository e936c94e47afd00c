package api

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// EndOfBlock is the index of a cursor that is only a height.
const EndOfBlock = math.MaxUint32

// Position is the place in a feed that a cursor names.
type Position struct{ Height, Index uint64 }

// PositionOf reads a cursor that a feed has given or accepted. A part that is not a number counts as 0.
func PositionOf(cursor string) Position {
	height, index, ofEvent := strings.Cut(cursor, "-")
	p := Position{Index: EndOfBlock}
	p.Height, _ = strconv.ParseUint(height, 10, 64)
	if ofEvent {
		p.Index, _ = strconv.ParseUint(index, 10, 32)
	}
	return p
}

// Cursor is the inverse of PositionOf.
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
