package validator

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Heads name only the latest winners, and the check of missed epochs compares only ends. So a validator
// that comes back late, and still has a seat, asks for the epoch results on its noted claims.

// overdueClaim is a noted claim whose winner the heads may no longer name.
type overdueClaim struct {
	claim
	asking, beaten bool
}

// inquiryTries bounds the asking, since replicas forget old epoch results.
const inquiryTries = 8

// inquireAboutOverdueClaims must come before a newer claim replaces those in the note.
func (f *follower) inquireAboutOverdueClaims() {
	overdue := func(c claim) bool {
		epoch := c.history.Epoch
		return epoch > 0 && (epoch < f.agenda.recorded || epoch+chain.MaxUnpaid <= f.agenda.Confirmed)
	}
	f.overdue = slices.DeleteFunc(f.overdue, func(o *overdueClaim) bool { return !o.asking && (!overdue(o.claim) || f.claims.index(o.Inputs) < 0) })
	for _, c := range f.claims {
		if !overdue(c) || f.overdueOf(c) != nil || len(f.overdue) >= mostClaims {
			continue
		}
		o := &overdueClaim{claim: c, asking: true}
		f.overdue = append(f.overdue, o)
		f.spawn(func(ctx context.Context) func() error {
			epochResults := f.seat.EpochResultsOn(ctx, c.Inbox.Epoch)
			for try := 1; len(epochResults) == 0 && try < inquiryTries && wait.For(ctx, time.Second<<try); try++ {
				epochResults = f.seat.EpochResultsOn(ctx, c.Inbox.Epoch)
			}
			return func() error {
				f.weighOverdue(o, epochResults)
				return nil
			}
		})
	}
}

func (f *follower) overdueOf(c claim) *overdueClaim {
	for _, o := range f.overdue {
		if o.history == c.history {
			return o
		}
	}
	return nil
}

// weighOverdue leaves a false end to the check, which knows what an operator has cleared.
func (f *follower) weighOverdue(o *overdueClaim, epochResults []seat.EpochResult) {
	var signers place.Roster
	for _, r := range epochResults {
		if r.Outcome == o.Outcome && r.Winner.Beats(o.history) {
			signers = append(signers, r.By)
		}
	}
	found := evidence{epoch: o.Inbox.Epoch, own: o.End, confirmed: o.End, raisedBy: joined(nil, signers)}
	if o.asking, o.beaten = false, len(signers) > 0; o.beaten && !f.evidence.covers(found) {
		f.raise(found)
	}
}
