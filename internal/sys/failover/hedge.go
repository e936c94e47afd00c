package failover

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A move waits for a block, so a late answer does not show that its replica is silent. If callers sent every late move again, they
// would double the load just when the cluster is slow. So they hedge only on evidence: a probe of their replica has no answer,
// while another replica answers one promptly. See journal/failover.md.

// Late is how long a sound replica takes at most to save a move, which is a block and its commit.
func Late(blockTime time.Duration) time.Duration { return blockTime * 9 / 8 }

// Prompt is how long a sound replica takes at most to answer a probe, on a new connection.
func Prompt(blockTime time.Duration) time.Duration { return max(blockTime/4, 400*time.Millisecond) }

// Hedge reports whether a caller should take its calls to a second replica. It is called as a probe leaves for the first, and ctx must
// end when that probe does. It calls probeSecond at most once, after received, a count of the first's bytes, has stood still for a prompt answer's time.
func Hedge(ctx context.Context, prompt time.Duration, received func() int64, probeSecond func(context.Context) (serving bool)) bool {
	var before int64
	for arriving := true; arriving; arriving = received() != before {
		if before = received(); !wait.For(ctx, prompt) {
			return false
		}
	}
	ctx, cancel := context.WithTimeout(ctx, prompt)
	defer cancel()
	return probeSecond(ctx) && ctx.Err() == nil && received() == before
}
