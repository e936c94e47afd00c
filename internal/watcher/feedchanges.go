package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// A guest other than the built-in one may change any balance in any epoch. So a feed of its chain passes an epoch
// only with that epoch's changes, or with a list that shows it to have none for the account; see spans.go.

const (
	feedEpochs = 64  // One answer reads at most so many epochs,
	feedEvents = 100 // and has at most so many events, as the ledger's does.

	// firstAdjustment puts a block's adjustments after all the events that the ledger numbers.
	firstAdjustment = 1 << 31
)

// addChanges makes a page of a feed add up. If it cannot cover all that the page spans, it cuts the page short.
func (w watcher) addChanges(ctx context.Context, v view, r *api.FeedRequest, account chain.Account, feed *api.FeedResponse) error {
	after, before, direction := api.PositionOf(cmp.Or(r.Cursor, fmt.Sprint(less(feed.Floor, 1)))), api.PositionOf(feed.Cursor), 1
	if r.NewestFirst {
		after, before, direction = before, api.PositionOf(cmp.Or(r.Cursor, fmt.Sprint(feed.Height))), -1
	}
	if after.Compare(before) >= 0 {
		return nil
	}
	oldest, err := w.epochOfFloor(ctx, v, feed.Floor)
	if err != nil {
		return errBusy()
	}
	first, firstErr := w.epochAt(ctx, v, oldest, after.Height+after.Index/api.EndOfBlock)
	last, lastErr := w.epochAt(ctx, v, oldest, before.Height)
	if firstErr != nil || lastErr != nil {
		return errBusy()
	}
	if r.NewestFirst {
		first, last = last, first
	}
	done, numbers := 0, map[*api.Event]uint16{}
	for n := range w.epochsToRead(ctx, v, account, feed.Events, first, last, direction) {
		changes, err := w.feedChangesIn(ctx, v, n, account, feed.Asset != nil)
		if err != nil && n == first {
			return err
		} else if err != nil || done == feedEpochs {
			boundary, err := w.closeOf(ctx, v, min(n, n-uint64(direction)))
			if err != nil {
				return errBusy()
			}
			feed.Events = slices.DeleteFunc(feed.Events, func(e *api.Event) bool { return e.At.GetHeight() > boundary != r.NewestFirst })
			feed.Cursor, feed.More = fmt.Sprint(boundary), true
			break
		}
		feed.Events, done = withChanges(feed, n, changes, after, before, direction, numbers), done+1
	}
	slices.SortFunc(feed.Events, func(a, b *api.Event) int { return direction * a.Position().Compare(b.Position()) })
	if limit := int(min(cmp.Or(r.Limit, feedEvents), feedEvents)); len(feed.Events) > limit {
		feed.Events, feed.Cursor, feed.More = feed.Events[:limit], feed.Events[limit-1].Cursor, true
	}
	return w.describeCalls(ctx, v, feed.Events, numbers)
}

// withChanges corrects the events of an epoch's messages, and adds an adjustment for each other change between two positions.
// It adds one more than an answer can hold, at most, from the end that the direction starts at. It notes in apps which application made each.
func withChanges(feed *api.FeedResponse, epoch uint64, changes []change, after, before api.Position, direction int, apps map[*api.Event]uint16) []*api.Event {
	events, messages := feed.Events, map[uint32]*api.Event{}
	for _, e := range events {
		if m := e.GetMove().GetMessage(); m.GetEpoch() == epoch && !e.Settles() {
			messages[m.Number+1] = e
		}
	}
	if direction < 0 {
		slices.Reverse(changes)
	}
	room := feedEvents + 1
	for _, c := range changes {
		at := api.Position{Height: c.height, Index: firstAdjustment + uint64(c.turn)}
		switch e := messages[c.turn]; {
		case c.named && e != nil && e.Kind == api.EventKind_EVENT_KIND_DEPOSIT:
			e.SetReceived(c.Gain)
			e.SetSent(e.SentValue().Units + c.Loss) // Its sender's ledger balance paid for it.
		case c.named && e != nil:
			e.SetReceived(c.Gain)
			e.SetSent(c.Loss)
		case !c.named && room > 0 && after.Compare(at) < 0 && at.Compare(before) < 0:
			room--
			added := c.event(epoch, at, feed.Asset)
			events, apps[added] = append(events, added), c.app
		}
	}
	return events
}

// event is the adjustment or the emission that stands for a change.
func (c change) event(epoch uint64, at api.Position, asset *api.Denomination) *api.Event {
	e := &api.Event{Asset: asset, Cursor: at.Cursor(), At: &api.Moment{Height: c.height, Time: timestamppb.New(time.UnixMilli(c.time))}}
	if c.app > 0 {
		e.AppCall = &api.AppCall{Message: &api.MessageID{Epoch: epoch, Number: c.turn - 1}}
	}
	if isAppAccount(c.account) {
		e.Kind, e.AppCall.Caller = api.EventKind_EVENT_KIND_EMISSION, new(uint32(c.Gain))
	} else {
		e.Kind = api.EventKind_EVENT_KIND_ADJUSTMENT
		e.SetReceived(c.Gain)
		e.SetSent(c.Loss)
	}
	return e
}

// feedChangesIn is changesIn for a feed. The kernel changes no account before it is opened. An earlier guest
// could pay dollars to any index, and those must not be listed for the purse that is later opened there.
func (w watcher) feedChangesIn(ctx context.Context, v view, number uint64, account chain.Account, purse bool) ([]change, error) {
	if purse {
		if t, err := w.rulebook().Of(ctx, v.inForce, number); err != nil {
			return nil, errBusy()
		} else if !t.Constants.Kernel() {
			return nil, nil
		}
	}
	return w.changesIn(ctx, v, number, account)
}

// changesIn returns a list of its own. It fails with "unavailable" if it does not know yet, and with "data_loss" if it never will.
func (w watcher) changesIn(ctx context.Context, v view, number uint64, account chain.Account) (changes []change, err error) {
	mayYet := w.auditProgress().mayYetExecute(v, number) // This comes first, since the audit may get there at any moment.
	if e, ok := v.executedEpoch(number); ok {
		changes = e.outcome().changesOf(account)
	} else if t, termsErr := w.rulebook().Of(ctx, v.inForce, number); termsErr != nil {
		return nil, errBusy()
	} else if isPlain(t.Terms) {
		return nil, nil
	} else if end, endErr := w.endOf(ctx, v, number); endErr != nil {
		return nil, errUnplaced(connect.CodeDataLoss, number, endErr)
	} else {
		changes, err = w.standingChanges(ctx, v, number, end, account)
	}
	switch {
	case err == nil:
		return changes, nil
	case !lostForGood(err), mayYet:
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("cannot say just now what epoch %d did to the account", number))
	default:
		if err := w.mend(ctx, v, &api.MessageID{Epoch: number}); err != nil {
			return nil, err
		}
		err = errors.New("it did not execute that; ask a watcher that was running then")
	}
	return nil, connect.NewError(connect.CodeDataLoss, fmt.Errorf("does not know what epoch %d did to the account, since %w", number, err))
}

// standingChanges is pastChanges, but counts those of a lost history as missing. Messages that are sent
// again after a restore can lead to the same end, in another order or in other blocks.
func (w watcher) standingChanges(ctx context.Context, v view, epoch uint64, end chain.StateRoot, account chain.Account) ([]change, error) {
	inbox, known := v.ends.inboxes.Get(epoch)
	if !known {
		said, err := w.lookUpEpoch(ctx, epoch)
		if err == nil {
			inbox = v.ends.noteInbox(said)
		} else if !errors.Is(err, client.ErrPruned) {
			return nil, errBusy()
		}
	}
	changes, err := w.pastChanges(epoch, end, inbox, account)
	if err != nil || account >= abi.MaxAccounts && !isAppAccount(account) { // A result has no place in a feed.
		return changes, err
	}
	for _, c := range slices.Backward(changes) {
		if !c.named {
			return changes, w.checkTime(ctx, v, c) // If its block stands, so do the earlier ones.
		}
	}
	return changes, nil
}

// checkTime fails with fs.ErrNotExist unless the ledger has the block of a change.
func (w watcher) checkTime(ctx context.Context, v view, c change) error {
	at, known := v.ends.times.Get(c.height)
	if !known && c.height <= v.height {
		var cursor string
		err := daemon.Aside(ctx, func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, feedPatience)
			defer cancel()
			cursor, err = w.feeds.CursorAt(ctx, "", c.height)
			return err
		})
		if err != nil && !prunedByAll(err) {
			return errBusy()
		}
		_, block, _ := api.ParseCursor(cursor) // A pruned block has no time.
		at = int64(block.Time)
		v.ends.times.Add(c.height, at)
	}
	if at != c.time {
		return fs.ErrNotExist
	}
	return nil
}

// closeOf returns the height at which an epoch closed.
func (w watcher) closeOf(ctx context.Context, v view, epoch uint64) (uint64, error) {
	if known, ok := v.ends.closes.Get(epoch); ok {
		return known, nil
	}
	said, err := w.lookUpEpoch(ctx, epoch)
	if err != nil || said.GetClosed() == 0 {
		return 0, cmp.Or(err, errRestored)
	}
	v.ends.closes.Add(epoch, said.Closed)
	return said.Closed, nil
}

// epochOfFloor returns the epoch that was open in the oldest block of a feed. The ledger may have forgotten all before it.
func (w watcher) epochOfFloor(ctx context.Context, v view, floor uint64) (epoch uint64, _ error) {
	epoch, known := v.ends.floors.Get(floor)
	if known || floor <= 1 {
		return max(epoch, 1), nil
	}
	err := daemon.Aside(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, feedPatience)
		defer cancel()
		b, err := w.blockAt(ctx, floor)
		if err == nil {
			epoch = b.Outcome.Epoch
			v.ends.floors.Add(floor, epoch)
		}
		return err
	})
	return epoch, err
}

// epochAt returns the epoch that was open in one of a view's blocks, or the oldest that it may if that is later.
func (w watcher) epochAt(ctx context.Context, v view, oldest, height uint64) (epoch uint64, err error) {
	older := sort.Search(int(less(v.open.number, oldest)), func(i int) bool {
		var closed uint64
		if err == nil {
			closed, err = w.closeOf(ctx, v, oldest+uint64(i))
		}
		return closed >= height
	})
	return oldest + uint64(older), err
}

// lookUpAccount asks the ledger for an account, which is nil if there is none.
func (w watcher) lookUpAccount(ctx context.Context, holder chain.Holder) (account *api.Account, err error) {
	err = daemon.Aside(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, feedPatience)
		defer cancel()
		answer, err := w.feeds.Purse(ctx, holder.Key, holder.Asset)
		account = answer.GetAccount()
		return err
	})
	return account, err
}
