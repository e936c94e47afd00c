package council

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// KeepDebts moves the repair of a chain whose escrow is short to the edition that has debts. On an older one, a thief can stall it.
// A chain with too many seats for that edition's votes stays as it is.
func (p *Proposal) KeepDebts(ctx context.Context, ledger *client.Client) error {
	if p.Terms.Constants.Has(chain.Debts) || !p.Terms.Repairs(p.old()) {
		return nil
	}
	debts, err := ledger.Debts(ctx)
	if err != nil || debts.Lacking == 0 && len(p.Terms.WriteOff) == 0 {
		return err
	}
	next := p.Terms.Constants
	next.Rules = chain.KnownRules
	if next = next.WithWindowForVotes(); next.Validate() == nil {
		p.Terms.Constants = next
	}
	return nil
}
