package leader

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// repairGate refuses the messages with which a thief could defeat the repair of a guest that has left the escrow short.
type repairGate struct {
	// shut is an epoch that would have closed and enacted a new guest, but for a shortfall, or 0. More
	// messages would go to the broken guest, with which a thief could take whatever is paid in to cover it.
	shut uint64
	// suspect is the epoch that was open at the last sight of a shortfall, or 0. Until it is recorded,
	// another may follow, since the ledger learns of each epoch's debts only in its turn.
	suspect uint64
	// needsMessage says that a notice has run out, and that the open epoch cannot close since it is empty.
	needsMessage bool
	looked       bool
}

// look comes before each block. The gate stays shut once the shortfall is covered, since the close takes some blocks more.
// A new leader cannot know whether one has just been covered, so it takes it that one has.
func (g *repairGate) look(l *ledger.Ledger) {
	open, _ := l.Epoch(l.OpenEpoch())
	noticeIsOver := l.PendingTerms() != nil && l.Amended().NoticeLeft == 0
	repairing := l.PendingTerms() != nil && l.PendingTerms().OnlyReplacesGuestOf(l.Terms())
	short := l.Shortfall() > 0 || repairing && !g.looked
	if short {
		g.suspect = open.Number
	} else if g.suspect <= l.RecordedEpoch() {
		g.suspect = 0
	}
	if short && repairing && l.RepairAwaitsPayouts() {
		g.shut = open.Number
	} else if g.shut != open.Number || !noticeIsOver {
		g.shut = 0
	}
	g.needsMessage, g.looked = noticeIsOver && open.Messages == 0, true
}

// check also keeps the last room for a withdrawal, since no more is made until the shortfall
// is covered. Without it a repair's notice would not run, and an empty epoch could not close.
func (g *repairGate) check(l *ledger.Ledger, m chain.Move) chain.Reason {
	switch m.(type) {
	case chain.Deposit, chain.Transfer, chain.Withdraw, chain.Call:
		short := l.Shortfall() > 0
		keepsPlace := !g.needsMessage && (short || g.suspect > 0)
		switch barred := g.shut > 0 || keepsPlace && l.WouldStopNotice(m); {
		case barred && short:
			return chain.EscrowShort
		case barred:
			return chain.Busy // Payouts are under way, and clients send the move again by themselves.
		}
	}
	return chain.OK
}
