package seatport

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/links"
)

// offerSweeps is how many times as often the loop sweeps while the leader waits for the votes on an offer.
const offerSweeps = 4

// Offer comes between Cut and the commit. It returns every awaited seat's vote, or nil once there is no more use in waiting for those.
func (t Leadership) Offer(ctx context.Context, o hearing.Offer) *hearing.Acceptance {
	ctx, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	accepted := make(chan *hearing.Acceptance, 1)
	t.port.order(func(l *loop) { l.makeOffer(o, accepted) })
	defer t.port.order(func(l *loop) { l.awaiting = nil })
	select {
	case a := <-accepted:
		return a
	case <-ctx.Done():
		return nil
	}
}

func (l *loop) makeOffer(o hearing.Offer, accepted chan<- *hearing.Acceptance) {
	relay, wait := l.hearer.MakeOffer(o, l.heardSeats())
	if len(relay.Owners) > 0 {
		l.Links.Publish(links.Offer, relay.Encode())
	}
	if l.sweep(time.Now()); wait {
		l.awaiting = accepted
	} else {
		accepted <- nil
	}
}

// noteAcceptance follows the replies of a sweep.
func (l *loop) noteAcceptance() {
	if a := l.hearer.Accepted(); a != nil && l.awaiting != nil {
		l.awaiting <- a
		l.awaiting = nil
	}
}

// pause is the time from the start of one sweep to that of the next.
func (l *loop) pause() time.Duration {
	if l.awaiting != nil {
		return l.timing.Sweep / offerSweeps
	}
	return l.timing.Sweep
}
