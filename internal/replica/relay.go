package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A validator may reach only one replica, so that one must serve it whatever its disk does. While a start waits for the disk,
// the process therefore runs a relay: a replica on an empty disk in memory, which passes heads, moves and parts between its links and its seats.
//
// The relay says nothing about the real disk. It takes no part in the log or the boot gate, and refuses every request of
// a peer or a client. So nobody takes it for a lost disk, and to the ledger and its operators the replica is still down.
// It cannot read which keys have been replaced, so its links begin only once it has asked a majority.

const (
	relayTick = 100 * time.Millisecond
	// The relay starts once one call to the disk has taken hangTicks, or the whole start crawlTicks.
	hangTicks, crawlTicks = 40, 300
)

// relayIfSlow runs the relay if a start takes long. The function that it returns ends that, and frees the ports.
func relayIfSlow(ctx context.Context, cfg Config, watchdog *storage.Watchdog, log *slog.Logger) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	var relay sync.WaitGroup
	relay.Go(func() {
		why := awaitSlowDisk(ctx, watchdog)
		if ctx.Err() != nil {
			return
		}
		log.Warn("the start waits for the disk, so this replica only relays between its seats and its peers meanwhile", "why", why)
		cfg.relayFor = fmt.Errorf("it waits for its disk, and serves only seats meanwhile: %w", why)
		// Its log is dropped, since it would speak of an empty disk.
		if err := start(ctx, cfg, vfs.NewMem(), nil, slog.New(slog.DiscardHandler), func() {}); ctx.Err() == nil {
			log.Error("cannot relay", "error", err)
		}
	})
	return func() {
		cancel()
		relay.Wait()
	}
}

func awaitSlowDisk(ctx context.Context, watchdog *storage.Watchdog) error {
	for ticks := 0; ticks < crawlTicks && wait.For(ctx, relayTick); ticks++ {
		if hang := watchdog.Tick(hangTicks); hang != nil {
			return hang
		}
	}
	return errors.New("the stores are still being read")
}

// unlessRelay returns the handler of a port, or for a relay, one that refuses every request.
func (c Config) unlessRelay(handler http.Handler) http.Handler {
	if c.relayFor == nil {
		return handler
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, c.relayFor.Error(), http.StatusServiceUnavailable)
	})
}
