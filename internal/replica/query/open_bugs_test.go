package query

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func aBlockEachSecond(height uint64) (uint64, error) { return 1000 * height, nil }

// Images of block 50 were put back with no flag, and made other blocks from second 300 on. Then the first history was restored.
func TestACursorOfAnUnflaggedHistoryIsSentBackFarEnough(t *testing.T) {
	bug := known.Bug(t, 2020)
	ours := timeline{floor: 1, head: 210, eras: []era{{1, 0}, {201, 7}}, blockTime: time.Second, timeOf: aBlockEachSecond}
	undone, err := ours.check(150, api.Stamp{Time: 400_000})
	if err != nil || undone == nil {
		t.Fatalf("the cursor gives %v, %v", undone, err)
	}
	if undone, _ = ours.check(250, api.Stamp{Time: 500_000}); undone.GetHeight() > 50 {
		bug.Errorf("it is sent back only to block %d", undone.Height)
	}
}

func TestAHeightFromLongAfterAPrunedRestoreIsAccepted(t *testing.T) {
	bug := known.Bug(t, 2203)
	ours := timeline{floor: 1_000_000, head: 2_000_000, eras: []era{{1_000_000, 7}}, blockTime: time.Second, timeOf: aBlockEachSecond}
	if undone, err := ours.check(ours.head, api.Stamp{}); err != nil {
		t.Fatal(err)
	} else if undone != nil {
		bug.Errorf("it is refused: %s", undone.Sentence())
	}
}
