package pool

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// guestTakesData reports whether the terms let calls have data. A guest that took it for a call would take the caller's own bytes for the sender.
func guestTakesData(l *ledger.Ledger) bool {
	return guest.IsBuiltIn(l.Terms().Guest) || !l.GuestPredatesData()
}

// WithholdData has the pool also refuse calls with data whenever a function says so. It must follow TurnAway.
func (p *Pool[T]) WithholdData(withholds func(*ledger.Ledger) bool) {
	others := p.turnAway
	p.turnAway = func(l *ledger.Ledger, e chain.Entry) chain.Reason {
		if chain.DataMessages(e.Move) > 0 && withholds(l) {
			return chain.NotEnabled
		}
		return others(l, e)
	}
}
