package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// briefly serves a handler to a new client. The context ends at the twentieth connection or request, since the client would then go on for ever.
func briefly(t *testing.T, handler http.Handler, start func(*httptest.Server)) (context.Context, *client.Client) {
	ctx, giveUp := context.WithCancel(t.Context())
	var calls atomic.Int32
	server := httptest.NewUnstartedServer(handler)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if (state == http.StateNew || state == http.StateActive) && calls.Add(1) == 20 {
			giveUp()
		}
	}
	start(server)
	t.Cleanup(func() { giveUp(); server.Close() })
	c, err := client.Dial([]string{server.URL})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return ctx, c
}

// The TypeScript client runs the same table.
func TestAnErrorThatCannotPassEndsTheCall(t *testing.T) { // bug 2059
	var table struct {
		Cases []struct {
			Case, Type, Location, Body, Ends string
			Status                           int
		}
	}
	text, err := os.ReadFile("testdata/errors.json")
	if err := errors.Join(err, json.Unmarshal(text, &table)); err != nil {
		t.Fatal(err)
	}
	ends := map[string]error{"gateway": client.ErrGateway, "pruned": client.ErrPruned, "other_chain": client.ErrOtherChain, "": context.Canceled}
	var calls sync.WaitGroup
	for _, c := range table.Cases {
		ctx, ledger := briefly(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", c.Type)
			w.Header().Set("Location", c.Location)
			w.WriteHeader(c.Status)
			_, _ = io.WriteString(w, c.Body)
		}), (*httptest.Server).Start)
		calls.Go(func() {
			_, err := ledger.Status(ctx)
			if invalid := connect.CodeOf(err) == connect.CodeInvalidArgument; invalid != (c.Ends == "invalid") || !invalid && !errors.Is(err, ends[c.Ends]) {
				t.Errorf("%s: it ends with %v, want %q", c.Case, err, c.Ends)
			}
		})
	}
	calls.Wait()
}

func TestACertificateThatIsNotTrustedEndsTheCall(t *testing.T) { // bug 2059
	ctx, c := briefly(t, http.NotFoundHandler(), (*httptest.Server).StartTLS)
	if _, err := c.Status(ctx); !errors.Is(err, client.ErrGateway) {
		t.Errorf("it ends with %v", err)
	}
}

func TestABatchIsSavedOrRefusedWhateverItsSize(t *testing.T) { // bug 2057
	_, handler := api.NewLedgerHandler(&market{}, connect.WithReadMaxBytes(96<<10))
	ctx, c := briefly(t, handler, (*httptest.Server).Start)
	var batch []chain.Envelope
	for salt := range uint64(api.MaxBatch) {
		batch = append(batch, chain.Envelope{Salt: salt, Moves: []chain.Move{chain.Withdraw{Amount: 1, Quotes: make([]chain.Quote, 4)}}})
	}
	batch[7].Moves[0] = chain.Withdraw{Amount: 1, Quotes: make([]chain.Quote, 1000)}
	receipts, err := c.SubmitBatch(ctx, batch)
	if err != nil {
		t.Fatal(err)
	}
	for i, r := range receipts {
		if r.ID != client.OrderOf(batch[i]).ID() || r.Saved() != (i != 7) || i == 7 && r.Reason != chain.Oversized {
			t.Errorf("envelope %d has %+v", i, r)
		}
	}
	if _, err := c.SubmitBatch(ctx, slices.Repeat(batch[:1], 500)); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("500 envelopes give %v", err)
	}
	if _, err := c.Feed(ctx, &api.FeedRequest{Key: strings.Repeat("k", 100<<10)}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a query of 100 KiB gives %v", err)
	}
}

func TestAStreamedBatchIsAnsweredByAReplicaOfAnEarlierRelease(t *testing.T) {
	_, handler := api.NewLedgerHandler(&market{})
	ctx, c := briefly(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.LedgerSubmitEachProcedure {
			http.NotFound(w, r)
		} else {
			handler.ServeHTTP(w, r)
		}
	}), (*httptest.Server).Start)
	batch := []chain.Envelope{{Moves: []chain.Move{chain.Withdraw{Amount: 1}}}, {Moves: []chain.Move{chain.Withdraw{Amount: 2}}}}
	var saved []int
	err := c.SubmitEach(ctx, batch, func(i int, r chain.Receipt) {
		if r.Saved() && r.ID == client.OrderOf(batch[i]).ID() {
			saved = append(saved, i)
		}
	})
	if err != nil || !slices.Equal(saved, []int{0, 1}) {
		t.Errorf("it saves %v, and ends with %v", saved, err)
	}
}
