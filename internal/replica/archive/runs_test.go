package archive

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestRunsStayFewAndApartWhateverTheOrderOfTheBlocks(t *testing.T) {
	const blocks = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	shuffled := random.Perm(blocks / 100)
	for name, heightOf := range map[string]func(i int) int{
		"upwards":        func(i int) int { return i },
		"downwards":      func(i int) int { return blocks - 1 - i },
		"both ways":      func(i int) int { return blocks/2 + []int{i / 2, -1 - i/2}[i%2] },
		"here and there": func(i int) int { return 100*shuffled[i/100] + i%100 },
	} {
		for _, bytes := range []uint64{100, 8 << 20} {
			var c contents
			names := map[uint64]uint64{}
			for i := range blocks {
				var r run
				height := uint64(heightOf(i)) + 1
				c, r = c.with(height, bytes)
				names[height] = r.name
			}
			for height, want := range names {
				if runs := c.runsOf(only(height)); len(runs) != 1 || runs[0].name != want {
					t.Fatalf("%s: block %d went to run %d, and is looked for in %v", name, height, want, runs)
				}
			}
			if most := map[bool]int{false: 120, true: 400}[name == "here and there"]; len(c.runs) > most {
				t.Errorf("%s: blocks of %d bytes make %d runs", name, bytes, len(c.runs))
			}
		}
	}
}

// Each withdrawal of the history is paid in the next busy block, and one of those is in the next run.
func TestAFeedGoesAcrossRuns(t *testing.T) {
	a := open(t, newHistory().stored(t, 500))
	defer a.Close()
	for _, newestFirst := range []bool{false, true} {
		events, err := a.Feed(FeedQuery{Account: 4, From: EventID{Height: 2 * busyEvery}, Until: EventID{Height: highest}, NewestFirst: newestFirst, Limit: historyBlocks})
		if must(t, err); newestFirst {
			slices.Reverse(events)
		}
		if len(events) != historyBlocks/busyEvery-1 {
			t.Fatalf("the feed has %d events", len(events))
		}
		for i, e := range events {
			if saved := uint64(i+1) * busyEvery; e.Height != saved+busyEvery || e.Move.Height != saved || e.Amount != e.Move.Sum.Units {
				t.Fatalf("event %d is %+v", i, e)
			}
		}
	}
}

func TestAKeyWithTheSameStartOfAnIdFindsNoOtherMove(t *testing.T) {
	h, a := newHistory(), open(t, vfs.NewMem())
	defer a.Close()
	for _, b := range h[:2*busyEvery] {
		must(t, a.Append(b, h.record(b.Height)))
	}
	id := h[busyEvery-1].Entries[0].ID(testChain)
	a.index.catchUp()
	plant(t, a, posting{term: idTerm(id), height: 2 * busyEvery})
	near := id
	near[len(near)-1]++
	for id, want := range map[chain.MoveID]uint64{id: busyEvery, near: 0} {
		if height, err := a.HeightOf(id, 1); height != want || err != nil {
			t.Errorf("a move of block %d is found in %d, with %v", want, height, err)
		}
	}
}
