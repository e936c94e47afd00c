package leader

import (
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// repairGate refuses the messages with which a thief could defeat the repair of a guest that has left the escrow short.
// It serves only editions 0 to 4. A ledger that KeepsDebts is not stalled by a shortfall, and the gate refuses nothing there.
type repairGate struct {
	// shut is an epoch that would have closed and enacted a new guest, but for a shortfall, or 0. More
	// messages would go to the broken guest, with which a thief could take whatever is paid in to cover it.
	shut uint64
	// suspect is the epoch that was open at the last sight of a shortfall, or 0. Until it is recorded,
	// another may follow, since the ledger learns of each epoch's debts only in its turn.
	suspect uint64
	// needsMessage says that a notice has run out, and that the open epoch cannot close since it is empty.
	needsMessage bool
	// due says that the next close enacts a repair.
	due bool
	// custom says that an application runs. It may have made money of which the ledger knows nothing yet.
	custom bool
	looked bool

	// presumed says that the gate is shut only because the last leader's may have been.
	presumed bool
	// wasOpen is set once the stored blocks have shown that it was not. Any goroutine may set it.
	wasOpen atomic.Bool
}

// guardPool has a pool ask a gate about each move that it puts into a block. surplus picks those for which the disks have no room.
func guardPool[T any](p *pool.Pool[T], g *repairGate, surplus func(*ledger.Ledger, chain.Entry) bool) {
	p.Defer(g.keepsPlaceFrom)
	p.TurnAway(func(l *ledger.Ledger, e chain.Entry) chain.Reason {
		if surplus(l, e) {
			return chain.Busy
		}
		return g.check(l, e.Move)
	})
}

// look comes before each block. The gate stays shut once the shortfall is covered, since the close takes some blocks more.
// A new leader takes it that one has just been covered, until it has read that none has.
func (g *repairGate) look(l *ledger.Ledger) {
	open, _ := l.Epoch(l.OpenEpoch())
	noticeIsOver := l.PendingTerms() != nil && l.Amended().NoticeLeft == 0
	repairing := l.PendingTerms() != nil && l.PendingTerms().Repairs(l.Terms())
	short := l.Shortfall() > 0 || repairing && !g.looked
	if short {
		g.suspect = open.Number
	} else if g.suspect <= l.RecordedEpoch() {
		g.suspect = 0
	}
	if short && repairing && l.RepairAwaitsPayouts() {
		g.shut, g.presumed = open.Number, l.Shortfall() == 0
	}
	if g.shut != open.Number || !noticeIsOver || g.presumed && g.wasOpen.Load() {
		g.shut = 0
	}
	g.needsMessage, g.due = noticeIsOver && open.Messages == 0, noticeIsOver && repairing
	g.custom, g.looked = guest.CallsMoveMoney(l.Terms().Guest), true
}

// check takes a top-up for a repair that is due only while the gate is sure to stay shut, so that no message to the broken guest can follow it.
func (g *repairGate) check(l *ledger.Ledger, m chain.Move) chain.Reason {
	if l.KeepsDebts() {
		return chain.OK
	}
	if isTopUp(m) && g.due && (g.shut == 0 || g.presumed) && l.TakesTopUps() {
		// An empty epoch with no room gets its message only after a top-up.
		if room, _ := l.Room(); room > 0 || !g.needsMessage {
			return chain.RepairDue
		}
	}
	if !m.Kind().Message() {
		return chain.OK
	}
	switch short := l.Shortfall() > 0; {
	case pool.IsOnlyCover(l, m):
		return chain.OK
	case short && (g.shut > 0 || g.keepsPlaceFrom(l, m)):
		return chain.EscrowShort
	case g.shut > 0:
		return chain.Busy // Payouts are under way, and clients send the move again by themselves.
	}
	return chain.OK
}

// keepsPlaceFrom reports whether a move would take the last room for a withdrawal, while the escrow is short or may turn out to be.
// No more is made until a shortfall is covered. Without it a repair's notice would not run, and an empty epoch could not close.
// The same goes for the room for a deposit, where nothing else can cover a shortfall.
func (g *repairGate) keepsPlaceFrom(l *ledger.Ledger, m chain.Move) bool {
	return !l.KeepsDebts() && m.Kind().Message() && !g.needsMessage && (g.custom || g.suspect > 0 || l.Shortfall() > 0) &&
		!pool.IsOnlyCover(l, m) && (l.WouldStopNotice(m) || leavesNoRoomToCover(l, m))
}

// leavesNoRoomToCover reports whether no deposit would fit after a message, even once the open epoch is overdue, on a
// chain that takes no top-up. Such a chain is hourly, and its rules then keep one block's reserve from all but withdrawals.
func leavesNoRoomToCover(l *ledger.Ledger, m chain.Move) bool {
	if l.TakesTopUps() {
		return false
	}
	c, steps := l.Constants(), chain.Steps(m)
	open, _ := l.Epoch(l.OpenEpoch())
	messages := uint64(open.Messages) + chain.Slots(m)
	return l.UsedSteps()+steps+c.BlockReserve()+abi.BasicAllowance > c.EpochSteps() || messages+c.PlacesReserve()+1 > c.EpochMessages()
}

func isTopUp(m chain.Move) bool {
	pay, ok := m.(chain.Pay)
	return ok && pay.To == chain.Escrow
}
