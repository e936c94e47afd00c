package forecast

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Stoppage says whether withdrawals can be paid. It is zero if nothing is in their way.
// /readyz, kestrel safe-to-stop and the alerts all go by it, and it goes by what a waiting user is told.
type Stoppage struct {
	// Why is empty unless withdrawals wait, and there is no telling when they will be paid.
	Why string
	// NoTicks is nil unless the replicas keep the game's clock from running. The probes know of that before any withdrawal waits.
	NoTicks error
}

var errUnheard = errors.New("the replicas cannot be sure that they hear every validator")

const whyNoRoom = "The replicas' disks are full, so no withdrawal is saved until their operators make room. The notice of any amendment stands still meanwhile."

// OfNewWithdrawal is the outlook of a withdrawal that is sent now.
func (f View) OfNewWithdrawal() Outlook {
	o := f.Outlook(f.Open, f.Head.Height+1, 0)
	if f.disksFull && f.shortfall == 0 {
		o.Expected, o.Why = 0, whyNoRoom
	}
	return o
}

// Stoppage goes by the oldest unpaid epoch, since every later withdrawal waits for that, and then by the open one, which may be unable to close.
func (f View) Stoppage() Stoppage {
	s, e := Stoppage{NoTicks: f.whyWithheld}, f.unpaid
	saved := f.Head.Height + 1
	if f.Open.Messages > 0 {
		saved = f.Open.OpenedAt
	}
	if o := f.Outlook(f.Open, saved, 0); o.Expected == 0 {
		s.Why = o.Why
	}
	if f.disksFull {
		s.Why = whyNoRoom
	}
	if e.Number == 0 {
		return s
	}
	switch o := f.Outlook(e, e.ClosedAt, 0); {
	case o.Expected > 0:
	case e.ConfirmedAt > 0 && f.shortfall == 0: // The outlook would name a page that may have been paid.
		s.Why = fmt.Sprintf("Epoch %d is confirmed, but not all of its pages have been paid.", e.Number)
	default:
		s.Why = o.Why
	}
	if s.Why != "" && f.ticksStopped(e) {
		s.NoTicks = cmp.Or(s.NoTicks, errUnheard)
	}
	return s
}

// ticksStopped reports whether a closed epoch has waited unusually long for a tick.
func (f View) ticksStopped(e ledger.Epoch) bool {
	return min(f.withheld, f.Head.Height-e.ClosedAt) >= usualWithheld
}
