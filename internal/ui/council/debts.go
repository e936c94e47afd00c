package council

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// KeepDebts moves the repair of a chain whose escrow is short to the edition that has debts. On an older one, a thief can stall it.
// A chain stays as it is if it has too many seats for that edition's votes, or too short a budget for its guard, since a repair can change neither.
func (p *Proposal) KeepDebts(ctx context.Context, ledger *client.Client) error {
	if p.Terms.Constants.Has(chain.Debts) || !p.Terms.Repairs(p.old()) {
		return nil
	}
	debts, err := ledger.Debts(ctx)
	if err != nil || debts.Lacking == 0 && len(p.Terms.WriteOff) == 0 {
		return err
	}
	p.raiseEdition()
	return nil
}

func (p *Proposal) raiseEdition() {
	terms, raised := *p.Terms, *p
	terms.Constants.Rules = chain.KnownRules
	terms.Constants, raised.Terms = terms.Constants.WithWindowForVotes(), &terms
	if terms.Constants.Validate() == nil && raised.CheckBudget() == nil {
		p.Terms.Constants = terms.Constants
	}
}
