package room

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// topsUp reports whether a payment gives a seat's owner at least half of what it lacks, and leaves no other owner short.
// Each one halves a debt that only a burnt bond or an amendment renews, so nobody can make many.
func topsUp(l *ledger.Ledger, e chain.Entry, m chain.Pay) bool {
	lacking := lack(l, m.To, 0)
	if lacking == 0 || m.Amount < (lacking+1)/2 {
		return false
	}
	estimate, _ := l.Estimate(e)
	return lack(l, e.Sender, estimate.Cost) == 0
}

// lack is how much more a key needs in order to stake up to the bond, in force or announced, once it has spent a sum.
// It is 0 unless the key has a seat, has lately left one, or has one kept for it.
func lack(l *ledger.Ledger, owner chain.Key, spent uint64) uint64 {
	account, known := l.Account(owner)
	seat, seated := l.Seat(owner)
	unbonding, staked, c := l.Unbonding(account.Index).Amount, stakeOf(l, seat), l.Constants()
	if next := l.PendingTerms(); next != nil {
		c.Bond, c.MoveFee = max(c.Bond, next.Constants.Bond), max(c.MoveFee, next.Constants.MoveFee)
	}
	if !known || staked >= c.Bond || !seated && unbonding == 0 && !l.Terms().Defends(owner) {
		return 0
	}
	needs := c.Bond + c.MoveFee
	return needs - min(needs, staked+unbonding+account.Balance-spent)
}

func stakeOf(l *ledger.Ledger, s ledger.Seat) uint64 { return s.Free + s.Claims*l.Played().Bond }

// Surplus reports whether a payment that waits for the block in the making has no claim to room. Any number of them can
// pass Check at once as top-ups, and if it took only the first, one that was never paid could keep out the rest.
func (g *Guard) Surplus(l *ledger.Ledger, e chain.Entry) bool {
	m, pays := e.Move.(chain.Pay)
	return pays && g.Refusing() && !topsUp(l, e, m)
}
