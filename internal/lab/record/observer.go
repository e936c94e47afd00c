package record

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Observer follows each replica of a cluster from block 1, and records what
// it serves. A replica that is down is taken up again when it returns.
type Observer struct {
	writer  *Writer
	cluster *client.Client
	cancel  context.CancelFunc
	stopped sync.WaitGroup

	stoppable bool // See MayBeStopped.

	mu     sync.Mutex
	kept   map[chain.Hash]bool // the headers whose blocks are in the record
	height uint64              // of the highest
	grown  chan struct{}       // closed when height rises
}

// Observe starts to follow the replicas at addrs into the record in dir.
func Observe(dir string, addrs []string, options ...client.Option) (*Observer, error) {
	cluster, err := client.Dial(addrs, options...)
	if err != nil {
		return nil, err
	}
	writer, err := Open(dir, "observer")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	o := &Observer{writer: writer, cluster: cluster, cancel: cancel, kept: map[chain.Hash]bool{}, grown: make(chan struct{})}
	for i, addr := range addrs {
		o.stopped.Go(func() { o.follow(ctx, cluster.Pin(i), addr) })
	}
	return o, nil
}

// MayBeStopped marks the record as incomplete until Stop succeeds. Without that mark, the checker takes the last block for the chain's end.
func (o *Observer) MayBeStopped() {
	o.stoppable = true
	o.writer.Note(Note{Unfinished: 1})
}

// follow starts over after a fork, because the block that the client would
// not yield is the evidence.
func (o *Observer) follow(ctx context.Context, replica *client.Client, addr string) {
	for next := uint64(1); ctx.Err() == nil; {
		for b, err := range replica.Follow(ctx, next) {
			if errors.Is(err, client.ErrPruned) {
				next = o.skip(ctx, replica, next)
			}
			if err != nil {
				break
			}
			o.writer.Served(addr, b.Header)
			o.keep(b)
			next = b.Height + 1
		}
	}
}

// skip is where to go on with a replica that was away for long, and has come back without the next block.
// The others supply those between. If none does, the record has a gap, which fails the check.
func (o *Observer) skip(ctx context.Context, replica *client.Client, next uint64) uint64 {
	wait.For(ctx, 100*time.Millisecond)
	status, _ := replica.Replica(ctx) // If it does not answer, it is asked again.
	return max(next, status.GetDisk().GetFloor())
}

// keep records a block unless it has the same already. A block that does not
// match its header is never the same.
func (o *Observer) keep(b *chain.Block) {
	sound := b.Verify() == nil
	o.mu.Lock()
	defer o.mu.Unlock()
	if sound && o.kept[b.Hash()] {
		return
	}
	o.writer.Block(b)
	if sound {
		o.kept[b.Hash()] = true
	}
	if b.Height > o.height {
		close(o.grown)
		o.height, o.grown = b.Height, make(chan struct{})
	}
}

// CatchUp waits for the blocks up to a height, as far as the ledger has them now. It gives up when ctx ends, or if one takes longer than patience.
func (o *Observer) CatchUp(ctx context.Context, height uint64, patience time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(patience, cancel)
	defer stalled.Stop()
	status, _ := o.cluster.Status(ctx) // Stop reports whatever is missing.
	for next := uint64(1); next <= min(height, status.GetHeight()) && o.await(ctx, next) == nil; next++ {
		stalled.Reset(patience)
	}
}

// Stop ends the observer once the record holds the block at height, or when
// ctx ends. Call it last, with a height that no recorded answer is above.
func (o *Observer) Stop(ctx context.Context, height uint64) error {
	err := o.await(ctx, height)
	o.cancel()
	o.stopped.Wait()
	o.cluster.Close()
	if err == nil && o.stoppable {
		o.writer.Note(Note{Unfinished: -1})
	}
	return errors.Join(err, o.writer.Close())
}

func (o *Observer) await(ctx context.Context, height uint64) error {
	for {
		o.mu.Lock()
		reached, grown := o.height, o.grown
		o.mu.Unlock()
		if reached >= height {
			return nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return fmt.Errorf("the record is incomplete, since its blocks end at %d and its answers at %d: %w", reached, height, ctx.Err())
		}
	}
}
