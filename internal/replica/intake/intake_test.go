package intake

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
	"github.com/kestrel-bridge/kestrel/internal/replica/room"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon/daemontest"
)

// unplugged is a replica that has a ledger, and no log, disk or port.
func unplugged(t *testing.T, constants chain.Constants) *Service {
	l, err := ledger.New(replicatest.Genesis(t, constants), nil)
	must(t, err)
	in := &Service{Applied: &applied.Chain{Ledger: l}, Room: new(room.Guard), Log: slog.New(slog.DiscardHandler)}
	in.Reads = barrier.New(replicatest.CurrentLog{}, in.Applied, time.Duration(constants.BlockTime), in.Log)
	return in
}

// The leader's refusal and the block that it names come by different streams, so the block may never come.
func TestARefusalThatOutrunsItsBlockDoesNotHoldTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, arrivals := unplugged(t, replicatest.Constants()), make(chan *leader.Pending)
		in.route.Set(route{arrivals: arrivals})
		go func() {
			(<-arrivals).Done(leader.Decision{Height: 1, Receipts: []chain.Receipt{{Reason: chain.NoFunds}}})
		}()
		s := leader.NewSubmission(in.Chain, chain.Entry{Sender: replicatest.Account(1), Expiry: 5, Move: chain.Pay{To: replicatest.Account(2), Amount: 1}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began := time.Now()
		if err := in.decide(ctx, []*item{{Submission: s}}, nil); err == nil || time.Since(began) != in.Reads.CallTimeout() {
			t.Errorf("after %s it answers %v", time.Since(began), err)
		}
	})
}

func TestAMoveWaitsOutsideItsTurnWhileABlockHoldsTheLedger(t *testing.T) {
	in := unplugged(t, replicatest.Constants())
	port, err := daemon.NewPort(daemon.Public{PublicCores: 1}, in.Log)
	must(t, err)
	registry := daemon.NewRegistry()
	port.Register(registry)
	mux, arrived := daemon.NewMux(registry, nil), make(chan struct{})
	mux.HandleFunc("/move", func(_ http.ResponseWriter, request *http.Request) {
		close(arrived)
		move := newSubmission(chain.Envelope{Moves: []chain.Move{chain.Pay{}}}, nil)
		_ = in.screenEach(request.Context(), []*item{{Submission: move}}) // It ends with the test.
	})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go port.Serve(t.Context(), l, mux) //nolint:errcheck // If it fails, so do the calls.

	in.Applied.Lock()
	defer in.Applied.Unlock()
	conn, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "GET /move HTTP/1.1\r\nHost: x\r\n\r\n")
	<-arrived
	daemontest.Stranger{}.ExpectNoneStuck(t, l.Addr().String())
}

func TestAnUndecidedMoveIsBlamedOnItsOwnCause(t *testing.T) {
	cutOff := errors.New("the replica knows no leader")
	for _, c := range []struct{ cause, unready, blamed error }{{errUndecided, nil, errUndecided}, {context.Canceled, cutOff, cutOff}} {
		if err := undecided(c.cause, c.unready); !errors.Is(err, c.blamed) || connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("%v is reported as %v", c.blamed, err)
		}
	}
}

func TestAFollowerIsCutOffOnlyWhileForwardingKeepsFailing(t *testing.T) {
	broken, start := errors.Join(io.ErrUnexpectedEOF, io.EOF), time.Now()
	tr := trouble{patience: 2 * time.Second}
	for i, step := range []struct {
		seconds int
		err     error // If it is nil, a stream has lasted.
		cutOff  bool
	}{
		{0, broken, false}, {1, broken, false}, {2, errLeaderRefused, false}, {3, broken, false}, {4, nil, false},
		{9, broken, false}, {11, broken, true}, {12, errLeaderRefused, true}, {20, nil, false},
	} {
		if step.err == nil {
			tr.proved()
		} else {
			tr.ended(step.err, start.Add(time.Duration(step.seconds)*time.Second))
		}
		if tr.cutOff != step.cutOff {
			t.Errorf("after step %d, cut off is %v", i, tr.cutOff)
		}
	}
}

func TestAMoveThatCannotBePaidIsNotForwarded(t *testing.T) {
	l, err := ledger.New(replicatest.Genesis(t, replicatest.Constants()), nil)
	must(t, err)
	for tip, hopeless := range map[uint64]bool{0: false, math.MaxUint64: true} {
		e := chain.Entry{Sender: replicatest.Account(1), Expiry: 1, Tip: tip, Move: chain.Pay{To: replicatest.Account(2), Amount: 1}}
		if seen, refused := screen(l, leader.NewSubmission(l.ID(), e)); refused != hopeless {
			t.Errorf("with a tip of %d: %+v", tip, seen)
		}
	}
}

// The ledger has forgotten an expired move, so only the archive can say that it was never applied.
func TestAnExpiredMoveIsRefusedOnlyByAReplicaThatHoldsItsWholeLifetime(t *testing.T) {
	g := replicatest.Genesis(t, replicatest.Constants())
	source := replicatest.Open(t, vfs.NewMem(), g)
	replicatest.Extend(t, source, 1200, 0)
	s := replicatest.FetchFrom(t, replicatest.Open(t, vfs.NewMem(), g), replicatest.PeerOf(source))
	must(t, s.Fetch(archive.Range{First: 101, Last: 1200}))
	s.Archive.Reach(1200)
	in := &Service{Applied: s, Constants: g.Constants}
	for expiry, want := range map[uint64]error{100 + g.Constants.MoveLifetime: archive.ErrIncomplete, 101 + g.Constants.MoveLifetime: nil} {
		move := leader.NewSubmission(in.Chain, chain.Entry{Expiry: expiry, Move: chain.Pay{}})
		if _, err := in.recall(t.Context(), move, 0, 1200); !errors.Is(err, want) {
			t.Errorf("a move that expires at %d gave %v, not %v", expiry, err, want)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
