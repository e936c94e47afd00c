package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
)

// ErrPruned means that the answer may lie in blocks that no replica within reach still keeps.
// It does not mean "no": a move may have been saved, so do not order another in its place.
var ErrPruned = errors.New("that may be older than the history that these replicas keep, so they cannot say; ask one that keeps more")

func isPruned(err error) bool { return connect.CodeOf(err) == connect.CodeOutOfRange }

func explainPruned(said error) error {
	coded, _ := errors.AsType[*connect.Error](said)
	return fmt.Errorf("%w (%s)", ErrPruned, coded.Message())
}

// askEach puts a call that one replica answered "pruned" to the others in turn, since each has its
// own retention. The replica in use stays so, since nothing is wrong with it.
func (c *Client) askEach(ctx context.Context, call func(context.Context, replica) error, said error) error {
	for _, r := range c.others() {
		brief, cancel := context.WithTimeout(ctx, c.patience())
		err := call(brief, r)
		cancel()
		if err == nil || final(err) {
			return err
		}
	}
	return explainPruned(said)
}

// streamFromAny is askEach for a stream of blocks. It returns how the first stream ended that got anywhere.
func (f *follower) streamFromAny(ctx context.Context, said error) error {
	for _, r := range f.client.others() {
		from := f.next
		err := f.stream(ctx, r)
		if f.next != from || errors.Is(err, ErrFork) || over(ctx) {
			return err
		}
	}
	return explainPruned(said)
}

// others lists the replicas that are not in use.
func (c *Client) others() []replica {
	i := c.current().replica
	return slices.Concat(c.replicas[i+1:], c.replicas[:i])
}
