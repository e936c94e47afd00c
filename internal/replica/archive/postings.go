package archive

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Ids, references and accounts come in no order, and Pebble would take a microsecond and twenty bytes to keep each in order. So they are
// postings, which the archive sorts itself. Each block's make a list, and lists are merged as they grow many (merge.go).
// Pebble holds a list as pages, so that its checksums and its atomic batches cover the postings as they do every other key.

// posting says that a term occurs at some event of a block.
type posting struct {
	term
	height uint64
	event  uint32 // For an id or a reference, this is the move's place.
	source uint32 // For a feed, this says what describes the event; see feed.go.
}

// term is what a lookup is for. Its top byte is its kind.
type term uint64

// A hashed term may stand for several things, so a lookup compares the whole with the move.
const (
	termAccount   term = iota << termBits // an account, and then a bit that is set for the withdrawals that it sent
	termKey                               // a hash of an account's key, for a move whose block does not name its index
	termID                                // the start of an id
	termReference                         // a hash of sender and reference

	termBits = 56
)

func (t term) kind() term { return t >> termBits << termBits }

func hashedTerm(kind term, hash [sha256.Size]byte) term {
	return kind | term(binary.BigEndian.Uint64(hash[:])>>(64-termBits))
}

func idTerm(id chain.MoveID) term { return hashedTerm(termID, id) }

// keyTerm hashes the key, since whoever opens an account may choose any, and could otherwise crowd another's term.
func keyTerm(key chain.Key) term { return hashedTerm(termKey, sha256.Sum256(key[:])) }

func feedTerm(a chain.Account) term { return termAccount | term(a)<<1 }

func sentTerm(a chain.Account) term { return feedTerm(a) | 1 }

// at is the lowest posting of an event.
func (t term) at(id EventID) posting {
	return posting{term: t, height: id.Height, event: uint32(min(id.Index, math.MaxUint32))}
}

func (p posting) eventID() EventID { return EventID{p.height, uint64(p.event)} }

func (p posting) compare(q posting) int {
	switch {
	case p.term != q.term:
		return cmp.Compare(p.term, q.term)
	case p.height != q.height:
		return cmp.Compare(p.height, q.height)
	}
	return cmp.Compare(p.event, q.event)
}

// sortByTerm keeps the order of postings that have the same term. It is a radix sort, which takes a third of the time of one by comparisons.
func sortByTerm(postings []posting) []posting {
	const digitBits, few = 10, 256
	if len(postings) < few {
		slices.SortStableFunc(postings, func(p, q posting) int { return cmp.Compare(p.term, q.term) })
		return postings
	}
	spare := make([]posting, len(postings))
	for shift := 0; shift < termBits+2; shift += digitBits {
		var next [1 << digitBits]uint32
		for _, p := range postings {
			next[p.term>>shift%(1<<digitBits)]++
		}
		var start uint32
		for digit, count := range next {
			next[digit], start = start, start+count
		}
		for _, p := range postings {
			digit := p.term >> shift % (1 << digitBits)
			spare[next[digit]] = p
			next[digit]++
		}
		postings, spare = spare, postings
	}
	return postings
}

// list is some postings in order. It never changes.
type list struct {
	Range                             // All are of these blocks, which are of one run.
	name                       uint64 // No two lists of an index ever have the same.
	postings, keys, references uint64 // It has so many in all, and so many of those two kinds of term.
}

// pagePostings is how many a page holds. A lookup decodes a whole page.
const pagePostings = 96

// pagesOf starts the keys of a list's pages. The newest list comes first, next to all else that a new block
// writes, so that Pebble's compactions need not go over the older ones.
func pagesOf(name uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), keyLists), ^name)
}

// pageKey sorts as the postings do. A page has the key of its last.
func pageKey(name uint64, p posting) []byte {
	return appendNumbers(binary.BigEndian.AppendUint64(pagesOf(name), uint64(p.term)), p.height, uint64(p.event))
}

// listWriter makes a list's pages from postings that come in order. It drops repeats, as of a block that was pruned and then indexed again.
type listWriter struct {
	list
	put  func(key, page []byte)
	page []byte
	last posting
}

func (w *listWriter) add(p posting) {
	if w.postings > 0 && p == w.last {
		return
	}
	before := w.last
	if len(w.page) == 0 {
		before = posting{}
	}
	if p.term != before.term || len(w.page) == 0 {
		before.height = w.First
	}
	w.page = binary.AppendUvarint(w.page, uint64(p.term-before.term))
	w.page = binary.AppendUvarint(w.page, p.height-before.height)
	w.page = binary.AppendUvarint(w.page, uint64(p.event))
	w.page = binary.AppendUvarint(w.page, uint64(p.source))
	switch w.last = p; p.kind() {
	case termKey:
		w.keys++
	case termReference:
		w.references++
	}
	if w.postings++; w.postings%pagePostings == 0 {
		w.endPage()
	}
}

func (w *listWriter) endPage() {
	if len(w.page) > 0 {
		w.put(pageKey(w.name, w.last), w.page)
		w.page = w.page[:0]
	}
}

// decode appends a page's postings.
func (l list) decode(to []posting, page []byte) ([]posting, error) {
	for p := (posting{height: l.First}); len(page) > 0; to = append(to, p) {
		var numbers [4]uint64
		for i := range numbers {
			number, size := binary.Uvarint(page)
			if size <= 0 {
				return nil, wire.ErrMalformed
			}
			numbers[i], page = number, page[size:]
		}
		if numbers[0] != 0 {
			p.height = l.First
		}
		p = posting{p.term + term(numbers[0]), p.height + numbers[1], uint32(numbers[2]), uint32(numbers[3])}
	}
	return to, nil
}

// listReader goes through the pages of lists.
type listReader struct {
	it *pebble.Iterator
	list
	page []posting // It is empty beyond either end of the list, and after an error.
	err  error
}

// seek goes to the first page of a list that ends at or after a posting.
func (r *listReader) seek(l list, p posting) {
	if r.list == l && len(r.page) > 0 && r.page[0].compare(p) <= 0 && p.compare(r.page[len(r.page)-1]) <= 0 {
		return
	}
	r.list = l
	r.it.SetBounds(pagesOf(l.name), after(pagesOf(l.name)))
	r.load(r.it.SeekGE(pageKey(l.name, p)))
}

func (r *listReader) load(valid bool) {
	r.page = r.page[:0]
	err := r.it.Error()
	if valid {
		r.page, err = r.decode(r.page, r.it.Value())
	}
	r.err = cmp.Or(r.err, err)
}

// each yields a list's postings from one up to another, until yield returns false.
func (r *listReader) each(l list, from, until posting, o order, yield func(posting) bool) {
	if o == oldestFirst {
		for r.seek(l, from); len(r.page) > 0; r.load(r.it.Next()) {
			for _, p := range r.page {
				if p.compare(from) >= 0 && (p.compare(until) >= 0 || !yield(p)) {
					return
				}
			}
		}
		return
	}
	if r.seek(l, until); len(r.page) == 0 && r.err == nil {
		r.load(r.it.Last())
	}
	for ; len(r.page) > 0; r.load(r.it.Prev()) {
		for _, p := range slices.Backward(r.page) {
			if p.compare(until) < 0 && (p.compare(from) < 0 || !yield(p)) {
				return
			}
		}
	}
}

// postings returns the first so many of some terms, in the blocks that the view covers, from one event up to another.
func (v *view) postings(from, until EventID, o order, limit int, terms ...term) (found []posting) {
	if limit <= 0 || len(v.listsFor(terms)) == 0 {
		return nil
	}
	r := v.listReader()
	if r == nil {
		return nil
	}
	inOrder := slices.All[[]list]
	if o == newestFirst {
		inOrder = slices.Backward[[]list]
	}
	for _, l := range inOrder(v.listsFor(terms)) { // The view may have newer lists by now.
		for _, t := range terms {
			if l.Last < from.Height || l.First > until.Height || t.kind() == termKey && l.keys == 0 {
				continue
			}
			enough := len(found) + limit
			r.each(l, t.at(from), t.at(until), o, func(p posting) bool {
				if v.covered.has(p.height) {
					found = append(found, p)
				}
				return len(found) != enough
			})
		}
		// Lists may overlap, so a later one can still have a posting that comes sooner.
		if found = firstOf(found, o, limit); len(found) == limit && o == newestFirst {
			from = found[limit-1].eventID()
		} else if len(found) == limit {
			until = found[limit-1].eventID()
		}
	}
	v.fail(r.err)
	return found
}

// listsFor leaves out those that are known to lack a reference.
func (v *view) listsFor(terms []term) []list {
	if len(terms) == 1 && terms[0].kind() == termReference {
		return withReference(terms[0], v.lists, *v.d.filters.Load())
	}
	return v.lists
}

// firstOf sorts postings by their events, drops repeats, and keeps the first so many.
func firstOf(postings []posting, o order, limit int) []posting {
	slices.SortFunc(postings, func(p, q posting) int { return p.eventID().compare(q.eventID()) })
	if postings = slices.Compact(postings); o == newestFirst {
		slices.Reverse(postings)
	}
	return postings[:min(len(postings), limit)]
}

// listReader returns one that can read all the view's lists, or nil if the view has failed. A list's pages are
// deleted only once the contents no longer name it. So if those have changed meanwhile, the view takes the newer lists.
func (v *view) listReader() *listReader {
	for v.reader == nil {
		c := v.d.contents.Load()
		it, err := v.d.db.NewIter(nil)
		if err != nil {
			v.fail(err)
			return nil
		}
		if v.d.contents.Load() == c {
			v.lists, v.reader = c.lists, &listReader{it: it, page: make([]posting, 0, pagePostings)}
		} else {
			v.fail(it.Close())
		}
	}
	return v.reader
}
