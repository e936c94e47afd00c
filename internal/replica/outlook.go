package replica

import (
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/archive"
	"github.com/kestrel-bridge/kestrel/internal/ledger"
)

// outlook is as much of the ledger as it takes to say when a withdrawal will be paid.
type outlook struct {
	constants chain.Constants
	head      chain.Header
	open      ledger.Epoch
	inPlay    ledger.Epoch // zero if no game is being played
	claims    int
	bestTotal uint64

	awaitsRecord bool // the open epoch cannot close until a state is recorded
}

func newOutlook(l *ledger.Ledger) outlook {
	o := outlook{constants: l.Constants(), head: l.Head(), awaitsRecord: l.AwaitsRecord()}
	o.open, _ = l.Epoch(l.OpenEpoch())
	if g := l.Game(); g != nil {
		o.inPlay, _ = l.Epoch(g.Epoch())
		for _, c := range g.Claims() {
			o.claims++
			o.bestTotal = max(o.bestTotal, c.Total)
		}
	}
	return o
}

// progress is how far a withdrawal has come. Its heights are 0 once it is settled.
type progress struct {
	stage            api.Stage
	rejection, why   string
	expected, latest uint64
}

func (o outlook) progress(e ledger.Epoch, settled archive.Settlement) progress {
	if settled.Height > 0 {
		return settledProgress(settled.Status)
	}
	next, window := o.head.Height+1, o.constants.Window
	promise := window + o.constants.Bounds().DisputeBound
	p := progress{stage: api.Stage_STAGE_SAVED, expected: o.confirmation() + 1, latest: e.ClosedAt + promise}
	switch {
	case e.ConfirmedAt > 0:
		p.stage, p.expected = api.Stage_STAGE_CONFIRMED, next
		p.why = fmt.Sprintf("Epoch %d is confirmed, and the payouts are being sent.", e.Number)
	case e.ClosedAt == 0:
		// An epoch stays open until the one before it is confirmed.
		due := max(e.DueAt(o.constants), next)
		p.expected = max(due, o.confirmation()) + 1 + window + 1
		if p.latest = due + promise; o.inPlay.Number > 0 {
			p.latest = max(due, o.inPlay.ClosedAt+promise) + promise
		}
		p.why = fmt.Sprintf("The request is saved, and waits for epoch %d to close.", e.Number)
		if o.awaitsRecord && o.inPlay.Number == 0 && due == next {
			p.why += fmt.Sprintf(" That is overdue, and comes once a validator has given the ledger the state after epoch %d. These times count from now.", e.Number-2)
		}
	case o.claims == 0:
		p.why = fmt.Sprintf("Epoch %d has closed, and waits for a validator's claim.", e.Number)
	case o.claims == 1:
		p.stage = api.Stage_STAGE_CLAIMED
		p.why = fmt.Sprintf("A validator has claimed the result of epoch %d. It is confirmed after %d ticks without a rival.", e.Number, window)
	default:
		p.stage = api.Stage_STAGE_DISPUTED
		p.why = fmt.Sprintf("Validators have made %d rival claims about epoch %d. You need do nothing: with one honest validator online, the true claim wins.", o.claims, e.Number)
	}
	if p.latest < next {
		p.why += " It is overdue, so no honest validator has kept within its budgets."
	} else {
		p.expected = min(p.expected, p.latest)
	}
	return p
}

// confirmation is when the game ends if every block to come is a tick for the
// leading claim, or 0 if there is no game.
func (o outlook) confirmation() uint64 {
	switch window := o.constants.Window; {
	case o.inPlay.Number == 0:
		return 0
	case o.claims == 0:
		return o.head.Height + 1 + window
	default:
		return o.head.Height + window - min(o.bestTotal, window-1)
	}
}

func settledProgress(status uint32) progress {
	rejected := func(word, why string) progress {
		return progress{stage: api.Stage_STAGE_REJECTED, rejection: word, why: "Kestrel rejected it: " + why + ". No money moved."}
	}
	switch status {
	case abi.Accepted:
		return progress{stage: api.Stage_STAGE_PAID, why: "The money is in the recipient's account on the ledger."}
	case abi.Overdraft:
		return rejected("overdraft", "the account held less than the amount")
	case abi.Overflow:
		return rejected("overflow", "the recipient would hold more than an account can")
	}
	return rejected("invalid", "it was not a valid request")
}

// estimate is the time of a block at or after the head.
func (o outlook) estimate(height uint64) time.Time {
	return time.UnixMilli(o.head.Time).Add(time.Duration(height-o.head.Height) * time.Duration(o.constants.BlockTime))
}
