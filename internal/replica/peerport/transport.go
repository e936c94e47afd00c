// Package peerport connects the replicas to each other, over mutual TLS on one port. It knows nothing of what they say.
//
// A [Transport] dials and serves HTTP/2, and any other protocol that its user names. It makes no connection
// with a key that the roster has replaced, and a flood of strangers cannot keep a peer out; see preauth.go.
package peerport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
)

const protocolHTTP = "h2"

// ID names a replica. Zero names none.
type ID uint64

// Config describes one replica's end.
type Config struct {
	Credentials place.Credentials
	// Addresses holds the address at which this replica dials each other one.
	Addresses map[ID]string
	Env       env.Env
	// Patience is the silence after which a connection counts as dead.
	Patience time.Duration
	Logger   *slog.Logger
	// Meet, if set, may refuse the other end of a handshake, once that has proved the key of a good certificate and shown its roster.
	Meet func(place.Certificate, place.Roster) error
}

// Protocols has a handler for each protocol other than HTTP/2, by the name under which it is dialled.
type Protocols map[string]func(from place.Certificate, conn net.Conn)

// Transport joins a replica to its peers over mutual TLS. Who is at the other
// end of a connection is decided by its certificate alone; see handshake.go.
type Transport struct {
	own       place.Credentials
	meet      func(place.Certificate, place.Roster) error
	addresses map[ID]string
	env       env.Env
	client    *http.Client
	logger    *slog.Logger
	patience  time.Duration
	preauth   preauthState

	// mu guards the rest. It is never held during a call of meet.
	mu      sync.Mutex
	roster  place.Roster
	holders map[*peerConn]place.Certificate // It has each open connection whose other end has introduced itself.
}

// New makes a transport, which can dial at once.
func New(cfg Config) *Transport {
	t := &Transport{
		own: cfg.Credentials, meet: cfg.Meet, addresses: cfg.Addresses, env: cfg.Env, logger: cfg.Logger, patience: cfg.Patience,
		holders: make(map[*peerConn]place.Certificate),
	}
	if t.meet == nil {
		t.meet = func(place.Certificate, place.Roster) error { return nil }
	}
	t.preauth.with, t.preauth.failures, t.preauth.reached = make(map[ID]*peerKeys), make(map[ID]int), make(map[ID]string)
	for id := range cfg.Addresses {
		t.preauth.with[id] = &peerKeys{current: newSalt(time.Now()), previous: newSalt(time.Now())}
	}
	t.client = &http.Client{Transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			host, _, _ := strings.Cut(address, ":")
			return t.Dial(ctx, parseHost(host), protocolHTTP)
		},
		Protocols:          http2Only(),
		HTTP2:              t.http2Config(),
		DisableCompression: true,
	}}
	return t
}

// Credentials are those of this end.
func (t *Transport) Credentials() place.Credentials { return t.own }

// Roster is the last one that [Transport.Follow] was given.
func (t *Transport) Roster() place.Roster {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.roster
}

// Serve answers the peers until ctx ends, and closes the port. No handler of protocols is running when it returns.
func (t *Transport) Serve(ctx context.Context, port net.Listener, handler http.Handler, protocols Protocols) error {
	ctx, cancel := context.WithCancel(ctx)
	server := &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		TLSConfig:         &tls.Config{NextProtos: []string{protocolHTTP}}, // The listener makes the handshakes.
		Protocols:         http2Only(),
		HTTP2:             t.http2ServerConfig(),
		ReadHeaderTimeout: t.patience,
		ErrorLog:          slog.NewLogLogger(t.logger.Handler(), slog.LevelDebug),
		TLSNextProto:      map[string]func(*http.Server, *tls.Conn, http.Handler){},
	}
	serving := semaphore.NewWeighted(math.MaxInt64) // Each connection holds one.
	for name, handle := range protocols {
		server.TLSNextProto[name] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			if serving.Acquire(ctx, 1) == nil {
				defer serving.Release(1)
				caller, _, _ := introduced(conn.ConnectionState()) // The handshake has read it once already.
				handle(caller, conn)
			}
		}
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	err := server.Serve(t.listen(ctx, port, append(slices.Sorted(maps.Keys(protocols)), protocolHTTP)))
	stopped := ctx.Err() != nil
	cancel()
	_ = serving.Acquire(context.WithoutCancel(ctx), math.MaxInt64) // That context never ends.
	t.client.CloseIdleConnections()
	if stopped {
		return nil
	}
	return fmt.Errorf("serving peers: %w", err)
}

func http2Only() *http.Protocols {
	var p http.Protocols
	p.SetHTTP2(true)
	return &p
}

func (t *Transport) http2Config() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:          1 << 14, // a forwarded request waits for its block
		MaxReceiveBufferPerConnection: 4<<20 - 1,
		MaxReceiveBufferPerStream:     4<<20 - 1,
		SendPingTimeout:               t.patience / 2,
		PingTimeout:                   t.patience,
	}
}

// http2ServerConfig asks for small frames, since a caller keeps a buffer of that size for each request whose body is still open.
func (t *Transport) http2ServerConfig() *http.HTTP2Config {
	config := t.http2Config()
	config.MaxReadFrameSize = 16 << 10
	return config
}

// preauthState is what a transport knows for making and checking preauths. Its lock may be taken under the transport's, but not the other way round.
type preauthState struct {
	sync.Mutex
	with map[ID]*peerKeys
	// failures counts the calls to each peer since the last that was answered, and reached is the address of that one.
	failures map[ID]int
	reached  map[ID]string
	// port is the common listener, while it has lobbies.
	port   net.Listener
	warned bool
}

// list accepts the preauths of the holders in a roster.
func (t *Transport) list(roster place.Roster) {
	t.preauth.Lock()
	defer t.preauth.Unlock()
	for id, a := range t.preauth.with {
		holder := roster.Holder(uint8(id))
		if holder != a.listed.with {
			a.listed = newPairKey(t.own, holder)
		}
	}
	t.steer()
}
