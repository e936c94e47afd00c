package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Limits on what strangers can make a node hold.
const (
	maxConnections = 4096
	maxStreams     = 8192      // calls at once on one connection
	maxInTransit   = 512 << 20 // bytes of requests and answers that are on their way

	headerTimeout = 5 * time.Second
	bodyTimeout   = 20 * time.Second
	writeTimeout  = 30 * time.Second // for each write, so that a stream can last
	idleTimeout   = 2 * time.Minute
	stopTimeout   = 250 * time.Millisecond
)

// NewRegistry returns a registry that holds the metrics of the process itself.
func NewRegistry() *prometheus.Registry {
	r := prometheus.NewRegistry()
	r.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return r
}

// NewMux returns a mux that serves /metrics, /healthz, and /readyz, which
// fails with ready's error while there is one.
func NewMux(metrics prometheus.Gatherer, ready func() error) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return mux
}

// RPCOptions are the options of a node's ConnectRPC handlers: a limit on the
// size of a request, no compression, and JSON that spells out every field.
func RPCOptions(maxRequest int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequest),
		connect.WithCompression("gzip", nil, nil),
		connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")),
	)
}

// JSON is how nodes and commands print a message: with the schema's own
// names, and with zeros, so that an empty balance reads 0.
var JSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(m any) ([]byte, error) { return JSON.Marshal(m.(proto.Message)) }

func (jsonCodec) Unmarshal(data []byte, m any) error {
	return protojson.Unmarshal(data, m.(proto.Message))
}

// Serve serves HTTP/1.1 and HTTP/2 in the clear until ctx ends, which also
// ends the context of every request. It then returns nil.
func Serve(ctx context.Context, l net.Listener, handler http.Handler, log *slog.Logger) error {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler:           &guard{next: handler, budget: maxInTransit},
		Protocols:         &protocols,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       withConn,
		ConnState:         newCrowd(maxConnections).track,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       bodyTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    8 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxStreams,
			MaxReceiveBufferPerConnection: 4<<20 - 1,
			MaxReceiveBufferPerStream:     2 << 20,
			SendPingTimeout:               writeTimeout,
			PingTimeout:                   writeTimeout,
			WriteByteTimeout:              writeTimeout,
		},
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(&pacer{l, map[string]*link{}}) }()
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	if server.Shutdown(grace) != nil {
		return server.Close()
	}
	return nil
}
