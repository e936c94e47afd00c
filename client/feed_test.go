package client

import (
	"context"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
)

// Bug 2360.
func TestAPageThatAnOlderWatcherCutShortGoesOnFromTheCut(t *testing.T) {
	const event, uncut = "5-0-5000-0", "9-4294967295-9000-0"
	for cursor, want := range map[string]string{"5-0": event, "7": "7", "9": uncut} {
		page := &api.FeedResponse{Cursor: cursor, Resume: uncut, Events: []*api.Event{{Cursor: "5-0", Resume: event}}}
		if preferResume(page); page.Cursor != want || page.Resume != want {
			t.Errorf("a page that ends at %s goes on from %s or %s", cursor, page.Cursor, page.Resume)
		}
	}
}

// repeating is a watcher that lists the adjustment of block 5, whatever the cursor.
type repeating struct{ api.WatcherClient }

func (repeating) Feed(context.Context, *api.FeedRequest) (*api.FeedResponse, error) {
	return &api.FeedResponse{Events: []*api.Event{{Kind: api.EventKind_EVENT_KIND_ADJUSTMENT, Cursor: "5-2147483649"}}}, nil
}

// Bug 2360.
func TestAnAdjustmentThatAnOlderWatcherRepeatsIsRefused(t *testing.T) {
	for cursor, repeated := range map[string]bool{"": false, "4-4294967295-4000-0": false, "5-4294967295-5000-0": true} {
		if _, err := (&Watcher{rpc: repeating{}}).Feed(t.Context(), &api.FeedRequest{Cursor: cursor}); (err != nil) != repeated {
			t.Errorf("after %q the error is %v", cursor, err)
		}
	}
}
