package watcher

import (
	"context"
	"errors"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

// The kernel does not know that two accounts have one key. So what a call pays to a purse of its own caller is an
// adjustment there, as a stranger's payment is, and yet it is no new money. The ledger lists every call in its sender's feed of dollars.

// mostCallSearches bounds the blocks that one page looks through for its key's own calls.
const mostCallSearches = 8

type messagePlace struct {
	epoch  uint64
	number uint32
}

func placeOf(m *api.MessageID) messagePlace { return messagePlace{m.GetEpoch(), m.GetNumber()} }

// sentMessages has the ids of all the messages that a key sent in some blocks.
type sentMessages struct {
	first, last uint64
	ids         map[messagePlace]string
}

// markOwnCalls names the call of each adjustment that the feed's own key has caused. If that takes too many questions, it cuts the page short.
func (w watcher) markOwnCalls(ctx context.Context, key string, feed *api.FeedResponse) (err error) {
	if feed.Asset == nil { // A call names its caller's account of dollars, so what it pays there is the call's own event.
		return nil
	}
	var sent sentMessages
	searches := 0
	for i, e := range feed.Events {
		if e.Kind != api.EventKind_EVENT_KIND_ADJUSTMENT || e.AppCall == nil {
			continue
		}
		if height := e.At.GetHeight(); height < sent.first || height > sent.last {
			if searches++; searches > mostCallSearches {
				feed.Events, feed.Cursor, feed.More = feed.Events[:i], feed.Events[i-1].Cursor, true
				return nil
			}
			// The first search begins at the page's oldest block, since for most keys one answer then covers the page.
			from := height
			if searches == 1 {
				from = min(height, feed.Events[len(feed.Events)-1].At.GetHeight())
			}
			if sent, err = w.sentFrom(ctx, key, from); err == nil && sent.last < height {
				sent, err = w.sentFrom(ctx, key, height)
			}
			if err != nil {
				return err
			}
		}
		e.AppCall.OwnCall = sent.ids[placeOf(e.AppCall.Message)]
	}
	return nil
}

// sentFrom covers one block, and as many later ones as the same answers do.
func (w watcher) sentFrom(ctx context.Context, key string, height uint64) (sentMessages, error) {
	sent := sentMessages{first: height, ids: map[messagePlace]string{}}
	cursor, err := askAside(ctx, func(ctx context.Context) (string, error) { return w.feeds.CursorAt(ctx, "", height-1) })
	// The block before the oldest that is kept has no cursor. The search then begins at the floor, with none.
	if err != nil && !errors.Is(err, client.ErrPruned) {
		return sent, errBusy()
	}
	for sent.last < height {
		page, err := w.fetchFeed(ctx, &api.FeedRequest{Key: key, Cursor: cursor})
		if err != nil {
			return sent, err
		} else if cursor == "" && page.Floor > height { // It has been pruned since, which the caller's next question will show.
			return sent, errBusy()
		}
		for _, e := range page.Events {
			if m := e.GetMove(); m.GetMessage() != nil && m.Sender == key {
				sent.ids[placeOf(m.Message)] = m.Id
			}
		}
		if cursor, sent.last = page.Cursor, less(api.PositionOf(page.Cursor).Height, 1); !page.More {
			sent.last = max(page.Height, height)
		}
	}
	return sent, nil
}
