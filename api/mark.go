package api

import (
	"strconv"
	"strings"
)

// Mark is how many zeros stand before the height and the index of a cursor that has no Stamp. They tell one run of blocks from
// the others, where a run lasts until a majority of the replicas is next down. Programs that read only HEIGHT or HEIGHT-INDEX
// take such a cursor, and hand it back as it is. journal/cursors.md says why nothing else will do.
type Mark struct {
	beforeHeight, beforeIndex int
	// end, if it is not zero, is the index that stands for EndOfBlock. It holds the block's time, modulo about twelve days.
	end uint64
}

// firstEnd is the lowest index that means EndOfBlock. No adjustment's is so high.
const firstEnd = 3 << 30

// mostPadding is how many zeros a height has at most, if a user has padded it to the width of any uint64.
const mostPadding = 19

// These have no common factor, so the first runs of two eras have one mark only if the eras differ by a multiple of their product.
const heightMarks, indexMarks = 64, 61

// After an outage, a lost run can have the number of the one that replaces it. Their blocks' times then tell them apart, but once in so many.
const timeMarks = 61

// runMarks is how many runs in a row share no mark, whatever their times.
const runMarks = 2

// Mark is that of one of the stretch's blocks. It is zero if the replica is too old to say which run that is.
func (s *Stretch) Mark(unixMillis uint64) Mark {
	if s.Run == 0 {
		return Mark{}
	}
	m := Mark{beforeHeight: 1 + int(s.Era%heightMarks)}
	if s.Past != Past_PAST_UNBROKEN {
		ofFirstRun := m.beforeHeight
		if m.beforeHeight = mostPadding + 1 + int(s.Run%runMarks+runMarks*(unixMillis%timeMarks)); m.beforeHeight >= ofFirstRun {
			m.beforeHeight++
		}
	}
	if s.Era > 0 {
		m.beforeIndex = 1 + int(s.Era%indexMarks)
		if s.Past != Past_PAST_UNBROKEN {
			m.end = firstEnd + unixMillis%(EndOfBlock-firstEnd)
		}
	}
	return m
}

// Fits reports whether a cursor's mark is that of a block. One from within a block has only the zeros.
func (m Mark) Fits(block Mark) bool { return m == block || m == block.zeros() }

func (m Mark) zeros() Mark { return Mark{beforeHeight: m.beforeHeight, beforeIndex: m.beforeIndex} }

// MayHave reports whether a block of the stretch's run, made at any time, can have a mark.
func (s *Stretch) MayHave(m Mark) bool {
	for unixMillis := range uint64(timeMarks) {
		if s.Mark(unixMillis).zeros() == m.zeros() {
			return true
		}
	}
	return false
}

// Cursor names a position in the mark's run.
func (m Mark) Cursor(p Position) string {
	cursor := strings.Repeat("0", m.beforeHeight) + strconv.FormatUint(p.Height, 10)
	if p.Index == EndOfBlock && m.beforeIndex == 0 {
		return cursor
	}
	if p.Index == EndOfBlock && m.end != 0 {
		p.Index = m.end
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
	m := Mark{beforeHeight: zeros(height), beforeIndex: zeros(index)}
	if m.beforeIndex == 0 && m.beforeHeight > 1 && m.beforeHeight <= mostPadding {
		return Mark{} // No run has these.
	}
	if end, _ := strconv.ParseUint(index, 10, 64); end >= firstEnd && end < EndOfBlock && m.beforeIndex > 0 {
		m.end = end
	}
	return m
}

// markAt is the mark of one of the page's blocks, or zero if the page does not say.
func (f *FeedResponse) markAt(height, unixMillis uint64) Mark {
	if height == 0 || len(f.Stretches) == 0 {
		return Mark{}
	}
	return StretchAt(f.Stretches, height).Mark(unixMillis)
}
