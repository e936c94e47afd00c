package council

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// KeepDebts moves the repair of a chain whose escrow is short to the edition that has debts. On an older one, a thief can stall it.
// A chain stays as it is if it has too many seats for that edition's votes, since a repair cannot change those.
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

// raiseEdition lengthens the absence budget by the least that the new guard needs.
func (p *Proposal) raiseEdition() {
	terms, raised, c := *p.Terms, *p, p.Terms.Constants
	c.Rules, raised.Terms = chain.KnownRules, &terms
	for more := range c.MostAbsenceOfARepair() + 1 {
		terms.Constants = c.WithMoreAbsence(more).WithWindowForVotes()
		if terms.Constants.Validate() == nil && terms.Repairs(p.old()) && raised.CheckBudget() == nil {
			p.Terms.Constants = terms.Constants
			return
		}
	}
}
