package client

import (
	"context"
	"errors"
	"iter"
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

// preferResume has callers store the cursor that shows any restore.
func preferResume(page *api.FeedResponse) {
	if resume := page.GetResume(); resume != "" {
		page.Cursor = resume
	}
}

// FollowFeed yields the pages of an account's feed after a cursor, and then each new one. Store a page's Cursor together with what its events
// have done. A page may have no events. After a failure it yields the error and asks again, unless ctx is over or EndsFeed is true of it.
// After a restore that has undone its cursor, it ends with an *UndoneError.
func FollowFeed(ctx context.Context, source FeedSource, key chain.Key, cursor string) iter.Seq2[*api.FeedResponse, error] {
	return func(yield func(*api.FeedResponse, error) bool) {
		for cursor := cursor; ; {
			limited, cancel := context.WithTimeout(ctx, onlyTryPatience)
			page, err := source.Feed(limited, &api.FeedRequest{Key: key.String(), Cursor: cursor})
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
