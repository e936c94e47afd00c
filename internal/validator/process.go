package validator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/sys/collector"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
)

// Open returns the validator that the settings describe. The key is all that it waits to read.
func Open(c Config, log *slog.Logger) (*Validator, error) {
	seat, err := c.seat()
	if err != nil {
		return nil, err
	}
	cores := runtime.GOMAXPROCS(0)
	if c.Cores > 0 {
		cores = min(c.Cores, runtime.NumCPU())
	}
	return New(Options{Seat: seat, Disk: cache.Dir(c.DataDir), Cores: cores, Log: log, Memory: machineMemory()}), nil
}

// machineMemory is the bytes beyond which the kernel would kill this process, or 0 if that cannot be told.
func machineMemory() uint64 {
	allowed, _ := memlimit.FromCgroup()
	installed, _ := memlimit.FromSystem()
	return min(cmp.Or(allowed, installed), cmp.Or(installed, allowed)) // A cgroup may allow more than the machine has.
}

// leastGCPercent suits a large heap, which is long-lived and almost free of pointers.
const leastGCPercent = 25

var pacing sync.Once

// LimitProcess keeps this process to some cores, and its garbage collector to some memory.
func LimitProcess(cores, memoryMiB int) {
	runtime.GOMAXPROCS(cores)
	// A collection holds up every answer, on crowded cores for a whole round. A small heap would otherwise have one in each round.
	pacing.Do(collector.Policy{LeastPercent: leastGCPercent, LeastGarbage: 64 << 20, SmallHeapLimit: 512 << 20, Limit: int64(memoryMiB) << 20}.Keep)
}

// strangersRate is the bytes a second that callers of the status and the metrics share.
// It is 5 Mbit/s, since the game may need nearly all of a validator's 100.
const strangersRate = 625_000

// Serve is Run, with the status and the metrics served as the settings say.
func (v *Validator) Serve(ctx context.Context, c Config) error {
	if err := v.checkMachine(c); err != nil {
		return err
	}
	port, err := daemon.NewPort(c.Public, v.log)
	if err != nil {
		return err
	}
	port.Narrow(strangersRate)
	listener, err := c.Env.Listen(c.Listen)
	if err != nil {
		return daemon.BadKey("listen", "%v; choose a free address of this machine", err)
	}
	v.log.Info("serving", "listen", listener.Addr().String(), "chain", v.options.Seat.Chain, "seat", v.options.Seat.Seat())

	ctx, cancel := context.WithCancel(ctx)
	go v.watchSpeed(ctx)
	go v.watchKeys(ctx, c)
	served := make(chan error, 1)
	go func() {
		defer cancel()
		served <- port.Serve(ctx, listener, v.Handler(port))
	}()
	err = v.Run(ctx)
	cancel()
	return errors.Join(err, <-served)
}

// checkMachine looks at the defences that rest on the kernel. No stranger can flood replicas that are all on loopback.
func (v *Validator) checkMachine(c Config) error {
	v.defences.Report(v.log, defence.BBR, seatwire.CheckBBR())
	distant := func(address string) bool {
		host, _, err := net.SplitHostPort(address) // It fails only for a replica that is left out.
		return err == nil && host != "localhost" && !net.ParseIP(host).IsLoopback()
	}
	if !slices.ContainsFunc(c.SeatPorts, distant) {
		return nil
	}
	v.defences.Report(v.log, defence.Link, seat.CheckLink(cmp.Or(c.LinkMbit, seat.DefaultMbit), len(c.SeatPorts)))
	return v.defences.Require(v.log, defence.Badges, seatwire.CheckAdmissionTokens(), c.Without)
}

// Handler serves the status, the metrics, and health and readiness. None of them
// costs more than reading the newest head, so no stranger can make the validator work.
func (v *Validator) Handler(port *daemon.Port) http.Handler {
	registry := daemon.NewRegistry()
	scrape.Register(registry, "kestrel_validator_", v.scrape)
	port.Register(registry)
	v.defences.Register(registry)
	mux := daemon.NewMux(registry, port.Ready(v.Ready))
	mux.Handle(api.NewWatcherHandler(service{v: v}, daemon.RPCOptions(daemon.MaxRequest), api.OnlyFor(v.options.Seat.Chain)))
	return mux
}

// service leaves every call of a watcher's but Status unimplemented.
type service struct {
	api.UnimplementedWatcherHandler
	v *Validator
}

func (s service) Status(context.Context, *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
	return s.v.Status(), nil
}
