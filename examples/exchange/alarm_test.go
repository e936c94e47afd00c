package main

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// alarmedWatcher lists one transfer of $5.
type alarmedWatcher struct {
	api.UnimplementedWatcherHandler
	alarm string
}

func (w alarmedWatcher) Status(context.Context, *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
	return &api.WatcherStatus{Ready: true, Vouches: w.alarm == "", Alarm: w.alarm}, nil
}

func (alarmedWatcher) Feed(_ context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
	transfer := &api.Event{Cursor: "9-0", Kind: api.EventKind_EVENT_KIND_TRANSFER, Received: 5_00, Move: &api.Move{Sender: chain.Key{7}.String(), To: r.Key}}
	return &api.FeedResponse{Cursor: "9", Events: []*api.Event{transfer}}, nil
}

func TestMoneyInKestrelIsCreditedOnlyOnceNoAlarmStands(t *testing.T) { // bug 2543
	x := failingWith(t, nil)
	credit := func(alarm string) error {
		_, handler := api.NewWatcherHandler(alarmedWatcher{alarm: alarm})
		server := httptest.NewServer(handler)
		defer server.Close()
		x.watcher = client.DialWatcher(server.URL)
		return x.credit(t.Context(), "bob", chain.Key{1})
	}
	if err := credit("the escrow is short"); !errors.Is(err, client.ErrAlarm) || x.Credited["bob"] != 0 || x.Cursor["bob"] != "0" {
		t.Errorf("he is credited with %d up to %s: %v", x.Credited["bob"], x.Cursor["bob"], err)
	}
	if err := credit(""); err != nil || x.Credited["bob"] != 5_00 {
		t.Errorf("he is then credited with %d: %v", x.Credited["bob"], err)
	}
}
