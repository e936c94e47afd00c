package archive

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/chain"
)

// plant adds some postings of one block to the index, as a list.
func plant(t testing.TB, a *Archive, postings ...posting) {
	t.Helper()
	slices.SortFunc(postings, posting.compare)
	must(t, a.changeIndex(func(c contents, batch *pebble.Batch) contents {
		w := listWriter{list: list{Range: only(postings[0].height), name: c.nextList}, put: setIn(batch)}
		for _, p := range postings {
			w.add(p)
		}
		w.endPage()
		c, _ = c.with(w.First, 0)
		c.lists, c.nextList = withList(c.lists, w.list), c.nextList+1
		return c
	}))
}

func postingsOf(t *testing.T, a *Archive, from, until EventID, o order, limit int, of ...term) (found []posting) {
	t.Helper()
	_, err := a.look(1, func(v *view) { found = v.postings(from, until, o, limit, of...) })
	must(t, err)
	return found
}

func listsOf(a *Archive) []list { return a.index.current.Load().contents.Load().lists }

// Blocks come in any order and some come twice, so lists overlap. The merger runs meanwhile.
func TestPostingsAgreeWithAPlainListWhileTheyAreMerged(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	a := open(t, vfs.NewMem())
	defer a.Close()
	const blocks = 150
	terms := []term{0, 1, 77, termKey, termID + 5, termReference, termReference + 1<<termBits - 1}
	var all []posting
	for _, i := range append(random.Perm(blocks), random.Perm(20)...) {
		var some []posting
		for event := range uint32(1 + i%7*i*3) {
			some = append(some, posting{terms[int(event*event+uint32(i))%len(terms)], uint64(i + 1), event, event % 5})
		}
		plant(t, a, some...)
		all = append(all, some...)
		for range 2 {
			of, o, limit := terms[random.IntN(len(terms)-2):][:1+random.IntN(3)], order(random.IntN(2) == 0), 1+random.IntN(300)
			from, until := EventID{random.Uint64N(blocks), random.Uint64N(500)}, EventID{random.Uint64N(2 * blocks), random.Uint64() >> random.IntN(64)}
			want := slices.DeleteFunc(slices.Clone(all), func(p posting) bool {
				return !slices.Contains(of, p.term) || p.eventID().compare(from) < 0 || p.eventID().compare(until) >= 0
			})
			if got := postingsOf(t, a, from, until, o, limit, of...); !slices.Equal(got, firstOf(want, o, limit)) {
				t.Fatalf("from %v up to %v, with newest first %v, it finds %v", from, until, o, got)
			}
		}
	}
	if settle(t, a); len(listsOf(a)) > 2*mergeWidth {
		t.Errorf("%d lists are left", len(listsOf(a)))
	}
}

func TestSortingByTermKeepsEachTermsOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	postings := make([]posting, 5000)
	for i := range postings {
		postings[i] = posting{term: term(random.Uint64N(uint64(termReference+1<<termBits)) >> (random.IntN(2) * random.IntN(60))), event: uint32(i)}
	}
	if want := slices.SortedFunc(slices.Values(postings), posting.compare); !slices.Equal(sortByTerm(postings), want) {
		t.Error("the postings are out of order")
	}
}

// plantReferences adds a block with so many, and returns some of them.
func plantReferences(t testing.TB, a *Archive, height uint64, count int) []posting {
	t.Helper()
	random, postings := rand.New(rand.NewPCG(height, 0)), make([]posting, count)
	for i := range postings {
		step := uint64(1<<termBits) / uint64(count)
		postings[i] = posting{termReference + term(uint64(i)*step+random.Uint64N(step)), height, math.MaxUint32 - 1, math.MaxUint32}
	}
	plant(t, a, postings...)
	return []posting{postings[0], postings[count/2], postings[count-1]}
}

func expectPostings(t *testing.T, a *Archive, postings []posting) {
	t.Helper()
	for _, p := range postings {
		got := postingsOf(t, a, EventID{}, EventID{Height: highest}, newestFirst, 9, p.term)
		if covered := a.index.current.Load().coverage().has(p.height); covered != slices.Equal(got, []posting{p}) {
			t.Fatalf("it covers block %d: %v, and finds %v", p.height, covered, got)
		}
	}
}

// The merge is large enough to wait for the disk, and so to be cut short with some of its pages written.
func TestALargeMergeLetsSmallOnesPassAndSurvivesAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var during atomic.Pointer[func()]
	a := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if do := during.Load(); do != nil && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			(*do)()
		}
		return nil
	})))
	defer a.Close()
	d := a.index.current.Load()
	d.merger.working.Lock()
	var samples []posting
	for height := range uint64(mergeWidth) {
		samples = append(samples, plantReferences(t, a, height+1, mergeStepBytes/100)...)
	}
	must(t, d.db.Flush())
	var cuts []*vfs.MemFS
	during.Store(new(sync.OnceFunc(func() {
		for height := range uint64(mergeWidth) {
			samples = append(samples, plantReferences(t, a, height+20, 3)...)
		}
	})))
	must(t, d.merger.merge(listsOf(a)))
	if lists := listsOf(a); len(lists) != 2 || lists[1].postings != 3*mergeWidth {
		t.Errorf("the lists are %+v", lists)
	}
	cuts = append(cuts, clone(disk)) // Only its first step has reached the disk.
	must(t, d.db.Flush())
	cuts = append(cuts, clone(disk))
	d.merger.working.Unlock()
	expectPostings(t, a, samples)
	for _, cut := range cuts {
		b := open(t, cut)
		expectPostings(t, b, samples)
		settle(t, b)
		expectPostings(t, b, samples)
		if lists, pages := listsOf(b), pagesIn(t, b); len(lists) > 2 || pages > union(lists).postings/pagePostings+2 {
			t.Errorf("after the cut there are %d pages, and the lists are %+v", pages, lists)
		}
		must(t, b.Close())
	}
}

func pagesIn(t *testing.T, a *Archive) (pages uint64) {
	it, err := a.index.current.Load().db.NewIter(&pebble.IterOptions{LowerBound: key(keyLists)})
	must(t, err)
	for it.First(); it.Valid(); it.Next() {
		pages++
	}
	must(t, it.Close())
	return pages
}

func TestAViewFromBeforeAMergeStillFindsEveryPosting(t *testing.T) {
	a := open(t, vfs.NewMem())
	defer a.Close()
	first := plantReferences(t, a, 1, 3)[0]
	_, err := a.look(1, func(v *view) {
		for height := range uint64(mergeWidth) {
			plantReferences(t, a, height+2, 3)
		}
		if settle(t, a); slices.Contains(listsOf(a), v.lists[0]) || len(v.postings(EventID{}, EventID{Height: highest}, oldestFirst, 1, first.term)) != 1 {
			t.Errorf("the posting is not found, and the lists are %+v", listsOf(a))
		}
	})
	must(t, err)
}

func TestFewNewReferencesAreLookedForInAList(t *testing.T) {
	disk := vfs.NewMem()
	a := open(t, disk)
	samples := plantReferences(t, a, 1, 20_000)
	must(t, a.Close())
	a = open(t, disk) // The filter must be made again.
	defer a.Close()
	expectPostings(t, a, samples)
	settle(t, a)
	expectPostings(t, a, samples)
	const tries = 10_000
	read := 0
	for i := range tries {
		_, err := a.look(1, func(v *view) {
			if v.postings(EventID{}, EventID{Height: highest}, newestFirst, 1, referenceTerm(chain.Key{}, chain.ReferenceHash{byte(i), byte(i >> 8)})); v.reader != nil {
				read++
			}
		})
		must(t, err)
	}
	if read > tries/100 {
		t.Errorf("%d of %d were looked for", read, tries)
	}
}

func TestTheLargestListsGoWithoutFiltersOnceThoseFillTheirRoom(t *testing.T) {
	lists := []list{{name: 0, references: 300e6}, {name: 1, references: 100e6}, {name: 2}, {name: 3, references: 150e6}, {name: 4, references: 9}}
	if got := filtered(lists, mostFilterBytes); !slices.Equal(got, []list{lists[4], lists[1], lists[3]}) {
		t.Errorf("these have filters: %+v", got)
	}
}

func TestAKeyWithTheSameTermShowsNoEventOfAnother(t *testing.T) {
	h, a := namedHistory(), open(t, vfs.NewMem())
	defer a.Close()
	other := chain.Key{9}
	h[899].Entries[0].Sender = other
	for _, b := range h[:900] {
		must(t, a.Append(b, h.record(b.Height)))
	}
	settle(t, a)
	plant(t, a, posting{term: keyTerm(other), height: 100})
	plant(t, a, posting{term: keyTerm(other), height: 101})
	events, err := a.Feed(FeedQuery{Key: other, Account: 9, From: EventID{Height: 1}, Until: EventID{Height: highest}, Limit: 1})
	if err != nil || len(events) != 1 || events[0].Height != 900 {
		t.Errorf("the feed is %+v, with the error %v", events, err)
	}
}
