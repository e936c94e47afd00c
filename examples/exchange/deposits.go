package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// statement is what has been booked from one address. It says what to take back after a restore of the ledger.
type statement struct {
	Unlisted string   // If set, credits were booked up to this cursor that are not among those below.
	Credits  []credit // The oldest comes first.
	Gaps     []gap    // These were settled by balances. The oldest comes first.

	Spent       []string // Money left the address at each of these cursors.
	Swept       bool     `json:",omitempty"` // Books that were begun without Sweeps say only that money left it.
	ListsSweeps bool     // The books have had Sweeps since its feed began.

	Rewound bool // A restore has set its cursor back, and its feed has yet to be read to the end.
	Resting bool // The requests have dropped it, and its cursor lies at or below Seen.
}

type gap struct{ From, To string }

type credit struct {
	Cursor, Customer string
	Amount           uint64
}

// bind keeps a customer to one address, and an address to one customer. A cursor holds only for the
// address that it came from, and a second customer would be credited with all that the first was.
func (x *exchange) bind(customer string, address chain.Key) error {
	if own, bound := x.Address[customer]; bound {
		if own != address {
			return fmt.Errorf("the books have the address %s, which cannot be changed", own)
		}
		return nil
	}
	if address == x.Shared {
		return errors.New("that address is shared by all customers")
	}
	for other, taken := range x.Address {
		if taken == address {
			return fmt.Errorf("that address belongs to %s", other)
		}
	}
	x.Address[customer] = address // It is saved with the first credit.
	return nil
}

// statementOf begins a statement at an address's cursor, unless there is one.
func (x *exchange) statementOf(address chain.Key, cursor string, credited bool) *statement {
	if x.Statements[address] == nil {
		x.Statements[address], x.changed = &statement{ListsSweeps: cursor == ""}, true
		if credited {
			x.Statements[address].Unlisted = cursor
		}
	}
	return x.Statements[address]
}

// credit books the feed of a customer's own address.
func (x *exchange) credit(ctx context.Context, customer string, address chain.Key) (err error) {
	if err := x.bind(customer, address); err != nil {
		return err
	}
	defer x.saveChanges()
	s := x.statementOf(address, x.Cursor[customer], x.Credited[customer] > 0)
	s.Resting = false
	// An empty cursor would pass over whatever has been pruned.
	x.Cursor[customer], err = x.read(ctx, address, s, cmp.Or(x.Cursor[customer], "0"), func(*api.Event) string { return customer })
	if errors.Is(err, client.ErrGap) {
		log.Printf("settling %s by its balances, since %v", customer, err)
		return x.settle(ctx, customer, address, s)
	}
	return err
}

// checkDropped is for an address that the requests no longer list. Its feed is read only if a restore has undone its cursor.
// It costs no call once that lies at or below Seen, since watchLedger then notices such a restore.
func (x *exchange) checkDropped(ctx context.Context, customer string, address chain.Key) error {
	cursor := x.Cursor[customer]
	s := x.statementOf(address, cursor, x.Credited[customer] > 0)
	stands, err := x.stands(ctx, cursor)
	if err != nil {
		return err
	} else if cursor != "" && !stands || s.Rewound {
		return x.credit(ctx, customer, address)
	}
	s.Resting = api.PositionOf(cursor).Height <= api.PositionOf(x.Seen).Height
	return nil
}

// creditTagged books the shared address's feed, so a round costs the same however many customers there are. Money with no
// tag is booked to the customer "", for a person to sort out. No balance says whose a gap's deposits were, so a gap takes a watcher that has none.
func (x *exchange) creditTagged(ctx context.Context) (err error) {
	defer x.saveChanges()
	s := x.statementOf(x.Shared, x.SharedCursor, len(x.Credited) > 0)
	from, unread := x.SharedCursor, x.SharedCursor == ""
	if unread {
		if from, err = x.startOfShared(ctx); err != nil {
			return err
		}
	}
	x.SharedCursor, err = x.read(ctx, x.Shared, s, from, func(e *api.Event) string { return e.Move.GetTag() })
	if errors.Is(err, client.ErrGap) && x.SharedCursor == from && (unread || from == "0") { // The books keep no cursor that -since could not change.
		x.SharedCursor = ""
		return fmt.Errorf("%w; start again with -since, and the height of a kept block before the first deposit", err)
	}
	x.changed = x.changed || unread
	return err
}

// startOfShared is where the shared address's feed begins. One that has no account has had no deposit, however old the chain is.
func (x *exchange) startOfShared(ctx context.Context) (string, error) {
	now, err := x.ledger.History(ctx, "")
	if err != nil {
		return "", err
	}
	shared, err := x.ledger.Purse(ctx, x.Shared, x.Asset.ID)
	if err != nil || shared.Account == nil {
		return now, err
	}
	return x.ledger.CursorAt(ctx, "", x.since)
}

const pagesPerSave = 32

// read books some pages of a feed. It returns the cursor up to which it has booked, even if it fails.
func (x *exchange) read(ctx context.Context, address chain.Key, s *statement, cursor string, customerOf func(*api.Event) string) (string, error) {
	for range pagesPerSave {
		request := &api.FeedRequest{Key: address.String(), Cursor: cursor}
		if !x.Asset.IsDollars() {
			request.Asset = x.Asset.ID.String()
		}
		feed, err := x.watcher.Feed(ctx, request)
		if undone := api.UndoneIn(err); undone != nil {
			return x.rewind(ctx, s, cursor, undone)
		} else if err != nil {
			return cursor, err
		}
		own := sync.OnceValue(x.sweepers)
		if slices.ContainsFunc(feed.Events, func(e *api.Event) bool { return withinKestrel[e.Kind] && e.CreditValue(address, own()...).Units > 0 }) {
			if err := x.checkAlarms(ctx); err != nil {
				return cursor, err
			}
		}
		for _, e := range feed.Events {
			x.book(s, credit{e.Resume, customerOf(e), e.CreditValue(address, own()...).Units})
			x.noteSweep(s, address, e, own())
		}
		if cursor = cmp.Or(feed.Resume, feed.Cursor); !feed.More {
			s.Rewound = false
			break
		}
	}
	return cursor, nil
}

var withinKestrel = map[api.EventKind]bool{
	api.EventKind_EVENT_KIND_DEPOSIT: true, api.EventKind_EVENT_KIND_TRANSFER: true, api.EventKind_EVENT_KIND_ADJUSTMENT: true,
}

// checkAlarms comes between reading of money in Kestrel and crediting it. Unless the watcher vouches, that may never be paid out.
func (x *exchange) checkAlarms(ctx context.Context) error {
	status, err := x.ledger.Status(ctx)
	if err != nil {
		return err
	}
	if x.Asset.IsDollars() {
		return client.GatherAlarms(ctx, status, x.watcher).Err()
	}
	asset, err := x.ledger.Asset(ctx, x.Asset.ID.String()) // Its escrow can be short by itself.
	if err != nil {
		return err
	}
	return client.GatherAlarmsOf(ctx, status, asset, x.watcher).Err()
}

// sweepers lists the addresses whose money has been credited already. What the paying account sends was debited first, so that is new money.
func (x *exchange) sweepers() []chain.Key {
	return slices.DeleteFunc(slices.AppendSeq([]chain.Key{x.Shared}, maps.Values(x.Address)), func(address chain.Key) bool { return address == x.payer })
}

func (x *exchange) book(s *statement, c credit) {
	if c.Amount > 0 {
		x.Credited[c.Customer] += c.Amount
		s.Credits, x.changed = append(s.Credits, c), true
	}
}

// rewind takes back the credits that a restore has undone, and returns the cursor to go on from.
// The ledger may name an earlier block than it need, so each later credit is checked by its own cursor.
func (x *exchange) rewind(ctx context.Context, s *statement, cursor string, undone *api.Undone) (string, error) {
	lost := func(at string) (bool, error) {
		if api.PositionOf(at).Height <= undone.Height {
			return false, nil
		}
		stands, err := x.stands(ctx, at)
		return !stands, err
	}
	for kept := len(s.Credits); kept >= 0; kept-- {
		last := s.Unlisted
		if kept > 0 {
			last = s.Credits[kept-1].Cursor
		}
		if gone, err := lost(last); err != nil {
			return cursor, err
		} else if gone {
			continue
		}
		next, settled := undone.BackTo, len(s.Gaps)
		if api.PositionOf(last).Height > undone.Height {
			next = last
		}
		// A gap's whole credit goes with its last block, so the feed must meet that gap again.
		for ; settled > 0; settled-- {
			if gone, err := lost(s.Gaps[settled-1].To); err != nil {
				return cursor, err
			} else if !gone {
				break
			}
			next = s.Gaps[settled-1].From
		}
		for _, c := range s.Credits[kept:] {
			log.Printf("taking %s back from %q, since a restore has undone the deposit at %s", x.Asset.Format(c.Amount), c.Customer, c.Cursor)
			x.Credited[c.Customer] -= min(c.Amount, x.Credited[c.Customer])
		}
		s.Credits, s.Gaps, s.Rewound, x.changed = s.Credits[:kept], s.Gaps[:settled], true, true
		return next, nil
	}
	return cursor, fmt.Errorf("the books do not list the credits up to %s, so a person must correct them: %s", s.Unlisted, undone.Sentence())
}

// settle gets past a gap. An address from which nothing is spent holds all that it has received, so the gap brought whatever is neither credited nor a sweep.
func (x *exchange) settle(ctx context.Context, customer string, address chain.Key, s *statement) error {
	now, err := x.ledger.History(ctx, "")
	if err != nil {
		return err
	}
	onLedger, err := x.ledger.Purse(ctx, address, x.Asset.ID)
	if err != nil {
		return err
	}
	var held, booked uint64
	if onLedger.Account != nil { // Otherwise it has received nothing, and must not meet the same gap in every round.
		inKestrel, err := x.watcher.NewestBalance(ctx, x.chain, chain.Account(onLedger.Account.Index))
		if height := api.PositionOf(now).Height; err != nil || onLedger.Height != height || inKestrel.Unconfirmed.GetHeight() != height {
			return err // If a block came between the answers, the next round tries again.
		}
		if inKestrel.Unconfirmed.Held() > 0 {
			if err := x.checkAlarms(ctx); err != nil {
				return err
			}
		}
		held = onLedger.Account.Value().Units + inKestrel.Unconfirmed.Held()
	}
	for _, c := range s.Credits {
		booked += c.Amount
	}
	if x.Shared == (chain.Key{}) {
		booked = x.Credited[customer]
	} else if s.Unlisted != "" {
		return errors.New("the books do not say how much of its credit came by its address, so that takes a watcher with no gap, or a person")
	}
	swept, err := x.sweptInto(ctx, address)
	if err := cmp.Or(x.checkUnspent(ctx, s), err); err != nil {
		return err
	}
	if booked += swept; held < booked {
		return errSpent
	} else if held > booked && !s.ListsSweeps && x.hasUnlistedSweeps() {
		return errors.New("the books do not say whether an old sweep went to its address, so that takes a watcher with no gap, or a person")
	}
	x.passGap(s, credit{now, customer, held - booked})
	return nil
}

func (x *exchange) passGap(s *statement, c credit) {
	x.book(s, c)
	s.Gaps = append(s.Gaps, gap{cmp.Or(x.Cursor[c.Customer], "0"), c.Cursor})
	x.Cursor[c.Customer], s.Rewound, x.changed = c.Cursor, false, true
}
