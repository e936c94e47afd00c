package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/feedpage"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// Each call for a feed makes a watcher call a replica. So that strangers cannot have it
// use up its share of that replica, it makes only so many to each at once, for only so long.
const (
	feedDesks    = 4
	feedPatience = 5 * time.Second
)

// Feed takes the events from the ledger, which keeps them, and adds the verdicts and the changes, which only it knows.
func (w watcher) Feed(ctx context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
	feed, err := w.judgedFeed(ctx, r)
	if err == nil && !r.NewestFirst {
		feed.EndAt(feed.Cursor)
	}
	return feed, err
}

func (w watcher) judgedFeed(ctx context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
	var account chain.Key
	if err := account.UnmarshalText([]byte(r.Key)); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("key: %w", err))
	}
	feed, err := w.fetchFeed(ctx, r)
	if err != nil {
		return nil, err
	}
	v, current, err := w.await(ctx, func(v view, _ ledgerHead) bool {
		return v.height > feed.Height || v.height == feed.Height && v.whole()
	})
	if err != nil {
		return nil, err
	}
	err = addVerdicts(feed, account, r.NewestFirst, func(m *api.MessageID) (*api.VerdictResponse, error) {
		if m.Chain != w.chain.String() {
			return nil, fmt.Errorf("its replica serves chain %s, and it watches %s", m.Chain, w.chain)
		}
		return w.verdict(ctx, v, m)
	})
	if err != nil || !v.traced && !feed.CustomGuest { // A watcher that is behind may have yet to see the first such guest.
		return feed, err
	}
	if !current {
		return nil, connect.NewError(connect.CodeUnavailable, errCatchingUp)
	}
	holder, err := w.lookUpAccount(ctx, account)
	if err != nil {
		return nil, errBusy()
	} else if holder == nil {
		return feed, nil
	}
	given := feed.Cursor
	if err := w.addChanges(ctx, v, r, chain.Account(holder.Index), feed); err != nil {
		return nil, err
	}
	err = daemon.Aside(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, feedPatience)
		defer cancel()
		return feedpage.Tie(ctx, w.feeds, feed, given, r.NewestFirst)
	})
	if err != nil {
		return nil, errBusy()
	}
	return feed, nil
}

func (w watcher) fetchFeed(ctx context.Context, r *api.FeedRequest) (feed *api.FeedResponse, err error) {
	err = daemon.Aside(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, w.prunedPatience())
		defer cancel()
		feed, err = w.feeds.Feed(ctx, r)
		return err
	})
	refusal, _ := errors.AsType[*connect.Error](err)
	switch {
	case err == nil:
		return feed, nil
	case api.UndoneIn(err) != nil:
		return nil, api.UndoneIn(err).Refusal()
	case api.UnplacedIn(err) != nil:
		return nil, api.UnplacedIn(err).Refusal()
	case errors.Is(err, client.ErrOlderElsewhere): // Whoever is told of a gap gives those events up for good.
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the replicas that answer have pruned that far, and one that may keep more is away"))
	case errors.Is(err, client.ErrPruned):
		return nil, connect.NewError(connect.CodeOutOfRange, err)
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New(refusal.Message()))
	}
	return nil, errBusy()
}

// errBusy hides the cause, which may name addresses that are not for strangers.
func errBusy() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("it is busy, or cannot reach the ledger"))
}

// addVerdicts gives a feed's events their verdicts. A program reads oldest first, and credits what
// it is given. So that feed is cut short before the first event that cannot be judged, and no cursor
// that it hands out lies beyond one. People read newest first, and are better served by a gap.
func addVerdicts(feed *api.FeedResponse, account chain.Key, newestFirst bool, verdictOn func(*api.MessageID) (*api.VerdictResponse, error)) error {
	for i, e := range feed.Events {
		if !e.Unjudged() {
			continue
		}
		verdict, err := verdictOn(e.Move.Message)
		switch {
		case err == nil:
			e.Judge(account, verdict)
		case newestFirst:
		case i > 0:
			feed.Events, feed.Cursor, feed.More = feed.Events[:i], cmp.Or(feed.Events[i-1].Resume, feed.Events[i-1].Cursor), true
			return nil
		case connect.CodeOf(err) == connect.CodeNotFound:
			return connect.NewError(connect.CodeDataLoss, fmt.Errorf(
				"has no verdict on the %s at %s, in epoch %d; ask a watcher that was running then", e.Move.Kind, e.Cursor, e.Move.Message.Epoch))
		default:
			return err
		}
	}
	return nil
}
