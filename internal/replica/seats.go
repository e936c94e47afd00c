package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// maxSeatRequest is ample for any query.
	maxSeatRequest = 1 << 10
)

func (r *Replica) newSeatPort(cfg Config, credentials consensus.Credentials) (*seatport.Port, error) {
	if authority, err := credentials.Authority(); err != nil || authority != r.authority {
		return nil, daemon.BadKey("credentials", "are not those that the genesis vouches for, so no seat would accept them; "+
			"name the directory that kestrel init wrote with this genesis")
	}
	identity, err := door.ReplicaTLS(credentials.Cert, credentials.Key)
	if err != nil {
		return nil, err
	}
	return seatport.New(seatport.Config{
		TLS: identity, Authority: r.authority, Constants: r.constants, Rate: cmp.Or(cfg.SeatMbit, door.DefaultMbit) * 1e6 / 8, Log: r.log,
		Status: r.seatStatus, Seated: r.seated, Barrier: r.barrier,
		Part: func(height uint64, offset int) ([]byte, uint32, error) {
			return r.state.blocks.part(height, forSeats, offset)
		},
		Dial: func(ctx context.Context, replica uint64) (net.Conn, error) {
			return r.member.Tunnel(ctx, consensus.ID(replica))
		},
	}), nil
}

func (r *Replica) seatStatus() door.Status {
	view, _ := r.member.View()
	status := door.Status{Chain: r.chain, Replica: uint64(r.member.ID()), Term: view.Term, Head: r.state.height()}
	if view.Leading || r.ready() == nil {
		status.Leader = uint64(view.Leader)
	}
	return status
}

func (r *Replica) seated(key chain.Key) (height uint64, seated bool) {
	r.state.mu.RLock()
	defer r.state.mu.RUnlock()
	return r.state.ledger.Height(), r.state.ledger.Seated(key)
}

// lockedLane takes the ledger's lock for the calls that read its accounts. They
// could otherwise meet a block that a newer leader has committed.
type lockedLane struct {
	*ledger.Lane
	mu *sync.RWMutex
}

func (l lockedLane) Due(sender chain.Key, name chain.Name) chain.Reason {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.Lane.Due(sender, name)
}

func (l lockedLane) Try(e chain.Entry) chain.Reason {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.Lane.Try(e)
}

// seatHandler serves the calls on the seats' port: those that a validator
// needs, in binary. Each holds about a megabyte at most while its caller reads.
func (r *Replica) seatHandler() http.Handler {
	mux := http.NewServeMux()
	_, queries := api.NewLedgerHandler(r, daemon.RPCOptions(maxSeatRequest))
	for _, path := range []string{
		api.LedgerFollowProcedure, api.LedgerStatusProcedure, api.LedgerReplicaProcedure, api.LedgerAccountProcedure,
		api.LedgerSeatsProcedure, api.LedgerEpochProcedure, api.LedgerInboxProcedure,
	} {
		mux.Handle(path, queries)
	}
	mux.Handle(api.LedgerGameProcedure, &seatGames{replica: r, encodings: map[gameKey]*gameEncoding{}})
	mux.Handle(partstore.ForSeats(r.states.store))
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == genesisdir.ManifestPath {
			r.serveManifest(w, request)
			return
		}
		if !strings.HasSuffix(request.Header.Get("Content-Type"), "proto") {
			http.Error(w, "the seats' port speaks only binary protobuf", http.StatusUnsupportedMediaType)
			return
		}
		mux.ServeHTTP(w, request)
	})
}

// A graph can take ten megabytes, so seats are sent it from shared encodings.
// Those of old blocks last until their slowest readers are done. While they take
// more than graphBudget, new callers wait, and then all share the next one.
const (
	graphBudget = 256 << 20
	// A reader is cut off once it has taken graphSlack times what its share of the link
	// would need. New blocks can take half of that share, and a second validator half of the rest.
	graphSlack, graphGrace = 4, 10 * time.Second
)

// seatGames answers Game on the seats' port.
type seatGames struct {
	replica *Replica

	mu        sync.Mutex
	encodings map[gameKey]*gameEncoding
	held      wait.Latest[int] // their bytes; it is set under mu
	openings  wait.Latest[int] // This counts the releases that left room. It is set under mu.
}

type gameKey struct {
	height uint64
	graph  bool
}

type gameEncoding struct {
	bytes   []byte
	readers int
}

func (g *seatGames) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	encoded, release, err := g.answer(r)
	if err != nil {
		_ = connect.NewErrorWriter().Write(w, r, err) // the caller may have gone
		return
	}
	defer release()
	w.Header().Set("Content-Type", "application/proto")
	allowed := graphGrace + graphSlack*g.replica.seats.OnShare(len(encoded))
	defer time.AfterFunc(allowed, func() { seatport.HangUp(r.Context()) }).Stop()
	_, _ = w.Write(encoded) // the caller sees the stream break
}

func (g *seatGames) answer(r *http.Request) (encoded []byte, release func(), err error) {
	request := new(api.GameRequest)
	body, err := io.ReadAll(io.LimitReader(r.Body, maxSeatRequest))
	if err != nil || proto.Unmarshal(body, request) != nil {
		return nil, nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the request is not a GameRequest in the Connect protocol"))
	}
	// One opening lets in all who wait, so that a rival cannot take the room again first.
	before, _ := g.openings.Get()
	if held, _ := g.held.Get(); request.Graph && held >= graphBudget {
		if err := g.openings.Await(r.Context(), func(openings int) bool { return openings > before }); err != nil {
			return nil, nil, err
		}
	}
	answer, err := g.replica.Game(r.Context(), request)
	if err != nil {
		return nil, nil, err
	}
	key := gameKey{answer.Height, request.Graph}
	return g.take(key, answer), func() { g.release(key) }, nil
}

func (g *seatGames) take(key gameKey, answer *api.GameResponse) []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	e := g.encodings[key]
	if e == nil {
		e = new(gameEncoding)
		e.bytes, _ = proto.Marshal(answer) // its strings are all ASCII
		g.encodings[key] = e
		held, _ := g.held.Get()
		g.held.Set(held + len(e.bytes))
	}
	e.readers++
	return e.bytes
}

// release keeps the newest encodings though nobody reads them, or each call could cost a new one.
func (g *seatGames) release(done gameKey) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.encodings[done].readers--
	held, _ := g.held.Get()
	for key, e := range g.encodings {
		if e.readers == 0 && (key.height < g.replica.state.height() || held >= graphBudget) {
			held -= len(e.bytes)
			delete(g.encodings, key)
		}
	}
	g.held.Set(held)
	if openings, _ := g.openings.Get(); held < graphBudget {
		g.openings.Set(openings + 1)
	}
}
