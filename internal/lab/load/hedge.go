package load

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/failover"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// watched returns the context for a user's call to a replica, which ends early if that is silent. The user probes as the
// Go client does, once its call is late or cannot connect, but only once in a block.
func (c *crowd) watched(ctx context.Context, via, next int, blockTime time.Duration) (context.Context, context.CancelFunc) {
	ctx, leave := context.WithCancel(ctx)
	var connected, watching atomic.Bool
	watch := func() {
		if !watching.Swap(true) {
			for mayHedge := true; !c.isSilent(ctx, via, next, mayHedge, blockTime) && wait.For(ctx, blockTime); {
				mayHedge = false
			}
			leave()
		}
	}
	unconnected := time.AfterFunc(max(blockTime/3, failover.Prompt(blockTime)), func() {
		if !connected.Load() {
			watch()
		}
	})
	late := time.AfterFunc(max(failover.Late(blockTime), failover.Prompt(blockTime)), watch)
	trace := &httptrace.ClientTrace{ConnectDone: func(_, _ string, _ error) { connected.Store(true) }}
	return httptrace.WithClientTrace(ctx, trace), func() {
		unconnected.Stop()
		late.Stop()
		leave()
	}
}

// isSilent reports whether a probe has no answer for a block time, or no prompt one while the next replica's has.
func (c *crowd) isSilent(ctx context.Context, via, next int, mayHedge bool, blockTime time.Duration) bool {
	probing, end := context.WithTimeout(ctx, max(blockTime, failover.Prompt(blockTime)))
	defer end()
	go func() {
		defer end()
		c.serves(probing, via)
	}()
	probeNext := func(ctx context.Context) bool { return mayHedge && c.serves(ctx, next) }
	if failover.Hedge(probing, failover.Prompt(blockTime), func() int64 { return 0 }, probeNext) {
		return true
	}
	<-probing.Done()
	deadline, _ := probing.Deadline() // The dialler may give up at that time, before the context has noticed.
	return !time.Now().Before(deadline)
}

func (c *crowd) serves(ctx context.Context, via int) bool {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	status, _ := c.replicas[via%len(c.replicas)].Replica(ctx, &api.ReplicaRequest{})
	return status.GetServing()
}
