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
	// epoch headers go back from the newest confirmed epoch, with no gap. The head has the first, and the others are parts.
	epochHeaders []parts.EpochHeader
}

func agendaOf(h seatwire.Head) agenda {
	a := agenda{Settlement: h.Settlement, recorded: h.Standing.RecordedEpoch(), state: h.Standing.State, open: h.Standing.Open}
	if a.Confirmed > 0 && a.Latest.Inbox.Epoch == a.Confirmed {
		a.epochHeaders = []parts.EpochHeader{{Start: a.Latest.Start, Inbox: a.Latest.Inbox, Before: a.Before}}
	}
	return a
}

func (a agenda) epochHeader(epoch uint64) (_ parts.EpochHeader, known bool) {
	if epoch > a.Confirmed || a.Confirmed-epoch >= uint64(len(a.epochHeaders)) {
		return parts.EpochHeader{}, false
	}
	return a.epochHeaders[a.Confirmed-epoch], true
}

// end returns the root of the state after a confirmed epoch.
func (a agenda) end(epoch uint64) (root chain.StateRoot, known bool) {
	switch epoch {
	case a.recorded:
		return a.state, true
	case a.Confirmed:
		return a.Latest.End, true
	}
	next, known := a.epochHeader(epoch + 1)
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
	epochHeader, known := a.epochHeader(epoch)
	return inputs{epochHeader.Start, epochHeader.Inbox, a.Latest.Terms}, known
}

func (a agenda) pending(epoch uint64) bool {
	return epoch > a.Confirmed && epoch-a.Confirmed <= uint64(len(a.Pending))
}

// needs reports whether the ledger may yet ask for pages or parts of the state after an epoch. The newest paid one may become the target.
func (a agenda) needs(epoch uint64) bool {
	return epoch == a.recorded || epoch == a.Target || epoch >= a.Paid
}

// reaches reports whether it knows the inputs of every confirmed epoch after one.
func (a agenda) reaches(epoch uint64) bool { return a.Confirmed <= epoch+uint64(len(a.epochHeaders)) }

// withEpochHeaders adds those of some epoch headers that lead back from its own.
func (a agenda) withEpochHeaders(heard map[uint64]parts.EpochHeader) agenda {
	for len(a.epochHeaders) > 0 {
		previous := a.epochHeaders[len(a.epochHeaders)-1].Previous()
		epochHeader, ok := heard[previous.Epoch]
		if !ok || epochHeader.ID() != previous {
			break
		}
		a.epochHeaders = append(a.epochHeaders, epochHeader)
	}
	return a
}

// expectEpochHeader notes the epoch header that the oldest pending epoch will have, which the next head's hash must bear out.
// A block often confirms that epoch and its own, and its head has only the second's. No replay goes on until the gap is filled.
func (f *follower) expectEpochHeader() {
	if a := f.agenda; len(a.Pending) > 0 && len(a.epochHeaders) > 0 {
		f.epochHeaders[a.Confirmed+1] = parts.EpochHeader{Start: a.Latest.End, Inbox: a.Pending[0].Inbox, Before: a.epochHeaders[0].ID().Hash}
	}
}

// keepEpochHeaders remembers the epoch headers back to the base, and fetches any that the heads have passed over.
func (f *follower) keepEpochHeaders() {
	a, oldest := f.agenda, f.evidence.oldestNeeded(f.base.epoch)
	for epoch := range f.beaten {
		oldest = min(oldest, epoch-1)
	}
	maps.DeleteFunc(f.epochHeaders, func(epoch uint64, _ parts.EpochHeader) bool { return epoch < oldest || epoch > a.Confirmed })
	var lacking parts.ID
	if n := len(a.epochHeaders); n > 0 {
		f.epochHeaders[a.Confirmed] = a.epochHeaders[0]
		if !a.reaches(oldest) && len(f.epochHeaders) < mostUnrecorded {
			lacking = a.epochHeaders[n-1].Previous()
		}
	}
	if f.stopEpochHeaders != nil && lacking != f.soughtEpochHeader {
		f.stopEpochHeaders()
		f.stopEpochHeaders = nil
	}
	if f.stopEpochHeaders != nil || lacking.Epoch == 0 || !f.maySpawn() {
		return
	}
	f.soughtEpochHeader = lacking
	f.stopEpochHeaders = f.spawn(func(ctx context.Context) func() error {
		data, err := f.downloads.Part(ctx, lacking)
		run, _ := parts.DecodeEpochHeaders(lacking, data) // A part has been checked.
		return func() error {
			for _, epochHeader := range run {
				f.epochHeaders[epochHeader.Inbox.Epoch] = epochHeader
			}
			f.stopEpochHeaders = nil
			return err
		}
	})
}

// mostUnrecorded bounds the epoch headers that a thief's heads can have it hold.
const mostUnrecorded = 1 << 18
