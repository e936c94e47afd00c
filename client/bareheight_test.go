package client_test

import (
	"context"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// restoredLongAgo has pruned its restore, and so doubts every bare height.
type restoredLongAgo struct{ refusing }

func (restoredLongAgo) History(context.Context, *api.HistoryRequest) (*api.HistoryResponse, error) {
	return &api.HistoryResponse{Undone: &api.Undone{BackTo: "0", Doubtful: true}}, nil
}

func TestAYoungTryWithNoCursorCanBeFinishedLongAfterARestore(t *testing.T) {
	bug := known.Bug(t, 2239)
	status := &api.StatusResponse{Height: 900, Cursor: "now", ReferenceBlocks: 400, Constants: &api.Constants{MoveLifetime: 100}}
	if _, _, err := dial(t, restoredLongAgo{}).Memory(status).Since(t.Context(), client.Try{Since: 890}); err != nil {
		bug.Errorf("a try that is 10 blocks old gives %v", err)
	}
}
