package query

import (
	"context"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// Follow implements api.LedgerHandler.
func (q *Service) Follow(ctx context.Context, request *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
	q.streams.Add(1)
	defer q.streams.Add(-1)
	stream.ResponseHeader().Set("X-Accel-Buffering", "no") // nginx would otherwise hold blocks back until its buffer was full.
	daemon.Dear(ctx)                                       // It may have to read and decode a block of megabytes.
	if err := q.Reads.Barrier(ctx); err != nil {
		return err
	}
	next, f := request.From, applied.Whole
	if request.GameOnly {
		f = applied.GameOnly
	}
	if next == 0 {
		next = q.Applied.Height() + 1
	}
	if next > q.Applied.Height() {
		if err := stream.Send(q.heartbeat(min(next-1, q.Applied.Height()))); err != nil {
			return err
		}
	}
	for {
		serving, checked := q.Reads.Serving()
		head, applied := q.Applied.Head.Get()
		if next <= head.Height {
			if err := q.sendBlock(stream, next, f); err != nil {
				return err
			}
			next++
			continue
		}
		if !serving {
			return q.Reads.Unavailable()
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
			return q.Reads.Unavailable()
		}
		if serving, _ := q.Reads.Serving(); beat && serving {
			if err := stream.Send(q.heartbeat(q.Applied.Height())); err != nil {
				return err
			}
		}
	}
}

func (q *Service) heartbeat(head uint64) *api.FollowResponse {
	return &api.FollowResponse{Head: head, BlockTimeMs: uint64(q.BlockTime.Milliseconds())}
}

func (q *Service) sendBlock(stream *connect.ServerStream[api.FollowResponse], height uint64, f applied.Form) (err error) {
	for offset := 0; ; offset += applied.PieceSize {
		m := q.heartbeat(q.Applied.Height())
		m.Block, m.Rest, err = q.Applied.Blocks.Piece(height, f, offset)
		if err != nil {
			return err
		}
		if err := stream.Send(m); err != nil || m.Rest == 0 {
			return err
		}
	}
}
