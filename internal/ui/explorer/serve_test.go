package explorer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// slowLedger has closed epochs 1 to 9. It takes a whole slice of a replay over each block, and has pruned the game of epoch 3.
type slowLedger struct {
	api.UnimplementedLedgerHandler
	calls, streams atomic.Int64
}

func (l *slowLedger) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 60_000}, nil
}

func (l *slowLedger) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	l.calls.Add(1)
	return &api.StatusResponse{Height: 100, OpenEpoch: 10, ConfirmedEpoch: 8, Constants: api.NewConstants(chain.Reference())}, nil
}

func (l *slowLedger) Epoch(_ context.Context, r *api.EpochRequest) (*api.EpochResponse, error) {
	zero := chain.Hash{}.String()
	return &api.EpochResponse{Height: 100, Epoch: &api.Epoch{Number: r.Number, Closed: 10 * r.Number, Start: zero, Inbox: zero}}, nil
}

func (l *slowLedger) Follow(_ context.Context, r *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
	if r.From == 31 {
		return connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	}
	l.streams.Add(1)
	time.Sleep(replaySlice)
	b := chain.Block{Header: chain.Header{Height: r.From}}
	return stream.Send(&api.FollowResponse{Block: b.Encode(), Head: 100, BlockTimeMs: 60_000})
}

func startExplorer(t *testing.T) (*slowLedger, *Explorer, func(path string) *httptest.ResponseRecorder) {
	needs.RealClock(t)
	ledger, rpc := new(slowLedger), http.NewServeMux()
	rpc.Handle(api.NewLedgerHandler(ledger))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	port, err := daemon.NewPort(daemon.Public{Exempt: []string{"127.0.0.0/8"}}, slog.New(slog.DiscardHandler))
	must(t, err)
	go func() { _ = port.Serve(t.Context(), listener, rpc) }() // ends with the test
	c, err := client.Dial([]string{listener.Addr().String()})
	must(t, err)
	e, mux := New(t.Context(), Options{Ledger: c}), http.NewServeMux()
	e.Mount(mux)
	return ledger, e, func(path string) *httptest.ResponseRecorder {
		answer := httptest.NewRecorder()
		mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
		return answer
	}
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("never: %s", what)
		}
	}
}

func TestOldGamesNeverPushOutTheLiveOne(t *testing.T) {
	ledger, e, get := startExplorer(t)
	equal(t, "the page", get("/").Code, http.StatusOK)
	equal(t, "calls before anyone looks at a game", ledger.calls.Load()+ledger.streams.Load(), 0)

	game := func(epoch int) int { return get(fmt.Sprint("/explorer/game?epoch=", epoch)).Code }
	liveHeight := func() uint64 {
		var g Game
		must(t, json.Unmarshal(get("/explorer/game?epoch=9").Body.Bytes(), &g))
		return g.Height
	}
	equal(t, "the live game, after one slice", liveHeight(), 91)
	equal(t, "a pruned game", game(3), http.StatusGone)
	equal(t, "an old game", game(1), http.StatusOK)
	equal(t, "another, while someone waits for that replay", game(2), http.StatusServiceUnavailable)
	await(t, "a replay that nobody waits for gives way", func() bool { return game(2) == http.StatusOK })
	equal(t, "the live game, after another slice", liveHeight(), 92)
	equal(t, "blocks followed", ledger.streams.Load(), 4)

	e.forget()
	equal(t, "the live game, once it has been dropped", liveHeight(), 91)
}

func TestACrowdSharesItsAnswers(t *testing.T) {
	ledger, _, get := startExplorer(t)
	began := time.Now()
	var crowd sync.WaitGroup
	for range 500 {
		crowd.Go(func() {
			if answer := get("/explorer/overview"); !json.Valid(answer.Body.Bytes()) {
				t.Errorf("the overview is %q", answer.Body)
			}
		})
	}
	crowd.Wait()
	if calls, most := ledger.calls.Load(), 1+int64(time.Since(began)/freshFor); calls > most {
		t.Fatalf("the ledger was asked %d times, not at most %d", calls, most)
	}
}

func TestBadRequestsAreRefusedUnderThePolicy(t *testing.T) {
	_, _, get := startExplorer(t)
	for path, code := range map[string]int{
		"/explorer/game?epoch=<script>":                     http.StatusBadRequest,
		"/explorer/game?epoch=0":                            http.StatusNotFound,
		"/explorer/game?epoch=10":                           http.StatusNotFound,
		"/explorer/closeup?epoch=9&at=0&height=33":          http.StatusBadRequest,
		"/explorer/closeup?epoch=9&at=0&height=-1":          http.StatusBadRequest,
		"/explorer/closeup?epoch=9&at=4294967296&height=0":  http.StatusBadRequest,
		"/explorer/closeup?epoch=9&at=4294967295&height=32": http.StatusOK,
		"/explorer/search?q=<script>":                       http.StatusOK,
		"/explorer/..%2fserve.go":                           http.StatusBadRequest,
		"/explorer/<script>":                                http.StatusNotFound,
	} {
		answer := get(path)
		equal(t, path, answer.Code, code)
		equal(t, path+": policy", answer.Header().Get("Content-Security-Policy"), policy)
		equal(t, path+": echoes markup", strings.Contains(answer.Body.String(), "<script>"), false)
	}
}

func TestTheWorkerRestsThreeQuartersOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newWorker(), time.Now()
		var jobs sync.WaitGroup
		for range 10 {
			jobs.Go(func() {
				_, _ = w.do(t.Context(), func(context.Context) (document, error) { time.Sleep(time.Second); return document{}, nil })
			})
		}
		jobs.Wait()
		equal(t, "ten jobs of a second, and nine rests, on a made-up clock", time.Since(began), 37*time.Second)
	})
}

func TestAFileIsSentWholeWhateverRangesAreAsked(t *testing.T) {
	mux := http.NewServeMux()
	New(t.Context(), Options{}).Mount(mux)
	request, answer := httptest.NewRequest(http.MethodGet, "/explorer/wallet.js", nil), httptest.NewRecorder()
	request.Header.Set("Range", "bytes="+strings.Repeat("0-0,", 2000))
	if mux.ServeHTTP(answer, request); answer.Code != http.StatusOK {
		t.Errorf("the answer is %d, of %d bytes", answer.Code, answer.Body.Len())
	}
}
