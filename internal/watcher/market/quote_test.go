package market

import (
	"math"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

var alice, bob = chain.Key{'a'}, chain.Key{'b'}

func TestTheFeeRoundsUpRisesAndCannotWrap(t *testing.T) {
	for _, c := range []struct {
		amount  uint64
		paidOut float64
		want    uint64
	}{
		{1, 0, 6}, {1000, 0, 6}, {1001, 0, 7}, {math.MaxUint64, 0, math.MaxUint64/1000 + 6}, {10_000, 0.1, 15}, {10_000, 0.5, 37}, {10_000, 1, 105},
	} {
		if got := DefaultFees.Of(c.amount, c.paidOut); got != c.want {
			t.Errorf("the fee for %d, with %v paid out, is %d, want %d", c.amount, c.paidOut, got, c.want)
		}
		if got := DefaultFees.Of(c.amount, 1); got+10 > client.DefaultMostCost(c.amount) {
			t.Errorf("a wallet would not pay %d for %d, with the fee and a tip", got, c.amount)
		}
	}
	if got := (Fees{math.MaxUint64, 10, 10}).Of(5000, 0); got != math.MaxUint64 {
		t.Errorf("the highest fee is %d", got)
	}
}

func TestAQuoteLeavesSlackAndIsPricedForItsFloor(t *testing.T) {
	p, seller := Policy{Fees: DefaultFees, MaxWithdrawal: 50_000, Life: 9}, Holding{7, 60_000, 20, chain.Hash{1}}
	for f, want := range map[Funds][2]uint64{
		{Balance: 1_000_000}:                    {9985, 940_000},
		{Balance: 1_000_000, Flow: 100_000}:     {9977, 690_000},
		{Balance: 560_000, Exposure: 440_000}:   {9963, 500_000},
		{Balance: 9895, Exposure: 990_000}:      {9895, 0},
		{Balance: 10_000, Flow: math.MaxUint64}: {9895, 0},
	} {
		q, why := p.Quote(f, seller, 10_000)
		if q != (chain.Quote{Seller: 7, Price: want[0], Height: 20, Block: chain.Hash{1}, Expiry: 29, Cover: 60_000, Floor: want[1]}) {
			t.Errorf("with %+v it quotes %+v, or says %q", f, q, why)
		}
	}
	for amount, want := range map[uint64]string{6: "would leave nothing", 50_001: "more than $500.00", 10_001: "run dry"} {
		if _, why := p.Quote(Funds{Balance: 9894}, seller, amount); !strings.Contains(why, want) {
			t.Errorf("for %d it says %q", amount, why)
		}
	}
}

func TestQuotesDieBeforeALieThatIsDoubtedCanWin(t *testing.T) {
	c := chain.Reference()
	for c.Window = c.Bounds().StallTicks + 4; c.Window <= 400; c.Window++ {
		if life := QuoteLife(c); 2*life > c.Window-c.Bounds().StallTicks || life > chain.QuoteBlocks || life < 2 {
			t.Fatalf("with a window of %d, a quote lasts %d blocks", c.Window, life)
		}
	}
}

func TestCountsWhatTheEscrowPaysAndWhatItDoesNot(t *testing.T) {
	const me, rival chain.Account = 1, 2
	b := NewBook(me)
	b.Balance, b.FundsAt = 1000, 1
	sale := func(number uint32, buyer chain.Account) chain.Sale {
		return chain.Sale{Epoch: 1, Number: number, Buyer: buyer, To: 7, Amount: 100, Price: 90}
	}
	b.Follow(1, &chain.Outcome{Sales: []chain.Sale{sale(0, me), sale(1, me), sale(2, rival), sale(3, me)}}) // the balance shows these
	b.Follow(2, &chain.Outcome{Sales: []chain.Sale{sale(4, me)}})
	b.Follow(3, &chain.Outcome{Payouts: []chain.Payout{
		{Epoch: 1, Number: 0, Record: chain.Record{Status: abi.Accepted, To: 7, Amount: 100}, Payee: me},
		{Epoch: 1, Number: 1, Record: chain.Record{Status: abi.Overdraft, To: 7, Amount: 100}, Payee: 7},
		{Epoch: 1, Number: 2, Record: chain.Record{Status: abi.Accepted, To: 7, Amount: 100}, Payee: rival},
		{Epoch: 1, Number: 4, Record: chain.Record{Status: abi.Accepted, To: 8, Amount: 100}, Payee: 8},
	}})
	if b.Totals != (Totals{Bought: 4, Earned: 10, Lost: 180}) || b.Funds != (Funds{Balance: 910, Exposure: 90, Flow: 150}) || len(b.owed) != 1 {
		t.Errorf("the book is %+v", b)
	}
}

// drain has an attacker sell withdrawals of $10,000 to a provider with a million, so many in
// each block and all on one quote, until the provider is all but dry. It returns what that cost.
func drain(t *testing.T, perBlock int) (cost uint64) {
	const capital, amount = 1_000_000_00, 10_000_00
	l, err := ledger.New(&genesis.Genesis{Constants: chain.Reference(), Accounts: []genesis.Account{{Key: alice}, {Key: bob, Ledger: capital}}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	p, b := Policy{Fees: DefaultFees, Life: 9}, NewBook(1)
	for b.Balance = capital; b.Balance >= amount; {
		q, _ := p.Quote(b.Funds, Holding{0, math.MaxUint64, l.Height(), l.Head().Hash()}, amount)
		q.Provider = bob
		d := l.Draft(0)
		for salt := range uint64(perBlock) {
			_ = d.Try(chain.Entry{Sender: alice, Expiry: l.Height() + 1, Salt: salt, Move: chain.Withdraw{To: alice, Amount: amount, Quotes: []chain.Quote{q}}}) // The floor refuses the rest.
		}
		block := d.BuildAndUndo()
		if err := l.Apply(block); err != nil || l.Height() > 200 {
			t.Fatalf("at block %d: %v", l.Height(), err)
		}
		for _, s := range block.Outcome.Sales {
			cost += s.Amount - s.Arrived
		}
		b.Follow(block.Height, &block.Outcome)
	}
	return cost
}

// At a fixed price, passing $10,000 through a provider again and again tied up its million for $1,009.
func TestASmallPursePaysDearlyToTieUpAProvidersCapital(t *testing.T) {
	for _, perBlock := range []int{1, 100} {
		if cost := drain(t, perBlock); cost < 4000_00 {
			t.Errorf("at %d sales a block, it costs only %d cents", perBlock, cost)
		} else {
			t.Logf("at %d sales a block, it costs %d cents", perBlock, cost)
		}
	}
}
