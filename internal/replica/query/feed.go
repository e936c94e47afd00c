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
	account, err := q.readHolder(ctx, request.Key, request.Asset)
	if err != nil {
		return nil, err
	}
	blocks, err := q.timeline(account.now.Head)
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
		Floor: floor, OlderElsewhere: q.References.OlderElsewhere(), Asset: api.NewDenomination(account.asset),
	}
	end, err := blocks.endOf(blocks.head)
	if answer.EndAt(end); err != nil || !account.exists {
		return answer, err
	}
	limit := int(min(cmp.Or(request.Limit, MaxListed), MaxListed))
	query.Key, query.Asset, query.Account, query.Limit = account.Key, account.asset.ID, account.Index, limit+1
	events, err := q.Applied.Archive.Feed(query)
	if err != nil {
		return nil, err
	}
	for _, e := range events[:min(len(events), limit)] {
		blockTag, err := blocks.blockTag(e.Height)
		if err != nil {
			return nil, err
		}
		described, err := q.describeEvent(blockTag, account, e)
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
	chain.KindMint: api.EventKind_EVENT_KIND_MINT, chain.KindBurn: api.EventKind_EVENT_KIND_BURN,
}

// describeEvent counts what moved on the ledger. What moved within Kestrel is counted with the verdict.
func (q *Service) describeEvent(blockTag api.BlockTag, account holder, e archive.Event) (_ *api.Event, err error) {
	at, m := &api.Moment{Height: e.Height, Time: timestamppb.New(time.UnixMilli(int64(blockTag.Time)))}, e.Move
	described := &api.Event{At: at, Asset: api.NewDenomination(account.asset)}
	if e.Kind != archive.Returned {
		described.Move, err = q.describeMove(account.now, m)
		if err != nil {
			return nil, err
		}
	}
	var moved flow
	described.Kind, moved = flowOf(account, e)
	described.SetReceived(moved.received)
	described.SetSent(moved.sent)
	described.SetLedger(moved.received, moved.ledgerOut)
	if w := described.Move.GetWithdrawal(); e.Kind == archive.Moved && w.GetStage().Final() {
		described.Judge(account.Key, &api.VerdictResponse{
			Accepted: w.Stage == api.Stage_STAGE_PAID, Rejection: w.Rejection, Lost: w.Rejection == forecast.WrittenOff, Confirmed: true, Why: w.Why,
		})
		if described.Verdict.Lost && m.Sender == account.Key && m.Sum.Asset == account.asset.ID {
			described.SetSent(m.Sum.Units) // Kestrel took it, and does not give it back.
		}
	}
	if refund := described.Move.GetRefund(); e.Kind == archive.Moved && refund != nil {
		described.Verdict = refund.Verdict()
	}
	return described, nil
}

// flow is what an event did to an account on the ledger, in that account's asset.
type flow struct{ received, sent, ledgerOut uint64 }

func flowOf(account holder, e archive.Event) (_ api.EventKind, f flow) {
	switch m := e.Move; e.Kind {
	case archive.Returned:
		return api.EventKind_EVENT_KIND_RETURN, flow{received: e.Amount}
	case archive.PaidOut:
		return api.EventKind_EVENT_KIND_PAYOUT, flow{received: e.Amount}
	case archive.Refunded:
		return api.EventKind_EVENT_KIND_REFUND, flow{received: e.Amount}
	case archive.Sold:
		if m.To == account.Key {
			f.received = m.Sale.Arrived
		}
		if m.Sale.Buyer == account.Index {
			f.sent, f.ledgerOut = m.Sale.Price, m.Sale.Price
		}
		return api.EventKind_EVENT_KIND_SALE, f
	default:
		return flowOfMove(account, m)
	}
}

func flowOfMove(account holder, m archive.Move) (_ api.EventKind, f flow) {
	sends := m.Sender == account.Key
	buyerPays := m.Sale != (archive.Sale{}) && m.Sum.Asset.IsZero()
	if sends && account.asset.IsDollars() && !buyerPays {
		f.ledgerOut = m.Debit
	}
	if m.Sum.Asset != account.asset.ID { // The account only paid its fee.
		return api.EventKind_EVENT_KIND_OTHER, f
	}
	if m.To == account.Key && (m.Kind == chain.KindPay || m.Kind == chain.KindMint) {
		f.received = m.Sum.Units
	}
	if sends && (m.Kind == chain.KindPay || m.Kind == chain.KindDeposit || m.Kind == chain.KindBurn) {
		f.sent = m.Sum.Units
	}
	if !account.asset.IsDollars() {
		f.ledgerOut = f.sent
	}
	return cmp.Or(eventKinds[m.Kind], api.EventKind_EVENT_KIND_OTHER), f
}
