package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// ErrFork reports a block that does not extend the one before it. Either the
// addresses belong to more than one chain, or the ledger has broken its promise.
var ErrFork = errors.New("a block does not extend the one before it")

// FollowOption changes what Follow does.
type FollowOption func(*follower)

// GameOnly leaves the entries out of each block. The
// outcome stays whole, but the block no longer passes Verify.
//
// It saves the bytes of the entries, and is off by default because such a block cannot be verified. Use it if you need only the
// outcomes. The gain was not measured, and no journal entry covers it.
func GameOnly() FollowOption { return func(f *follower) { f.gameOnly = true } }

// OnHead calls report with the replica's newest height, before each block and
// at each heartbeat, on the goroutine that ranges over the blocks.
func OnHead(report func(head uint64)) FollowOption { return func(f *follower) { f.onHead = report } }

type follower struct {
	client *Client
	yield  func(*chain.Block, error) bool

	gameOnly bool
	onHead   func(uint64)

	next   uint64
	parent chain.Hash // zero before the first block
	pieces []byte     // of the block that is arriving

	refusing   refusers // since the last message
	unanswered int      // It counts the streams that timed out with no message, since one last began promptly.
}

var errStopped = errors.New("the caller stopped following")

// Follow yields every block from the given height on, in order and once each,
// whatever happens to the replicas; 0 means the next to be committed. It ends
// with an error only when ctx does, with ErrFork or ErrPruned, or when every address
// in turn has refused it, with ErrGateway or ErrOtherChain.
func (c *Client) Follow(ctx context.Context, from uint64, options ...FollowOption) iter.Seq2[*chain.Block, error] {
	return func(yield func(*chain.Block, error) bool) {
		f := &follower{client: c, onHead: func(uint64) {}, yield: yield, next: from}
		for _, option := range options {
			option(f)
		}
		if err := f.run(ctx); !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

func (f *follower) run(ctx context.Context) error {
	c := f.client
	for failures := 1; ; failures++ {
		v := c.current()
		err := f.stream(ctx, c.replicas[v.replica])
		if isPruned(err) {
			err = f.streamFromAny(ctx, v, err)
		}
		switch {
		case errors.Is(err, errStopped), errors.Is(err, ErrFork), errors.Is(err, ErrPruned):
			return err
		case over(ctx):
			<-ctx.Done()
			return ctx.Err()
		case errors.Is(err, errSilent):
			c.leave(v, err)
		default:
			c.failedAt(v, err)
		}
		if refusal := f.refusing.note(c, v, err); refusal != nil {
			return refusal
		}
		if err := c.backOff(ctx, failures); err != nil {
			return err
		}
	}
}

// patience doubles each time that every replica has let a stream time out before its first message. A replica must hear
// from a majority before it sends one, which is slow if they are far apart. The client's own patience does not grow then, since its other calls are answered.
func (f *follower) patience() time.Duration {
	usual := f.client.patience()
	return min(usual<<min(f.unanswered/len(f.client.replicas), 3), max(usual, mostPatience))
}

// stream follows one replica until it fails or its heartbeats stop. It sends
// no probes, so it goes on while the client can hear but cannot be heard.
func (f *follower) stream(ctx context.Context, r replica) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began, answered := time.Now(), false
	defer func() {
		if !answered && errors.Is(context.Cause(ctx), errSilent) {
			f.unanswered++
		}
	}()
	silence := time.AfterFunc(f.patience(), func() { cancel(errSilent) })
	defer silence.Stop()

	f.pieces = f.pieces[:0]
	stream, err := r.Follow(ctx, &api.FollowRequest{From: f.next, GameOnly: f.gameOnly})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	defer cancel(nil) // before Close, which would wait for the stream's end
	for stream.Receive() {
		silence.Stop() // the caller's time is not the replica's silence
		if !answered && time.Since(began) < f.client.patience() {
			f.unanswered = 0
		}
		answered, f.refusing = true, nil
		if err := f.receive(stream.Msg()); err != nil {
			return err
		}
		silence.Reset(f.patience() * 5 / 4)
	}
	return cmp.Or(context.Cause(ctx), stream.Err(), io.ErrUnexpectedEOF)
}

func (f *follower) receive(m *api.FollowResponse) error {
	f.client.heard(m.BlockTimeMs)
	f.client.saw(m.Head)
	if len(f.pieces)+len(m.Block)+int(m.Rest) > maxAnswer {
		return errors.New("the replica sent a block that is too large")
	}
	f.pieces = append(slices.Grow(f.pieces, len(m.Block)+int(m.Rest)), m.Block...)
	if m.Rest > 0 {
		return nil
	}
	f.onHead(m.Head)
	if len(m.Block) == 0 {
		f.next = cmp.Or(f.next, m.Head+1)
		return nil
	}
	b, err := chain.DecodeBlock(f.pieces)
	f.pieces = f.pieces[:0]
	switch {
	case err != nil:
		return err
	case f.next != 0 && b.Height != f.next:
		return fmt.Errorf("the replica sent block %d in place of %d", b.Height, f.next)
	case f.parent != chain.Hash{} && b.Parent != f.parent:
		return fmt.Errorf("%w: height %d", ErrFork, b.Height)
	}
	f.next, f.parent = b.Height+1, b.Hash()
	if !f.yield(b, nil) {
		return errStopped
	}
	return nil
}
