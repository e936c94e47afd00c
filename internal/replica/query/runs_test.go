package query

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// grown returns a copy with so many more blocks in some term, one each second from some second on.
func (h history) grown(blocks, second, term uint64) history {
	h = slices.Clone(h)
	for i := range blocks {
		h = append(h, block{1000 * (second + i), term})
	}
	return h
}

// Images of block 50 were put back with no flag, and made other blocks from second 300 on. Then the first history was restored (bug 2020).
func TestACursorOfAnUnflaggedHistoryIsSentBackFarEnough(t *testing.T) {
	first := history{{}}.grown(200, 1, 1)
	theirs, _ := first[:51].grown(200, 300, oneOutage).timeline(1).stamp(250)
	if undone, err := first.grown(10, 600, 7*oneEra).timeline(1).check(250, theirs); err != nil || undone == nil || undone.Height > 50 {
		t.Errorf("the cursor gives %v, %v", undone, err)
	}
}

// Any history may follow a part of any other, with or without a flag. A program asks History about whichever cursor a page gave it (bug 2020).
func TestHistoryPassesNoCursorOfAnotherHistorysBlocks(t *testing.T) {
	for seed := range uint64(2000) {
		random, second, era := rand.New(rand.NewPCG(seed, 1)), uint64(50), uint64(0)
		all := []history{history{{}}.grown(40, 1, 1)}
		for range random.IntN(5) {
			image, blocks := all[random.IntN(len(all))], 1+random.Uint64N(150)
			image = image[:min(2+random.IntN(2*len(image)), len(image))]
			term := (image[len(image)-1].term/oneOutage + 1) * oneOutage
			if random.IntN(4) == 0 {
				era += 2
				term = era * oneEra
			}
			all, second = append(all, image.grown(blocks, second, term)), second+blocks+random.Uint64N(5)
		}
		ours := all[len(all)-1]
		floor := 1 + random.Uint64N(uint64(len(ours)-1))*(seed%2)
		blocks := ours.timeline(floor)
		for _, theirs := range all {
			giver, shared := theirs.timeline(1), ours.shares(theirs)
			for height := floor; height < uint64(len(theirs)); height++ {
				lost := height > shared
				expect := func(what, cursor string, check checker, must, may bool) {
					undone, err := ask(check, cursor)
					if err != nil || undone == nil && must || undone != nil && !may || undone.GetHeight() > shared {
						t.Fatalf("seed %d: %s gives %v, %v for the cursor %s of a history that shares %d", seed, what, undone, err, cursor, shared)
					}
				}
				expect("History", giver.pageTo(height, false).Resume, blocks.checkForHistory, lost, lost)
				expect("Feed", giver.pageTo(height, false).Resume, blocks.checkForFeed, lost, lost)

				// If our block is the older, it gave out the same text when no other history had that height. So that must pass.
				oursIsOlder := height <= blocks.head && ours[height].time < theirs[height].time
				doubtful := lost || ours.leavesInDoubt(height)
				if !oursIsOlder {
					expect("History", fmt.Sprint(height), blocks.checkForHistory, doubtful, doubtful)
				}
				// Whatever the answer, a try at that height counts from a block that is no younger than the try.
				since := height
				if undone, _ := blocks.check(height, api.Stamp{}); undone != nil {
					since = max(undone.Height, undone.NotBefore)
				}
				if ours[since].time > theirs[height].time {
					t.Fatalf("seed %d: a try at height %d counts from block %d, which came after it", seed, height, since)
				}
				for _, customGuest := range []bool{false, true} {
					page := giver.pageTo(height, customGuest)
					cursor, twins := page.Cursor, lost && height <= blocks.head && ours[height].term == theirs[height].term && page.Cursor != page.Resume
					twins = twins && theirs[height].term < oneEra && ours[height].time%61 == theirs[height].time%61
					if !twins || !oursIsOlder {
						expect("History", cursor, blocks.checkForHistory, lost, doubtful)
					}
					expect("Feed", cursor, blocks.checkForFeed, lost && !twins, lost) // TestAFeedRefusesAHeightThatAnUnflaggedRestoreLost has twins.
				}
			}
		}
	}
}

type checker func(uint64, api.Stamp, api.Mark) (*api.Undone, error)

func ask(check checker, cursor string) (*api.Undone, error) {
	at, stamp, err := api.ParseCursor(cursor)
	if err != nil {
		return nil, err
	}
	return check(at.Height, stamp, api.MarkOf(cursor))
}

// pageTo is an empty page of a feed that ends with a block.
func (t timeline) pageTo(height uint64, customGuest bool) *api.FeedResponse {
	page := &api.FeedResponse{Stretches: t.keptStretches(), CustomGuest: customGuest}
	end, _ := t.endOf(height)
	page.EndAt(end)
	return page
}

// leavesInDoubt goes block by block to find whether another history can have had one of its heights before it did, or a later restore can have lost one that had.
func (h history) leavesInDoubt(height uint64) bool {
	var rival uint64
	for i := uint64(2); i <= height; i++ {
		if seconds := (h[i].time - h[i-1].time) / 1000; h[i].term != h[i-1].term {
			rival = max(rival, i-1) + seconds + seconds/16 + 2
		}
	}
	era := h[height].term / oneEra
	return height <= rival || era > 0 && era < h[len(h)-1].term/oneEra
}

// Power cuts lose nothing, and the replicas are told of each restore (bug 2460).
func TestAFeedRefusesABareHeightOnlyAfterARestoreAndPassesNoLostOne(t *testing.T) {
	for seed := range uint64(2000) {
		random, second, era := rand.New(rand.NewPCG(seed, 2)), uint64(50), uint64(0)
		all := []history{history{{}}.grown(40, 1, 1)}
		for range random.IntN(7) {
			image, blocks := all[len(all)-1], 1+random.Uint64N(150)
			term := (image[len(image)-1].term/oneOutage + 1) * oneOutage
			if random.IntN(3) == 0 {
				era += 2
				term, image = era*oneEra, image[:2+random.IntN(len(image)-1)]
			}
			all, second = append(all, image.grown(blocks, second, term)), second+blocks+random.Uint64N(50)
		}
		ours := all[len(all)-1]
		blocks := ours.timeline(1)
		for _, theirs := range all {
			for height, shared := uint64(1), ours.shares(theirs); height < uint64(len(theirs)); height++ {
				if passes := blocks.clearOfRestores(height); passes && height > shared || !passes && height <= shared && ours[height].term < oneEra {
					t.Fatalf("seed %d: that height %d of a history that shares %d passes is %t", seed, height, shared, passes)
				}
			}
		}
	}
}

// Images of block 50 were put back in second 300, and the lost history had reached block 200 (bug 2020).
func TestAFeedRefusesAPagesCursorThatAnUnflaggedRestoreLost(t *testing.T) {
	lost := history{{}}.grown(200, 1, 1)
	ours := lost[:51].grown(200, 300, oneOutage).timeline(1)
	for height, want := range map[uint64]bool{50: false, 51: true, 200: true} {
		cursor := lost.timeline(1).pageTo(height, false).Cursor
		if undone, err := ask(ours.checkForFeed, cursor); err != nil || (undone != nil) != want || undone.GetHeight() > 50 || undone.GetDoubtful() {
			t.Errorf("the cursor %s gives %v, %v", cursor, undone, err)
		}
	}
}

// The replicas were stopped to take the images, so the lost blocks and the new ones are of runs with one number (bug 2020).
func TestAFeedRefusesMostCursorsOfALostRunWithItsOwnNumber(t *testing.T) {
	images := history{{}}.grown(50, 1, 1)
	cursor := images.grown(200, 300, oneOutage).timeline(1).pageTo(200, false).Cursor
	for second := uint64(606); second < 666; second++ {
		if undone, err := ask(images.grown(200, second, oneOutage).timeline(1).checkForFeed, cursor); err != nil || undone == nil || undone.Height > 50 {
			t.Errorf("after a restore in second %d, it gives %v, %v", second, undone, err)
		}
	}
}

// Here those runs began a multiple of 61 ms apart.
func TestAFeedRefusesAHeightThatAnUnflaggedRestoreLost(t *testing.T) {
	bug := known.Bug(t, 2020)
	images := history{{}}.grown(50, 1, 1)
	lost, ours := images.grown(200, 300, oneOutage).timeline(1), images.grown(200, 605, oneOutage).timeline(1)
	for _, cursor := range []string{"200", lost.pageTo(200, false).Cursor} {
		if undone, err := ask(ours.checkForFeed, cursor); err != nil {
			t.Fatal(err)
		} else if undone == nil {
			bug.Errorf("%s is accepted", cursor)
		}
	}
}

// Release 3fddd8af reads only digits on each side of one dash, and matches a watcher's amounts to events by what it has read (bug 2464).
func TestAnEarlierReleaseTellsApartTheEventsOfABlockAfterARestore(t *testing.T) {
	lost := history{{}}.grown(200, 1, 1)
	ours := lost[:6].grown(20, 300, 7*oneEra).timeline(1)
	page, e := ours.pageTo(9, true), new(api.Event)
	stamp, _ := ours.stamp(9)
	page.Place(e, api.Position{Height: 9, Index: 1}, stamp)
	for cursor, want := range map[string]string{e.Cursor: `^0*9-0*1$`, page.Cursor: `^0*9(-0*4294967295)?$`} {
		if undone, err := ask(ours.checkForFeed, cursor); !regexp.MustCompile(want).MatchString(cursor) || undone != nil || err != nil {
			t.Errorf("the cursor is %s, and gives %v, %v", cursor, undone, err)
		}
	}
}

func TestAMarkThatALostEraHadTooProvesNothing(t *testing.T) {
	lost := history{{}}.grown(5, 1, 1).grown(100, 50, 7*oneEra)
	ours := lost[:11].grown(100, 4000, (7+64*61)*oneEra).timeline(1)
	cursor := lost.timeline(1).pageTo(60, true).Cursor
	if undone, err := ask(ours.checkForFeed, cursor); cursor != ours.pageTo(60, true).Cursor || err != nil || !undone.GetDoubtful() {
		t.Errorf("the cursor %s gives %v, %v", cursor, undone, err)
	}
}

func TestZerosArePaddingOnAChainThatHasHadNoOutage(t *testing.T) {
	if undone, err := ask(history{{}}.grown(20, 1, 1).timeline(1).checkForFeed, "00000012"); undone != nil || err != nil {
		t.Errorf("it gives %v, %v", undone, err)
	}
}

// Bug 2380.
func TestALostHeightIsNotCalledMalformedBeforeTheRestoredLedgersFirstBlock(t *testing.T) {
	blocks := history{{}}.grown(20, 1, 1).timeline(1)
	for resuming, want := range map[bool]connect.Code{true: connect.CodeUnavailable, false: connect.CodeInvalidArgument} {
		blocks.resuming = resuming
		if _, err := blocks.check(40, api.Stamp{}); connect.CodeOf(err) != want {
			t.Errorf("that it is resuming is %t, and it answers %v", resuming, err)
		}
	}
}

func TestABackupLosesNoRecordToAReplicaThatHasGuessed(t *testing.T) {
	all := history{{}}.grown(50, 1, 1).grown(50, 100, 2*oneEra).grown(50, 200, 2*oneEra+oneOutage).timeline(1).runs
	guessed := []run{guess(run{First: 70, Term: 2 * oneEra}), all[2]}
	for _, pair := range [][2][]run{{all[:2], guessed}, {guessed, all}, {all, nil}, {nil, all}} {
		if joined := joinRuns(pair[0], pair[1]); !slices.Equal(joined, all) {
			t.Errorf("%v and %v make %v", pair[0], pair[1], joined)
		}
	}
}

// afterUnrecordedRestore has kept blocks 1,000 to 2,000. It has no record of its restore, which came before them.
func afterUnrecordedRestore(t *testing.T) timeline {
	t.Helper()
	ours := make(history, 1000).grown(1001, 5000, 7*oneEra)
	blocks := timeline{floor: 1000, head: 2000, blockTime: time.Second, timeOf: ours.timeOf}
	var err error
	if blocks.runs, err = blocks.completed(ours.positionOf); err != nil {
		t.Fatal(err)
	}
	return blocks
}

// The backup was of block 899, and the lost history had reached block 1,900 (bug 2461).
func TestAHeightThatAnUnrecordedRestoreLostIsRefused(t *testing.T) {
	blocks := afterUnrecordedRestore(t)
	if undone, err := blocks.check(1900, api.Stamp{}); err != nil || undone == nil || blocks.clearOfRestores(1900) {
		t.Errorf("it gives %v, %v", undone, err)
	}
	blocks.asking = true
	if _, err := blocks.check(1900, api.Stamp{}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a replica that has yet to ask its peers answers %v", err)
	}
}

// The lost history had reached only block 900. A client doubts the height in an earlier release's file likewise (bug 2239).
func TestAHeightFromLongAfterAPrunedRestoreIsAccepted(t *testing.T) {
	bug := known.Bug(t, 2203)
	if undone, err := afterUnrecordedRestore(t).check(2000, api.Stamp{}); err != nil {
		t.Fatal(err)
	} else if undone != nil {
		bug.Errorf("it is refused: %s", undone.Sentence())
	}
}

// The power was off for 300 s after block 400, and again after block 450. The last 200 blocks are kept (bug 2239).
func TestAYoungHeightIsDatedWithinTheKeptBlocksAfterLongPowerCuts(t *testing.T) {
	blocks := history{{}}.grown(400, 1, 1).grown(50, 700, oneOutage).grown(50, 1050, 2*oneOutage).timeline(300)
	if undone, err := blocks.check(490, api.Stamp{}); err != nil || undone.GetNotBefore() != 400 {
		t.Errorf("it gives %v, %v", undone, err)
	}
}

// The power was off for 300 s after block 400, and the last 200 blocks all came after that.
func TestAYoungHeightIsDatedWithinTheKeptBlocksAfterAnOutageLongerThanThose(t *testing.T) {
	bug := known.Bug(t, 2239)
	blocks := history{{}}.grown(400, 1, 1).grown(250, 700, oneOutage).timeline(450)
	if undone, err := blocks.check(640, api.Stamp{}); err != nil {
		t.Fatal(err)
	} else if undone != nil && undone.NotBefore < blocks.floor {
		bug.Errorf("a try at that height counts from block %d", undone.NotBefore)
	}
}

// A replica of 3fddd8af takes only digits on each side of one dash.
func TestAStoredResumeIsTakenAfterGoingBackToAnEarlierRelease(t *testing.T) {
	bug := known.Bug(t, 2546)
	if resume := (history{{}}).grown(20, 1, 1).timeline(1).pageTo(9, false).Resume; !regexp.MustCompile(`^\d+(-\d+)?$`).MatchString(resume) {
		bug.Errorf("it refuses %s", resume)
	}
}
