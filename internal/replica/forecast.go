package replica

import (
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// payoutForecast is as much of the ledger as it takes to say when a withdrawal will be paid.
type payoutForecast struct {
	constants chain.Constants
	head      chain.Header
	open      ledger.Epoch
	inPlay    ledger.Epoch // zero if no game is being played
	claims    int
	bestTotal uint64

	last      ledger.Epoch // the one before the open one, which cannot close until this is paid and recorded
	shortfall uint64       // what the escrow lacks to pay it
}

func newPayoutForecast(l *ledger.Ledger) payoutForecast {
	f := payoutForecast{constants: l.Constants(), head: l.Head()}
	f.last, _ = l.Epoch(l.OpenEpoch() - 1)
	f.open, _ = l.Epoch(l.OpenEpoch())
	f.shortfall = l.Shortfall()
	if g := l.Game(); g != nil {
		f.inPlay, _ = l.Epoch(g.Epoch())
		for _, c := range g.Claims() {
			f.claims++
			f.bestTotal = max(f.bestTotal, c.Total)
		}
	}
	return f
}

// outlook is how far a withdrawal has come. Its heights are 0 once it is
// settled, and expected is also 0 when there is no telling.
type outlook struct {
	stage            api.Stage
	rejection, why   string
	expected, latest uint64
	overdue          bool
}

// usualPayoutBlocks is more than validators need to pay every page of an epoch.
const usualPayoutBlocks = 10

func (f payoutForecast) outlook(e ledger.Epoch, w archive.Move, settled archive.Settlement) outlook {
	if settled.Height > 0 {
		return settledOutlook(settled.Status)
	}
	if f.shortfall > 0 {
		return f.awaitingFunds(e)
	}
	if e.ClosedAt == 0 {
		return f.awaitingClose(e, w)
	}
	next := f.head.Height + 1
	o := outlook{stage: api.Stage_STAGE_SAVED, expected: f.confirmation() + 1, latest: e.ClosedAt + promise(f.constants)}
	switch {
	case e.ConfirmedAt > 0 && next <= e.ConfirmedAt+usualPayoutBlocks:
		o.stage, o.expected = api.Stage_STAGE_CONFIRMED, next
		o.why = fmt.Sprintf("Epoch %d is confirmed, and the payouts are being sent.", e.Number)
	case e.ConfirmedAt > 0:
		o.stage, o.expected = api.Stage_STAGE_CONFIRMED, 0
		o.why = fmt.Sprintf("Epoch %d is confirmed, but no validator has paid this page. Anyone can, with: kestrel pay-page %[1]d %d", e.Number, w.Page())
	case f.claims == 0:
		o.why = fmt.Sprintf("Epoch %d has closed, and waits for a validator's claim.", e.Number)
		if next > e.ClosedAt+f.constants.AbsenceBudget+f.constants.CensorshipBudget || o.expected > o.latest {
			o.expected = 0
			o.why = fmt.Sprintf("No validator has claimed the result of epoch %d in the %d blocks since it closed, so none seems to be running.", e.Number, f.head.Height-e.ClosedAt)
		}
	case f.claims == 1:
		o.stage = api.Stage_STAGE_CLAIMED
		o.why = fmt.Sprintf("A validator has claimed the result of epoch %d. It is confirmed after %d ticks without a rival.", e.Number, f.constants.Window)
		if o.expected > o.latest {
			o.why += " The claim came too late for the promised time."
		}
	case next <= o.latest:
		o.stage, o.expected = api.Stage_STAGE_DISPUTED, min(o.expected, o.latest)
		o.why = fmt.Sprintf("Validators have made %d rival claims about epoch %d. You need do nothing: with one honest validator online, the true claim wins.", f.claims, e.Number)
	default:
		o.stage, o.expected = api.Stage_STAGE_DISPUTED, 0
		o.why = fmt.Sprintf("The %d rival claims about epoch %d are still undecided, so no honest validator has kept within its budgets.", f.claims, e.Number)
	}
	if next > o.latest {
		o.overdue, o.why = true, fmt.Sprintf("It is overdue: it was promised by block %d. %s", o.latest, o.why)
	}
	return o
}

// awaitingFunds is the outlook of a withdrawal that the escrow's shortfall holds up.
// No time can be promised, since only more money in the escrow would end the wait.
func (f payoutForecast) awaitingFunds(e ledger.Epoch) outlook {
	o := outlook{stage: api.Stage_STAGE_SAVED, overdue: true}
	if e.ConfirmedAt > 0 {
		o.stage = api.Stage_STAGE_CONFIRMED
	}
	o.why = fmt.Sprintf("It is held up: the escrow has %s too little to pay what the confirmed state of epoch %d says is owed. "+
		"Either Kestrel's program has made money, or a false claim was confirmed. Do not deposit.", phrase.Dollars(f.shortfall), f.last.Number)
	return o
}

// awaitingClose is the outlook of a withdrawal in the open epoch, which stays
// open until the one before it is confirmed, paid and recorded.
func (f payoutForecast) awaitingClose(e ledger.Epoch, w archive.Move) outlook {
	next, promised := f.head.Height+1, promise(f.constants)
	due := max(e.DueAt(f.constants), w.Height)
	o := outlook{
		stage: api.Stage_STAGE_SAVED, why: fmt.Sprintf("The request is saved, and waits for epoch %d to close.", e.Number),
		expected: max(due, next, f.confirmation()) + 1 + f.constants.Window + 1, latest: max(due, next) + promised,
	}
	if f.inPlay.Number == 0 {
		if stage := f.last.Stage(); stage != chain.Resting && next > max(due, f.last.ConfirmedAt+usualPayoutBlocks) {
			needs := map[chain.Stage]string{chain.Paying: "paid the pages of", chain.Recording: "given the ledger the state after"}[stage]
			o.overdue, o.expected = true, 0
			o.why = fmt.Sprintf("It is overdue: epoch %d cannot close until a validator has %s epoch %d. "+
				"The latest time counts from now.", e.Number, needs, f.last.Number)
		}
		return o
	}
	decidedBy := f.inPlay.ClosedAt + promised
	o.latest = max(due, decidedBy) + promised
	if next > max(due, decidedBy) {
		o.overdue, o.expected = true, 0
		o.why = fmt.Sprintf("It is overdue: epoch %d cannot close until epoch %d is confirmed, which was promised by block %d. "+
			"No honest validator has kept within its budgets.", e.Number, f.inPlay.Number, decidedBy)
	}
	return o
}

// promise is the most blocks that promise 2 allows from an epoch's close to its last payout.
func promise(c chain.Constants) uint64 { return c.Window + c.Bounds().DisputeBound }

// longestWait is how many blocks have passed since the close of the epoch that is
// still to be confirmed or paid, or 0 if there is none.
func longestWait(l *ledger.Ledger) uint64 {
	if e, ok := l.Epoch(l.OpenEpoch() - 1); ok && e.PaidAt == 0 {
		return l.Height() - e.ClosedAt
	}
	return 0
}

// confirmation is when the game ends if every block to come is a tick for the
// leading claim, or 0 if there is no game.
func (f payoutForecast) confirmation() uint64 {
	switch window := f.constants.Window; {
	case f.inPlay.Number == 0:
		return 0
	case f.claims == 0:
		return f.head.Height + 1 + window
	default:
		return f.head.Height + window - min(f.bestTotal, window-1)
	}
}

func settledOutlook(status uint32) outlook {
	if status == abi.Accepted {
		return outlook{stage: api.Stage_STAGE_PAID, why: "The money is in the recipient's account on the ledger."}
	}
	word, reason := api.Rejection(status)
	return outlook{stage: api.Stage_STAGE_REJECTED, rejection: word, why: "Kestrel rejected it: " + reason + ". No money moved."}
}

// estimate is the time of a block at or after the head.
func (f payoutForecast) estimate(height uint64) time.Time {
	return time.UnixMilli(f.head.Time).Add(time.Duration(height-f.head.Height) * time.Duration(f.constants.BlockTime))
}
