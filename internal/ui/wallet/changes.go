package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/feedpage"
)

// change is all that a watcher is believed on: what an event of Kestrel's did to an account.
type change struct {
	at             api.Position
	adjustment     bool
	time           time.Time // It is set only for an adjustment.
	received, sent uint64
	status         uint32
	call           string // It is the encoding of the event's AppCall, which can be compared.
}

// putIn takes the event's asset from the ledger, and never from a watcher.
func (c change) putIn(e *api.Event) {
	e.SetReceived(c.received)
	e.SetSent(c.sent)
	e.AppCall = decodeCall(c.call)
}

func changesIn(page *api.FeedResponse, end api.Position) (changes []change) {
	for _, e := range page.Events {
		c := change{at: e.Position(), received: e.ReceivedValue().Units, sent: e.SentValue().Units, call: encodeCall(e.AppCall)}
		switch {
		case c.at.Compare(end) > 0:
			continue
		case e.Kind == api.EventKind_EVENT_KIND_ADJUSTMENT:
			c.adjustment, c.time = true, e.At.GetTime().AsTime()
		case e.GetMove().GetMessage() != nil && !e.Settles():
			c.status = e.Verdict.GuestStatus()
		default:
			continue
		}
		changes = append(changes, c)
	}
	return changes
}

// shareFloor has pages that were asked for with no cursor all begin at the highest of their floors, since replicas prune at different
// moments. No watcher's word drops a block of the ledger's memory, or any if nothing has been pruned.
func (w *Wallet) shareFloor(ctx context.Context, page *api.FeedResponse, others []*api.FeedResponse) error {
	floor := page.Floor
	for _, other := range others {
		floor = max(floor, other.Floor)
	}
	if floor > page.Floor && page.Floor > 1 {
		status, err := ask(ctx, w, w.Ledger.Status)
		if err != nil {
			return err
		}
		page.Floor = max(page.Floor, min(floor, status.Height+1-min(status.Height, status.ReferenceBlocks)))
	}
	for _, p := range append([]*api.FeedResponse{page}, others...) {
		p.Events = slices.DeleteFunc(p.Events, func(e *api.Event) bool { return e.Position().Height < page.Floor })
	}
	return nil
}

// addChanges puts into a page of the ledger's feed what a custom guest did, if every
// watcher tells the same. It cuts the page short where the shortest of theirs ends.
func (w *Wallet) addChanges(ctx context.Context, request *api.FeedRequest, page *api.FeedResponse) error {
	given := page.Cursor
	pages, end := make([]*api.FeedResponse, len(w.Watchers)), api.PositionOf(page.Cursor)
	for i, watcher := range w.Watchers {
		var err error
		pages[i], err = patiently(ctx, w, func() (*api.FeedResponse, error) {
			asking, cancel := context.WithTimeout(ctx, w.Timeout)
			defer cancel()
			return watcher.Feed(asking, request)
		})
		if err != nil {
			return fmt.Errorf("the watcher at %s: %w", watcher.Addr(), err)
		}
		if theirs := api.PositionOf(pages[i].Cursor); theirs.Compare(end) < 0 {
			end, page.Cursor, page.More = theirs, theirs.Cursor(), true
		}
	}
	if request.Cursor == "" {
		if err := w.shareFloor(ctx, page, pages); err != nil {
			return err
		}
		if below := (api.Position{Height: page.Floor - 1, Index: api.EndOfBlock}); page.Floor > 1 && end.Compare(below) < 0 {
			end, page.Cursor, page.More = below, below.Cursor(), true // The ledger's page has ended before the watchers' begin.
		}
	}
	after := api.PositionOf(request.Cursor)
	if page.More && end.Compare(after) <= 0 {
		return errors.New("a watcher's feed does not go on")
	}
	agreed := changesIn(pages[0], end)
	for i, other := range pages {
		if !slices.Equal(changesIn(other, end), agreed) {
			return fmt.Errorf("the watchers at %s and %s disagree, so one of them lies", w.Watchers[0].Addr(), w.Watchers[i].Addr())
		}
	}
	page.Events = slices.DeleteFunc(page.Events, func(e *api.Event) bool { return e.Position().Compare(end) > 0 })
	for _, e := range page.Events {
		if e.GetMove().GetMessage() == nil || e.Settles() {
			continue
		}
		i := slices.IndexFunc(agreed, func(c change) bool { return c.at == e.Position() && !c.adjustment })
		if i < 0 {
			return fmt.Errorf("the watchers leave out the %s at %s", e.Move.Kind, e.Cursor)
		}
		if e.Unjudged() {
			confirmed := !slices.ContainsFunc(pages, func(p *api.FeedResponse) bool {
				return !slices.ContainsFunc(p.Events, func(theirs *api.Event) bool {
					return theirs.Position() == e.Position() && theirs.Verdict.GetConfirmed()
				})
			})
			e.Verdict = api.NewVerdict(agreed[i].status, e.Move.Message.Epoch, confirmed)
		}
		agreed[i].putIn(e)
	}
	for _, c := range agreed {
		if c.adjustment && c.at.Compare(after) > 0 {
			e := &api.Event{Cursor: c.at.Cursor(), Kind: api.EventKind_EVENT_KIND_ADJUSTMENT, At: &api.Moment{Height: c.at.Height, Time: timestamppb.New(c.time)}, Asset: page.Asset}
			c.putIn(e)
			page.Events = append(page.Events, e)
		}
	}
	slices.SortFunc(page.Events, func(a, b *api.Event) int { return a.Position().Compare(b.Position()) })
	asking, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	if err := feedpage.Tie(asking, w.Ledger, page, given, false); err != nil {
		return fmt.Errorf("the ledger gave no cursor for the page: %v", err) //nolint:errorlint // If the page is undone, the request's cursor need not be.
	}
	return nil
}
