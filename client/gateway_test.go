package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// gateway answers the first so many submissions itself, and passes the rest to a ledger that refuses them as malformed.
func gateway(t *testing.T, times int32, status int, body string) string {
	var asked atomic.Int32
	_, ledger := api.NewLedgerHandler(refusing{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.LedgerSubmitProcedure || asked.Add(1) > times {
			ledger.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func submitAt(t *testing.T, addrs ...string) error {
	c, err := client.Dial(addrs, client.InOrder())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = c.SubmitRaw(t.Context(), []byte("a move"))
	return err
}

// A refusal was tried again for ever, and a limit on the rate of calls was reported as the ledger's "oversized" (bug 611).
func TestAGatewaysErrorIsNotTakenForTheLedgers(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
		want   error
	}{
		{400, "<html>Bad Request</html>", client.ErrGateway},
		{401, `{"code":"unauthenticated"}`, client.ErrGateway},
		{403, `{"message":"Forbidden"}`, client.ErrGateway},
		{404, "", client.ErrGateway},
		{429, `{"code":"resource_exhausted"}`, chain.Malformed},
		{502, "", chain.Malformed},
	} {
		if err := submitAt(t, gateway(t, 2, c.status, c.body)); !errors.Is(err, c.want) {
			t.Errorf("after HTTP %d it ends with %v, want %v", c.status, err, c.want)
		}
		if err := submitAt(t, gateway(t, 2, c.status, c.body), gateway(t, 0, 0, "")); !errors.Is(err, chain.Malformed) {
			t.Errorf("after HTTP %d at the first of two addresses it ends with %v", c.status, err)
		}
	}
	if err := submitAt(t, gateway(t, 2, 400, `{"code":"invalid_argument"}`)); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("the ledger's own error comes back as %v", err)
	}
}

func TestARequestThatCannotBeEncodedFailsAtOnce(t *testing.T) {
	c := dial(t, refusing{})
	if _, err := c.Feed(t.Context(), &api.FeedRequest{Cursor: "\xff"}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("it ends with %v", err)
	}
}

type refusing struct{ api.UnimplementedLedgerHandler }

func (refusing) Submit(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
	return &api.SubmitResponse{Refusal: chain.Malformed.String()}, nil
}

func (refusing) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true}, nil
}

// turnedAway is the first thing that Follow yields, if every address has a gateway that answers with a status.
func turnedAway(t *testing.T, status int) error {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var asked atomic.Int32
	var addrs []string
	for range 2 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if asked.Add(1) > 8 {
				giveUp()
			}
			w.WriteHeader(status)
		}))
		defer server.Close()
		addrs = append(addrs, server.URL)
	}
	c, err := client.Dial(addrs)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, err = range c.Follow(ctx, 1) {
		break
	}
	return err
}

func TestFollowEndsWhenEveryAddressTurnsItAway(t *testing.T) { // bug 724
	for status, want := range map[int]error{401: client.ErrGateway, 404: client.ErrGateway, 429: context.Canceled, 502: context.Canceled} {
		if err := turnedAway(t, status); !errors.Is(err, want) {
			t.Errorf("after HTTP %d it ends with %v, want %v", status, err, want)
		}
	}
}

// foreign is a replica of another chain, but for the calls that it is told to serve with one heartbeat.
type foreign struct {
	refusing
	calls  atomic.Int32
	serves func(call int32) bool
}

func (f *foreign) Follow(_ context.Context, _ *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
	if f.serves(f.calls.Add(1)) {
		return stream.Send(&api.FollowResponse{Head: 1, BlockTimeMs: 10})
	}
	return connect.NewError(connect.CodeFailedPrecondition, errors.New("it serves another chain"))
}

// Refusals that have an answer between them do not add up, or a stream that lasts for months would end for no cause.
func TestFollowEndsOnlyWhenEveryAddressIsOfAnotherChainAtOnce(t *testing.T) { // bug 724
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	first := &foreign{serves: func(call int32) bool { return call == 2 }}
	second := &foreign{serves: func(call int32) bool {
		if call > 8 {
			giveUp()
		}
		return call == 1
	}}
	heard := 0
	for _, err := range dial(t, first, second).Follow(ctx, 1, client.OnHead(func(uint64) { heard++ })) {
		if !errors.Is(err, client.ErrOtherChain) || heard != 2 {
			t.Errorf("after %d heartbeats it ends with %v", heard, err)
		}
	}
}
