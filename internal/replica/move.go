package replica

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Move implements api.LedgerHandler.
func (r *Replica) Move(ctx context.Context, request *api.MoveRequest) (*api.MoveResponse, error) {
	find, err := r.finder(request)
	if err != nil {
		return nil, err
	}
	var now payoutForecast
	if err := r.read(ctx, func(l *ledger.Ledger) { now = r.forecast(l) }); err != nil {
		return nil, err
	}
	answer := &api.MoveResponse{Height: now.head.Height}
	m, found, err := find(now.head.Height)
	if found && m.Height <= now.head.Height {
		answer.Move, err = r.describeMove(now, m)
	}
	return answer, err
}

// finder returns the search that a request asks for, in an archive that has reached a height.
func (r *Replica) finder(request *api.MoveRequest) (func(height uint64) (archive.Move, bool, error), error) {
	if request.Sender == "" && request.Reference == "" {
		id, err := parseID("id", request.Id)
		return func(uint64) (archive.Move, bool, error) {
			return r.applied.Archive.Move(id, r.earliest(request.Expiry))
		}, err
	}
	if request.Id != "" {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("give either an id, or a sender and a reference"))
	}
	var sender chain.Key
	if err := sender.UnmarshalText([]byte(request.Sender)); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("sender is %w", err))
	}
	reference, err := parseReference(request.Reference)
	return func(height uint64) (archive.Move, bool, error) { return r.findReference(sender, reference, height) }, err
}

func (r *Replica) describeMove(now payoutForecast, m archive.Move) (*api.Move, error) {
	at, err := r.applied.Archive.Time(m.Height)
	if err != nil {
		return nil, err
	}
	described := &api.Move{
		Id: m.ID.String(), Kind: m.Kind.String(), Sender: m.Sender.String(), Amount: m.Amount, Fee: m.Fee - m.Tip, Tip: m.Tip, Tag: string(m.Tag),
		Saved: &api.Moment{Height: m.Height, Time: timestamppb.New(at)},
	}
	if !m.Reference.IsZero() {
		described.Reference, described.Intent, described.Salt, described.Expiry = m.Reference.String(), m.Intent.String(), m.Salt, m.Expiry
	}
	if m.Kind == chain.KindRekey {
		described.PlayingKey = m.To.String()
	} else if m.To != (chain.Key{}) {
		described.To = m.To.String()
	}
	if m.Kind.Message() {
		described.Message = &api.MessageID{Chain: r.chain.String(), Epoch: m.Epoch, Number: m.Message}
	}
	if m.Kind == chain.KindDeposit {
		err = r.describeRefund(now.head.Height, m, described)
	}
	if m.Kind == chain.KindWithdraw {
		described.Withdrawal, err = r.describeWithdrawal(now, m)
	}
	return described, err
}

// earliest is the first block that can hold a move with an expiry.
func (r *Replica) earliest(expiry uint64) uint64 {
	return expiry - min(expiry, r.constants.MoveLifetime)
}
