package wallet

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

const verdictsAtOnce = 16

// judgeRows asks the watchers about rows that are saved. One that a watcher rejects gets that as its Why. It stays saved, since that
// is only a watcher's word, and its owner would pay a rejected row again. The error says that no watcher has answered for some row.
func (w *Wallet) judgeRows(ctx context.Context, rows []*RowResult) error {
	if len(w.Watchers) == 0 {
		return nil
	}
	if err := w.lookUpSaved(ctx, slices.DeleteFunc(slices.Clone(rows), func(r *RowResult) bool { return r.message != nil })); err != nil {
		return err
	}
	if rows = having(rows, rowSaved); len(rows) == 0 {
		return nil
	}
	// Only the watchers that have reached the last row are asked for the others.
	watchers := &watcherPoll{wallet: *w}
	if v := watchers.ask(ctx, lastSaved(rows).message); v.unheard {
		return fmt.Errorf("row %d is saved, but %w", lastSaved(rows).Row, v.err())
	}
	rows = watchers.wallet.notAcceptedInFeeds(ctx, rows)
	var asking errgroup.Group
	asking.SetLimit(verdictsAtOnce)
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	for _, r := range rows {
		asking.Go(func() error {
			v := watchers.ask(ctx, r.message)
			if v.unheard {
				giveUp()
				return fmt.Errorf("row %d is saved, but %w", r.Row, v.err())
			} else if v.rejected() {
				r.Why = fmt.Sprintf("a watcher says that Kestrel rejected it (%s); keep its reference until a run with --wait confirms that", v.objection)
			}
			return nil
		})
	}
	return asking.Wait()
}

// notAcceptedInFeeds leaves out the rows that every watcher's feed calls accepted. A page gives a hundred verdicts for one call.
func (w *Wallet) notAcceptedInFeeds(ctx context.Context, rows []*RowResult) []*RowResult {
	accepted := make([]map[string]bool, len(w.Watchers))
	var reading sync.WaitGroup
	for i, watcher := range w.Watchers {
		reading.Go(func() { accepted[i] = w.acceptedInFeed(ctx, watcher, rows) })
	}
	reading.Wait()
	return slices.DeleteFunc(slices.Clone(rows), func(r *RowResult) bool {
		return !slices.ContainsFunc(accepted, func(ids map[string]bool) bool { return !ids[r.ID] })
	})
}

// acceptedInFeed reads back until it has met every row. It gives up at a failure, or once asking for each row would have been as quick.
func (w *Wallet) acceptedInFeed(ctx context.Context, watcher *client.Watcher, rows []*RowResult) map[string]bool {
	accepted, unmet := map[string]bool{}, map[string]bool{}
	for _, r := range rows {
		unmet[r.ID] = true
	}
	request := &api.FeedRequest{Key: w.Key().String(), NewestFirst: true}
	if !w.Asset.IsDollars() {
		request.Asset = w.Asset.ID.String()
	}
	for pages := len(rows) / verdictsAtOnce; pages > 0 && len(unmet) > 0; pages-- {
		asking, cancel := context.WithTimeout(ctx, min(w.Timeout, verdictPatience))
		page, err := watcher.Feed(asking, request)
		cancel()
		for _, e := range page.GetEvents() {
			if id := e.GetMove().GetId(); e.Kind == api.EventKind_EVENT_KIND_WITHDRAWAL && unmet[id] {
				accepted[id] = e.Verdict.GetAccepted()
				delete(unmet, id)
			}
		}
		if err != nil || !page.More {
			break
		}
		request.Cursor = page.Cursor
	}
	return accepted
}

// watcherPoll asks for many verdicts. It drops a watcher that fails to give one, so that each is waited for once.
type watcherPoll struct {
	mu     sync.Mutex
	wallet Wallet // Its watchers are those that are left.
}

func (p *watcherPoll) ask(ctx context.Context, message *api.MessageID) verdict {
	p.mu.Lock()
	w := p.wallet
	p.mu.Unlock()
	v := w.askVerdict(ctx, message)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !v.unheard && len(v.heard) < len(p.wallet.Watchers) {
		p.wallet.Watchers = v.heard
	}
	return v
}
