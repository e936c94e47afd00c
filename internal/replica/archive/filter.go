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
	filterBits = 12 // for each reference, which lets 1 in 200 others pass
	// mostFilterBytes is room for 358 million references. Beyond that the largest lists go without, since any filter spares one read.
	mostFilterBytes = 512 << 20
)

// filter is a split block Bloom filter: a term has one bit in each word of one cache line.
type filter [][8]uint64

func filterLines(references uint64) uint64 { return references*filterBits/512 + 1 }

// locate returns a term's line, and a number that has its place in each word. Sorted terms fill the lines in order.
func (f filter) locate(t term) (line *[8]uint64, places uint64) {
	number, _ := bits.Mul64(uint64(t)<<(64-termBits), uint64(len(f)))
	return &f[number], uint64(t) * 0x9e3779b97f4a7c15 >> 16
}

func (f filter) add(t term) {
	line, places := f.locate(t)
	for i := range line {
		line[i] |= 1 << (places >> (6 * i) % 64)
	}
}

// mayHave is true of every term if there is no filter.
func (f filter) mayHave(t term) bool {
	if f == nil {
		return true
	}
	line, places := f.locate(t)
	all := uint64(1)
	for i, word := range line {
		all &= word >> (places >> (6 * i) % 64)
	}
	return all == 1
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
