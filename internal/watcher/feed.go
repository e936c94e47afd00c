package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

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
	w.sections = checkedSections{}
	feed, err := w.judgedFeed(ctx, r)
	if connect.CodeOf(err) == connect.CodeDataLoss && r.Cursor == "" && !r.NewestFirst {
		feed, err = w.feedFromOwnFloor(ctx, r, err)
	}
	if err == nil && !r.NewestFirst {
		feed.EndAt(feed.Cursor)
	}
	return feed, err
}

// feedFromOwnFloor is for a caller who asks for all that is kept. The replicas may keep blocks from before their oldest state, and a watcher
// that has lost its disk cannot execute those. An application could have paid anyone in them, so its own floor lies after them.
func (w watcher) feedFromOwnFloor(ctx context.Context, r *api.FeedRequest, loss error) (*api.FeedResponse, error) {
	v := w.current()
	unexecuted := w.auditProgress().trustedEpoch(v)
	if unexecuted == 0 || !v.open.hasKernel() {
		return nil, loss
	}
	height, err := w.closeOf(ctx, v, unexecuted)
	if prunedByAll(err) {
		return nil, loss
	} else if err != nil {
		return nil, errBusy()
	}
	later := proto.CloneOf(r)
	if later.Cursor, err = askAside(ctx, func(ctx context.Context) (string, error) { return w.feeds.CursorAt(ctx, "", height) }); err != nil {
		return nil, errBusy()
	}
	feed, err := w.judgedFeed(ctx, later)
	if connect.CodeOf(err) == connect.CodeOutOfRange { // What it has lost lies after those blocks.
		return nil, loss
	} else if err != nil {
		return nil, err
	}
	feed.Floor = max(feed.Floor, height+1)
	return feed, nil
}

func (w watcher) judgedFeed(ctx context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
	owner, err := ownerOf(r)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	feed, err := w.fetchFeed(ctx, &api.FeedRequest{Key: owner.key.String(), Limit: r.Limit, Cursor: r.Cursor, NewestFirst: r.NewestFirst, Asset: r.Asset})
	if err != nil {
		return nil, err
	}
	if owner.isApp {
		feed.Events = nil // Anyone can pay the key that has the same bytes.
		if r.NewestFirst && !feed.More {
			feed.Cursor, feed.Resume = fmt.Sprint(less(feed.Floor, 1)), "" // The ledger goes back only for a key that has an account.
		}
	}
	v, current, err := w.await(ctx, func(v view, _ ledgerHead) bool {
		return v.height > feed.Height || v.height == feed.Height && v.whole()
	})
	if err != nil {
		return nil, err
	}
	err = addVerdicts(feed, owner.key, r.NewestFirst, func(m *api.MessageID) (*api.VerdictResponse, error) {
		if m.Chain != w.chain.String() {
			return nil, fmt.Errorf("its replica serves chain %s, and it watches %s", m.Chain, w.chain)
		}
		return w.verdict(ctx, v, m)
	})
	if err != nil || !v.traced && !feed.CustomGuest && !owner.isApp { // A watcher that is behind may have yet to see the first such guest.
		return feed, err
	}
	if !current {
		return nil, connect.NewError(connect.CodeUnavailable, errCatchingUp)
	}
	account, exists, err := w.accountOf(ctx, owner, feed.Asset.Chain().ID)
	if err != nil {
		return nil, err
	} else if !exists {
		return feed, nil
	}
	given := feed.Cursor
	if err := w.addChanges(ctx, v, r, account, feed); err != nil {
		return nil, err
	}
	if err := w.markOwnCalls(ctx, owner.key.String(), feed); err != nil {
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
// that it hands out lies beyond one. People read newest first, and see which events lack a verdict.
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
