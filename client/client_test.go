package client_test

import (
	"context"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// These replicas misbehave as real ones never should. Package replica tests
// the client against real ones that fail.

type scripted struct {
	api.UnimplementedLedgerHandler
	height  uint64
	down    atomic.Bool
	stream  []*api.FollowResponse
	from    atomic.Uint64
	answers chan chain.Receipt
}

func (s *scripted) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 10}, nil
}

func (s *scripted) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	if s.down.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("down"))
	}
	return &api.StatusResponse{Height: s.height}, nil
}

func (s *scripted) Submit(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
	return &api.SubmitResponse{Receipts: []*api.Receipt{api.NewReceipt(<-s.answers)}}, nil
}

func (s *scripted) Follow(_ context.Context, request *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
	s.from.Store(request.From)
	for _, m := range s.stream {
		if err := stream.Send(m); err != nil {
			return err
		}
	}
	return nil
}

func dial(t *testing.T, replicas ...api.LedgerHandler) *client.Client {
	needs.RealClock(t)
	var addrs []string
	for _, r := range replicas {
		_, handler := api.NewLedgerHandler(r)
		server := httptest.NewUnstartedServer(handler)
		server.Start()
		t.Cleanup(server.Close)
		addrs = append(addrs, server.URL)
	}
	c, err := client.Dial(addrs, client.InOrder())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestAnswersNeverGoBack(t *testing.T) {
	first := &scripted{height: 10}
	c := dial(t, first, &scripted{height: 9}, &scripted{height: 11})
	for _, want := range []uint64{10, 11} {
		if status, err := c.Status(t.Context()); err != nil || status.Height != want {
			t.Fatalf("got %v, %v; want height %d", status, err, want)
		}
		first.down.Store(true)
	}
}

func TestFollowResumesMidBlockAndStopsAtAFork(t *testing.T) {
	one := &chain.Block{Header: chain.Header{Height: 1}}
	two := &chain.Block{Header: chain.Header{Height: 2, Parent: one.Hash()}}
	forked := &chain.Block{Header: chain.Header{Height: 3, Parent: one.Hash()}}
	front, back := &api.FollowResponse{Block: two.Encode()[:50], Rest: uint32(len(two.Encode()) - 50)}, &api.FollowResponse{Block: two.Encode()[50:]}
	whole := func(b *chain.Block) *api.FollowResponse { return &api.FollowResponse{Block: b.Encode()} }
	last := &scripted{stream: []*api.FollowResponse{front, back, {}, whole(forked)}}
	c := dial(t,
		&scripted{stream: []*api.FollowResponse{whole(one), front}},
		&scripted{stream: []*api.FollowResponse{whole(one)}}, // which was not asked for
		last)

	var got []chain.Hash
	var end error
	for b, err := range c.Follow(t.Context(), 1) {
		if end = err; err == nil {
			got = append(got, b.Hash())
		}
	}
	if !slices.Equal(got, []chain.Hash{one.Hash(), two.Hash()}) || !errors.Is(end, client.ErrFork) || last.from.Load() != 2 {
		t.Fatalf("got %v and then %v; the last replica was asked from %d", got, end, last.from.Load())
	}
}

func TestDeliverTellsSavedFromRefused(t *testing.T) {
	for _, tc := range []struct {
		answers []chain.Receipt
		want    error
	}{
		{[]chain.Receipt{{Reason: chain.Busy}, {Reason: chain.OK, Height: 4}}, nil},
		{[]chain.Receipt{{Reason: chain.Duplicate, Height: 4}}, nil},
		{[]chain.Receipt{{Reason: chain.Duplicate}}, chain.Duplicate},
		{[]chain.Receipt{{Reason: chain.NoFunds}}, chain.NoFunds},
	} {
		r := &scripted{answers: make(chan chain.Receipt, len(tc.answers))}
		e := chain.Envelope{Moves: []chain.Move{chain.Stake{}}}
		for i := range tc.answers {
			tc.answers[i].ID = e.Entries()[0].ID(e.Chain)
			r.answers <- tc.answers[i]
		}
		got, err := dial(t, r).Deliver(t.Context(), e)
		if !errors.Is(err, tc.want) || got != tc.answers[len(tc.answers)-1] {
			t.Errorf("after %v: got %v, %v; want %v", tc.answers, got, err, tc.want)
		}
	}
}

func TestKeyFilesArePrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	secret, err := client.NewKey(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := client.NewKey(path); !errors.Is(err, os.ErrExist) {
		t.Errorf("writing over a key: %v", err)
	}
	if read, err := client.ReadKey(path); err != nil || !read.Equal(secret) {
		t.Errorf("the key was not read back: %v", err)
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := client.ReadKey(path); !errors.Is(err, client.ErrKeyExposed) {
		t.Errorf("reading a key that its group can read: %v", err)
	}
}
