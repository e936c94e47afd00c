package archive

import (
	"cmp"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A lookup may have to read every list, so a run's lists are merged once it has many of about one size, and all of them once it is closed.
//
// A merge has four steps, and the index is right after a crash in any of them. The contents give out a name. The new list's
// pages are written under it. The contents then have it in place of its inputs. At last the pages of every list that they do not name are deleted.
const (
	mergeWidth = 8 // lists, and also the ratio of one class of sizes to the next
	// smallList is the number of postings below which all lists are of one class.
	smallList = 1 << 14
	// mergeStepBytes is how much a merge writes before it waits for the disk, so that a new block's keys never find Pebble's memory full.
	mergeStepBytes = 16 << 20
)

var (
	errStopped   = errors.New("the index is being closed")
	errShortList = errors.New("a list of the index lacks some of its postings")
)

// merger merges a database's lists, deletes those that are of no more use, and makes their filters. No answer depends on how far it has come.
type merger struct {
	d           *database
	wake        chan struct{}
	stop, ended chan struct{}

	working sync.Mutex // It guards the rest.
	drafts  []uint64   // These name the lists that are being written. The merges of all but the last are waiting.
	deleted uint64     // So many names were out of use when pages were last deleted.
}

func startMerger(d *database, failed func(error)) *merger {
	m := &merger{d: d, wake: make(chan struct{}, 1), stop: make(chan struct{}), ended: make(chan struct{})}
	go func() {
		defer close(m.ended)
		for !m.stopped() {
			if err := m.catchUp(); err != nil && !errors.Is(err, errStopped) {
				failed(err)
			}
			select {
			case <-m.wake:
			case <-m.stop:
			}
		}
	}()
	return m
}

func (m *merger) poke() { wait.Wake(m.wake) }

func (m *merger) close() {
	close(m.stop)
	<-m.ended
}

func (m *merger) stopped() bool {
	select {
	case <-m.stop:
		return true
	default:
		return m.d.damaged.Load()
	}
}

// catchUp does all that is due.
func (m *merger) catchUp() (err error) {
	m.working.Lock()
	defer m.working.Unlock()
	defer storage.Catch(&err)
	return m.work(math.MaxUint64)
}

// work does all that is due and takes under so many postings.
func (m *merger) work(below uint64) error {
	for !m.stopped() {
		if err := m.deleteUnnamed(); err != nil {
			return err
		}
		var oldest uint64 // A merge that is waiting may have any older list among its inputs.
		if len(m.drafts) > 0 {
			oldest = m.drafts[len(m.drafts)-1]
		}
		if inputs := m.d.contents.Load().dueForMerging(oldest, below); inputs != nil {
			if err := m.merge(inputs); err != nil {
				return err
			}
		} else if made, err := m.renewFilters(below); !made {
			return err
		}
	}
	return errStopped
}

// dueForMerging chooses among the lists from some name on. It returns the smallest merge that is due, if that has under so many postings.
func (c contents) dueForMerging(oldest, below uint64) (smallest []list) {
	type peers struct{ run, class int }
	sets := map[peers][]list{}
	const closed = -1
	for _, l := range c.lists {
		of := peers{c.from(l.First), (bits.Len64(l.postings/smallList) + 2) / 3}
		if r := c.runs[of.run]; c.covered.covers(Range{max(r.First, 2) - 1, r.Last + 1}) {
			of.class = closed
		}
		if l.name >= oldest {
			sets[of] = append(sets[of], l)
		}
	}
	for of, set := range sets {
		if size := union(set).postings; size < below && (len(set) >= mergeWidth || of.class == closed && len(set) > 1) {
			smallest, below = set, size
		}
	}
	return smallest
}

// union is what some lists come to together, if no posting is in two of them.
func union(lists []list) (all list) {
	all.Range = lists[0].Range
	for _, l := range lists {
		all.First, all.Last, all.postings = min(all.First, l.First), max(all.Last, l.Last), all.postings+l.postings
	}
	return all
}

func (m *merger) merge(inputs []list) error {
	merged := list{Range: union(inputs).Range}
	err := m.d.change(func(c contents, _ *pebble.Batch) contents {
		merged.name = c.nextList
		c.nextList++
		return c
	})
	if err != nil {
		return err
	}
	m.drafts = append(m.drafts, merged.name)
	defer func() { m.drafts = m.drafts[:len(m.drafts)-1] }()
	if merged, err = m.write(merged, inputs); err != nil {
		return err
	}
	return m.d.change(func(c contents, _ *pebble.Batch) contents {
		others := slices.DeleteFunc(slices.Clone(c.lists), func(l list) bool { return slices.Contains(inputs, l) })
		if len(others)+len(inputs) == len(c.lists) { // Otherwise their run has been pruned.
			c.lists = withList(others, merged)
		}
		return c
	})
}

// write writes the pages of a merge. Between its steps it does the smaller merges that have become due.
func (m *merger) write(merged list, inputs []list) (_ list, err error) {
	sources, err := m.openAll(inputs)
	defer func() {
		for _, s := range sources {
			err = cmp.Or(s.err, err, s.it.Close()) // A list that cannot be read is short too, but may not be damaged.
		}
	}()
	batch := m.d.db.NewBatch()
	defer batch.Close()
	w := listWriter{list: merged, put: setIn(batch)}
	unread, unflushed := union(inputs).postings, 0
	for open := slices.Clone(sources); err == nil && len(open) > 0; unread-- {
		least := 0
		for i, s := range open {
			if s.next.term <= open[least].next.term && s.next.compare(open[least].next) < 0 {
				least = i
			}
		}
		if w.add(open[least].next); !open[least].advance() {
			open = slices.Delete(open, least, least+1)
		}
		if batch.Len() >= 1<<20 {
			unflushed, err = unflushed+batch.Len(), batch.Commit(pebble.NoSync)
			batch.Reset()
		}
		if err == nil && unflushed >= mergeStepBytes {
			unflushed, err = 0, m.pause(union(inputs).postings/mergeWidth)
		}
	}
	if w.endPage(); err != nil {
		return list{}, err
	}
	if unread != 0 {
		return list{}, errShortList
	}
	return w.list, batch.Commit(pebble.NoSync)
}

func (m *merger) pause(smaller uint64) error {
	flushed, err := m.d.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return m.work(smaller)
	case <-m.stop:
		return errStopped
	}
}

// source is an input of a merge.
type source struct {
	listReader
	next posting
	read int // So many postings of the page have been next.
}

// advance reports whether there is a next posting.
func (s *source) advance() bool {
	if s.read == len(s.page) {
		s.load(s.it.Next())
		s.read = 0
	}
	if len(s.page) == 0 {
		return false
	}
	s.next = s.page[s.read]
	s.read++
	return true
}

// openAll returns the sources that it has opened, even if it fails. Their iterators still see pages that are deleted meanwhile.
func (m *merger) openAll(inputs []list) (sources []*source, _ error) {
	for _, l := range inputs {
		it, err := m.d.db.NewIter(nil)
		if err != nil {
			return sources, err
		}
		s := &source{listReader: listReader{it: it}}
		sources = append(sources, s)
		if s.seek(l, posting{}); len(s.page) == 0 {
			return sources, cmp.Or(s.err, errShortList)
		}
		s.advance()
	}
	return sources, nil
}

// deleteUnnamed deletes the pages of lists that have been merged or pruned, or that a merge left unfinished.
func (m *merger) deleteUnnamed() error {
	c := m.d.contents.Load()
	names := append(slices.Clone(m.drafts), c.nextList)
	for _, l := range c.lists {
		names = append(names, l.name)
	}
	unused := c.nextList + 1 - uint64(len(names))
	if unused == m.deleted {
		return nil
	}
	it, err := m.d.db.NewIter(nil)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var first uint64 // This is the lowest name that may be unused.
	for _, name := range names {
		if first < name {
			lower, upper := pagesOf(name-1), after(pagesOf(first))
			if it.SetBounds(lower, upper); it.First() {
				err = cmp.Or(err, m.d.db.DeleteRange(lower, upper, pebble.NoSync))
			}
			err = cmp.Or(err, it.Error())
		}
		first = name + 1
	}
	if err = cmp.Or(err, it.Close()); err == nil {
		m.deleted = unused
	}
	return err
}
