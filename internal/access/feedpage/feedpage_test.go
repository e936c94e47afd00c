package feedpage

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// restoredAtTen has made a block each second, in era 2 since block 10. It has undone block 99.
type restoredAtTen struct{ api.UnimplementedLedgerHandler }

func (restoredAtTen) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true}, nil
}

func (restoredAtTen) History(_ context.Context, r *api.HistoryRequest) (*api.HistoryResponse, error) {
	if api.PositionOf(r.Cursor).Height == 99 {
		return &api.HistoryResponse{Undone: &api.Undone{BackTo: "9"}}, nil
	}
	return &api.HistoryResponse{Cursor: api.BlockTag{Time: 1000 * r.At, Era: r.At / 10 * 2}.Cursor(api.Position{Height: r.At, Index: api.EndOfBlock})}, nil
}

func TestAdjustmentsAndAShortenedPageNameTheirHistory(t *testing.T) {
	needs.RealClock(t)
	_, handler := api.NewLedgerHandler(restoredAtTen{})
	server := httptest.NewServer(handler)
	defer server.Close()
	ledger, err := client.Dial([]string{server.URL})
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	adjustment := func(height uint64) *api.Event {
		at := &api.Moment{Height: height, Time: timestamppb.New(time.Unix(int64(height), 0))}
		return &api.Event{Kind: api.EventKind_EVENT_KIND_ADJUSTMENT, At: at, Cursor: api.Position{Height: height, Index: api.FirstAdjustment}.Cursor()}
	}
	page := &api.FeedResponse{Stretches: []*api.Stretch{{First: 1}, {First: 10, Era: 2}}, Cursor: "15", Events: []*api.Event{adjustment(9), adjustment(10)}}
	if err := Tie(t.Context(), ledger, page, "19-4294967295-19000-2", false); err != nil {
		t.Fatal(err)
	}
	got := [...]string{page.Events[0].Cursor, page.Events[0].Resume, page.Events[1].Cursor, page.Cursor}
	if got != [...]string{"9-2147483648-9000-0", "9-2147483648-9000-0", "10-2147483648-10000-2", "15-4294967295-15000-2"} {
		t.Errorf("the cursors are %q", got)
	}
	if err := Tie(t.Context(), ledger, &api.FeedResponse{Cursor: "15"}, "99-4294967295-99000-0", false); !errors.Is(err, client.ErrUndone) {
		t.Errorf("a page of the lost history gives %v", err)
	}
}
