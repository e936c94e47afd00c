package daemon

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// NewRegistry returns a registry that holds the metrics of the process itself.
func NewRegistry() *prometheus.Registry {
	r := prometheus.NewRegistry()
	r.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(r).NewGauge(prometheus.GaugeOpts{
		Name: "kestrel_build_info", Help: "Always 1. Its label names the build.", ConstLabels: prometheus.Labels{"version": Version()},
	}).Set(1)
	promauto.With(r).NewCounterFunc(prometheus.CounterOpts{
		Name: "kestrel_log_dropped_lines_total", Help: "Lines that were dropped because the log did not take them in time.",
	}, func() float64 { return float64(droppedLines.Load()) })
	return r
}

// Register adds the port's metrics to a registry.
func (p *Port) Register(r prometheus.Registerer) {
	const prefix = "kestrel_public_"
	t, with := p.hosts, promauto.With(r)
	locked := func(value func() float64) func() float64 {
		return func() float64 {
			t.mu.Lock()
			defer t.mu.Unlock()
			return value()
		}
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "held_bytes", Help: "Memory that is counted against callers."},
		locked(func() float64 { return float64(t.held + t.leaving) }))
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "paced_hosts", Help: "Hosts that wait for their turn."},
		locked(func() float64 { return float64(t.spent.Len()) }))
	with.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "work_seconds_total", Help: "Processor time handed out to callers."},
		locked(func() float64 { return t.handed.Seconds() }))
	with.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "dropped_total", Help: "Connections closed to make room."},
		locked(func() float64 { return float64(t.dropped) }))
}

// NewMux returns a mux that serves /metrics, /healthz, and /readyz, which
// fails with ready's error while there is one. gRPC's health check agrees with /readyz.
func NewMux(metrics prometheus.Gatherer, ready func() error) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/metrics", func(w http.ResponseWriter, r *http.Request) {
		gather := prometheus.GathererFunc(func() (families []*dto.MetricFamily, err error) {
			refused := Work(r.Context(), func() { families, err = metrics.Gather() })
			return families, errors.Join(refused, err)
		})
		promhttp.HandlerFor(gather, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
	})
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.Handle(grpchealth.NewHandler(health{mux, ready}, RPCOptions(maxHealthRequest)))
	return mux
}

const maxHealthRequest = 1 << 10

// health answers for the daemon as a whole, and for each service on its mux.
type health struct {
	mux   *http.ServeMux
	ready func() error
}

func (h health) Check(_ context.Context, r *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	path := "/" + r.Service + "/"
	if _, pattern := h.mux.Handler(&http.Request{Method: http.MethodPost, URL: &url.URL{Path: path}}); r.Service != "" && pattern != path {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("this server has no such service"))
	}
	status := grpchealth.StatusNotServing
	if h.ready() == nil {
		status = grpchealth.StatusServing
	}
	return &grpchealth.CheckResponse{Status: status}, nil
}

// RPCOptions are the options of a daemon's ConnectRPC handlers: a limit on the
// size of a request, no compression, and JSON that spells out every field.
func RPCOptions(maxRequest int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequest),
		connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(withCaller)),
		connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")),
	)
}

// JSON is how daemons and commands print a message: with the schema's own
// names, and with zeros, so that an empty balance reads 0.
var JSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

// Marshal encodes an answer as Work for its caller. JSON costs far more than most
// handlers do, and hundreds of calls that encoded at once would starve the daemon.
func (jsonCodec) Marshal(m any) (encoded []byte, err error) {
	ctx := context.Background()
	if a, ok := m.(*answer); ok {
		ctx = a.call
	}
	if refused := Work(ctx, func() { encoded, err = JSON.Marshal(m.(proto.Message)) }); refused != nil {
		return nil, refused
	}
	return encoded, err
}

// answer carries a call's context to the codec, which is not otherwise told whose message it encodes.
type answer struct {
	proto.Message
	call context.Context
}

func withCaller(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		marked := connect.NewResponse(&answer{response.Any().(proto.Message), ctx})
		maps.Copy(marked.Header(), response.Header())
		maps.Copy(marked.Trailer(), response.Trailer())
		return marked, nil
	}
}

func (jsonCodec) Unmarshal(data []byte, m any) error {
	return protojson.Unmarshal(data, m.(proto.Message))
}
