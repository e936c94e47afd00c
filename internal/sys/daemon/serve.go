package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
)

// NewRegistry returns a registry that holds the metrics of the process itself.
func NewRegistry() *prometheus.Registry {
	r := prometheus.NewRegistry()
	r.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), new(coreWaits))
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
	scrape.Register(r, "kestrel_public_", func(out *scrape.Readings) {
		p.update(func(s *schedule, _ time.Duration) { s.scrape(out) })
		if p.tls != nil {
			out.Gauge("certificate_expiry_timestamp_seconds", "When the first certificate in the port's chain expires.", float64(p.expiry().Unix()))
		}
	})
}

func (s *schedule) scrape(out *scrape.Readings) {
	stuck := 0
	for _, calls := range s.stuck {
		stuck += calls
	}
	out.Gauge("places_taken", "Places that strangers hold.", float64(s.taken))
	out.Gauge("parked_callers", "Strangers that wait for a block, and hold no place.", float64(len(s.parking.callers)))
	out.Gauge("held_spaces_taken", "Spaces of strangers that wait for a payout, and hold no place.", float64(s.held.taken))
	out.Gauge("held_spaces", "The most that they may take.", float64(s.held.spaces))
	out.Gauge("waiting_callers", "Callers that wait for a turn.", float64(s.waiting()))
	out.Gauge("stuck_calls", "Calls that overran their turns and have not come back, most likely from a disk.", float64(stuck))
	out.Counter("turn_seconds", "Time for which callers held turns.", s.spent.Seconds())
	out.Counter("turned_away", "Connections that were reset as they came.", float64(s.turnedAway))
	out.Counter("put_out", "Connections that were reset after they had been let in.", float64(s.putOut))
}

// NewMux returns a mux that serves /metrics, /healthz, and /readyz, which
// fails with ready's error while there is one. gRPC's health check agrees with /readyz.
func NewMux(metrics prometheus.Gatherer, ready func() error) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{DisableCompression: true}))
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

// MaxRequest is the most bytes that the body of a request may have, at any daemon.
const MaxRequest = maxBodyBytes

// RPCOptions are the options of a daemon's ConnectRPC handlers: a limit on the
// size of a request, no compression or nesting, and JSON that spells out every field.
func RPCOptions(maxRequest int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequest),
		connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(stopping{}),
		connect.WithCodec(flatCodec{}),
		connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")),
	)
}

// flatCodec is Protobuf, for requests that hold nothing nested. The library skips an
// unknown group by recursion, whatever its limit. So 20 KB of groups inside groups would
// grow a stack of a megabyte or two, which the connection would keep for as long as it stayed.
type flatCodec struct{}

func (flatCodec) Name() string { return "proto" }

func (flatCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (flatCodec) Unmarshal(data []byte, m any) error {
	for rest := data; len(rest) > 0; {
		if _, kind, _ := protowire.ConsumeTag(rest); kind == protowire.StartGroupType {
			return errors.New("a request may hold no groups")
		}
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size)
		}
		rest = rest[size:]
	}
	return proto.UnmarshalOptions{RecursionLimit: 1, DiscardUnknown: true}.Unmarshal(data, m.(proto.Message))
}

// JSON is how daemons and commands print a message: with the schema's own
// names, and with zeros, so that an empty balance reads 0.
var JSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(m any) ([]byte, error) { return JSON.Marshal(m.(proto.Message)) }

func (jsonCodec) Unmarshal(data []byte, m any) error {
	return protojson.Unmarshal(data, m.(proto.Message))
}
