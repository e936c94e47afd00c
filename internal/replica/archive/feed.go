package archive

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// EventID orders all events. Within a block the payouts come first, then the
// users' moves, each followed by its sale if it has one, then the returns, the refunds, and the payouts of debts.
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

// indexEvents puts each event in the feeds that it touches, and returns the number of each entry's event. A move or
// a sale names its move by its place. A payout names its withdrawal by its serial, since the block does not say where that is.
//
// A block names the accounts of most messages, a sale or a payout by their indexes, and those of any other move only
// by their keys. The withdrawals that an account sent are also listed by themselves. So a feed lies under three prefixes.
func indexEvents(b *chain.Block, put func(key, value []byte)) (ofEntries []uint64) {
	var number uint64
	var k, event []byte
	describe := func(kind EventKind, numbers ...uint64) {
		event = appendNumbers(append(event[:0], byte(kind)), numbers...)
	}
	touch := func(feed byte, a chain.Account) {
		k = appendNumbers(append(k[:0], feed), uint64(a), b.Height, number)
		put(k, event)
	}
	touchKey := func(a chain.Key) {
		k = appendNumbers(append(append(k[:0], keyFeedByKey), a[:]...), b.Height, number)
		put(k, event)
	}
	for _, p := range b.Outcome.Payouts {
		if p.Paid() {
			describe(PaidOut, p.Amount, p.Epoch, uint64(p.Number))
			touch(keyFeed, p.Payee)
			number++
		}
	}
	messages, sales := b.Outcome.Messages, b.Outcome.Sales
	ofEntries = make([]uint64, len(b.Entries))
	for place, e := range b.Entries {
		kind := e.Move.Kind()
		if kind.Game() {
			continue
		}
		ofEntries[place] = number
		describe(Moved, uint64(place))
		var m chain.Message
		if kind.Message() {
			own := chain.OwnMessage(messages, e.Move)
			m, messages = messages[own], messages[own+1:]
		}
		if m.NamesAccounts() {
			feed := byte(keyFeed)
			if kind == chain.KindWithdraw {
				feed = keySent
			}
			touch(feed, m.From)
			if m.To != m.From {
				touch(keyFeed, m.To)
			}
		} else {
			touchKey(e.Sender)
			if to, _ := chain.Money(e.Move); to != (chain.Key{}) {
				touchKey(to)
			}
		}
		number++
		if chain.Quoted(e.Move) {
			describe(Sold, uint64(place))
			touch(keyFeed, sales[0].Buyer)
			touch(keyFeed, sales[0].To)
			sales = sales[1:]
			number++
		}
	}
	for _, r := range b.Outcome.Returns {
		describe(Returned, r.Amount)
		touch(keyFeed, r.Account)
		number++
	}
	for _, r := range b.Outcome.Refunds {
		describe(Refunded, r.Amount, r.Epoch, uint64(r.Message))
		touch(keyFeed, r.Payee)
		number++
	}
	for _, d := range b.Outcome.Debts.Paid {
		describe(PaidOut, d.Amount, d.Epoch, uint64(d.Number))
		touch(keyFeed, d.Payee)
		number++
	}
	return ofEntries
}

// FeedQuery asks for at most Limit of an account's events, at or after From and before Until.
type FeedQuery struct {
	Key         chain.Key
	Account     chain.Account
	From, Until EventID
	NewestFirst bool
	Limit       int
}

// Feed reads some of an account's events.
func (a *Archive) Feed(query FeedQuery) ([]Event, error) {
	if query.From.compare(query.Until) >= 0 {
		return nil, nil
	}
	var found []storedEvent
	err := a.scan(query.From.Height, func(v *view) {
		for _, prefix := range [][]byte{key(keySent, uint64(query.Account)), key(keyFeed, uint64(query.Account)), append(key(keyFeedByKey), query.Key[:]...)} {
			found = append(found, v.events(prefix, query)...)
		}
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found, func(p, q storedEvent) int { return p.compare(q.EventID) })
	if query.NewestFirst {
		slices.Reverse(found)
	}
	events := make([]Event, min(len(found), query.Limit))
	for i := range events {
		described, err := a.search(1, func(v *view) (ok bool) {
			events[i], ok = v.describe(found[i])
			return ok
		})
		if !described {
			return nil, cmp.Or(err, fmt.Errorf("the index lacks the move behind an event in block %d", found[i].Height))
		}
	}
	return events, nil
}

// Withdrawals lists at most limit of those that an account sent before an event, newest first. The list ends at the floor.
func (a *Archive) Withdrawals(sender chain.Account, before EventID, limit int) (list []Move, _ error) {
	err := a.scanKept(1, func(v *view) {
		for _, stored := range v.events(key(keySent, uint64(sender)), FeedQuery{Until: before, NewestFirst: true, Limit: limit}) {
			if e, kept := v.describe(stored); kept {
				list = append(list, e.Move)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	floor := a.Floor()
	return slices.DeleteFunc(list, func(w Move) bool { return w.Height < floor }), nil
}

func (id EventID) compare(other EventID) int {
	return cmp.Or(cmp.Compare(id.Height, other.Height), cmp.Compare(id.Index, other.Index))
}

type storedEvent struct {
	EventID
	value []byte
}

// events reads what a query asks for under one prefix.
func (v *view) events(prefix []byte, query FeedQuery) (found []storedEvent) {
	at := func(id EventID) []byte { return appendNumbers(slices.Clip(prefix), id.Height, id.Index) }
	for k, value := range v.keys(Range{query.From.Height, query.Until.Height}, at(query.From), at(query.Until), order(query.NewestFirst)) {
		if len(found) >= query.Limit {
			break
		}
		id := wire.NewReader(k[len(prefix):])
		found = append(found, storedEvent{EventID{readNumber(id), readNumber(id)}, slices.Clone(value)})
	}
	return found
}

// describe reports whether it has found the event's move.
func (v *view) describe(stored storedEvent) (e Event, found bool) {
	r := wire.NewReader(stored.value)
	e = Event{EventID: stored.EventID, Kind: EventKind(r.U8())}
	switch e.Kind {
	case Moved, Sold:
		e.Move, found = v.move(e.Height, readNumber(r))
	case PaidOut:
		e.Amount = readNumber(r)
		e.Move, found = v.withdrawal(Serial{readNumber(r), uint32(readNumber(r))}, e.Height)
	case Refunded:
		e.Amount = readNumber(r)
		at := wire.NewReader(v.find(key(keyDeposit, readNumber(r), readNumber(r)), Range{1, e.Height}))
		e.Move, found = v.move(readNumber(at), readNumber(at))
	case Returned:
		e.Amount, found = readNumber(r), true
	}
	return e, found
}
