package market

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestAPurchaseThatIsOwedIsNeitherEarnedNorLostUntilItsDebtEnds(t *testing.T) {
	const me = 7
	b, sales, page := NewBook(me), new(chain.Outcome), new(chain.Outcome)
	var debts []chain.Debt
	for number := range uint32(2) {
		sales.Sales = append(sales.Sales, chain.Sale{Epoch: 1, Number: number, Buyer: me, Amount: 100, Price: 90})
		page.Payouts = append(page.Payouts, chain.Payout{Epoch: 1, Number: number, Record: chain.Record{Status: chain.Owed, Amount: 100}, Payee: me})
		debts = append(debts, chain.Debt{Epoch: 1, Number: number, Payee: me, Amount: 100})
	}
	b.Follow(1, sales)
	if b.Follow(2, page); b.Totals != (Totals{Bought: 2}) {
		t.Errorf("while both are owed, it counts %+v", b.Totals)
	}
	if b.Follow(3, &chain.Outcome{Debts: chain.DebtChanges{Paid: debts[:1], WrittenOff: debts[1:]}}); b.Totals != (Totals{Bought: 2, Earned: 10, Lost: 90}) {
		t.Errorf("once one is paid and one written off, it counts %+v", b.Totals)
	}
}
