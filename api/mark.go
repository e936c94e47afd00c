package api

import (
	"strconv"
	"strings"
)

// Mark is how many zeros stand before the height and the index of a cursor that has no Stamp. They tell one run of blocks from
// the others, where a run lasts until a majority of the replicas is next down. Programs that read only HEIGHT or HEIGHT-INDEX
// take such a cursor, and hand it back as it is. journal/cursors.md says why nothing else will do.
type Mark struct{ beforeHeight, beforeIndex int }

// These have no common factor, so the first runs of two eras have one mark only if the eras differ by a multiple of their product.
const heightMarks, indexMarks = 64, 61

// Mark is that of the stretch's run. It is zero if the replica is too old to say which run that is.
func (s *Stretch) Mark() Mark {
	if s.Run == 0 {
		return Mark{}
	}
	m := Mark{beforeHeight: 1 + int((s.Era+s.Run-1)%heightMarks)}
	if s.Era > 0 {
		m.beforeIndex = 1 + int(s.Era%indexMarks)
	}
	return m
}

// Cursor names a position in the mark's run.
func (m Mark) Cursor(p Position) string {
	cursor := strings.Repeat("0", m.beforeHeight) + strconv.FormatUint(p.Height, 10)
	if p.Index == EndOfBlock && m.beforeIndex == 0 {
		return cursor
	}
	return cursor + "-" + strings.Repeat("0", m.beforeIndex) + strconv.FormatUint(p.Index, 10)
}

// MarkOf reads a well-formed cursor. The genesis is of every run, and has no mark.
func MarkOf(cursor string) Mark {
	if p, stamp, _ := ParseCursor(cursor); p.Height == 0 || stamp != (Stamp{}) {
		return Mark{}
	}
	zeros := func(number string) int { return max(len(number)-max(len(strings.TrimLeft(number, "0")), 1), 0) }
	height, index, _ := strings.Cut(cursor, "-")
	return Mark{zeros(height), zeros(index)}
}

// markAt is the mark of one of the page's blocks, or zero if the page does not say.
func (f *FeedResponse) markAt(height uint64) Mark {
	if height == 0 || len(f.Stretches) == 0 {
		return Mark{}
	}
	return StretchAt(f.Stretches, height).Mark()
}
