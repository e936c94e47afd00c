package wallet

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// onePage is a ledger whose every feed is the same.
type onePage struct {
	api.UnimplementedLedgerHandler
	page *api.FeedResponse
}

func (onePage) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true}, nil
}

func (l onePage) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Height: l.page.Height, Chain: chain.ID{1}.String(), ReferenceBlocks: 100}, nil
}

func (l onePage) Feed(context.Context, *api.FeedRequest) (*api.FeedResponse, error) {
	return l.page, nil
}

func (l onePage) History(_ context.Context, r *api.HistoryRequest) (*api.HistoryResponse, error) {
	return &api.HistoryResponse{Height: l.page.Height, Cursor: api.BlockTag{Time: 8}.Cursor(api.Position{Height: r.GetAt(), Index: api.EndOfBlock})}, nil
}

func (l onePage) Application(context.Context, *api.ApplicationRequest) (*api.ApplicationResponse, error) {
	return &api.ApplicationResponse{Height: l.page.Height, Application: &api.Application{Number: 1}}, nil
}

// watchedBy is a wallet whose ledger and watcher each have one page.
func watchedBy(t *testing.T, ofLedger, ofWatcher *api.FeedResponse) *Wallet {
	needs.RealClock(t)
	feed := func(context.Context, *api.FeedRequest) (*api.FeedResponse, error) { return ofWatcher, nil }
	mux := http.NewServeMux()
	mux.Handle(api.NewLedgerHandler(onePage{page: ofLedger}))
	mux.Handle(api.WatcherFeedProcedure, connect.NewUnaryHandlerSimple(api.WatcherFeedProcedure, feed))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	ledger, err := client.Dial([]string{server.URL})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ledger.Close)
	return &Wallet{Ledger: ledger, Watchers: []*client.Watcher{client.DialWatcher(server.URL)}, Timeout: time.Minute, Out: io.Discard, Notes: io.Discard}
}

// Bug 5042.
func TestAnApplicationsEventsThatMayBeCutShortAreNoSuccess(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		page := &api.FeedResponse{Cursor: "9", Floor: 5, OlderElsewhere: elsewhere}
		err := watchedBy(t, page, page).Events(t.Context(), chain.AppID{1}, "", false)
		if _, partial := errors.AsType[*PartialError](err); partial != elsewhere || !partial && err != nil {
			t.Errorf("older elsewhere is %t, and it ends with %v", elsewhere, err)
		}
	}
}

// Bug 5360.
func TestAPageThatEndsBelowAWatchersFloorGoesOnFromThatFloor(t *testing.T) {
	page := &api.FeedResponse{Height: 1000, Cursor: "305-0-7-0", More: true, Floor: 300, Events: []*api.Event{{Cursor: "305-0-7-0"}}}
	err := watchedBy(t, page, &api.FeedResponse{Cursor: "1000", Floor: 400}).addChanges(t.Context(), new(api.FeedRequest), page)
	if err != nil || len(page.Events) > 0 || !page.More || page.Cursor != "399-4294967295-8-0" {
		t.Errorf("it gives %v and %v", page, err)
	}
}

// listPage lists that feed, with a watcher that has lost every verdict.
func listPage(t *testing.T, page *api.FeedResponse, after string, style FeedStyle) (lines int, _ error) {
	needs.RealClock(t)
	verdict := func(context.Context, *api.MessageID) (*api.VerdictResponse, error) {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("forgotten"))
	}
	mux := http.NewServeMux()
	mux.Handle(api.NewLedgerHandler(onePage{page: page}))
	mux.Handle(api.WatcherVerdictProcedure, connect.NewUnaryHandlerSimple(api.WatcherVerdictProcedure, verdict))
	server := httptest.NewServer(mux)
	defer server.Close()
	ledger, err := client.Dial([]string{server.URL})
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var out strings.Builder
	w := Wallet{Ledger: ledger, Watchers: []*client.Watcher{client.DialWatcher(server.URL)}, Timeout: time.Minute, Out: &out, Notes: io.Discard}
	err = w.Feed(ctx, chain.Key{1}, after, style)
	return strings.Count(out.String(), "\n"), err
}

// Bug 2042.
func TestAFeedThatMayBeCutShortIsNoSuccess(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		lines, err := listPage(t, &api.FeedResponse{Cursor: "9", Floor: 5, OlderElsewhere: elsewhere, Events: []*api.Event{{Cursor: "6-0"}}}, "", FeedStyle{})
		if _, partial := errors.AsType[*PartialError](err); lines != 1 || partial != elsewhere || !partial && err != nil {
			t.Errorf("older elsewhere is %t, and it lists %d events and ends with %v", elsewhere, lines, err)
		}
	}
}

// Bug 2056.
func TestFollowingEndsAtAVerdictThatIsLost(t *testing.T) {
	events := []*api.Event{{Cursor: "6-0"}, {Cursor: "7-0", Move: &api.Move{Message: new(api.MessageID)}}}
	if lines, err := listPage(t, &api.FeedResponse{Cursor: "9", Events: events}, "", FeedStyle{Follow: true}); lines != 1 || connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("it lists %d events, and ends with %v", lines, err)
	}
}

// Bug 2194.
func TestAScriptGetsANewCursorBeforeItsOwnIsPruned(t *testing.T) {
	for after, rows := range map[string]int{"990": 0, "940": 1} {
		if lines, err := listPage(t, &api.FeedResponse{Height: 1000, Cursor: "1000"}, after, FeedStyle{CSV: true}); lines != 1+rows || err != nil {
			t.Errorf("after %s it writes %d lines, and ends with %v", after, lines, err)
		}
	}
}

// Bug 2364.
func TestAWatcherWhoseReplicaHasPrunedMoreIsNoLiar(t *testing.T) {
	for floor, honest := range map[uint64]bool{309: true, 990: false} {
		deposit := &api.Event{Cursor: api.Position{Height: floor - 1}.Cursor(), Move: &api.Move{Message: new(api.MessageID)}}
		page := &api.FeedResponse{Height: 1000, Cursor: "1000", Floor: 300, Events: []*api.Event{deposit}}
		w := watchedBy(t, page, &api.FeedResponse{Cursor: "1000", Floor: floor})
		if err := w.addChanges(t.Context(), new(api.FeedRequest), page); (err == nil) != honest {
			t.Errorf("its floor is %d, and the error is %v", floor, err)
		}
	}
}

// Bug 2423.
func TestTheFeedGivesNoSumForAnUnstakeOfTheWholeStake(t *testing.T) {
	for amount, want := range map[uint64]string{chain.WholeStake: "0.00", 25_00: "25.00"} {
		e := &api.Event{Kind: api.EventKind_EVENT_KIND_OTHER, At: new(api.Moment), Move: &api.Move{Kind: "unstake", Amount: amount}}
		row, line := eventRow(e), eventLine(e, chain.Key{})
		if row[6] != want || strings.Contains(line, "$") == (amount == chain.WholeStake) {
			t.Errorf("the row is %q, and the line %q", row, line)
		}
	}
}
