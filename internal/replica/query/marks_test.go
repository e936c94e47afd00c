package query

import (
	"fmt"
	"math"
	"regexp"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// earlierCursor matches what release 3fddd8af can read.
var earlierCursor = regexp.MustCompile(`^\d+(-\d+)?$`)

// restoredTwins grew from the same images of a restored chain, a multiple of 61 ms apart.
func restoredTwins() (lost, ours timeline) {
	images := history{{}}.grown(5, 1, 1).grown(45, 10, 7*oneEra)
	return images.grown(200, 300, 7*oneEra+oneOutage).timeline(1), images.grown(200, 605, 7*oneEra+oneOutage).timeline(1)
}

// Bug 2682.
func TestARestoredChainRefusesALostPagesCursorUnderACustomGuest(t *testing.T) {
	lost, ours := restoredTwins()
	cursor := lost.pageTo(200, true).Cursor
	if undone, err := ask(ours.checkForFeed, cursor); err != nil || undone == nil || undone.Height > 50 {
		t.Errorf("%s gives %v, %v", cursor, undone, err)
	}
	if undone, err := ask(lost.checkForFeed, cursor); err != nil || undone != nil {
		t.Errorf("in its own history, %s gives %v, %v", cursor, undone, err)
	}
	if !earlierCursor.MatchString(cursor) || api.PositionOf(cursor) != api.PositionOf("200") {
		t.Errorf("%s is not the end of block 200 to every reader", cursor)
	}
}

func TestARestoredChainRefusesALostEventsCursorUnderACustomGuest(t *testing.T) {
	bug := known.Bug(t, 2682)
	lost, ours := restoredTwins()
	stamp, _ := lost.stamp(200)
	e := new(api.Event)
	lost.pageTo(200, true).Place(e, api.Position{Height: 200, Index: api.FirstAdjustment}, stamp)
	if undone, err := ask(lost.checkForFeed, e.Cursor); err != nil || undone != nil {
		t.Fatalf("in its own history, %s gives %v, %v", e.Cursor, undone, err)
	}
	if undone, err := ask(ours.checkForFeed, e.Cursor); err != nil {
		t.Fatal(err)
	} else if undone == nil {
		bug.Errorf("%s is accepted", e.Cursor)
	}
}

func afterAPowerCut() timeline {
	return history{{}}.grown(20, 1, 1).grown(20, 30, oneOutage).timeline(1)
}

// Bug 2683.
func TestAPaddedHeightOutlastsAPowerCut(t *testing.T) {
	for width := 4; width <= 20; width++ {
		for _, height := range []int{1, 12, 26} {
			cursor := fmt.Sprintf("%0*d", width, height)
			if undone, err := ask(afterAPowerCut().checkForFeed, cursor); undone != nil || err != nil {
				t.Fatalf("%s gives %v, %v", cursor, undone, err)
			}
		}
	}
}

func TestAHeightWithOneZeroOutlastsAPowerCut(t *testing.T) {
	bug := known.Bug(t, 2683)
	if undone, err := ask(afterAPowerCut().checkForFeed, "026"); err != nil {
		t.Fatal(err)
	} else if undone != nil {
		bug.Errorf("it is refused: %s", undone.Sentence())
	}
}

// The TypeScript client of 3fddd8af reads a stored cursor once the chain has a custom guest.
func TestAnEarlierReleaseReadsARestoredChainsCursorFromBeforeItsCustomGuest(t *testing.T) {
	bug := known.Bug(t, 2464)
	if _, ours := restoredTwins(); !earlierCursor.MatchString(ours.pageTo(20, false).Cursor) {
		bug.Errorf("it throws at %s", ours.pageTo(20, false).Cursor)
	}
}

// docs/api.md gives this length.
func TestTheLongestCursorHas234Characters(t *testing.T) {
	longest := 0
	for era := range uint64(64 * 61) {
		for i := range uint64(2 * 61) {
			stretch := &api.Stretch{Era: era, Run: 1 + i, Past: api.Past_PAST_OUTAGE}
			longest = max(longest, len(stretch.Mark(i).Cursor(api.Position{Height: math.MaxUint64, Index: api.EndOfBlock})))
		}
	}
	if longest != 234 {
		t.Errorf("it has %d", longest)
	}
}
