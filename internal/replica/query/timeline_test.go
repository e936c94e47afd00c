package query

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

var errPruned = errors.New("pruned")

// history has the times of its blocks, from the genesis on. They come once a second, and any longer pause is an outage.
type history []uint64

func (h history) grown(blocks, from uint64) history {
	h = slices.Clone(h)
	for i := range blocks {
		h = append(h, from+1000*i)
	}
	return h
}

func (h history) timeline(floor uint64) timeline {
	t := timeline{floor: floor, head: uint64(len(h) - 1), blockTime: time.Second, pruned: func() error { return errPruned }}
	t.timeOf = func(height uint64) (uint64, error) { return h[floor:][height-floor], nil }
	for height := uint64(1); height <= t.head; height++ {
		if height == 1 || h[height] != h[height-1]+1000 {
			t.runs = append(t.runs, api.Run{First: height, Began: h[height], Outages: uint64(len(t.runs))})
		}
		t.runs[len(t.runs)-1].Last, t.runs[len(t.runs)-1].Ended = height, h[height]
	}
	return t
}

func (h history) shares(other history) (height uint64) {
	for int(height+1) < min(len(h), len(other)) && h[height+1] == other[height+1] {
		height++
	}
	return height
}

func (t timeline) ask(cursor string) (*api.Undone, error) {
	at, blockTag, err := api.ParseCursor(cursor)
	if err != nil {
		return nil, err
	}
	return t.check(at, blockTag)
}

// Any history may go on from any block of any earlier one, also of one that had been lost (bugs 2020 and 2682).
func TestJustTheCursorsOfLostBlocksAreUndoneAndNoneLeadsPastWhereItsHistoryParts(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		all := []history{history{0}.grown(1+random.Uint64N(60), 1000)}
		for range 4 {
			newest, image := all[len(all)-1], all[random.IntN(len(all))]
			all = append(all, image[:2+random.IntN(len(image)-1)].grown(1+random.Uint64N(60), slices.Max(newest)+2000+random.Uint64N(9000)))
		}
		ours := all[len(all)-1]
		blocks := ours.timeline(1 + seed%2*random.Uint64N(uint64(len(ours)-1)))
		for _, theirs := range all {
			for height, at := range theirs {
				cursor := api.BlockTag{Time: at}.Cursor(api.Position{Height: uint64(height), Index: api.EndOfBlock})
				undone, err := blocks.ask(cursor)
				if shared := ours.shares(theirs); err != nil || undone != nil != (uint64(height) > shared) || undone.GetShared() > shared {
					t.Fatalf("seed %d: %s shares %d blocks, and is answered %v, %v", seed, cursor, shared, undone, err)
				}
			}
		}
	}
}

func TestALostCursorGoesBackToJustBelowTheRestore(t *testing.T) {
	undone, err := history{0}.grown(500, 1000).grown(100, 900_000).timeline(1).ask("600-0-600000-0")
	if err != nil || undone.GetHeight() < 490 || undone.GetHeight() > 500 {
		t.Errorf("%v, %v", undone, err)
	}
}

// The runs are the same as if nothing had happened, but the block is another.
func TestAKeptBlockShowsARestoreThatEndedNoRun(t *testing.T) {
	if undone, err := (history{0}).grown(100, 1000).timeline(1).ask("60-0-59500-0"); err != nil || undone.GetBackTo() != "0" {
		t.Errorf("%v, %v", undone, err)
	}
}

// The same blocks may be those after a power cut, or after a restore with no flag (bugs 2020 and 2683).
func TestAHeightFromAfterAnOutageIsNeitherTakenNorCalledUndone(t *testing.T) {
	blocks := history{0}.grown(50, 1000).grown(500, 60_000).timeline(1)
	for _, padding := range []string{"", "0", strings.Repeat("0", 25)} {
		if undone, err := blocks.ask(padding + "50-" + padding + "3"); undone != nil || err != nil {
			t.Errorf("a height from before it: %v, %v", undone, err)
		}
		undone, err := blocks.ask(padding + "51")
		unplaced := api.UnplacedIn(err)
		if undone != nil || unplaced.GetHeight() != 50 || !strings.Contains(err.Error(), unplaced.Cursor) {
			t.Fatalf("a height from after it: %v, %v", undone, err)
		}
		if undone, err := blocks.ask(unplaced.Cursor); undone != nil || err != nil || api.PositionOf(unplaced.Cursor).Height != 51 {
			t.Errorf("its conversion %s: %v, %v", unplaced.Cursor, undone, err)
		}
	}
}

func TestAResumeOfAnEarlierReleaseIsTaken(t *testing.T) {
	if undone, err := (history{0}).grown(50, 1000).grown(50, 60_000).timeline(1).ask("51-0-60000-00"); undone != nil || err != nil {
		t.Errorf("%v, %v", undone, err)
	}
}

func TestABlockThatWasPrunedBeforeTheRecordBeganIsNotPlaced(t *testing.T) {
	blocks := history{0}.grown(50, 1000).grown(50, 60_000).timeline(51)
	blocks.runs = blocks.runs[1:]
	if undone, err := blocks.ask("20-0-20000-0"); undone != nil || !errors.Is(err, errPruned) {
		t.Errorf("%v, %v", undone, err)
	}
}
