package archive

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

func TestPaymentsOfEveryKindComeInOrderFromAnyPlace(t *testing.T) {
	const me, other = 5, 6
	mine, theirs := chain.Key{me}, chain.Key{other}
	first := &chain.Block{Header: chain.Header{Height: 1}, Outcome: chain.Outcome{Epoch: 1, Messages: make([]chain.Message, 5)}}
	for salt := range uint64(5) {
		first.Entries = append(first.Entries, chain.Entry{Salt: salt, Move: chain.Withdraw{}})
	}
	first.Entries = append(first.Entries, chain.Entry{Move: chain.Pay{To: mine, Amount: 1}}, chain.Entry{Move: chain.Pay{To: theirs, Amount: 99}})
	payout := func(number, status uint32, to, payee chain.Account, amount uint64) chain.Payout {
		return chain.Payout{Epoch: 1, Number: number, Record: chain.Record{Status: status, To: to, Amount: amount}, Payee: payee}
	}
	second := &chain.Block{Header: chain.Header{Height: 2}, Entries: []chain.Entry{{Move: chain.Pay{To: mine, Amount: 5}}}}
	second.Outcome.Payouts = []chain.Payout{
		payout(0, abi.Accepted, me, me, 2), payout(1, abi.Overdraft, me, me, 99), payout(2, abi.Accepted, me, other, 99), payout(3, abi.Accepted, other, me, 3),
	}
	second.Outcome.Sales = []chain.Sale{{Epoch: 1, Number: 4, Buyer: other, To: me, Amount: 99, Price: 6, Arrived: 4}}
	a := open(t, vfs.NewMem())
	defer a.Close()
	for _, b := range []*chain.Block{first, second} {
		must(t, a.Append(b, Record{Mark{Height: b.Height}, b.Encode()}))
	}

	for limit := 1; limit <= 6; limit++ {
		var amounts []uint64
		for from := (Place{}); ; {
			list, err := a.Payments(mine, me, from, 2, limit)
			if must(t, err); len(list) == 0 {
				break
			}
			for _, p := range list {
				amounts, from = append(amounts, p.Amount), Place{p.Height, p.Index + 1}
				if p.Amount == 3 && p.Move.ID != first.Entries[3].ID(testChain) {
					t.Errorf("a payout names the wrong withdrawal: %+v", p)
				}
			}
		}
		if !slices.Equal(amounts, []uint64{1, 2, 3, 4, 5}) {
			t.Errorf("%d at a time, the account was paid %v", limit, amounts)
		}
	}
	if list, err := a.Payments(mine, me, Place{}, 1, 9); len(list) != 1 || err != nil {
		t.Errorf("up to block 1, it was paid %+v, %v", list, err)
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
