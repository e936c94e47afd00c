package seat

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// queuedBlocks may wait for the caller. Only one who is further behind than
// that holds up the connection, and its offers are out of date anyway.
const queuedBlocks = 16

// subscriber is the one caller of Follow. It puts the blocks that any connection brings into one order.
type subscriber struct {
	blocks chan []byte
	gone   <-chan struct{}

	mu   sync.Mutex    // held while a block is queued, so that the next cannot pass it
	next atomic.Uint64 // the height of the first block that has not been queued
}

// deliver queues a block, unless another connection has brought it. None can
// skip one, since each joins from the next that is wanted, or from an earlier one.
func (f *subscriber) deliver(ctx context.Context, height uint64, encoded []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if height != f.next.Load() {
		return
	}
	select {
	case f.blocks <- encoded:
		f.next.Add(1)
	case <-f.gone:
	case <-ctx.Done():
	}
}

// Follow yields every block from a height on, in order and once each, in the
// form that door.Block describes. It ends with an error only when ctx does,
// when the client is closed, or if a block does not extend the one before it
// (client.ErrFork). A client has one caller of Follow at a time.
func (c *Client) Follow(ctx context.Context, from uint64) iter.Seq2[*chain.Block, error] {
	return func(yield func(*chain.Block, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()
		f := &subscriber{blocks: make(chan []byte, queuedBlocks), gone: ctx.Done()}
		f.next.Store(from)
		if err := c.startFollowing(f); err != nil {
			yield(nil, err)
			return
		}
		defer c.locked(func() { c.subscriber = nil })
		var parent chain.Hash
		for height := from; ; height++ {
			b, err := f.take(ctx, height, parent)
			if !yield(b, err) || err != nil {
				return
			}
			parent = b.Hash()
		}
	}
}

// startFollowing drops the connections that are past the first block that f wants.
func (c *Client) startFollowing(f *subscriber) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.subscriber != nil || c.config.SubmitOnly || f.next.Load() == 0 {
		return errors.New("a seat's client takes one caller of Follow at a time, from block 1 or later, and none if it only submits")
	}
	c.subscriber = f
	for _, l := range c.routes.links {
		l.dropped = l.dropped || l.joined && l.next > f.next.Load()
	}
	c.hangUpDropped()
	return nil
}

// take waits for the block at a height. The parent is zero if it is not known.
func (f *subscriber) take(ctx context.Context, height uint64, parent chain.Hash) (*chain.Block, error) {
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case encoded := <-f.blocks:
		b, err := chain.DecodeBlock(encoded)
		switch {
		case err != nil:
			return nil, fmt.Errorf("reading block %d: %w", height, err)
		case b.Height != height:
			return nil, fmt.Errorf("the leader sent block %d in place of %d", b.Height, height)
		case parent != chain.Hash{} && b.Parent != parent:
			return nil, fmt.Errorf("%w: height %d", client.ErrFork, height)
		}
		return b, nil
	}
}
