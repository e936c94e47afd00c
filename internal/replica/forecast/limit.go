package forecast

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The limits of which only the leader's pool, or the disks, can tell.
const (
	shortDisks ledger.Limit = "disk"
	pacedDrain ledger.Limit = "amendment"
	fullBlocks ledger.Limit = "block"
	noFuel     ledger.Limit = "fuel"
	noSales    ledger.Limit = "sales"
)

// Limits lists every name that a limit can have.
func Limits() []ledger.Limit {
	return []ledger.Limit{
		ledger.GuardFull, ledger.EpochFull, ledger.GuardRate, ledger.GuardCalls, ledger.EpochDeposits, shortDisks, pacedDrain, fullBlocks, noFuel, noSales,
	}
}

// Limit says why moves wait to be saved, or is nil if none do. It takes the ledger of the view, and the rates of its last block.
func (f View) Limit(l *ledger.Ledger, going rates.Rates, rationed bool) *api.Limit {
	name := l.Limit()
	switch {
	case f.disksFull:
		name = shortDisks
	case name != ledger.NoLimit:
	case going.Slot > 0 && rationed:
		name = shortDisks
	case going.Slot > 0 && l.Paced():
		name = pacedDrain
	case going.Slot > 0:
		name = fullBlocks
	case going.CallUnit > 0:
		name = noFuel
	case going.WithdrawalSlot > 0: // Whatever else withdrawals can lack gives a slot a rate too.
		name = noSales
	default:
		return nil
	}
	why, until := f.explain(name, l)
	if until > 0 {
		why += fmt.Sprintf(" That is expected by block %d.", until)
	}
	return &api.Limit{Name: string(name), Why: why, Until: f.Estimate(until)}
}

// explain ends with what lifts the limit. until is 0 if there is no telling when that comes.
func (f View) explain(name ledger.Limit, l *ledger.Ledger) (why string, until uint64) {
	const guarded = "The ledger admits only as much as a validator that has lost its disk could fetch in time"
	const onlyReserved = "Each block takes only its reserved withdrawals, and no tip gets another move in,"
	switch name {
	case ledger.GuardRate:
		if expected := f.OfNewWithdrawal().Expected; expected > 0 {
			until = expected + usualPayoutBlocks
		}
		return guarded + ", and moves come faster than that. Each block takes the highest bids, " +
			"until traffic falls or the pending epochs are recorded.", until
	case ledger.GuardFull:
		return guarded + ", and that has been reached. " + onlyReserved + " until a state is recorded.", f.nextRecord(l)
	case ledger.GuardCalls:
		return guarded + ", and calls have used their steps. Large calls wait, whatever their tips, until a state is recorded.", f.nextRecord(l)
	case ledger.EpochFull:
		return fmt.Sprintf("Epoch %d is full. %s until it closes.", f.Open.Number, onlyReserved), f.nextClose()
	case ledger.EpochDeposits:
		return fmt.Sprintf("Epoch %d has all the deposits that it may. Others wait, whatever their tips, until it closes.", f.Open.Number), f.nextClose()
	case shortDisks:
		return "The replicas' disks are short of room, so moves are rationed or refused until their operators make more.", 0
	case pacedDrain:
		return fmt.Sprintf("Epoch %d is the first of an amendment's terms, and its places must last until all earlier epochs are paid and recorded. "+
			"Each block takes the highest bids, until traffic falls or that epoch closes.", f.Open.Number), f.endOfDrain()
	case fullBlocks:
		return "Blocks are full. Each takes the highest bids, until traffic falls.", 0
	case noSales:
		return fmt.Sprintf("Blocks have all the %d fast exits that they may. Each takes the highest bids, until traffic falls.", chain.MaxBlockSales), 0
	default:
		return "Calls need more steps than blocks release. Each block takes the highest bids, until traffic falls.", 0
	}
}

// nextRecord is 0 if the oldest pending epoch is delayed.
func (f View) nextRecord(l *ledger.Ledger) uint64 {
	paid := f.Head.Height
	if l.PaidEpoch() == l.RecordedEpoch() {
		e, saved := f.unpaid, f.unpaid.ClosedAt
		if e.Number == 0 {
			e, saved = f.Open, f.Open.OpenedAt
		}
		if paid = f.Outlook(e, saved, 0).Expected; paid == 0 {
			return 0
		}
	}
	at := paid + usualPayoutBlocks
	if recorded, ok := l.Epoch(l.RecordedEpoch()); ok && !f.constants.Rolling() {
		at = max(at, recorded.RecordedAt+f.constants.Window+1)
	}
	return at
}

// endOfDrain is when the epoch before the open one is expected to be recorded. It is 0 if that is delayed.
func (f View) endOfDrain() uint64 {
	paid := f.last.PaidAt
	if paid == 0 {
		paid = f.Outlook(f.last, f.last.ClosedAt, 0).Expected
	}
	if paid == 0 || paid+usualPayoutBlocks <= f.Head.Height {
		return 0
	}
	return paid + usualPayoutBlocks
}

// nextClose is 0 if a count of epochs or a change of terms holds the close up.
func (f View) nextClose() uint64 {
	next := f.Head.Height + 1
	switch {
	case f.recordAt > 0 || f.earlier != nil:
		return 0
	case f.constants.Pipelined() && f.inPlay.Number > 0:
		return max(next, min(f.Open.OpenedAt+f.constants.PipelineTicks, f.confirmation()))
	}
	return max(next, f.Open.DueAt(f.constants), f.confirmation())
}
