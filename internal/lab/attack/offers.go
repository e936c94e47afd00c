package attack

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// offered is the last offer that the attacker has executed. All its seats share that work.
type offered struct {
	sync.Mutex
	seatwire.Offer // It has no pages.
	inputs         chain.Hash
	end            *machine.State // It is nil if the offer could not be executed.
}

// Attacks reports whether some group is to lie about an epoch.
func (a *Attacker) Attacks(epoch uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.squadsOf(epoch)) > 0
}

// closing is when an epoch closed, since the attack began. A stand-in's conduct goes by the
// time of the offer, if there was one, so that it treats both alike. Its lag runs from the commit.
type closing struct{ offered, committed time.Duration }

// signedBy reports whether by now a seat signs the epoch's truth.
func (c closing) signedBy(seat standIn, now time.Duration, lastCall bool) bool {
	return seat.signs(c.offered, now-(c.committed-c.offered), lastCall)
}

// noteOffer returns when an epoch was first offered.
func (a *Attacker) noteOffer(epoch uint64) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if epoch > a.lastOffered {
		a.lastOffered, a.offeredAt = epoch, a.clock.Elapsed()
	}
	return a.offeredAt
}

// closingOf is that of an epoch whose close has just been seen. The lock is held.
func (a *Attacker) closingOf(epoch uint64) closing {
	now := a.clock.Elapsed()
	if epoch == a.lastOffered {
		return closing{a.offeredAt, now}
	}
	return closing{now, now}
}

// preview has a seat treat an offer as it would the committed epoch. So a liar passes one that is to be attacked, and never proves a page.
func (a *Attacker) preview(ctx context.Context, w way, o seatwire.Offer) (vote chain.Vote, pages []chain.PayPage) {
	seat, conduct := standIn{}, Agree
	if w.signer >= firstStandIn {
		seat = a.standIns[w.signer-firstStandIn]
		conduct = seat.conduct(a.noteOffer(o.Epoch))
	} else if w.illegal || a.Attacks(o.Epoch) {
		return vote, nil
	}
	inTime := conduct == Late && seat.Lag < a.constants.BlockTime && wait.For(ctx, time.Duration(seat.Lag))
	if conduct != Agree && conduct != WrongEnd && !inTime {
		return vote, nil
	}
	inputs, end := a.executeOffer(ctx, o)
	if end == nil {
		return vote, nil
	}
	vote = chain.Vote{First: o.Epoch, Start: o.Start, Epochs: []chain.VotedEpoch{{Inputs: inputs, End: end.Root()}}}
	if conduct == WrongEnd {
		vote.Epochs[0].End = miscomputed(end.Root())
	} else if w.signer >= firstStandIn {
		for _, number := range o.Pages {
			page, path := end.Page(number)
			pages = append(pages, chain.PayPage{Epoch: o.Epoch, Number: number, Page: &page, Path: path})
		}
	}
	return vote, pages
}

func (a *Attacker) executeOffer(ctx context.Context, o seatwire.Offer) (inputs chain.Hash, end *machine.State) {
	last := &a.offered
	last.Lock()
	defer last.Unlock()
	if o.Pages = nil; reflect.DeepEqual(o, last.Offer) {
		return last.inputs, last.end
	}
	start := last.end
	if start == nil || start.Root() != o.Start {
		start = a.endOf(o.Epoch - 1)
	}
	last.Offer, last.end = o, nil
	data, unreadable := partclient.UnpackColumns(nil, o.Packed, int(o.Messages))
	t, err := a.executor.terms.Of(ctx, o.Terms, o.Epoch)
	if start == nil || start.Root() != o.Start || unreadable != nil || err != nil {
		return inputs, nil
	}
	var inbox []chain.Hash
	for message := range slices.Chunk(data, abi.MessageSize) {
		inbox = append(inbox, chain.Hash(message))
	}
	last.inputs = chain.InputsDigest(t.Enactment.Name(a.chain), merkle.Root(inbox, trace.InboxHeight))
	epoch := machine.Epoch{Start: start, Program: t.Program, Image: t.Install, Inbox: inbox, Bits: t.Constants.TraceBits}
	last.end, _, _ = epoch.Execute(context.WithoutCancel(ctx)) // It fails only for a guest that cannot be decoded, and then has no end.
	return last.inputs, last.end
}

// endOf returns the true end of an epoch that is pending or was decided last, or else nil.
func (a *Attacker) endOf(epoch uint64) *machine.State {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p := a.pendingAt(epoch); p != nil && p.campaign != nil {
		return p.campaign.truth.end
	}
	return nil
}
