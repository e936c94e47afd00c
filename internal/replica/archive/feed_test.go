package archive

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

func TestEventsOfEveryKindComeInOrderFromAnyPlaceInEitherDirection(t *testing.T) {
	const me, other = 5, 6
	mine, theirs := chain.Key{me}, chain.Key{other}
	first := &chain.Block{Header: chain.Header{Height: 1}, Outcome: chain.Outcome{Epoch: 1}}
	second := &chain.Block{Header: chain.Header{Height: 2}, Outcome: chain.Outcome{Epoch: 2}}
	add := func(b *chain.Block, sender chain.Key, move chain.Move) {
		b.Entries = append(b.Entries, chain.Entry{Sender: sender, Move: move})
		b.Outcome.Charges = append(b.Outcome.Charges, chain.Charge{})
		if to, _ := chain.Money(move); move.Kind().Message() {
			b.Outcome.Messages = append(b.Outcome.Messages, chain.Message{Kind: abi.Withdraw, From: chain.Account(sender[0]), To: chain.Account(to[0])})
		}
	}
	payout := func(number, status uint32, payee chain.Account) chain.Payout {
		return chain.Payout{Epoch: 1, Number: number, Record: chain.Record{Status: status, To: me, Amount: 77}, Payee: payee}
	}
	// Each move's amount names it, and one of 90 or more does not touch the account.
	add(first, mine, chain.Withdraw{To: theirs, Amount: 1})
	add(first, theirs, chain.Withdraw{To: mine, Amount: 2})
	add(first, theirs, chain.Withdraw{To: theirs, Amount: 3, Quotes: make([]chain.Quote, 1)})
	first.Outcome.Sales = []chain.Sale{{Epoch: 1, Number: 2, Buyer: me, To: other, Price: 2, Arrived: 1}}
	add(first, theirs, chain.Pay{To: mine, Amount: 4})
	add(first, theirs, chain.Pay{To: theirs, Amount: 90})
	add(first, mine, chain.Pay{To: mine, Amount: 5})
	add(first, mine, chain.Split{})
	second.Outcome.Payouts = []chain.Payout{payout(0, abi.Accepted, other), payout(1, abi.Overdraft, me), payout(2, abi.Accepted, me)}
	add(second, theirs, chain.Transfer{To: theirs, Amount: 91})
	add(second, theirs, chain.Transfer{To: mine, Amount: 6})
	add(second, mine, chain.Stake{Amount: 7})
	add(second, mine, chain.Deposit{To: mine, Amount: 8})
	second.Outcome.Returns = []chain.Return{{Account: me, Amount: 9}, {Account: other, Amount: 92}}
	a := open(t, vfs.NewMem())
	defer a.Close()
	for _, b := range []*chain.Block{first, second} {
		must(t, a.Append(b, Positioned{LogPosition{Height: b.Height}, b.Encode()}))
	}

	type seen struct {
		kind        EventKind
		moved, paid uint64
	}
	want := []seen{{Moved, 1, 0}, {Moved, 2, 0}, {Sold, 3, 0}, {Moved, 4, 0}, {Moved, 5, 0}, {PaidOut, 3, 77}, {Moved, 6, 0}, {Moved, 7, 0}, {Moved, 8, 0}, {Returned, 0, 9}}
	for _, newestFirst := range []bool{false, true} {
		for limit := 1; limit <= len(want)+1; limit++ {
			var got []seen
			for page := (FeedQuery{Key: mine, Account: me, From: EventID{Height: 1}, Until: EventID{Height: 3}, NewestFirst: newestFirst, Limit: limit}); ; {
				events, err := a.Feed(page)
				if must(t, err); len(events) == 0 || len(events) > limit {
					break
				}
				for _, e := range events {
					got = append(got, seen{e.Kind, e.Move.Sum.Units, e.Amount})
					if newestFirst {
						page.Until = e.EventID
					} else {
						page.From = EventID{e.Height, e.Index + 1}
					}
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("%d at a time, with newest first %t, the feed is %v", limit, newestFirst, got)
			}
		}
		slices.Reverse(want)
	}
	if events, err := a.Feed(FeedQuery{Key: mine, Account: me, From: EventID{Height: 1}, Until: EventID{Height: 2}, Limit: 99}); len(events) != 5 || err != nil {
		t.Errorf("up to block 1, the feed is %+v, %v", events, err)
	}
}

// BenchmarkIndexingAFullBlockOfPayouts times the most that one block can add to the index.
func BenchmarkIndexingAFullBlockOfPayouts(b *testing.B) {
	a := open(b, vfs.NewMem())
	defer a.Close()
	block := new(chain.Block)
	for n := range uint32(chain.Reference().LaneMoves) * abi.PageRecords {
		block.Outcome.Payouts = append(block.Outcome.Payouts, chain.Payout{
			Epoch: 1, Number: n, Record: chain.Record{Status: abi.Accepted}, Payee: chain.Account(n * 2654435761 % 3_000_000),
		})
	}
	for b.Loop() {
		block.Height++
		a.addToIndex(block)
	}
}
