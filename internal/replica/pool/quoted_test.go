package pool

import (
	"encoding/binary"
	"maps"
	"math"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The provider has a million dollars, and everyone else ten.
const providerAccount, crook, accomplice, firstSeller = 0, 1, 2, 10

// fair is a pool and its ledger, and a count of the answers to each label.
type fair struct {
	*testing.T
	ledger  *ledger.Ledger
	pool    *Pool[string]
	salt    uint64
	answers map[string]int
}

func stall(i int) (k chain.Key) {
	k[0] = 2
	binary.LittleEndian.PutUint32(k[1:], uint32(i))
	return k
}

func newFair(t *testing.T, blockMoves uint64, edits ...func(*chain.Constants)) *fair {
	g := &genesis.Genesis{Constants: chain.Reference()}
	g.Constants.BlockMoves, g.Constants.LaneMoves = blockMoves, 1
	for _, edit := range edits {
		edit(&g.Constants)
	}
	for i := range 1100 {
		g.Accounts = append(g.Accounts, genesis.Account{Key: stall(i), Ledger: 10_00})
	}
	g.Accounts[providerAccount].Ledger = 1_000_000_00
	l, err := ledger.New(g, nil)
	if err != nil {
		t.Fatal(err)
	}
	f := &fair{T: t, ledger: l, pool: New[string](), answers: map[string]int{}}
	f.block()
	return f
}

func (f *fair) add(label string, from int, tip uint64, m chain.Move) {
	f.salt++
	f.again(label, from, tip, m)
}

// again adds a move with the salt of the last.
func (f *fair) again(label string, from int, tip uint64, m chain.Move) {
	if reason := f.pool.Add(f.ledger, chain.Entry{Sender: stall(from), Expiry: 100, Salt: f.salt, Tip: tip, Move: m}, label); reason != chain.OK {
		f.answers[label+" "+reason.String()]++
	}
}

func (f *fair) block() {
	b, answers := f.pool.Build(f.ledger, 0, func(*ledger.Draft) {})
	if err := f.ledger.Apply(b); err != nil {
		f.Fatal(err)
	}
	for _, a := range answers {
		f.answers[a.Ticket+" "+a.Receipt.Reason.String()]++
	}
}

func (f *fair) expect(want map[string]int) {
	f.Helper()
	if !maps.Equal(f.answers, want) {
		f.Errorf("the answers are %v, want %v", f.answers, want)
	}
}

func (f *fair) sale(provider, seller int, amount, cover, floor uint64) chain.Withdraw {
	return chain.Withdraw{To: stall(seller), Amount: amount, Quotes: []chain.Quote{{
		Provider: stall(provider), Seller: chain.Account(seller), Price: amount,
		Height: f.ledger.Height(), Block: f.ledger.Head().Hash(), Expiry: math.MaxUint64, Cover: cover, Floor: floor,
	}}}
}

// A provider with $10 signs a queue's worth of quotes with high tips, of which only one can hold.
func TestVoidQuotesEvictNoOtherKindOfMove(t *testing.T) {
	f := newFair(t, 2048)
	for i := range 500 {
		f.add("payment", firstSeller+i, 1, chain.Pay{To: stall(providerAccount), Amount: 1})
		f.add("withdrawal", firstSeller+i, 1, chain.Withdraw{To: stall(providerAccount), Amount: 1})
	}
	void := f.sale(crook, accomplice, 10, math.MaxUint64, 10_00-10)
	for range maxBids + 1 {
		f.add("void", accomplice, 2, void)
	}
	f.block()
	f.expect(map[string]int{"payment ok": 500, "withdrawal ok": 500, "void ok": 1, "void provider_dry": maxBids - 1, "void busy": 1})
}

// A seller with $10,000 uses one honest quote a hundred times, which would be all that the provider has.
func TestQuotesThatWaitTieUpNoneOfAProvidersMoney(t *testing.T) {
	f := newFair(t, 2048)
	for range 100 {
		f.add("parked", crook, 1, f.sale(providerAccount, crook, 10_000_00, 10_000_00, 0))
	}
	f.add("payment", crook, 0, chain.Pay{To: stall(crook), Amount: 1}) // Nor do they tie up the seller's.
	for i := range 100 {
		f.add("exit", firstSeller+i, 0, f.sale(providerAccount, firstSeller+i, 100_00, 100_00, 0))
	}
	f.add("payment", providerAccount, 0, chain.Pay{To: stall(crook), Amount: 500_000_00})
	f.block()
	f.expect(map[string]int{"parked ok": 1, "parked uncovered": 99, "exit ok": 100, "payment ok": 2})
}

func TestASaleThatWinsASlotComesBeforeTheMovesThatWouldVoidIt(t *testing.T) {
	f := newFair(t, 8)
	f.add("free", crook, 0, chain.Withdraw{To: stall(crook), Amount: 1})
	f.add("call", crook, 9, chain.Call{Allowance: abi.BasicAllowance})
	f.add("emptying", accomplice, 9, chain.Pay{To: stall(crook), Amount: 900})
	f.add("exit", crook, 1, f.sale(accomplice, crook, 50, 50, 900))
	f.block()
	f.expect(map[string]int{"free ok": 1, "call ok": 1, "emptying ok": 1, "exit ok": 1})
}

func TestASaleTakesNoSlotFromAHigherBidOrAFreeWithdrawalAndNeverWaits(t *testing.T) {
	f := newFair(t, 8)
	for i := range 4 {
		f.add("free", firstSeller+i, 0, chain.Withdraw{To: stall(crook), Amount: 1})
	}
	for range 2 {
		f.add("high", crook, 5, chain.Pay{To: stall(crook), Amount: 1})
		f.add("low", crook, 1, chain.Pay{To: stall(crook), Amount: 1})
	}
	for range 9 {
		f.add("exit", accomplice, 3, f.sale(providerAccount, accomplice, 50, 500, 0))
	}
	f.block()
	f.expect(map[string]int{"free ok": 4, "high ok": 2, "exit ok": 2, "exit busy": 7})
}

// Calls that wait for steps seem to fill the block ahead of the sale, and take no slot in the end.
func TestBidsThatCannotBeTakenKeepNoSaleOut(t *testing.T) {
	f := newFair(t, 8)
	for range 9 {
		f.add("call", providerAccount, 900, chain.Call{Allowance: 1 << 26})
	}
	f.add("exit", crook, 1, f.sale(providerAccount, crook, 50, 50, 0))
	f.block()
	f.expect(map[string]int{"exit ok": 1})
}

func TestAFreeWithdrawalKeepsItsPlaceWhenItsQuotesFail(t *testing.T) {
	f := newFair(t, 8)
	f.add("bait", accomplice, 9, f.sale(crook, accomplice, 50, 50, 0))
	f.add("free", firstSeller, 0, chain.Withdraw{To: stall(firstSeller), Amount: 50})
	f.again("exit", firstSeller, 0, f.sale(crook, firstSeller, 50, 50, 10_00-50))
	f.block()
	f.expect(map[string]int{"bait ok": 1, "exit provider_dry": 1, "free ok": 1})
}

func TestASaleTakesNoStepsFromAHigherBidOrAFreeWithdrawal(t *testing.T) {
	f := newFair(t, 2048, func(c *chain.Constants) { c.TraceBits, c.EpochBlocks = 14, 10 })
	room, _ := f.ledger.Room()
	f.add("free", firstSeller, 0, chain.Withdraw{To: stall(crook), Amount: 1})
	f.add("high", crook, 5, chain.Withdraw{To: stall(crook), Amount: 1})
	for range room {
		f.add("exit", accomplice, 3, f.sale(providerAccount, accomplice, 50, math.MaxUint64, 0))
	}
	f.block()
	f.expect(map[string]int{"free ok": 1, "high ok": 1, "exit ok": int(room) - 2, "exit busy": 2})
}

func TestAsManySalesGoFirstAsHigherBidsLeaveSlotsFor(t *testing.T) {
	const slots = 8
	for higher := range slots + 1 {
		f := newFair(t, slots)
		for i := range slots {
			tip := uint64(1)
			if i < higher {
				tip = 3
			}
			f.add("payment", firstSeller+slots+i, tip, chain.Pay{To: stall(providerAccount), Amount: 1})
			f.add("sale", firstSeller+i, 2, f.sale(providerAccount, firstSeller+i, 100, math.MaxUint64, 0))
		}
		b, _ := f.pool.Build(f.ledger, 0, func(*ledger.Draft) {})
		for i, e := range b.Entries {
			if len(b.Entries) != slots || (e.Move.Kind() == chain.KindWithdraw) != (i < slots-higher) {
				t.Fatalf("with %d higher bids, move %d of %d is a %s", higher, i, len(b.Entries), e.Move.Kind())
			}
		}
	}
}

func TestThePoolIsSatedByAQueuesWorthOfBidsUntilTheNextBlock(t *testing.T) {
	f := newFair(t, 2)
	for range 2 {
		for added := range maxBids + 2 {
			if f.pool.Sated() != (added >= maxBids) {
				t.Fatalf("after %d bids it is %t that the pool is sated", added, f.pool.Sated())
			}
			f.again("copy", crook, 1, chain.Pay{To: stall(providerAccount), Amount: 10_01})
		}
		f.block()
	}
}
