package archive

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// EventID orders all events. Within a block the payouts of earlier epochs come first, then the users' moves, each followed
// by its sale if it has one, then the payouts of the block's own epoch, the returns, the refunds, and the payouts of debts.
type EventID struct{ Height, Index uint64 }

// EventKind says what happened.
type EventKind uint8

// The kinds of event.
const (
	Moved    EventKind = iota // A user's move was saved. It touches its sender and its recipient.
	Sold                      // A withdrawal was bought. That touches its buyer and its recipient.
	PaidOut                   // The escrow paid a withdrawal. That touches whoever got the money.
	Returned                  // Money that had left a seat came back to its owner.
	Refunded                  // The escrow gave a deposit back. That touches its sender.
)

// Event is something that touched an account.
type Event struct {
	EventID
	Kind   EventKind
	Move   Move   // For a sale or a payout, this is the withdrawal, and for a refund the deposit. A return has none.
	Amount uint64 // It is set only for a payout, a return or a refund.
}

// A posting's source is twice the place of the event's move. For an event that is no move or sale, it is one more than
// twice the event's number among such events of the block, whose descriptions the index holds, so many to a key.
const describedTogether = 32

// indexEvents posts each event to the feeds that it touches. A payout names its withdrawal by its serial, since the block does not say where that is.
//
// A block names the accounts of most messages, a sale or a payout by their indexes, and those of any other move only
// by their keys. The withdrawals that an account sent are also listed by themselves. So a feed has three terms.
func indexEvents(b *chain.Block, put func(key, value []byte), post func(posting)) {
	var event, described uint64
	var descriptions []byte
	putDescriptions := func() {
		put(bulkKey(b.Height, bulkEvents, (described-1)/describedTogether), descriptions)
		descriptions = descriptions[:0]
	}
	describe := func(kind EventKind, touched chain.Account, amount, epoch uint64, number uint32) {
		post(posting{feedTerm(touched), b.Height, uint32(event), uint32(2*described + 1)})
		descriptions = appendNumbers(append(descriptions, byte(kind)), amount, epoch, uint64(number))
		if event, described = event+1, described+1; described%describedTogether == 0 {
			putDescriptions()
		}
	}
	pay := func(payouts []chain.Payout) {
		for _, p := range payouts {
			if p.Paid() {
				describe(PaidOut, p.Payee, p.Amount, p.Epoch, p.Number)
			}
		}
	}
	earlier, own := b.Outcome.SplitPayouts()
	pay(earlier)
	event = postMoves(b, post)
	pay(own)
	for _, r := range b.Outcome.Returns {
		describe(Returned, r.Account, r.Amount, 0, 0)
	}
	for _, r := range b.Outcome.Refunds {
		describe(Refunded, r.Payee, r.Amount, r.Epoch, r.Message)
	}
	for _, d := range b.Outcome.Debts.Paid {
		describe(PaidOut, d.Payee, d.Amount, d.Epoch, d.Number)
	}
	if len(descriptions) > 0 {
		putDescriptions()
	}
}

// postMoves posts the users' moves and their sales, and returns the number of the next event.
func postMoves(b *chain.Block, post func(posting)) uint64 {
	rest := movesOf(b)
	for place := uint32(0); len(rest.Entries) > 0; place++ {
		touch := func(t term, event uint64) { post(posting{t, b.Height, uint32(event), 2 * place}) }
		e := &rest.Entries[0]
		asset := chain.SumOf(e.Move).Asset
		if !asset.IsZero() && chargesDollarsApart(e.Move.Kind(), asset, rest.Charges[0]) {
			touch(keyTerm(e.Sender), rest.event)
		}
		switch kind, own := e.Move.Kind(), rest.ownMessage(); {
		case kind.Game():
		case own >= 0 && rest.Messages[own].NamesAccounts():
			m, from := rest.Messages[own], feedTerm
			if kind == chain.KindWithdraw {
				from = sentTerm
			}
			if touch(from(m.From), rest.event); m.To != m.From {
				touch(feedTerm(m.To), rest.event)
			}
		default:
			touch(holderTerm(e.Sender, asset), rest.event)
			if to, _ := chain.Money(e.Move); to != (chain.Key{}) {
				touch(holderTerm(to, asset), rest.event)
			}
		}
		if chain.Quoted(e.Move) {
			touch(feedTerm(rest.Sales[0].Buyer), rest.event+1)
			touch(feedTerm(rest.Sales[0].To), rest.event+1)
		}
		rest.skip()
	}
	return rest.event
}

// FeedQuery asks for at most Limit of an account's events, at or after From and before Until.
type FeedQuery struct {
	Key         chain.Key
	Asset       chain.AssetID
	Account     chain.Account
	From, Until EventID
	NewestFirst bool
	Limit       int
}

// Feed reads some of an account's events.
func (a *Archive) Feed(query FeedQuery) (events []Event, _ error) {
	r := moveReader{a: a}
	defer r.close()
	for o, more := order(query.NewestFirst), true; more && query.From.compare(query.Until) < 0; {
		var found []posting
		err := a.scan(query.From.Height, func(v *view) {
			found = v.postings(query.From, query.Until, o, query.Limit-len(events), feedTerm(query.Account), sentTerm(query.Account), holderTerm(query.Key, query.Asset))
		})
		if err != nil {
			return nil, err
		}
		more = false
		for _, p := range found {
			e, err := describeEvent(p, &r)
			if err != nil {
				return nil, err
			}
			if p.kind() == termKey && !e.Move.touchesByKey(query.Key, query.Asset) {
				more = true // It is of another key with the same term.
			} else {
				events = append(events, e)
			}
			if query.NewestFirst {
				query.Until = e.EventID
			} else {
				query.From = EventID{e.Height, e.Index + 1}
			}
		}
	}
	return events, nil
}

// Withdrawals lists at most limit of those that an account sent before an event, newest first. The list ends at the floor.
func (a *Archive) Withdrawals(sender chain.Account, before EventID, limit int) (sent []Move, _ error) {
	var found []posting
	err := a.scanKept(1, func(v *view) { found = v.postings(EventID{}, before, newestFirst, limit, sentTerm(sender)) })
	if err != nil {
		return nil, err
	}
	r := moveReader{a: a}
	defer r.close()
	for _, p := range found {
		w, kept, err := r.move(p.height, uint64(p.source/2))
		if err != nil && p.height >= a.Floor() {
			return nil, err
		}
		if kept {
			sent = append(sent, w)
		}
	}
	floor := a.Floor()
	return slices.DeleteFunc(sent, func(w Move) bool { return w.Height < floor }), nil
}

func (id EventID) compare(other EventID) int {
	return cmp.Or(cmp.Compare(id.Height, other.Height), cmp.Compare(id.Index, other.Index))
}

func describeEvent(p posting, r *moveReader) (e Event, err error) {
	e.EventID = p.eventID()
	if p.source%2 == 0 {
		var kept bool
		if e.Move, kept, err = r.move(p.height, uint64(p.source/2)); !kept {
			return e, cmp.Or(err, error(r.a.belowFloor()))
		}
		if e.Index != e.Move.Event {
			e.Kind = Sold
		}
		return e, nil
	}
	var descriptions []byte
	found, err := r.a.search(p.height, func(v *view) bool {
		descriptions = v.get(p.height, bulkKey(p.height, bulkEvents, uint64(p.source/2/describedTogether)))
		return descriptions != nil
	})
	if !found {
		return e, cmp.Or(err, errLacksMove(p.height))
	}
	var epoch, number uint64
	for fields, i := wire.NewReader(descriptions), uint32(0); i <= p.source/2%describedTogether; i++ {
		e.Kind, e.Amount, epoch, number = EventKind(fields.U8()), readNumber(fields), readNumber(fields), readNumber(fields)
	}
	switch e.Kind {
	case PaidOut:
		e.Move, err = r.numbered(withdrawalNumbers, epoch, number, p.height)
	case Refunded:
		e.Move, err = r.numbered(depositNumbers, epoch, number, p.height)
	}
	return e, err
}
