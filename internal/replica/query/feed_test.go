package query

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
)

func TestACursorLeavesOutWhatItHasPassedAndNothingElse(t *testing.T) {
	const floor, head = 5, 9
	at := func(height, index uint64) archive.EventID { return archive.EventID{Height: height, Index: index} }
	for cursor, want := range map[string]struct{ from, until archive.EventID }{
		"": {at(floor, 0), at(head+1, 0)}, "4": {at(5, 0), at(5, 0)}, "7-3": {at(7, 4), at(7, 3)}, "9": {at(10, 0), at(10, 0)},
	} {
		onwards, err := feedQuery(&api.FeedRequest{Cursor: cursor}, floor, head)
		if err != nil || onwards.From != want.from || onwards.Until != at(head+1, 0) {
			t.Errorf("after %q comes %+v, %v", cursor, onwards, err)
		}
		back, err := feedQuery(&api.FeedRequest{Cursor: cursor, NewestFirst: true}, floor, head)
		if err != nil || back.From != at(floor, 0) || back.Until != want.until {
			t.Errorf("before %q comes %+v, %v", cursor, back, err)
		}
	}
	for _, cursor := range []string{"0", "3", "4-9"} {
		for _, newestFirst := range []bool{false, true} {
			if _, err := feedQuery(&api.FeedRequest{Cursor: cursor, NewestFirst: newestFirst}, floor, head); !errors.Is(err, archive.Pruned{Floor: floor}) {
				t.Errorf("%q lies below the floor, and with newest first %t is answered %v", cursor, newestFirst, err)
			}
		}
	}
	for _, cursor := range []string{"10", "x", "7-", "-1", "0-0", "7-4294967296", "18446744073709551615"} {
		if _, err := feedQuery(&api.FeedRequest{Cursor: cursor}, floor, head); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%q is answered %v", cursor, err)
		}
	}
}

// FuzzCursor checks that no cursor leads a feed out of the blocks that are kept.
func FuzzCursor(f *testing.F) {
	const floor, head = 10, 20
	for _, cursor := range []string{"", "9", "15-3", "20", "20-4294967295"} {
		f.Add(cursor, false)
		f.Add(cursor, true)
	}
	f.Fuzz(func(t *testing.T, cursor string, newestFirst bool) {
		page, err := feedQuery(&api.FeedRequest{Cursor: cursor, NewestFirst: newestFirst}, floor, head)
		if err == nil && (page.From.Height < floor || page.Until.Height > head+1) {
			t.Fatalf("the page goes from %+v to %+v", page.From, page.Until)
		}
	})
}
