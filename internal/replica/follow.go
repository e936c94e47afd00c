package replica

import (
	"context"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// Follow implements api.LedgerHandler.
func (r *Replica) Follow(ctx context.Context, request *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
	r.streams.Add(1)
	defer r.streams.Add(-1)
	stream.ResponseHeader().Set("X-Accel-Buffering", "no") // nginx would otherwise hold blocks back until its buffer was full.
	daemon.Dear(ctx)                                       // It may have to read and decode a block of megabytes.
	if err := r.barrier(ctx); err != nil {
		return err
	}
	next, f := request.From, applied.Whole
	if request.GameOnly {
		f = applied.GameOnly
	}
	if next == 0 {
		next = r.applied.Height() + 1
	}
	if next > r.applied.Height() {
		if err := stream.Send(r.heartbeat(min(next-1, r.applied.Height()))); err != nil {
			return err
		}
	}
	for {
		last, checked := r.lastBarrier.Get()
		head, applied := r.applied.Head.Get()
		if next <= head.Height {
			if err := r.sendBlock(stream, next, f); err != nil {
				return err
			}
			next++
			continue
		}
		if last.lost() {
			return r.unavailable()
		}
		beat := false
		err := daemon.Aside(ctx, func() error {
			select {
			case <-applied:
			case <-checked:
				beat = true
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		if err != nil {
			return r.unavailable()
		}
		if last, _ := r.lastBarrier.Get(); beat && !last.lost() {
			if err := stream.Send(r.heartbeat(r.applied.Height())); err != nil {
				return err
			}
		}
	}
}

func (r *Replica) heartbeat(head uint64) *api.FollowResponse {
	return &api.FollowResponse{Head: head, BlockTimeMs: uint64(r.blockTime.Milliseconds())}
}

func (r *Replica) sendBlock(stream *connect.ServerStream[api.FollowResponse], height uint64, f applied.Form) (err error) {
	for offset := 0; ; offset += applied.PieceSize {
		m := r.heartbeat(r.applied.Height())
		m.Block, m.Rest, err = r.applied.Blocks.Piece(height, f, offset)
		if err != nil {
			return err
		}
		if err := stream.Send(m); err != nil || m.Rest == 0 {
			return err
		}
	}
}
