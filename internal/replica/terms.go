package replica

import (
	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// preimage finds an amendment's terms, or a piece of its image.
func (a *appliedChain) preimage(hash chain.Hash) ([]byte, bool) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.ledger.Preimage(hash)
}

// hadCustomGuest reports whether any epoch so far has had a guest other than Kestrel's own.
func (a *appliedChain) hadCustomGuest() bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	for epoch := a.ledger.OpenEpoch(); guest.IsBuiltIn(a.ledger.TermsOf(epoch).Guest); epoch-- {
		if epoch = a.ledger.EnactmentOf(epoch).Since; epoch == 0 {
			return false
		}
	}
	return true
}

// describeTerms tells of the open epoch's terms, and of any that are coming.
func describeTerms(l *ledger.Ledger, status *api.StatusResponse) {
	t, amended := l.Terms(), l.Amended()
	status.Constants, status.DisputeBound = api.NewConstants(t.Constants), t.Constants.Bounds().DisputeBound
	status.Program, status.Amendments = api.NewProgram(t.Program), api.NewAmendments(amended)
	if next := l.PendingTerms(); next != nil {
		status.Amendments.Notice, status.Amendments.Changes = phrase.Notice(amended, t.Constants.BlockTime), phrase.Changes(t, next)
	}
}

func describeTermsOf(l *ledger.Ledger, e *api.Epoch) {
	t := l.TermsOf(e.Number)
	e.Constants, e.Program = api.NewConstants(t.Constants), api.NewProgram(t.Program)
	e.Installs = len(t.Image) > 0 && l.EnactmentOf(e.Number).Since == e.Number
}
