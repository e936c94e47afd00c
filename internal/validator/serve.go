package validator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const (
	maxRequest = 1 << 10
	// queryTimeout ends a stranger's query that no replica answers.
	queryTimeout = 5 * time.Second
)

// Handler serves the watcher's API, the metrics, and health and readiness.
func (v *Validator) Handler() *http.ServeMux {
	registry := daemon.NewRegistry()
	registry.MustRegister(metrics{v})
	if v.Port != nil {
		v.Port.Register(registry)
	}
	mux := daemon.NewMux(registry, v.Ready)
	s := &service{v: v, queries: make(chan struct{}, 1)}
	mux.Handle(api.NewWatcherHandler(s, daemon.RPCOptions(maxRequest)))
	return mux
}

type service struct {
	v *Validator

	// Strangers' queries go to the ledger on the same connection as the defence's,
	// and count against the same seat. So only one is made at a time, by whoever
	// holds the token in this channel. The token also guards the last answer.
	queries       chan struct{}
	asked         time.Time
	lastConfirmed uint64
}

func (s *service) Status(context.Context, *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
	return s.v.Status(), nil
}

// current returns a view that holds every epoch that was confirmed when the
// call began. Only the ledger can say which those are: a validator that was
// paused or cut off has no way to tell.
func (s *service) current(ctx context.Context) (view, error) {
	ctx, cancel := context.WithTimeout(ctx, max(time.Duration(s.v.Genesis.Constants.BlockTime), time.Second))
	defer cancel()
	confirmed, err := s.confirmed(ctx)
	if err != nil {
		return view{}, connect.NewError(connect.CodeUnavailable, errors.New("cannot reach the ledger"))
	}
	for {
		w, _ := s.v.view.Get()
		if w.state == nil {
			return view{}, connect.NewError(connect.CodeUnavailable, s.v.readiness(w))
		}
		if w.confirmed >= confirmed {
			return w, nil
		}
		if daemon.Aside(ctx, func() error { return s.v.view.Await(ctx, func(w view) bool { return w.confirmed >= confirmed }) }) != nil {
			return view{}, connect.NewError(connect.CodeUnavailable, fmt.Errorf("has yet to see epoch %d confirmed", confirmed))
		}
	}
}

// confirmed shares one answer among all the calls that began before it was asked for.
func (s *service) confirmed(ctx context.Context) (uint64, error) {
	began := time.Now()
	return inTurn(ctx, s.queries, func(ctx context.Context) (uint64, error) {
		if now := time.Now(); !s.asked.After(began) {
			epoch, err := s.v.Ledger.Confirmed(ctx)
			if err != nil {
				return 0, err
			}
			s.asked, s.lastConfirmed = now, epoch
		}
		return s.lastConfirmed, nil
	})
}

// closed describes the close of a confirmed epoch.
func (s *service) closed(ctx context.Context, epoch uint64) (chain.Close, error) {
	return inTurn(ctx, s.queries, func(ctx context.Context) (chain.Close, error) {
		closed, _, err := s.v.Ledger.Decided(ctx, epoch)
		return closed, err
	})
}

// inTurn makes a stranger's query, and keeps the token until the ledger has answered, even
// if the stranger has gone. The replica charges the seat for a query that is cancelled,
// so strangers who hung up at once could otherwise run up a debt without any bound.
func inTurn[T any](ctx context.Context, token chan struct{}, query func(context.Context) (T, error)) (answer T, err error) {
	err = daemon.Aside(ctx, func() error {
		answer, err = withToken(ctx, token, query)
		return err
	})
	return answer, err
}

func withToken[T any](ctx context.Context, token chan struct{}, query func(context.Context) (T, error)) (none T, _ error) {
	select {
	case token <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	var answer T
	done := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), queryTimeout)
		defer cancel()
		var err error
		answer, err = query(ctx)
		<-token
		done <- err
	}()
	select {
	case err := <-done:
		return answer, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (s *service) Balance(ctx context.Context, r *api.BalanceRequest) (*api.BalanceResponse, error) {
	if r.Chain != s.v.chain.String() {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("watches chain %s; pass the ledger's chain as chain", s.v.chain))
	}
	if r.Account >= abi.MaxAccounts {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("an account's index is less than %d", abi.MaxAccounts))
	}
	w, err := s.current(ctx)
	if err != nil {
		return nil, err
	}
	answer := &api.BalanceResponse{Balance: machine.Balance(w.state, r.Account), Epoch: w.confirmed}
	if r.Unconfirmed { // the ledger has been asked since the call began, so its height is recent enough
		err = daemon.Aside(ctx, func() error {
			answer.Unconfirmed = s.v.verdicts.unconfirmedBalance(ctx, r.Account, s.v.Ledger.Height())
			return nil
		})
	}
	return answer, err
}

func (s *service) Page(ctx context.Context, r *api.PageRequest) (*api.PageResponse, error) {
	w, err := s.current(ctx)
	if err != nil {
		return nil, err
	}
	pages, held := w.outboxes[r.Epoch]
	if !held && r.Epoch > 0 && r.Epoch == w.confirmed {
		return s.paidPage(ctx, w, r.Number)
	}
	if r.Number >= uint32(len(pages)) {
		return nil, noPage(r.Epoch, r.Number)
	}
	return pageResponse(pages[r.Number].Page, pages[r.Number].Path[:]), nil
}

// paidPage proves a page of the last confirmed epoch from its state.
func (s *service) paidPage(ctx context.Context, w view, number uint32) (*api.PageResponse, error) {
	closed, err := s.closed(ctx, w.confirmed)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if number >= chain.Pages(closed.Withdrawals) {
		return nil, noPage(w.confirmed, number)
	}
	page, path := w.state.Page(number)
	return pageResponse(&page, path[:]), nil
}

func noPage(epoch uint64, number uint32) error {
	return connect.NewError(connect.CodeNotFound,
		fmt.Errorf("holds no page %d of epoch %d: there is none, or the epoch is unconfirmed or long paid", number, epoch))
}

func pageResponse(page *chain.Page, path []chain.Hash) *api.PageResponse {
	answer := &api.PageResponse{Page: page[:]}
	for _, sibling := range path {
		answer.Path = append(answer.Path, sibling.String())
	}
	return answer
}
