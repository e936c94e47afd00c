package drill

import (
	"context"
	"errors"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/node"
)

// tap stands between one honest validator and one replica. It passes every
// call on untouched, but it reads submissions: to hold them back while a
// censor says so, and to learn when each move reached the pool.
type tap struct {
	director *director
	replica  api.LedgerClient
	others   *httputil.ReverseProxy

	mu      sync.Mutex
	streams map[*http.Request]context.CancelFunc // of blocks, to the validator
}

// openTap returns a tap on the replica at addr, and the tap's own address.
func openTap(d *director, addr string) (*tap, string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, "", err
	}
	transport := client.NewTransport()
	t := &tap{
		director: d,
		replica: api.NewLedgerClient(&http.Client{Transport: transport}, client.URL(addr),
			connect.WithAcceptCompression("gzip", nil, nil)),
		others: &httputil.ReverseProxy{
			Rewrite:       func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: addr}) },
			Transport:     transport,
			FlushInterval: -1,
			ErrorLog:      log.New(io.Discard, "", 0),
		},
		streams: map[*http.Request]context.CancelFunc{},
	}
	mux := http.NewServeMux()
	mux.Handle("/", t.others)
	mux.HandleFunc(api.LedgerFollowProcedure, t.follow)
	mux.Handle(api.LedgerSubmitProcedure,
		connect.NewUnaryHandlerSimple(api.LedgerSubmitProcedure, t.submit, node.RPCOptions(2*chain.MaxEnvelopeSize)))
	ctx, cancel := context.WithCancel(context.Background())
	d.onClose(cancel)
	go func() {
		defer transport.CloseIdleConnections()
		d.fail(node.Serve(ctx, listener, mux, slog.New(slog.DiscardHandler)))
	}()
	return t, listener.Addr().String(), nil
}

func (t *tap) submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	envelope, _ := chain.DecodeEnvelope(request.Envelope) // a malformed one has no moves, and the replica will say so
	passed, err := t.director.pass(ctx, envelope.Moves)
	if err != nil {
		return nil, err
	}
	// What has left the validator is not called back by its death.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	answer, err := t.replica.Submit(ctx, request)
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		return nil, connect.NewError(failure.Code(), errors.New(failure.Message()))
	} else if err != nil {
		return nil, err
	}
	t.director.answered(envelope.Moves, answer.Receipts, passed)
	return answer, nil
}

func (t *tap) follow(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	t.mu.Lock()
	t.streams[r] = cancel
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.streams, r)
	}()
	t.others.ServeHTTP(w, r.WithContext(ctx))
}

// serving reports whether the validator is following this replica.
func (t *tap) serving() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.streams) > 0
}

// hangUp breaks the validator's streams, so that it moves to another replica.
func (t *tap) hangUp() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, cancel := range t.streams {
		cancel()
	}
}
