package drill

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/pause"
)

// watchReplays notes the most epochs that an honest validator says it has
// replayed in one recovery. It keeps asking, since a fault may kill the
// validator, and with it the count, before the run ends.
func (d *director) watchReplays(v *victim) error {
	watcher := client.DialWatcher(v.API)
	defer watcher.Close()
	for pause.For(d.ctx, pollTime) {
		ctx, cancel := context.WithTimeout(d.ctx, 5*time.Second)
		status, _ := watcher.Status(ctx) // one that is down has replayed nothing more
		cancel()
		d.mu.Lock()
		d.replayed = max(d.replayed, status.GetReplayedEpochs())
		d.mu.Unlock()
	}
	return nil
}
