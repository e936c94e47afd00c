package replica

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

func checkBatch(field string, length int) error {
	if length > api.MaxBatch {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("there are %d %s, and one call takes at most %d", length, field, api.MaxBatch))
	}
	return nil
}

// lookupsPerTurn take about a millisecond.
const lookupsPerTurn = 8

// Lookup implements api.LedgerHandler.
func (r *Replica) Lookup(ctx context.Context, request *api.LookupRequest) (*api.LookupResponse, error) {
	if err := checkBatch("references or keys", max(len(request.References), len(request.Keys))); err != nil {
		return nil, err
	}
	daemon.Dear(ctx)
	var now payoutForecast
	if err := r.read(ctx, func(l *ledger.Ledger) { now = r.forecast(l) }); err != nil {
		return nil, err
	}
	answer := &api.LookupResponse{Height: now.head.Height}
	for i := range max(len(request.References), len(request.Keys)) {
		var err error
		if i%lookupsPerTurn == lookupsPerTurn-1 {
			err = daemon.Aside(ctx, ctx.Err)
		}
		if err == nil && i < len(request.References) {
			err = r.lookUpMove(now, &api.MoveRequest{Sender: request.Sender, Reference: request.References[i]}, answer)
		}
		if err == nil && i < len(request.Keys) {
			err = r.lookUpKey(request.Keys[i], answer)
		}
		if err != nil {
			return nil, err
		}
	}
	return answer, nil
}

func (r *Replica) lookUpMove(now payoutForecast, request *api.MoveRequest, answer *api.LookupResponse) error {
	find, err := r.finder(request)
	if err != nil {
		return err
	}
	m, found, err := find(now.head.Height)
	if !found || m.Height > now.head.Height {
		return err
	}
	described, err := r.describeMove(now, m)
	answer.Moves = append(answer.Moves, described)
	return err
}

// lookUpKey may see a later block than the answer's. No account is ever closed, so a key that has none had none then.
func (r *Replica) lookUpKey(address string, answer *api.LookupResponse) error {
	key, err := parseKey(address)
	r.applied.Look(func(l *ledger.Ledger) {
		if _, ok := l.Account(key); !ok {
			answer.UnknownKeys = append(answer.UnknownKeys, address)
		}
	})
	return err
}
