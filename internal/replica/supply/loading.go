package supply

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
)

// loadPatience is how long a start waits for the stored states. After that it opens its ports, and also
// fetches from its peers what it has yet to read. With no wait at all, every restart would fetch a state that it has.
const loadPatience = 3 * time.Second

// loadingStore is a store that may still be reading its files.
type loadingStore struct {
	*partstore.Store
	loaded chan struct{} // It is closed once err is set.
	err    error
	cancel func()
}

// loadStates returns once the store has read its files, or loadPatience has passed. Unless it fails, call stop.
func loadStates(ctx context.Context, disk vfs.FS, dir string, log *slog.Logger) (*loadingStore, error) {
	ctx, cancel := context.WithCancel(ctx)
	s := &loadingStore{Store: partstore.New(disk, dir, log), loaded: make(chan struct{}), cancel: cancel}
	go func() {
		defer cancel()
		defer close(s.loaded)
		s.err = s.Load(ctx)
	}()
	select {
	case <-s.loaded:
		return s, s.err
	case <-time.After(loadPatience):
		log.Info("still reading the stored states, and serves seats from its peers meanwhile")
		return s, nil
	}
}

// await returns once the store has read its files, or has failed or been stopped.
func (s *loadingStore) await() error {
	<-s.loaded
	return s.err
}

func (s *loadingStore) stop() {
	s.cancel()
	<-s.loaded
}
