package watcher

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// losing is a sound ledger, and a path to it that loses the first call of Status.
type losing struct {
	api.UnimplementedLedgerHandler
	lost atomic.Bool
}

func (l *losing) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	if !l.lost.Swap(true) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &api.StatusResponse{Height: 7}, nil
}

func (*losing) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 2000}, nil
}

func (l *losing) RoundTrip(r *http.Request) (*http.Response, error) {
	_, handler := api.NewLedgerHandler(l)
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	return answer.Result(), r.Context().Err()
}

func TestOneLostQuestionFailsNoCallOfAWatcher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 4 * time.Second
		ledger, err := client.Dial([]string{"one:1", "two:1"}, client.WithHTTPClient(&http.Client{Transport: new(losing)}))
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // The probes end by themselves.
		f := freshness{wanted: make(chan struct{}, 1)}
		// A question must be later than the call that it serves, and this clock moves only while all are waiting.
		time.AfterFunc(time.Millisecond, func() { f.keepAsking(t.Context(), ledger, patience) })
		for call := range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			head, err := f.head(ctx)
			cancel()
			if err != nil || head.height != 7 {
				t.Errorf("call %d learns of block %d: %v", call, head.height, err)
			}
		}
	})
}

// distant is a sound ledger that takes 0.7 s to say how it stands.
type distant struct{ losing }

func (d *distant) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == api.LedgerStatusProcedure {
		time.Sleep(700 * time.Millisecond)
	}
	return d.losing.RoundTrip(r)
}

func TestACallThatComesDuringAQuestionToADistantLedgerIsAnswered(t *testing.T) {
	p := &process{genesis: &genesis.Genesis{Constants: chain.Constants{BlockTime: chain.Duration(400 * time.Millisecond)}}}
	synctest.Test(t, func(t *testing.T) {
		path := new(distant)
		path.lost.Store(true)
		ledger, err := client.Dial([]string{"one:1", "two:1"}, client.WithHTTPClient(&http.Client{Transport: path}))
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // The probes end by themselves.
		f := freshness{wanted: make(chan struct{}, 1)}
		time.AfterFunc(time.Millisecond, func() { f.keepAsking(t.Context(), ledger, p.callPatience()) })
		call := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), p.callPatience())
			defer cancel()
			_, err := f.head(ctx)
			return err
		}
		second := make(chan error, 1)
		time.AfterFunc(100*time.Millisecond, func() { second <- call() })
		if err := call(); err != nil {
			t.Errorf("the first call fails: %v", err)
		}
		if err := <-second; err != nil {
			t.Errorf("the second call fails: %v", err)
		}
	})
}

func TestCallsInARowWaitForNoPauseUntilTheyHaveSpentWhatAQuietSpellSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := new(losing)
		path.lost.Store(true)
		ledger, err := client.Dial([]string{"one:1"}, client.WithHTTPClient(&http.Client{Transport: path}))
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // The probes end by themselves.
		f := freshness{wanted: make(chan struct{}, 1)}
		go f.keepAsking(t.Context(), ledger, time.Second)
		inARow := func(calls int) time.Duration {
			began := time.Now()
			for range calls {
				if _, err := f.head(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			return time.Since(began)
		}
		for range 2 {
			if took := inARow(savedQuestions); took > 0 {
				t.Errorf("after a quiet spell, %d calls wait for %s", savedQuestions, took)
			}
			if took := inARow(401); took < 400*askPause {
				t.Errorf("400 more questions are asked within %s", took)
			}
			time.Sleep(time.Hour)
		}
	})
}
