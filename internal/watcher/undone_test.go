package watcher

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// servedWorld stands in for a replica that has a world's blocks.
type servedWorld struct {
	api.UnimplementedLedgerHandler
	world *world
}

func (s servedWorld) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	l := s.world.ledger
	return &api.StatusResponse{Height: l.Height(), Head: l.Head().Hash().String(), Chain: s.world.genesis.ID().String()}, nil
}

func (servedWorld) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 2000}, nil
}

func (s servedWorld) Follow(_ context.Context, r *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
	if r.From < s.world.floor {
		return connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	}
	for _, b := range s.world.blocks[r.From-1:] {
		if err := stream.Send(&api.FollowResponse{Head: s.world.ledger.Height(), BlockTimeMs: 2000, Block: b.Encode()}); err != nil {
			return err
		}
	}
	return nil
}

func (s servedWorld) Epoch(_ context.Context, r *api.EpochRequest) (*api.EpochResponse, error) {
	e, _ := s.world.ledger.Epoch(r.Number)
	said := &api.Epoch{
		Number: e.Number, Opened: e.OpenedAt, Closed: e.ClosedAt, Confirmed: e.ConfirmedAt, Messages: e.Messages,
		Start: e.Start.String(), Inbox: e.Inbox.String(), End: e.End.String(),
	}
	if !e.Settled() {
		said.Span = e.Span.String()
	}
	return &api.EpochResponse{Height: s.world.ledger.Height(), Epoch: said}, nil
}

func (s servedWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	return serve(r, s, keptParts{world: s.world, olderElsewhere: true})
}

// serve answers a request as a replica's public port would.
func serve(r *http.Request, ledger api.LedgerHandler, parts api.PartsHandler) (*http.Response, error) {
	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	mux.Handle(api.NewLedgerHandler(ledger))
	mux.Handle(api.NewPartsHandler(parts))
	mux.ServeHTTP(answer, r)
	return answer.Result(), nil
}

// A watcher is still executing blocks that waited in its socket. Meanwhile a restore has undone them, and the
// message that it has just accepted is now an overdraft. It hears blocks all the time, so no silence warns it (bug 185).
func TestAWatcherThatIsBehindGivesNoVerdictThatARestoreHasUndone(t *testing.T) {
	for name, c := range map[string]struct {
		stands bool
		amount uint64 // The ledger's first message withdraws so much.
		height int    // The ledger has so many blocks, and the watcher has executed three.
	}{
		"the ledger is the same, and higher":           {true, 60, 9},
		"the ledger is the same, and level":            {true, 60, 3},
		"the ledger is restored, and has no new block": {false, 60, 2},
		"the ledger is restored, and higher":           {false, 600, 9},
		"the ledger is restored, and level":            {false, 600, 3},
		"the ledger is restored, and lower":            {false, 600, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				grow := func(amount uint64, height int) *world {
					w := newWorld(t)
					for w.block(alice, selling(amount)); len(w.blocks) < height; {
						w.block(alice)
					}
					return w
				}
				old, now := grow(60, 3), grow(c.amount, c.height)
				ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: servedWorld{world: now}}))
				old.must(err)
				defer time.Sleep(time.Minute) // The probes end by themselves.
				p := &process{
					genesis: old.genesis, chain: old.genesis.ID(), ledger: ledger,
					log: slog.New(slog.DiscardHandler), fresh: freshness{wanted: make(chan struct{}, 1)},
				}
				s := started(&session{process: p, book: market.NewBook(0), executor: old.executor(old.blocks[0], old.start)})
				s.publish()
				for _, b := range old.blocks[1:] {
					old.must(old.feed(s.executor, b))
					s.publish()
				}
				// A question must be later than the call that it serves, and this clock moves only while all are waiting.
				time.AfterFunc(time.Millisecond, func() { p.fresh.keepAsking(t.Context(), ledger, p.callPatience()) })

				verdict, err := newWatcher(p).Verdict(t.Context(), &api.MessageID{Chain: p.chain.String(), Epoch: 1})
				if !c.stands && connect.CodeOf(err) != connect.CodeUnavailable || c.stands && !verdict.GetAccepted() {
					t.Errorf("it answers %v, %v", verdict, err)
				}
			})
		})
	}
}
