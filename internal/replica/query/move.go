package query

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Move implements api.LedgerHandler.
func (q *Service) Move(ctx context.Context, request *api.MoveRequest) (*api.MoveResponse, error) {
	find, err := q.finder(request)
	if err != nil {
		return nil, err
	}
	var now forecast.View
	if err := q.Reads.Read(ctx, func(l *ledger.Ledger) { now = q.forecast(l) }); err != nil {
		return nil, err
	}
	answer := &api.MoveResponse{Height: now.Head.Height}
	m, found, err := find(now.Head.Height)
	if found && m.Height <= now.Head.Height {
		answer.Move, err = q.describeMove(now, m)
	}
	return answer, err
}

// finder returns the search that a request asks for, in an archive that has reached a height.
func (q *Service) finder(request *api.MoveRequest) (func(height uint64) (archive.Move, bool, error), error) {
	if request.Sender == "" && request.Reference == "" {
		id, err := parseID("id", request.Id)
		return func(uint64) (archive.Move, bool, error) {
			return q.Applied.Archive.Move(id, applied.Earliest(q.Constants, request.Expiry))
		}, err
	}
	if request.Id != "" {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("give either an id, or a sender and a reference"))
	}
	sender, err := parseSender(request.Sender)
	if err != nil {
		return nil, err
	}
	reference, err := parseReference(request.Reference)
	return func(height uint64) (archive.Move, bool, error) { return q.References.Find(sender, reference, height) }, err
}

func parseSender(address string) (sender chain.Key, _ error) {
	if err := sender.UnmarshalText([]byte(address)); err != nil {
		return sender, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("sender is %w", err))
	}
	return sender, nil
}

func (q *Service) describeMove(now forecast.View, m archive.Move) (*api.Move, error) {
	at, err := q.Applied.Archive.Time(m.Height)
	if err != nil {
		return nil, err
	}
	described := &api.Move{
		Id: m.ID.String(), Sender: m.Sender.String(), Fee: m.Fee - m.Tip, Tip: m.Tip, Tag: string(m.Tag),
		Saved: &api.Moment{Height: m.Height, Time: timestamppb.New(at)},
	}
	described.SetKindAndValue(m.Kind, q.amountOf(m.Sum))
	if !m.Reference.IsZero() {
		described.Reference, described.Intent, described.Salt, described.Expiry = m.Reference.String(), m.Intent.String(), m.Salt, m.Expiry
	}
	if m.Kind == chain.KindRekey {
		described.PlayingKey = m.To.String()
	} else if m.To != (chain.Key{}) {
		described.To = m.To.String()
	}
	if m.Kind.Message() {
		described.Message = &api.MessageID{Chain: q.Chain.String(), Epoch: m.Epoch, Number: m.Message, Move: described.Id}
	}
	if !m.App.IsZero() {
		described.App, described.Cells = m.App.String(), m.Cells
	}
	if m.Payee != (chain.Holder{}) {
		described.Payee, described.PayeeAsset = m.Payee.Key.String(), api.NewDenomination(q.amountOf(chain.Sum{Asset: m.Payee.Asset}).Asset)
	}
	if m.Kind == chain.KindDeposit {
		err = q.describeRefund(now.Head.Height, m, described)
	}
	if m.Kind == chain.KindWithdraw {
		described.Withdrawal, err = q.describeWithdrawal(now, m)
	}
	return described, err
}

// describeRefund adds to a deposit's description what had become of it by some block.
func (q *Service) describeRefund(head uint64, deposit archive.Move, described *api.Move) error {
	refund, err := q.Applied.Archive.Refund(deposit)
	described.Refundable = refund.Refundable
	if err != nil || refund.Height == 0 || refund.Height > head {
		return err
	}
	at, err := q.Applied.Archive.Time(refund.Height)
	described.Refund = api.NewRefund(refund.Status, &api.Moment{Height: refund.Height, Time: timestamppb.New(at)})
	return err
}
