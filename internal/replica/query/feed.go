package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Feed implements api.LedgerHandler.
func (q *Service) Feed(ctx context.Context, request *api.FeedRequest) (*api.FeedResponse, error) {
	now, account, err := q.readAccount(ctx, request.Key)
	if err != nil {
		return nil, err
	}
	floor, err := q.Applied.ListedFrom()
	if err != nil {
		return nil, err
	}
	answer := &api.FeedResponse{Height: now.Head.Height, Floor: floor, Cursor: fmt.Sprint(now.Head.Height), CustomGuest: q.Applied.HadCustomGuest()}
	query, err := feedQuery(request, answer.Floor, answer.Height)
	if pruned, ok := errors.AsType[archive.Pruned](err); ok {
		err = q.Applied.Archive.Below(pruned.Floor)
	}
	if err != nil || account == nil {
		return answer, err
	}
	limit := int(min(cmp.Or(request.Limit, MaxListed), MaxListed))
	query.Key, query.Account, query.Limit = account.Key, account.Index, limit+1
	events, err := q.Applied.Archive.Feed(query)
	if err != nil {
		return nil, err
	}
	for _, e := range events[:min(len(events), limit)] {
		described, err := q.describeEvent(now, *account, e)
		if err != nil {
			return nil, err
		}
		answer.Events = append(answer.Events, described)
	}
	answer.More = len(events) > limit
	if answer.More {
		answer.Cursor = answer.Events[limit-1].Cursor
	} else if request.NewestFirst {
		answer.Cursor = fmt.Sprint(answer.Floor - 1)
	}
	return answer, nil
}

func badCursor() error {
	return connect.NewError(connect.CodeInvalidArgument, errors.New("cursor must come from this chain's feed, or be the height of one of its blocks"))
}

// feedQuery asks for the stretch of the blocks from floor to head that lies beyond a request's cursor.
func feedQuery(request *api.FeedRequest, floor, head uint64) (archive.FeedQuery, error) {
	query := archive.FeedQuery{From: archive.EventID{Height: floor}, Until: archive.EventID{Height: head + 1}, NewestFirst: request.NewestFirst}
	if request.Cursor == "" {
		return query, nil
	}
	heightText, indexText, ofEvent := strings.Cut(request.Cursor, "-")
	height, err := strconv.ParseUint(heightText, 10, 64)
	if err != nil || height > head {
		return query, badCursor()
	}
	before, after := archive.EventID{Height: height + 1}, archive.EventID{Height: height + 1}
	if ofEvent {
		index, err := strconv.ParseUint(indexText, 10, 32)
		if err != nil || height == 0 {
			return query, badCursor()
		}
		before, after = archive.EventID{Height: height, Index: index}, archive.EventID{Height: height, Index: index + 1}
	}
	switch {
	case after.Height < floor:
		return query, archive.Pruned{Floor: floor}
	case request.NewestFirst:
		query.Until = before
	default:
		query.From = after
	}
	return query, nil
}

var eventKinds = map[chain.Kind]api.EventKind{
	chain.KindPay: api.EventKind_EVENT_KIND_PAYMENT, chain.KindDeposit: api.EventKind_EVENT_KIND_DEPOSIT,
	chain.KindTransfer: api.EventKind_EVENT_KIND_TRANSFER, chain.KindWithdraw: api.EventKind_EVENT_KIND_WITHDRAWAL,
}

// describeEvent counts what moved on the ledger. What moved within Kestrel is counted with the verdict.
func (q *Service) describeEvent(now forecast.View, account ledger.Account, e archive.Event) (*api.Event, error) {
	at, err := q.Applied.Archive.Time(e.Height)
	if err != nil {
		return nil, err
	}
	described, m := &api.Event{Cursor: fmt.Sprintf("%d-%d", e.Height, e.Index), At: &api.Moment{Height: e.Height, Time: timestamppb.New(at)}}, e.Move
	if e.Kind != archive.Returned {
		described.Move, err = q.describeMove(now, m)
		if err != nil {
			return nil, err
		}
	}
	switch e.Kind {
	case archive.Returned:
		described.Kind, described.Received = api.EventKind_EVENT_KIND_RETURN, e.Amount
	case archive.PaidOut:
		described.Kind, described.Received = api.EventKind_EVENT_KIND_PAYOUT, e.Amount
	case archive.Refunded:
		described.Kind, described.Received = api.EventKind_EVENT_KIND_REFUND, e.Amount
	case archive.Sold:
		described.Kind = api.EventKind_EVENT_KIND_SALE
		if m.To == account.Key {
			described.Received = m.Sale.Arrived
		}
		if m.Sale.Buyer == account.Index {
			described.Sent, described.LedgerOut = m.Sale.Price, m.Debit
		}
	case archive.Moved:
		described.Kind = cmp.Or(eventKinds[m.Kind], api.EventKind_EVENT_KIND_OTHER)
		if m.To == account.Key && m.Kind == chain.KindPay {
			described.Received = m.Amount
		}
		if m.Sender == account.Key && (m.Kind == chain.KindPay || m.Kind == chain.KindDeposit) {
			described.Sent = m.Amount
		}
		if m.Sender == account.Key && m.Sale == (archive.Sale{}) {
			described.LedgerOut = m.Debit
		}
	}
	described.LedgerIn = described.Received
	if w := described.Move.GetWithdrawal(); e.Kind == archive.Moved && w.GetStage().Final() {
		described.Judge(account.Key, &api.VerdictResponse{Accepted: w.Stage == api.Stage_STAGE_PAID, Rejection: w.Rejection, Confirmed: true, Why: w.Why})
	}
	if refund := described.Move.GetRefund(); e.Kind == archive.Moved && refund != nil {
		described.Verdict = refund.Verdict()
	}
	return described, nil
}
