package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// FeedSource is a Client, or a Watcher, which also has Kestrel's verdicts.
type FeedSource interface {
	Feed(context.Context, *api.FeedRequest) (*api.FeedResponse, error)
}

const feedPause = 500 * time.Millisecond

// preferResume has callers store the cursor that shows any restore. A watcher that knows nothing of
// Resume hands on the ledger's even if it has cut the page short, so the page's Cursor says where that ends.
func preferResume(page *api.FeedResponse) {
	if page.GetResume() == "" {
		return
	}
	end := api.PositionOf(page.Cursor)
	if api.PositionOf(page.Resume) == end {
		page.Cursor = page.Resume
	} else if last := len(page.Events) - 1; last >= 0 && api.PositionOf(page.Events[last].Resume) == end {
		page.Cursor = page.Events[last].Resume
	}
	page.Resume = page.Cursor
}

// repeatsAdjustment reports whether a watcher has misread a request's cursor, so that its page would be credited twice.
func repeatsAdjustment(request *api.FeedRequest, page *api.FeedResponse) bool {
	return !request.GetNewestFirst() && slices.ContainsFunc(page.GetEvents(), func(e *api.Event) bool {
		return e.Kind == api.EventKind_EVENT_KIND_ADJUSTMENT && e.Position().Compare(api.PositionOf(request.GetCursor())) <= 0
	})
}

// FollowFeed yields the pages of an account's feed after a cursor, and then each new one. Store a page's Cursor together with what its events
// have done. A page may have no events. After a failure it yields the error and asks again, unless ctx is over or EndsFeed is true of it.
// After a restore that has undone its cursor, it ends with an *UndoneError.
func FollowFeed(ctx context.Context, source FeedSource, key chain.Key, cursor string) iter.Seq2[*api.FeedResponse, error] {
	return FollowFeedOf(ctx, source, chain.Holder{Key: key}, cursor)
}

// FollowFeedOf is FollowFeed for any asset. Each asset has a feed of its own, so keep a cursor for each, and credit an event's CreditValue.
func FollowFeedOf(ctx context.Context, source FeedSource, h chain.Holder, cursor string) iter.Seq2[*api.FeedResponse, error] {
	return followFeed(ctx, source, &api.FeedRequest{Key: h.Key.String(), Asset: assetField(h.Asset)}, cursor)
}

// FollowEvents is FollowFeed for an application. Each entry is a call in which it emitted events, and has those in its AppCall.
func FollowEvents(ctx context.Context, watcher *Watcher, app chain.AppID, cursor string) iter.Seq2[*api.FeedResponse, error] {
	return followFeed(ctx, watcher, &api.FeedRequest{App: app.String()}, cursor)
}

func followFeed(ctx context.Context, source FeedSource, of *api.FeedRequest, cursor string) iter.Seq2[*api.FeedResponse, error] {
	return func(yield func(*api.FeedResponse, error) bool) {
		for cursor := cursor; ; {
			limited, cancel := context.WithTimeout(ctx, onlyTryPatience)
			page, err := source.Feed(limited, &api.FeedRequest{Key: of.Key, Asset: of.Asset, App: of.App, Cursor: cursor})
			cancel()
			if err != nil && (!yield(nil, err) || EndsFeed(err) || ctx.Err() != nil) {
				return
			}
			if err == nil && page.Cursor != cursor {
				if cursor = page.Cursor; !yield(page, nil) {
					return
				}
				if page.More {
					continue
				}
			}
			if !wait.For(ctx, feedPause) {
				yield(nil, ctx.Err())
				return
			}
		}
	}
}

// EndsFeed reports whether asking again for a page of a feed would meet the same error.
func EndsFeed(err error) bool {
	code := connect.CodeOf(err)
	return errors.Is(err, ErrGap) || errors.Is(err, ErrPruned) && !errors.Is(err, ErrUnheard) || errors.Is(err, ErrOtherChain) || errors.Is(err, ErrGateway) ||
		code == connect.CodeInvalidArgument || code == connect.CodeFailedPrecondition || code == connect.CodeDataLoss || code == connect.CodeNotFound
}
