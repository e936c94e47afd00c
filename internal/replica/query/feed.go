package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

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
	answer, err := q.feed(ctx, request)
	if pruned, ok := errors.AsType[archive.Pruned](err); ok {
		return nil, api.NewPruned(pruned.Error(), q.References.OlderElsewhere())
	}
	return answer, err
}

func (q *Service) feed(ctx context.Context, request *api.FeedRequest) (*api.FeedResponse, error) {
	now, account, err := q.readAccount(ctx, request.Key)
	if err != nil {
		return nil, err
	}
	blocks, err := q.timeline(now.Head)
	if err != nil {
		return nil, err
	}
	floor, err := q.Applied.ListedFrom()
	if err != nil {
		return nil, err
	}
	if err := checkCursor(blocks, request); err != nil {
		return nil, err
	}
	query, err := feedQuery(request, floor, blocks.head)
	if pruned, ok := errors.AsType[archive.Pruned](err); ok {
		pruned.Gap = q.Applied.Archive.Below(blocks.floor).Gap // A feed's floor lies above the archive's, with no gap between them.
		return nil, pruned
	} else if err != nil {
		return nil, err
	}
	answer := &api.FeedResponse{
		Height: blocks.head, Era: blocks.eraAt(blocks.head), Stretches: blocks.stretches(), CustomGuest: q.Applied.HadCustomGuest(),
		Floor: floor, OlderElsewhere: account != nil && q.References.OlderElsewhere(),
	}
	end, err := blocks.endOf(blocks.head)
	if answer.EndAt(end); err != nil || account == nil {
		return answer, err
	}
	limit := int(min(cmp.Or(request.Limit, MaxListed), MaxListed))
	query.Key, query.Account, query.Limit = account.Key, account.Index, limit+1
	events, err := q.Applied.Archive.Feed(query)
	if err != nil {
		return nil, err
	}
	for _, e := range events[:min(len(events), limit)] {
		blockTag, err := blocks.blockTag(e.Height)
		if err != nil {
			return nil, err
		}
		described, err := q.describeEvent(now, blockTag, *account, e)
		if err != nil {
			return nil, err
		}
		described.Place(api.Position(e.EventID), blockTag)
		answer.Events = append(answer.Events, described)
	}
	switch answer.More = len(events) > limit; {
	case answer.More && request.NewestFirst:
		answer.Cursor, answer.Resume = answer.Events[limit-1].Cursor, ""
	case answer.More:
		answer.EndAt(answer.Events[limit-1].Cursor)
	case request.NewestFirst:
		answer.Cursor, answer.Resume = fmt.Sprint(answer.Floor-1), ""
	}
	return answer, nil
}

func badCursor() error { return connect.NewError(connect.CodeInvalidArgument, api.ErrBadCursor) }

// checkCursor refuses one that may be of another history. Whoever reads back from a bare one skips nothing by it.
func checkCursor(blocks timeline, request *api.FeedRequest) error {
	position, blockTag, err := api.ParseCursor(cmp.Or(request.Cursor, "0"))
	if err != nil {
		return badCursor()
	}
	if blockTag == (api.BlockTag{}) && (request.NewestFirst || position.Height+1 < blocks.floor) {
		return nil
	}
	undone, err := blocks.check(position, blockTag)
	if undone != nil {
		return undone.Refusal()
	}
	return err
}

// feedQuery asks for the stretch of the blocks from floor to head that lies beyond a request's cursor.
func feedQuery(request *api.FeedRequest, floor, head uint64) (archive.FeedQuery, error) {
	query := archive.FeedQuery{From: archive.EventID{Height: floor}, Until: archive.EventID{Height: head + 1}, NewestFirst: request.NewestFirst}
	if request.Cursor == "" {
		return query, nil
	}
	at, _, err := api.ParseCursor(request.Cursor)
	if err != nil || at.Height > head {
		return query, badCursor()
	}
	before, after := archive.EventID{Height: at.Height + 1}, archive.EventID{Height: at.Height + 1}
	if at.Index != api.EndOfBlock {
		before, after = archive.EventID(at), archive.EventID{Height: at.Height, Index: at.Index + 1}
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
func (q *Service) describeEvent(now forecast.View, blockTag api.BlockTag, account ledger.Account, e archive.Event) (_ *api.Event, err error) {
	described, m := &api.Event{At: &api.Moment{Height: e.Height, Time: timestamppb.New(time.UnixMilli(int64(blockTag.Time)))}}, e.Move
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
		described.Judge(account.Key, &api.VerdictResponse{
			Accepted: w.Stage == api.Stage_STAGE_PAID, Rejection: w.Rejection, Lost: w.Rejection == forecast.WrittenOff, Confirmed: true, Why: w.Why,
		})
		if described.Verdict.Lost && m.Sender == account.Key {
			described.Sent = m.Amount // Kestrel took it, and does not give it back.
		}
	}
	if refund := described.Move.GetRefund(); e.Kind == archive.Moved && refund != nil {
		described.Verdict = refund.Verdict()
	}
	return described, nil
}
