package load

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/failover"
)

// hedged returns the context for a user's call to one replica. It ends early if that replica is silent and the second
// is not, by the Go client's rule. The user probes once: when its call is late, or sooner if it has no connection.
func (c *crowd) hedged(ctx context.Context, first, second int, blockTime time.Duration) (context.Context, context.CancelFunc) {
	ctx, leave := context.WithCancel(ctx)
	var connected, probed atomic.Bool
	probe := func() {
		if probed.Swap(true) {
			return
		}
		probing, answered := context.WithCancel(ctx)
		defer answered()
		go func() {
			defer answered()
			c.serves(probing, first)
		}()
		if failover.Hedge(probing, failover.Prompt(blockTime), func() int64 { return 0 }, func(ctx context.Context) bool { return c.serves(ctx, second) }) {
			leave()
		}
	}
	unconnected := time.AfterFunc(max(blockTime/3, failover.Prompt(blockTime)), func() {
		if !connected.Load() {
			probe()
		}
	})
	late := time.AfterFunc(max(failover.Late(blockTime), failover.Prompt(blockTime)), probe)
	trace := &httptrace.ClientTrace{ConnectDone: func(_, _ string, _ error) { connected.Store(true) }}
	return httptrace.WithClientTrace(ctx, trace), func() {
		unconnected.Stop()
		late.Stop()
		leave()
	}
}

func (c *crowd) serves(ctx context.Context, via int) bool {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	status, _ := c.replicas[via%len(c.replicas)].Replica(ctx, &api.ReplicaRequest{})
	return status.GetServing()
}
