package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Debts implements api.LedgerHandler.
func (q *Service) Debts(ctx context.Context, request *api.DebtsRequest) (*api.DebtsResponse, error) {
	answer := new(api.DebtsResponse)
	var debts []chain.Debt
	daemon.Dear(ctx)
	err := q.readAsset(ctx, request.Asset, func(l *ledger.Ledger, asset ledger.Asset) {
		answer.Height, answer.Asset, debts = l.Height(), api.NewDenomination(asset.Denomination), l.DebtsOf(asset.Number)
		answer.Sum, answer.SumUnits = answer.Asset.Split(l.Books(asset.Number).Debts)
		answer.Lacking, answer.LackingUnits = answer.Asset.Split(l.LackingOf(asset.Number))
	})
	if err != nil {
		return nil, err
	}
	creditors := creditorsOf(debts)
	answer.Count, answer.More = uint64(len(debts)), len(creditors) > chain.MaxWriteOffs
	for _, c := range creditors[:min(len(creditors), chain.MaxWriteOffs)] {
		owed := q.payoutTo(c.payee, c.sum)
		answer.Creditors = append(answer.Creditors, &api.Creditor{Key: owed.To, Count: c.count, Sum: owed.Amount, Units: owed.Units})
	}
	return answer, nil
}

type creditor struct {
	payee      chain.Account
	count, sum uint64
}

// creditorsOf adds up debts by their payees, and puts those first who are owed most.
func creditorsOf(debts []chain.Debt) []creditor {
	all := map[chain.Account]creditor{}
	for _, d := range debts {
		c := all[d.Payee]
		all[d.Payee] = creditor{d.Payee, c.count + 1, c.sum + min(d.Amount, math.MaxUint64-c.sum)}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b creditor) int { return cmp.Or(cmp.Compare(b.sum, a.sum), cmp.Compare(a.payee, b.payee)) })
}

// unpaidEpochs lists the confirmed epochs that have debts, and then those that have pages left.
func unpaidEpochs(l *ledger.Ledger) (numbers []uint64) {
	for n := l.NextEpochInDebt(1); n > 0 && len(numbers) < MaxListed; n = l.NextEpochInDebt(n + 1) {
		numbers = append(numbers, n)
	}
	for n := l.PaidEpoch() + 1; n <= l.ConfirmedEpoch(); n++ {
		if e, _ := l.Epoch(n); e.PagesLeft > 0 {
			numbers = append(numbers, n)
		}
	}
	return slices.Compact(numbers)
}

// describeSolvency takes back the trust in a guest that has inherited more balances than the escrow covers, or may have.
func (q *Service) describeSolvency(l *ledger.Ledger, status *api.StatusResponse) {
	lacking, known := q.Solvency.Lacking(l)
	status.TrustedGuest = status.TrustedGuest && known && lacking == 0
	if lacking > 0 && status.Alarm == "" {
		status.Alarm = fmt.Sprintf("the balances in Kestrel exceed the escrow by %s, so an earlier program made money, or a false claim was confirmed", phrase.Dollars(lacking))
	}
}
