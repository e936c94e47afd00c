package client

import (
	"context"
	"net/http/httptrace"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/failover"
)

// hedgeBlocks is how many blocks pass before a client hedges again, so that replicas which are slow by turns get few calls twice.
const hedgeBlocks = 15

// hedge runs beside a probe, until ctx ends with that. If the replica is silent and the next one is not, it leaves without
// waiting out the patience, and so the waiting calls are made again there. It reports whether the probe had no prompt answer.
func (c *Client) hedge(ctx context.Context, v *visit) (slow bool) {
	c.mu.Lock()
	allowed := len(c.replicas) > 1 && time.Since(c.hedgedAt) > hedgeBlocks*c.pace()
	c.mu.Unlock()
	probeNext := func(ctx context.Context) bool {
		if slow = true; !allowed || v.slow {
			return false
		}
		status, _ := c.replicas[c.after(v)].Replica(ctx, &api.ReplicaRequest{})
		return status.GetServing()
	}
	if failover.Hedge(ctx, failover.Prompt(c.pace()), c.replicas[v.replica].received.bytes.Load, probeNext) {
		c.mu.Lock()
		c.hedgedAt = time.Now()
		c.mu.Unlock()
		c.leave(v, errSilent)
	}
	return slow
}

// countingDials has a call count the connections for which it waits in v.dialling.
func (v *visit) countingDials(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectStart: func(_, _ string) { v.dialling.Add(1) },
		ConnectDone:  func(_, _ string, _ error) { v.dialling.Add(-1) },
	})
}
