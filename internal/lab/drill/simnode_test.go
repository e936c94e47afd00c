package drill

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/replica"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/watcher"
)

// simNode is a daemon on a simulated host. Only one goroutine at a time may start, stop or harm it.
type simNode struct {
	name, command string
	dir           string // It holds the daemon's settings.
	host          *simnet.Host
	log           io.Writer
	crashed       func(error)

	disk  *vfs.MemFS // A validator has no use for it, and keeps its data in dir.
	older *vfs.MemFS // This is the disk as it was at some earlier time.
	wipes int

	process *simnet.Process
	cancel  func()
	ended   chan struct{}
}

// settings reads what setup has written for the daemon.
func settings[C any](n *simNode) (config C, err error) {
	text, err := os.ReadFile(filepath.Join(n.dir, setup.ConfigFile))
	if err == nil {
		err = toml.Unmarshal(text, &config)
	}
	value := reflect.ValueOf(&config).Elem()
	for _, field := range reflect.VisibleFields(value.Type()) {
		if path := value.FieldByIndex(field.Index); field.Tag.Get("type") == "path" && path.String() != "" {
			path.SetString(filepath.Join(n.dir, path.String()))
		}
	}
	return config, err
}

// run is what the daemon's command does, less what would touch the whole process.
func (n *simNode) run(ctx context.Context, machine env.Env, data string, log *slog.Logger) error {
	switch n.command {
	case "replica":
		c, err := settings[replica.Config](n)
		if err != nil {
			return err
		}
		c.Env, c.DataDir = machine, simDataDir
		return replica.Run(ctx, c, log)
	case "validator":
		c, err := settings[validator.Config](n)
		if err != nil {
			return err
		}
		c.Env, c.DataDir, c.Cores = machine, data, 1
		v, err := validator.Open(c, log)
		if err != nil {
			return err
		}
		return v.Run(ctx)
	case "watcher":
		c, err := settings[watcher.Config](n)
		if err != nil {
			return err
		}
		c.Env, c.DataDir = machine, simDataDir
		return watcher.Run(ctx, c, log)
	default:
		c, err := settings[watcher.ProviderConfig](n)
		if err != nil {
			return err
		}
		c.Env, c.DataDir, c.FlatFee, c.FeeBps, c.DryFeeBps = machine, simDataDir, 5, 10, 100
		return watcher.RunProvider(ctx, c, log)
	}
}

const simDataDir = "/data"

func (n *simNode) start() {
	ctx, cancel := context.WithCancel(context.Background())
	n.process = n.host.Start()
	machine, data, ended := n.process.Env(), filepath.Join(n.dir, fmt.Sprint(setup.DataDir, n.wipes)), make(chan struct{})
	machine.FS = n.disk
	go func() {
		defer close(ended)
		err := n.run(ctx, machine, data, slog.New(slog.NewTextHandler(n.log, nil)).With("node", n.name))
		if ctx.Err() == nil {
			n.crashed(fmt.Errorf("%s has stopped by itself: %w", n.name, err))
		}
	}()
	n.cancel, n.ended = cancel, ended
}

func (n *simNode) stop() {
	n.cancel()
	<-n.ended
	time.Sleep(time.Millisecond) // Its last goroutines have then let go of its files.
}

// kill ends the process at an instant. Its disk keeps what the crash leaves of it. A validator ends in order, but unheard.
func (n *simNode) kill(crash vfs.CrashCloneCfg, losesPower bool) {
	n.process.SetPaused(true) // Nothing that it does from here on is heard, so the copy holds all that it has acknowledged.
	n.disk = n.disk.CrashClone(crash)
	n.cancel()
	if losesPower {
		n.process.PowerOff()
	} else {
		n.process.Kill()
	}
	n.stop()
}

func (n *simNode) wipe() {
	n.disk = vfs.NewCrashableMem()
	n.wipes++
}
