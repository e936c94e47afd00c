package client_test

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// Bug 1441.
func TestARetryIsInDoubtOnlyOnceItCouldOutlastTheLedgersMemory(t *testing.T) {
	const ordered, lifetime, memory = 1000, 170, 340
	c, order := dial(t, refusing{}), client.Order{Reference: chain.ReferenceHash{1}, Expiry: ordered + 1 + lifetime/2}
	for age := range uint64(2 * memory) {
		status := &api.StatusResponse{Height: ordered + age, ReferenceBlocks: memory, Constants: &api.Constants{MoveLifetime: lifetime}}
		_, _, err := c.Memory(status).Since(t.Context(), order.Try(status.Constants))
		if got, want := errors.Is(err, chain.ReferenceForgotten), age+lifetime > memory; got != want {
			t.Fatalf("after %d blocks, in doubt: %v", age, got)
		}
	}
}

// restoredLedger has lost every block after 800, and has pruned those before 500.
type restoredLedger struct{ refusing }

func (restoredLedger) History(_ context.Context, request *api.HistoryRequest) (*api.HistoryResponse, error) {
	switch at, stamp, _ := api.ParseCursor(request.Cursor); {
	case at.Height < 500:
		return nil, connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	case at.Height <= 800:
		return &api.HistoryResponse{}, nil
	case at.Height == 850:
		return nil, (&api.Unplaced{BackTo: "800", Height: 800}).Refusal()
	case stamp == api.BlockTag{}:
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("no such block"))
	}
	return &api.HistoryResponse{Undone: &api.Undone{BackTo: "800", Height: 800}}, nil
}

func TestATryThatARestoreUndidCountsFromTheRestore(t *testing.T) { // bugs 2030 and 2059
	lost := client.Try{Since: 5000, Cursor: "5000-0-9-0"}
	for _, c := range []struct {
		try           client.Try
		height, since uint64
		undone        bool
		err           error
	}{
		{client.Try{Since: 700, Cursor: "700-0-1-0"}, 900, 700, false, nil},
		{client.Try{Since: 400, Cursor: "400-0-1-0"}, 900, 400, false, chain.ReferenceForgotten},
		{lost, 900, 800, true, nil},
		{client.Try{Since: 850}, 900, 800, false, nil}, // bug 2239
		{client.Try{Since: 850}, 1200, 800, false, chain.ReferenceForgotten},
		{client.Try{Since: 850}, 1200, 800, false, client.ErrUnplaced},
		{lost, 4900, 800, true, chain.ReferenceForgotten},
		{client.Try{Since: 5000}, 900, 0, true, chain.ReferenceForgotten},
	} {
		status := &api.StatusResponse{Height: c.height, Cursor: "now", ReferenceBlocks: 400, Constants: &api.Constants{MoveLifetime: 100}}
		since, undone, err := dial(t, restoredLedger{}).Memory(status).Since(t.Context(), c.try)
		if since != c.since || undone != c.undone || !errors.Is(err, c.err) {
			t.Errorf("%+v at %d gives %d, %v, %v", c.try, c.height, since, undone, err)
		}
	}
}
