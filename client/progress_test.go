package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A validator that restarted under a flood once asked for the graph again and
// again, and a theft was paid. Each probe had waited behind the graph's bytes.
func TestASlowAnswerThatKeepsComingIsNotThrownAway(t *testing.T) {
	t.Parallel()
	graph, _ := proto.Marshal(&api.GameResponse{Height: 1, Game: &api.Game{Graph: make([]byte, 300)}})
	var calls atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.LedgerGameProcedure {
			<-r.Context().Done()
			return
		}
		calls.Add(1)
		w.Header().Set("Content-Type", "application/proto")
		for piece := range slices.Chunk(graph, 1) { // for 3 s, and a probe is given 2
			_, _ = w.Write(piece)
			w.(http.Flusher).Flush()
			wait.For(r.Context(), 10*time.Millisecond)
		}
	}))
	server.Config.Protocols = client.NewTransport().Protocols
	server.Start()
	defer server.Close()
	c, err := client.Dial([]string{server.URL})
	if err != nil {
		t.Fatal(err)
	}
	defer server.CloseClientConnections()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := c.GameGraph(ctx); err != nil || calls.Load() != 1 {
		t.Errorf("it asked %d times: %v", calls.Load(), err)
	}
}
