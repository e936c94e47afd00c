package query

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Assets implements api.LedgerHandler.
func (q *Service) Assets(ctx context.Context, _ *api.AssetsRequest) (*api.AssetsResponse, error) {
	answer := new(api.AssetsResponse)
	return answer, q.Reads.Read(ctx, func(l *ledger.Ledger) {
		answer.Height = l.Height()
		answer.Assets = []*api.Asset{{
			Denomination: &api.Denomination{Symbol: chain.DollarSymbol, Decimals: 2}, Escrow: l.Totals().Escrow, Debts: l.DebtSum(), Lacking: l.Lacking(),
		}}
	})
}
