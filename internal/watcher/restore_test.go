package watcher

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// slowLedger tells its height as it was when a call came, but only after a delay.
type slowLedger struct {
	api.UnimplementedLedgerHandler
	height atomic.Uint64
}

func (l *slowLedger) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	answer := &api.StatusResponse{Height: l.height.Load(), Chain: chain.ID{1}.String()}
	time.Sleep(100 * time.Millisecond)
	return answer, nil
}

func (l *slowLedger) RoundTrip(r *http.Request) (*http.Response, error) {
	_, handler := api.NewLedgerHandler(l)
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	return answer.Result(), nil
}

func TestOnlyALedgerThatIsLowerThanBeforeEndsASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := new(slowLedger)
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: replica}))
		if err != nil {
			t.Fatal(err)
		}
		p := &process{ledger: ledger, genesis: &genesis.Genesis{Constants: chain.Reference()}}
		ended := make(chan error, 1)
		go func() { ended <- p.awaitRestore(t.Context()) }()
		for range 200 {
			replica.height.Add(1)
			if _, err := ledger.Status(t.Context()); err != nil || len(ended) > 0 {
				t.Fatalf("on a ledger that only grows, the session has ended or a call has failed: %v", err)
			}
			time.Sleep(4930 * time.Millisecond)
		}
		replica.height.Store(50)
		time.Sleep(10 * time.Second)
		if len(ended) == 0 || !errors.Is(<-ended, errRestored) {
			t.Error("the ledger has gone back, and the session goes on")
		}
	})
}

// Another call meets the restore first, so the client has gone back before the session asks (bug 2205).
func TestASessionEndsThoughItsClientMetTheRestoreFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, replica := &world{T: t}, new(slowLedger)
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: replica}))
		w.must(err)
		p := &process{ledger: ledger, genesis: &genesis.Genesis{Constants: chain.Reference()}}
		ended := make(chan error, 1)
		go func() { ended <- p.awaitRestore(t.Context()) }()
		for _, height := range []uint64{200, 50} {
			replica.height.Store(height)
			ledger.Forget()
			_, err := ledger.Status(t.Context())
			w.must(err)
			time.Sleep(3 * time.Second)
		}
		time.Sleep(time.Minute)
		if len(ended) == 0 || !errors.Is(<-ended, errRestored) {
			t.Error("the ledger has gone back, and the session goes on")
		}
	})
}

func TestTheVerdictsOfAnUndoneEpochAreNotGiven(t *testing.T) {
	p := &process{
		genesis: &genesis.Genesis{}, verdicts: verdictFiles{dir: t.TempDir()}, log: slog.New(slog.DiscardHandler), unwritten: wait.Backlog{Limit: unwrittenEpochs},
	}
	undone, restored, m := chain.StateRoot{1}, chain.StateRoot{2}, &api.MessageID{Epoch: 7}
	p.keepVerdicts(7, epochVerdicts{end: undone, statuses: []byte{1}})
	for _, when := range []string{"at once", "once they are written"} {
		if got, err := (watcher{process: p}).findVerdict(view{}, m, restored); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("%s it gives %d, %v", when, got, err)
		}
		p.unwritten.Flush(time.Minute)
	}
	p.keepVerdicts(7, epochVerdicts{end: restored, statuses: []byte{2}})
	p.unwritten.Flush(time.Minute)
	if got, err := (watcher{process: p}).findVerdict(view{}, m, restored); got != 2 || err != nil {
		t.Errorf("once it has executed the epoch again it gives %d, %v", got, err)
	}
}

// The true claim is in, but its moves are kept out. The liars have a decoy, so that no total rises.
func TestAWatcherCountsTheTicksThatTheTrueClaimHasLost(t *testing.T) {
	const stall = 222
	c := claims{epoch: 1, closedAt: 100, asOf: 400, ticks: 299, tally: &api.Tally{Claimed: true, Rivals: 2}}
	if err := c.doubt(400, stall); c.lieTicks() != 299 || c.truthLeads() || !errors.Is(err, errLieAhead) {
		t.Errorf("it counts %d ticks, says %t that the truth leads, and has the doubt %v", c.lieTicks(), c.truthLeads(), err)
	}
}
