package forecast

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Stoppage says why withdrawals cannot be paid just now. It is zero if they can.
// /readyz, kestrel safe-to-stop and the alerts all go by it, and it goes by what a waiting user is told.
type Stoppage struct {
	Why string
	// OfTicks says that the replicas make no tick, which is for their operators to mend. Otherwise it takes a validator, or money.
	OfTicks bool
}

// Stoppage is that of the oldest unpaid epoch, since every later withdrawal waits for that.
func (f View) Stoppage() Stoppage {
	e := f.unpaid
	if f.whyWithheld != nil { // The probes know of this before any withdrawal waits.
		return Stoppage{Why: fmt.Sprintf("The probes allow no tick: %v.", f.whyWithheld), OfTicks: true}
	}
	if e.Number == 0 {
		return Stoppage{}
	}
	switch o := f.Outlook(e, e.ClosedAt, 0); {
	case o.Expected > 0:
		return Stoppage{}
	case f.shortfall > 0:
		return Stoppage{Why: o.Why}
	case e.ConfirmedAt > 0: // The outlook would name a page that may have been paid.
		return Stoppage{Why: fmt.Sprintf("Epoch %d is confirmed, but not all of its pages have been paid.", e.Number)}
	default:
		return Stoppage{Why: o.Why, OfTicks: f.ticksStopped(e)}
	}
}

func (f View) ticksStopped(e ledger.Epoch) bool {
	return min(f.withheld, f.Head.Height-e.ClosedAt) >= usualWithheld
}
