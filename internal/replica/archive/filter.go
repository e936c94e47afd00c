package archive

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
)

// A new reference is in no list, and to find that out would take a read in each. So a list's references also
// have a Bloom filter, in memory. Filters are made from the lists after each start, and a list that has none is simply read.
const (
	filterBits = 16 // for each reference, which lets 1 in 1,000 others pass
	// mostFilterBytes is room for 268 million references. Beyond that the largest lists go without, since any filter spares one read.
	mostFilterBytes = 512 << 20
)

// filter is a split block Bloom filter: a term has one bit in each word of one cache line.
type filter [][8]uint64

func filterLines(references uint64) uint64 { return references*filterBits/512 + 1 }

// line returns a term's. Sorted terms fill the lines in order.
func (f filter) line(t term) *[8]uint64 {
	number, _ := bits.Mul64(uint64(t)<<(64-termBits), uint64(len(f)))
	return &f[number]
}

// bitsOf returns a term's bit in each word of its line.
func bitsOf(t term) (set [8]uint64) {
	places := uint64(t) * 0x9e3779b97f4a7c15 >> 16
	for i := range set {
		set[i] = 1 << (places >> (6 * i) % 64)
	}
	return set
}

func (f filter) add(t term) {
	line := f.line(t)
	for i, bit := range bitsOf(t) {
		line[i] |= bit
	}
}

// withReference returns the lists that may have one. Each line that it reads misses the processor's caches, so it
// finds them all first, and then reads them in a loop so short that those misses overlap.
func withReference(t term, lists []list, filters map[uint64]filter) (passed []list) {
	lines, set, anything := make([]*[8]uint64, 0, 64), bitsOf(t), bitsOf(t)
	for _, l := range lists {
		line := &anything
		if f := filters[l.name]; f != nil {
			line = f.line(t)
		}
		lines = append(lines, line)
	}
	firsts := make([]uint64, 0, 64)
	for _, line := range lines {
		firsts = append(firsts, line[0])
	}
	for i, line := range lines {
		lacking := set[0] &^ firsts[i]
		for word := 1; word < len(set); word++ {
			lacking |= set[word] &^ line[word]
		}
		if lacking == 0 && lists[i].references > 0 {
			passed = append(passed, lists[i])
		}
	}
	return passed
}

// filtered is the lists that are to have filters, the smallest first.
func filtered(lists []list, room uint64) []list {
	lists = slices.DeleteFunc(slices.Clone(lists), func(l list) bool { return l.references == 0 })
	slices.SortFunc(lists, func(p, q list) int {
		return cmp.Or(cmp.Compare(p.references, q.references), cmp.Compare(p.name, q.name))
	})
	for i, l := range lists {
		size := 64 * filterLines(l.references)
		if size > room {
			return lists[:i]
		}
		room -= size
	}
	return lists
}

// renewFilters drops those that are no longer wanted, and makes one that is lacking for a list of under so many postings. It reports whether it made one.
func (m *merger) renewFilters(below uint64) (made bool, err error) {
	old, kept := *m.d.filters.Load(), map[uint64]filter{}
	var lacking []list
	for _, l := range filtered(m.d.contents.Load().lists, mostFilterBytes) {
		if f := old[l.name]; f != nil {
			kept[l.name] = f
		} else if l.postings < below {
			lacking = append(lacking, l)
		}
	}
	if m.d.filters.Store(&kept); len(lacking) == 0 {
		return false, nil
	}
	f, err := m.makeFilter(lacking[0])
	if err != nil {
		return false, err
	}
	more := maps.Clone(kept)
	more[lacking[0].name] = f
	m.d.filters.Store(&more)
	return true, nil
}

func (m *merger) makeFilter(l list) (filter, error) {
	it, err := m.d.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	f, r, added := make(filter, filterLines(l.references)), listReader{it: it}, uint64(0)
	r.each(l, posting{term: termReference}, posting{term: termReference + 1<<termBits}, oldestFirst, func(p posting) bool {
		f.add(p.term)
		added++
		return added%(1<<16) != 0 || !m.stopped()
	})
	err = cmp.Or(r.err, it.Close())
	switch {
	case m.stopped():
		return nil, errStopped
	case err == nil && added != l.references:
		return nil, errShortList
	}
	return f, err
}
