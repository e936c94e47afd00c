package validator

import (
	"context"
	"maps"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// agenda is what a head says of the epochs. They pass through these stages in order: open, pending, confirmed, paid and
// recorded. An hourly chain has at most one between the open one and the recorded one, and a continuous chain hundreds.
type agenda struct {
	seatwire.Settlement
	recorded uint64
	state    chain.StateRoot // This is the recorded one.
	open     chain.Inbox
	// annals go back from the newest confirmed epoch, with no gap. The head has the first, and the others are parts.
	annals []parts.Annal
}

func agendaOf(h seatwire.Head) agenda {
	a := agenda{Settlement: h.Settlement, recorded: h.Standing.RecordedEpoch(), state: h.Standing.State, open: h.Standing.Open}
	if a.Confirmed > 0 && a.Latest.Inbox.Epoch == a.Confirmed {
		a.annals = []parts.Annal{{Start: a.Latest.Start, Inbox: a.Latest.Inbox, Before: a.Before}}
	}
	return a
}

func (a agenda) annal(epoch uint64) (_ parts.Annal, known bool) {
	if epoch > a.Confirmed || a.Confirmed-epoch >= uint64(len(a.annals)) {
		return parts.Annal{}, false
	}
	return a.annals[a.Confirmed-epoch], true
}

// end returns the root of the state after a confirmed epoch.
func (a agenda) end(epoch uint64) (root chain.StateRoot, known bool) {
	switch epoch {
	case a.recorded:
		return a.state, true
	case a.Confirmed:
		return a.Latest.End, true
	}
	next, known := a.annal(epoch + 1)
	return next.Start, known
}

// inputs is all that the end of an epoch depends on.
type inputs struct {
	start chain.StateRoot
	inbox chain.Inbox
	terms chain.Enactment // For a recorded epoch these may be later ones, which lead back to its own.
}

// inputs returns those of an epoch. The start is zero unless the epoch before is confirmed, and the open epoch's inbox may grow.
func (a agenda) inputs(epoch uint64) (_ inputs, known bool) {
	start, _ := a.end(epoch - 1)
	if epoch == a.open.Epoch {
		return inputs{start, a.open, a.OpenTerms}, true
	}
	if a.pending(epoch) {
		e := a.Pending[epoch-a.Confirmed-1]
		return inputs{start, e.Inbox, e.Terms}, true
	}
	annal, known := a.annal(epoch)
	return inputs{annal.Start, annal.Inbox, a.Latest.Terms}, known
}

func (a agenda) pending(epoch uint64) bool {
	return epoch > a.Confirmed && epoch-a.Confirmed <= uint64(len(a.Pending))
}

// needs reports whether the ledger may yet ask for pages or parts of the state after an epoch. The newest paid one may become the target.
func (a agenda) needs(epoch uint64) bool {
	return epoch == a.recorded || epoch == a.Target || epoch >= a.Paid
}

// reaches reports whether it knows the inputs of every confirmed epoch after one.
func (a agenda) reaches(epoch uint64) bool { return a.Confirmed <= epoch+uint64(len(a.annals)) }

// withAnnals adds those of some annals that lead back from its own.
func (a agenda) withAnnals(heard map[uint64]parts.Annal) agenda {
	for len(a.annals) > 0 {
		previous := a.annals[len(a.annals)-1].Previous()
		annal, ok := heard[previous.Epoch]
		if !ok || annal.ID() != previous {
			break
		}
		a.annals = append(a.annals, annal)
	}
	return a
}

// keepAnnals remembers the annals back to the base, and fetches any that the heads have passed over.
func (f *follower) keepAnnals() {
	a, oldest := f.agenda, f.evidence.oldestNeeded(f.base.epoch)
	for epoch := range f.beaten {
		oldest = min(oldest, epoch-1)
	}
	maps.DeleteFunc(f.annals, func(epoch uint64, _ parts.Annal) bool { return epoch < oldest || epoch > a.Confirmed })
	var lacking parts.ID
	if n := len(a.annals); n > 0 {
		f.annals[a.Confirmed] = a.annals[0]
		if !a.reaches(oldest) && len(f.annals) < mostUnrecorded {
			lacking = a.annals[n-1].Previous()
		}
	}
	if f.stopAnnals != nil && lacking != f.soughtAnnal {
		f.stopAnnals()
		f.stopAnnals = nil
	}
	if f.stopAnnals != nil || lacking.Epoch == 0 || !f.maySpawn() {
		return
	}
	f.soughtAnnal = lacking
	f.stopAnnals = f.spawn(func(ctx context.Context) func() error {
		data, err := f.downloads.Part(ctx, lacking)
		run, _ := parts.DecodeAnnals(lacking, data) // A part has been checked.
		return func() error {
			for _, annal := range run {
				f.annals[annal.Inbox.Epoch] = annal
			}
			f.stopAnnals = nil
			return err
		}
	})
}

// mostUnrecorded bounds the annals that a thief's heads can have it hold.
const mostUnrecorded = 1 << 18
