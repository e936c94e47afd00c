package archive

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// view is the index as one query reads it. The keys of every block that it covers can be
// read, unless they are pruned meanwhile. A read that fails finds nothing, and fails the query.
type view struct {
	contents
	d      *database
	reader *listReader // It is nil until some list has to be read.
	err    error
}

func (v *view) fail(err error) { v.err = cmp.Or(v.err, err) }

// get is the value of a key that a given block has written, or nil if that block is not covered.
func (v *view) get(height uint64, key []byte) []byte {
	if !v.covered.covers(only(height)) {
		return nil
	}
	value, err := v.d.get(v.runs[v.from(height)].key(key))
	v.fail(err)
	return value
}

type order bool

const oldestFirst, newestFirst order = false, true

// keys yields those from lower up to upper, run by run, in the runs that may have keys of some blocks.
// They may be of other blocks too, and of pruned ones. Each key and value is good only until the next.
func (v *view) keys(blocks Range, lower, upper []byte, o order) iter.Seq2[[]byte, []byte] {
	runs, first, next := slices.All[[]run], (*pebble.Iterator).First, (*pebble.Iterator).Next
	if o == newestFirst {
		runs, first, next = slices.Backward[[]run], (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	return func(yield func(key, value []byte) bool) {
		it, err := v.d.db.NewIter(nil)
		if err != nil {
			v.fail(err)
			return
		}
		defer func() { v.fail(it.Close()) }()
		for _, r := range runs(v.runsOf(blocks)) {
			from := r.key(lower)
			it.SetBounds(from, r.key(upper))
			for valid := first(it); valid; valid = next(it) {
				if !yield(it.Key()[len(from)-len(lower):], it.Value()) {
					return
				}
			}
			v.fail(it.Error()) // The next seek would clear it.
		}
	}
}

// after is above every key that has only numbers after a prefix.
func after(prefix []byte) []byte { return append(slices.Clip(prefix), 0xff) }

// look calls read, which must not query the archive. It reports whether the
// view lacked no block from since on, apart from those below the floor.
func (a *Archive) look(since uint64, read func(*view)) (whole bool, err error) {
	height := a.Height() // first, since withIndex then waits for that block's keys
	err = a.withIndex(func(d *database) error {
		v := view{contents: *d.contents.Load(), d: d}
		whole = v.covered.covers(Range{max(since, a.Floor()), height})
		if read(&v); v.reader != nil {
			v.fail(v.reader.it.Close())
		}
		return v.err
	})
	return whole, err
}

// search is for what one block has written, from since on. It reports that this was not found only if that is certain.
func (a *Archive) search(since uint64, find func(*view) bool) (found bool, _ error) {
	whole, err := a.look(since, func(v *view) { found = find(v) })
	if err != nil || found {
		return err == nil, err
	}
	return false, a.vouchAbsence(whole, since)
}

// vouchAbsence fails unless what a look has not found is in no block from since on.
func (a *Archive) vouchAbsence(whole bool, since uint64) error {
	if !whole {
		return ErrIncomplete
	}
	return a.vouchSince(since)
}

// find is search for one key, and returns a copy of its value, or nil. If two blocks have written it, the later counts.
func (a *Archive) find(key []byte, since uint64) (value []byte, err error) {
	_, err = a.search(since, func(v *view) bool {
		value = v.find(key, Range{since, highest})
		return value != nil
	})
	return value, err
}

func (v *view) find(key []byte, blocks Range) []byte {
	for _, value := range v.keys(blocks, key, after(key), newestFirst) {
		return slices.Clone(value)
	}
	return nil
}

// scan is for all that the blocks from since on have written. What read has seen is void if it fails.
func (a *Archive) scan(since uint64, read func(*view)) error {
	if err := a.scanKept(since, read); err != nil {
		return err
	}
	return a.vouchSince(since)
}

// scanKept is scan for a caller that disregards whatever lies below the floor when it returns.
func (a *Archive) scanKept(since uint64, read func(*view)) error {
	whole, err := a.look(since, read)
	if !whole {
		return ErrIncomplete
	}
	return err
}
