package archive

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// EventID orders all events. Within a block the payouts come first, then the
// users' moves, each followed by its sale if it has one, then the returns, and then the refunds.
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

// A block names the accounts of a message, a sale or a payout by their indexes, and those
// of any other move only by their keys. So an account's feed lies under two prefixes.
func feedByIndex(a chain.Account) []byte { return key(keyFeed, uint64(a)) }
func feedByKey(k chain.Key) []byte       { return append([]byte{keyFeedByKey}, k[:]...) }

func eventKey(prefix []byte, id EventID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(slices.Clip(prefix), id.Height), id.Index)
}

// indexEvents puts each event in the feeds that it touches. A payout names its withdrawal by
// its serial, since the block does not hold the id. A move or a sale holds the move's id.
func indexEvents(chainID chain.ID, b *chain.Block, put func(key, value []byte)) {
	at, messages, sales := EventID{Height: b.Height}, b.Outcome.Messages, b.Outcome.Sales
	add := func(value []byte, feeds ...[]byte) {
		for _, feed := range feeds {
			put(eventKey(feed, at), value)
		}
		at.Index++
	}
	var w wire.Writer
	for _, p := range b.Outcome.Payouts {
		if p.Paid() {
			w = append(w[:0], byte(PaidOut))
			w.U64(p.Amount)
			w.U64(p.Epoch)
			w.U32(p.Number)
			add(w, feedByIndex(p.Payee))
		}
	}
	for _, e := range b.Entries {
		if e.Move.Kind().Game() {
			continue
		}
		w = append(w[:0], byte(Moved))
		w.B32(e.ID(chainID))
		switch to, _ := chain.Money(e.Move); {
		case e.Move.Kind().Message():
			messages = messages[chain.DataMessages(e.Move):]
			add(w, feedByIndex(messages[0].From), feedByIndex(messages[0].To))
			messages = messages[1:]
		case to != chain.Key{}:
			add(w, feedByKey(e.Sender), feedByKey(to))
		default:
			add(w, feedByKey(e.Sender))
		}
		if chain.Quoted(e.Move) {
			w[0] = byte(Sold)
			add(w, feedByIndex(sales[0].Buyer), feedByIndex(sales[0].To))
			sales = sales[1:]
		}
	}
	for _, r := range b.Outcome.Returns {
		w = append(w[:0], byte(Returned))
		w.U64(r.Amount)
		add(w, feedByIndex(r.Account))
	}
	for _, r := range b.Outcome.Refunds {
		w = append(w[:0], byte(Refunded))
		w.U64(r.Amount)
		w.U64(r.Epoch)
		w.U32(r.Message)
		add(w, feedByIndex(r.Payee))
	}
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
	type stored struct {
		EventID
		value []byte
	}
	first, next, direction := (*pebble.Iterator).First, (*pebble.Iterator).Next, 1
	if query.NewestFirst {
		first, next, direction = (*pebble.Iterator).Last, (*pebble.Iterator).Prev, -1
	}
	var found []stored
	for _, prefix := range [][]byte{feedByKey(query.Key), feedByIndex(query.Account)} {
		if query.From.compare(query.Until) >= 0 {
			break
		}
		err := a.scan(query.From.Height, eventKey(prefix, query.From), eventKey(prefix, query.Until), func(it *pebble.Iterator) {
			for n, valid := 0, first(it); valid && n < query.Limit; n, valid = n+1, next(it) {
				id := it.Key()[len(prefix):]
				found = append(found, stored{EventID{binary.BigEndian.Uint64(id), binary.BigEndian.Uint64(id[8:])}, slices.Clone(it.Value())})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(found, func(p, q stored) int { return direction * p.compare(q.EventID) })
	events := make([]Event, min(len(found), query.Limit))
	for i := range events {
		var err error
		events[i], err = a.readEvent(found[i].EventID, found[i].value)
		if err != nil {
			return nil, err
		}
	}
	return events, nil
}

func (id EventID) compare(other EventID) int {
	return cmp.Or(cmp.Compare(id.Height, other.Height), cmp.Compare(id.Index, other.Index))
}

func (a *Archive) readEvent(at EventID, value []byte) (Event, error) {
	r := wire.NewReader(value)
	e := Event{EventID: at, Kind: EventKind(r.U8())}
	switch e.Kind {
	case Returned:
		e.Amount = r.U64()
		return e, r.Done()
	case PaidOut, Refunded:
		e.Amount = r.U64()
		ids := map[EventKind]byte{PaidOut: keyWithdrawal, Refunded: keyDeposit}[e.Kind]
		id, err := a.find(key(ids, r.U64(), uint64(r.U32())), 1)
		if err != nil {
			return Event{}, err
		}
		r = wire.NewReader(id)
	}
	move, found, err := a.Move(r.B32(), 1)
	if err == nil && !found {
		err = fmt.Errorf("the index lacks the move behind an event in block %d", at.Height)
	}
	e.Move = move
	return e, err
}
