package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sort"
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

// Stamp tells a block from any other that has had its height. A hash would do
// that too, but these also show where two histories part. The genesis has the zero Stamp.
type Stamp struct {
	Time uint64 // That of its header, in Unix milliseconds.
	Era  uint64
	Past Past // An outage is written as a zero before the era, which any reader of numbers takes.
}

// Cursor names a position in the stamp's block.
func (s Stamp) Cursor(p Position) string {
	if s == (Stamp{}) {
		return p.Cursor()
	}
	return fmt.Sprintf("%d-%d-%d-%s%d", p.Height, p.Index, s.Time, strings.Repeat("0", int(s.Past)), s.Era)
}

// Place gives one of the page's events its two cursors. Programs know events by Cursor, so that is bare until the chain is restored.
func (f *FeedResponse) Place(e *Event, p Position, block Stamp) {
	e.Cursor, e.Resume = p.Cursor(), block.Cursor(p)
	if block.Era > 0 {
		e.Cursor = f.cursorAt(p, block)
	}
}

// EndAt gives a page that is read oldest first its two cursors, from one that names its history.
func (f *FeedResponse) EndAt(resume string) {
	f.Cursor, f.Resume = resume, resume
	if p, block, err := ParseCursor(resume); err == nil && block != (Stamp{}) {
		f.Cursor = f.cursorAt(p, block)
	}
}

// cursorAt is for programs that know nothing of Resume. They may read a height from it, so it has a
// Stamp only after a restore. Under a custom guest it never has, since they then read its index too.
func (f *FeedResponse) cursorAt(p Position, block Stamp) string {
	if mark := f.markAt(p.Height, block.Time); block.Era == 0 || f.CustomGuest && mark != (Mark{}) {
		return mark.Cursor(p)
	}
	return block.Cursor(p)
}

// ErrBadCursor is the error for a text that no feed of the chain can have given.
var ErrBadCursor = errors.New("cursor must come from this chain's feed, or be the height of one of its blocks")

// ParseCursor reads HEIGHT, HEIGHT-INDEX or HEIGHT-INDEX-TIME-ERA. The first two have the zero Stamp, and are bare unless they have a Mark.
func ParseCursor(cursor string) (Position, Stamp, error) {
	numbers := [4]uint64{1: EndOfBlock}
	parts := strings.SplitN(cursor, "-", len(numbers))
	for i, part := range parts {
		var err error
		if numbers[i], err = strconv.ParseUint(part, 10, 64); err != nil {
			return Position{}, Stamp{}, ErrBadCursor
		}
	}
	p := Position{numbers[0], numbers[1]}
	if len(parts) == 3 || p.Index > EndOfBlock || p.Height == 0 && len(parts) > 1 {
		return Position{}, Stamp{}, ErrBadCursor
	}
	if p.Index >= firstEnd {
		p.Index = EndOfBlock
	}
	stamp := Stamp{Time: numbers[2], Era: numbers[3]}
	if len(parts) == len(numbers) {
		stamp.Past = Past(min(len(parts[3])-len(strconv.FormatUint(stamp.Era, 10)), int(Past_PAST_OUTAGE)))
	}
	return p, stamp, nil
}

// StretchAt returns the one of some stretches that holds a height, or else the first. There must be one.
func StretchAt(stretches []*Stretch, height uint64) *Stretch {
	return stretches[max(sort.Search(len(stretches), func(i int) bool { return stretches[i].First > height })-1, 0)]
}

// Stamp is that of one of the stretch's blocks.
func (s *Stretch) Stamp(unixMillis uint64) Stamp {
	return Stamp{unixMillis, s.Era, min(max(s.Past, 0), Past_PAST_OUTAGE)}
}
