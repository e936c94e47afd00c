package query

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

var errOtherLine = connect.NewError(connect.CodeUnavailable, errors.New("the ledger has had an outage or a restore since the call began, so ask again"))

// heldCall is one call of FollowWithdrawal.
type heldCall struct {
	*Service
	stream *connect.ServerStream[api.FollowWithdrawalResponse]
	move   archive.Move
	cohort *cohort
	woken  <-chan struct{} // It is closed at the cohort's next news.

	height  uint64          // It knows how the withdrawal stood after this block.
	last    *api.Withdrawal // It was sent last.
	applied uint64          // The replica had this block at the last heartbeat.
}

// FollowWithdrawal implements api.LedgerHandler.
func (q *Service) FollowWithdrawal(ctx context.Context, request *api.FollowWithdrawalRequest, stream *connect.ServerStream[api.FollowWithdrawalResponse]) error {
	stream.ResponseHeader().Set("X-Accel-Buffering", "no") // As for Follow.
	call := &heldCall{Service: q, stream: stream}
	on, found, err := call.find(ctx, request)
	if err != nil {
		return err
	} else if !found {
		return stream.Send(&api.FollowWithdrawalResponse{Height: call.height})
	}
	if err := daemon.Hold(ctx); err != nil {
		return err
	}
	q.Applied.Look(func(*ledger.Ledger) {
		call.cohort = q.cohorts.join(call.move, on)
		_, call.woken = call.cohort.news.Get()
	})
	defer q.cohorts.leave(call.cohort)
	if err := call.readAfresh(ctx); err != nil {
		return err
	}
	return call.follow(ctx)
}

// find looks for the withdrawal behind a read barrier, as Withdrawal does.
func (call *heldCall) find(ctx context.Context, request *api.FollowWithdrawalRequest) (on line, found bool, _ error) {
	find, err := call.finder(&api.MoveRequest{Id: request.Id, Expiry: request.Expiry})
	if err != nil {
		return on, false, err
	}
	if err := call.Reads.Read(ctx, func(l *ledger.Ledger) { call.height, on = l.Height(), call.lineNow() }); err != nil {
		return on, false, err
	}
	call.move, found, err = find(call.height)
	return on, found && call.move.Height <= call.height && call.move.Kind == chain.KindWithdraw, err
}

// follow sends news and heartbeats until the withdrawal is settled.
func (call *heldCall) follow(ctx context.Context) (err error) {
	beat := time.NewTimer(untilHeartbeat())
	defer beat.Stop()
	for err == nil && !call.last.Stage.Final() {
		var next func(context.Context) error
		err = daemon.Aside(ctx, func() error {
			select {
			case <-call.woken:
				next = call.takeNews
			case <-beat.C:
				next = call.heartbeat
				beat.Reset(untilHeartbeat())
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		if err == nil {
			err = next(ctx)
		}
	}
	return err
}

// untilHeartbeat has the calls beat in batches, since waking an idle process costs more than a heartbeat does.
func untilHeartbeat() time.Duration {
	const batchesApart = 100 * time.Millisecond
	return time.Until(time.Now().Add(api.WithdrawalHeartbeat).Truncate(batchesApart))
}

func (call *heldCall) takeNews(ctx context.Context) error {
	var n news
	if n, call.woken = call.cohort.news.Get(); n.err != nil || n.now.Head.Height <= call.height {
		return n.err
	}
	return call.tell(ctx, n.circumstances)
}

// heartbeat tells the caller that it would have heard of any news. A replica that cannot be sure of that
// passes a barrier and reads afresh. So it does for a debt, whose end is news for one withdrawal and not for its cohort.
func (call *heldCall) heartbeat(ctx context.Context) error {
	told, behind := call.cohort.told.Load(), call.cohorts.examined.Load() < call.applied
	if call.Reads.InTouch() != nil || behind || told != nil && told.Differs(call.last) {
		if err := call.Reads.Barrier(ctx); err != nil {
			return err
		}
		if err := call.readAfresh(ctx); err != nil || call.last.Stage.Final() {
			return err
		}
	}
	call.applied = call.Applied.Height()
	return call.stream.Send(&api.FollowWithdrawalResponse{Heartbeat: true})
}

// readAfresh tells the caller of any news up to the replica's newest block.
func (call *heldCall) readAfresh(ctx context.Context) error {
	var now forecast.View
	var on line
	if err := call.Reads.Reach(ctx, call.Applied.Look(func(l *ledger.Ledger) { now, on = call.forecast(l), call.lineNow() })); err != nil {
		return err
	}
	if on != call.cohort.key.line {
		return errOtherLine
	}
	c, err := call.readCircumstances(&now, call.move)
	if err != nil {
		return err
	}
	return call.tell(ctx, c)
}

// tell sends the withdrawal as it stands, if that is news.
func (call *heldCall) tell(ctx context.Context, c *circumstances) error {
	w, err := call.describeIn(c, call.move)
	if call.height = c.now.Head.Height; err != nil || !w.Differs(call.last) {
		return err
	}
	if call.last = w; w.Stage.Final() {
		daemon.Last(ctx)
	}
	return call.stream.Send(&api.FollowWithdrawalResponse{Height: call.height, Withdrawal: w})
}
