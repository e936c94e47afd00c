package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Under a flood a probe can wait behind a long answer's bytes. That answer must not be asked for again and again.
func TestASlowAnswerThatKeepsComingIsNotThrownAway(t *testing.T) {
	needs.RealClock(t)
	t.Parallel()
	game, _ := proto.Marshal(&api.GameResponse{Height: 1, Game: &api.Game{Claims: []*api.Claim{{Span: strings.Repeat("0", 297)}}}})
	var calls atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.LedgerGameProcedure {
			<-r.Context().Done()
			return
		}
		calls.Add(1)
		w.Header().Set("Content-Type", "application/proto")
		for piece := range slices.Chunk(game, 1) { // for 3 s, and a probe is given 2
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
	if _, err := c.Game(ctx); err != nil || calls.Load() != 1 {
		t.Errorf("it asked %d times: %v", calls.Load(), err)
	}
}
