package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// holdsOne keeps the first call of FollowWithdrawal until every withdrawal is paid, and refuses the others.
type holdsOne struct {
	api.UnimplementedLedgerHandler
	paidAt       time.Time
	asked, ended atomic.Int32
}

func (*holdsOne) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 2000}, nil
}

func (h *holdsOne) Withdrawal(context.Context, *api.WithdrawalRequest) (*api.WithdrawalResponse, error) {
	if time.Now().Before(h.paidAt) {
		return &api.WithdrawalResponse{Height: 1, Withdrawal: &api.Withdrawal{Stage: api.Stage_STAGE_SAVED}}, nil
	}
	return &api.WithdrawalResponse{Height: 2, Withdrawal: &api.Withdrawal{Stage: api.Stage_STAGE_PAID}}, nil
}

func (h *holdsOne) FollowWithdrawal(ctx context.Context, _ *api.FollowWithdrawalRequest, stream *connect.ServerStream[api.FollowWithdrawalResponse]) error {
	if h.asked.Add(1) > 1 {
		return connect.NewError(connect.CodeResourceExhausted, errors.New("full"))
	}
	select {
	case <-ctx.Done():
		h.ended.Add(1)
		return ctx.Err()
	case <-time.After(time.Until(h.paidAt)):
		return stream.Send(&api.FollowWithdrawalResponse{Height: 2, Withdrawal: &api.Withdrawal{Stage: api.Stage_STAGE_PAID}})
	}
}

func TestAWaitThatIsRefusedPollsAndLeavesTheOthersHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		full := &holdsOne{paidAt: time.Now().Add(4500 * time.Millisecond)}
		ledger, err := client.Dial([]string{"full:1"}, client.WithHTTPClient(&http.Client{Transport: handlers{"full:1": full}}))
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // The probes end by themselves.
		late := make(chan time.Duration)
		for i := range byte(2) {
			go func() {
				if w, err := ledger.AwaitWithdrawal(t.Context(), chain.MoveID{i}, nil); err != nil || w.Stage != api.Stage_STAGE_PAID {
					t.Errorf("a wait ends with %v, %v", w, err)
				}
				late <- time.Since(full.paidAt)
			}()
			synctest.Wait()
		}
		if held, polled := <-late, <-late; held != 0 || polled > time.Second || full.asked.Load() != 2 || full.ended.Load() != 0 {
			t.Errorf("they hear %v and %v late, after %d held calls, of which %d were cut short", held, polled, full.asked.Load(), full.ended.Load())
		}
	})
}
