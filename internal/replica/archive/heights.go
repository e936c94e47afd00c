package archive

import (
	"math"
	"slices"
)

// highest is above every height, and leaves room to add one.
const highest = math.MaxUint64 - 1

// Range is the heights from First to Last. It is empty if Last is the lower.
type Range struct{ First, Last uint64 }

func only(height uint64) Range { return Range{height, height} }

func (r Range) empty() bool { return r.Last < r.First }

// top is the last n heights of the range, or all of it.
func (r Range) top(n uint64) Range { return Range{max(r.First, r.Last+1-min(n, r.Last)), r.Last} }

// heights is a set of heights, as ranges in rising order that neither touch
// nor are empty. A set is never changed, so it may be shared.
type heights []Range

func (s heights) with(r Range) heights {
	if r.empty() {
		return s
	}
	var below, above heights
	for _, old := range s {
		switch {
		case old.Last+1 < r.First:
			below = append(below, old)
		case r.Last+1 < old.First:
			above = append(above, old)
		default:
			r = Range{min(r.First, old.First), max(r.Last, old.Last)}
		}
	}
	return append(append(below, r), above...)
}

func (s heights) without(r Range) (rest heights) {
	if r.empty() {
		return s
	}
	for _, old := range s {
		if old.First < r.First {
			rest = append(rest, Range{old.First, min(old.Last, r.First-1)})
		}
		if r.Last < old.Last {
			rest = append(rest, Range{max(old.First, r.Last+1), old.Last})
		}
	}
	return rest
}

// lacking is the heights of a range that are not in the set.
func (s heights) lacking(r Range) heights {
	rest := heights{}.with(r)
	for _, held := range s {
		rest = rest.without(held)
	}
	return rest
}

func (s heights) covers(r Range) bool {
	return r.empty() || slices.ContainsFunc(s, func(held Range) bool { return held.First <= r.First && r.Last <= held.Last })
}

func (s heights) has(height uint64) bool { return s.covers(only(height)) }

func (s heights) count() (n uint64) {
	for _, r := range s {
		n += r.Last - r.First + 1
	}
	return n
}
