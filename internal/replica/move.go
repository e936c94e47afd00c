package replica

import (
	"context"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Move implements api.LedgerHandler.
func (r *Replica) Move(ctx context.Context, request *api.MoveRequest) (*api.MoveResponse, error) {
	id, err := parseID("id", request.Id)
	if err != nil {
		return nil, err
	}
	var now payoutForecast
	if err := r.read(ctx, func(l *ledger.Ledger) { now = r.forecast(l) }); err != nil {
		return nil, err
	}
	answer := &api.MoveResponse{Height: now.head.Height}
	m, found, err := r.applied.archive.Move(id, r.earliest(request.Expiry))
	if found && m.Height <= now.head.Height {
		answer.Move, err = r.describeMove(now, m)
	}
	return answer, err
}

func (r *Replica) describeMove(now payoutForecast, m archive.Move) (*api.Move, error) {
	at, err := r.applied.archive.Time(m.Height)
	if err != nil {
		return nil, err
	}
	described := &api.Move{
		Id: m.ID.String(), Kind: m.Kind.String(), Sender: m.Sender.String(), Amount: m.Amount, Fee: m.Fee - m.Tip, Tip: m.Tip,
		Saved: &api.Moment{Height: m.Height, Time: timestamppb.New(at)},
	}
	if m.Kind == chain.KindRekey {
		described.PlayingKey = m.To.String()
	} else if m.To != (chain.Key{}) {
		described.To = m.To.String()
	}
	if m.Kind.Message() {
		described.Message = &api.MessageID{Chain: r.chain.String(), Epoch: m.Epoch, Number: m.Message}
	}
	if m.Kind == chain.KindWithdraw {
		described.Withdrawal, err = r.describeWithdrawal(now, m)
	}
	return described, err
}
