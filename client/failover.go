package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A call may rightly take many blocks, so no timeout can tell a silent replica
// from a busy one. Instead, while calls are waiting, one goroutine asks the
// replica how it is, and ends them all if it does not say that it is serving,
// unless their answers are arriving meanwhile.
//
// Such a probe needs a second connection, which costs a replica more than a whole withdrawal, and
// under a flood the cheapest hosts go first. So a lone call is not probed until it is late.

const (
	leastPatience = 400 * time.Millisecond
	mostPatience  = 10 * time.Second // unless blocks take longer
)

var (
	errSilent = errors.New("the replica is silent")
	errBehind = errors.New("the replica is behind an earlier answer")
)

// visit is a stretch of time during which the client uses one replica.
type visit struct {
	replica int
	ctx     context.Context // ends with the visit
	end     context.CancelCauseFunc

	// Client.mu guards these.
	calls   int
	watched bool
	// lateAt is when the next answer is due, or zero if no call has been made since the last.
	// A new call does not put it off, or a caller who gave up early each time would never leave.
	lateAt time.Time
}

func newVisit(replica int) *visit {
	ctx, end := context.WithCancelCause(context.Background())
	return &visit{replica: replica, ctx: ctx, end: end}
}

func (c *Client) current() *visit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.visit
}

// leave moves on to the next replica, unless someone else has ended v already.
func (c *Client) leave(v *visit, cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.visit != v {
		return
	}
	if errors.Is(cause, errSilent) {
		c.silence++
	}
	v.end(cause)
	c.visit = newVisit((v.replica + 1) % len(c.replicas))
}

// heard records that a replica is serving.
func (c *Client) heard(blockTimeMillis uint64) {
	c.blockTime.Store(int64(blockTimeMillis) * int64(time.Millisecond))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.silence = 0
}

func (c *Client) pace() time.Duration {
	if d := c.blockTime.Load(); d > 0 {
		return time.Duration(d)
	}
	return time.Duration(chain.Reference().BlockTime)
}

// patience is how long a replica may be silent: a block time, doubled for each
// round in which they all were, since then the client's own link may be slow.
func (c *Client) patience() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	base := max(c.pace(), leastPatience)
	return min(base<<min(c.silence/len(c.replicas), 5), max(base, mostPatience))
}

// watch ends v if its replica stops serving while calls are waiting on it.
func (c *Client) watch(v *visit) {
	for wait.For(v.ctx, c.patience()/3) {
		c.mu.Lock()
		// A client that does not know the block time learns it from a probe.
		idle := v.calls == 0 && c.blockTime.Load() > 0
		inTime := v.calls == 1 && time.Now().Before(v.lateAt)
		v.watched = !idle
		c.mu.Unlock()
		if idle {
			return
		}
		if inTime {
			continue
		}
		if err := c.probe(v); err != nil {
			c.leave(v, err)
			return
		}
	}
}

func (c *Client) probe(v *visit) error {
	ctx, cancel := context.WithTimeout(v.ctx, c.patience())
	defer cancel()
	r := c.replicas[v.replica]
	before := r.received.bytes.Load()
	status, err := r.Replica(ctx, &api.ReplicaRequest{})
	switch {
	case connect.CodeOf(err) == connect.CodeDeadlineExceeded && r.received.bytes.Load() > before:
		return nil // it is sending, so the probe may only have waited its turn
	case connect.CodeOf(err) == connect.CodeDeadlineExceeded:
		return errSilent
	case err != nil:
		return err
	case !status.Serving:
		return errors.New(status.Why)
	}
	c.heard(status.BlockTimeMs)
	return nil
}

// attempt makes one call to the replica of a visit, and leaves it if the call fails.
func (c *Client) attempt(ctx context.Context, v *visit, usual time.Duration, call func(context.Context, replica) error) error {
	c.mu.Lock()
	v.calls++
	if v.lateAt.IsZero() {
		v.lateAt = time.Now().Add(usual)
	}
	if !v.watched {
		v.watched = true
		go c.watch(v)
	}
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		v.calls--
		if !over(ctx) {
			v.lateAt = time.Time{}
		}
	}()

	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(v.ctx, cancel)()
	r := c.replicas[v.replica]
	err := call(callCtx, r)
	if err == nil || final(err) || isPruned(err) || over(ctx) {
		return err
	}
	c.leave(v, err)
	return fmt.Errorf("%s: %w", r.addr, context.Cause(v.ctx))
}

// retry repeats a call until it is answered or ctx ends. A sound replica takes at most usual over it.
func (c *Client) retry(ctx context.Context, usual time.Duration, call func(context.Context, replica) error) error {
	var last error
	for failures := 1; ; failures++ {
		v := c.current()
		err := c.attempt(ctx, v, usual, call)
		if isPruned(err) {
			return c.askEach(ctx, v, call, err)
		}
		if err == nil || final(err) {
			return err
		}
		if over(ctx) {
			<-ctx.Done()
		} else {
			last = err
		}
		if err := c.backOff(ctx, failures); err != nil {
			if last == nil {
				return err
			}
			return fmt.Errorf("%w; the last failure was %v", err, last) //nolint:errorlint // only the context's error is the cause
		}
	}
}

// backOff pauses after each round of the replicas. The pause stays well under
// a block, since a new leader waits only briefly for moves to be sent again.
func (c *Client) backOff(ctx context.Context, failures int) error {
	if failures%len(c.replicas) != 0 {
		return ctx.Err()
	}
	wait.For(ctx, max(c.pace()/10, 20*time.Millisecond))
	return ctx.Err()
}

// final reports whether every replica would give the same error.
func final(err error) bool {
	var reason chain.Reason
	return errors.As(err, &reason) || connect.CodeOf(err) == connect.CodeInvalidArgument
}

// over is true once ctx's deadline has passed, which a replica may notice
// slightly before ctx does.
func over(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return ctx.Err() != nil || ok && time.Until(deadline) < 2*time.Millisecond
}
