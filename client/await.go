package client

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// heldPatience is how long a held call may be silent.
	heldPatience = 2 * api.WithdrawalHeartbeat
	// pollsAfterRefusal is how often a wait polls before it asks again to be held, so that replicas which are full get few new connections.
	pollsAfterRefusal = 5
)

// AwaitWithdrawal waits until a saved withdrawal is paid or rejected. Unless
// onStage is nil, it is called with each stage that the withdrawal is seen in,
// and again if it falls overdue, or its payout can no longer be foreseen.
//
// A replica holds its call, and answers as soon as a block has news. While no replica does, it asks twice in a block.
func (c *Client) AwaitWithdrawal(ctx context.Context, id chain.MoveID, onStage func(*api.Withdrawal)) (*api.Withdrawal, error) {
	a := awaited{client: c, id: id, onStage: onStage}
	for polls := 0; ; polls-- {
		// Only a query deals with restores, pruning and silent replicas, so one comes before each held call.
		answer, err := c.Withdrawal(ctx, id)
		switch {
		case err != nil:
			return nil, err
		case answer.Withdrawal == nil && a.last != nil:
			return nil, ErrRestored
		case answer.Withdrawal == nil:
			return nil, fmt.Errorf("no block up to %d holds a withdrawal %s", answer.Height, id)
		}
		if a.see(answer.Height, answer.Withdrawal); !a.last.Stage.Final() && polls <= 0 && !a.hold(ctx) {
			polls = pollsAfterRefusal
		}
		if a.last.Stage.Final() {
			return a.last, nil
		}
		if !wait.For(ctx, c.pace()/2) {
			return nil, ctx.Err()
		}
	}
}

// awaited is one call of AwaitWithdrawal.
type awaited struct {
	client  *Client
	id      chain.MoveID
	onStage func(*api.Withdrawal)
	last    *api.Withdrawal
	height  uint64 // of last
}

func (a *awaited) see(height uint64, w *api.Withdrawal) {
	a.client.saw(height)
	if w.Differs(a.last) && a.onStage != nil {
		a.onStage(w)
	}
	a.height, a.last = height, w
}

// hold follows the withdrawal at one replica until it is settled, or else moves on to the next. It reports whether the replica held the call.
func (a *awaited) hold(ctx context.Context) (held bool) {
	c, v := a.client, a.client.current()
	defer func() {
		if !a.last.Stage.Final() && !over(ctx) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.moveOn(v) // Its other held calls stay where they are.
		}
	}()
	call, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(v.ctx, cancel)() // Another call has found that the replica is gone.
	silence := time.AfterFunc(heldPatience, cancel)
	defer silence.Stop()

	stream, err := c.replicas[v.replica].FollowWithdrawal(call, &api.FollowWithdrawalRequest{Id: a.id.String()})
	if err != nil {
		return false
	}
	defer stream.Close()
	defer cancel() // before Close, which would wait for the stream's end
	for !a.last.Stage.Final() && stream.Receive() {
		silence.Stop() // The caller's time is not the replica's silence.
		if m := stream.Msg(); !m.Heartbeat {
			if m.Withdrawal == nil || m.Height < a.height {
				return held // The ledger may have been restored.
			}
			a.see(m.Height, m.Withdrawal)
		}
		held = true
		silence.Reset(heldPatience)
	}
	return held
}
