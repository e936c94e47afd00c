// Package heads follows the summaries of the ledger that leaders sign, and decides from them what the seats are told.
//
// The leader signs a head after each block, and again between blocks, and the links flood it. So a replica
// knows who holds the seats, and which states and inboxes they need, whatever has become of its own ledger.
package heads

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/links"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
)

// headLife is how long a head shows that its signer still leads.
func headLife(blockTime time.Duration) time.Duration {
	return max(4*time.Second, 4*seatwire.TimingOf(blockTime).Head)
}

// Head is a leader's head, with the seats that it names. It is zero if none is known.
type Head struct {
	seatwire.Summary
	signed place.Statement
	seats  []seatwire.Seat
	at     time.Time // The leader signed it then.
	Live   bool      // That was within headLife.
}

// Tracker signs this replica's heads, and chooses among everyone's. It is safe for concurrent use.
type Tracker struct {
	Links     *links.Mesh
	BlockTime time.Duration

	mu sync.Mutex
	// newest has each signer's newest head whose seats are known. A new list of seats comes a moment before its head.
	newest map[place.Certificate]Head
	// ownSeats is the list that this replica last signed.
	ownSeats []byte
}

// Sign floods the view of a replica that leads, unless it has just flooded the same.
func (h *Tracker) Sign(v seatport.View) {
	seats, hash := seatwire.EncodeSeats(v.Seats)
	head := seatwire.Summary{Term: v.Term, Height: v.Height, Standing: v.Standing, Recorded: v.Recorded, Seats: hash, Settlement: v.Settlement}.Encode()
	h.mu.Lock()
	defer h.mu.Unlock()
	if !bytes.Equal(seats, h.ownSeats) {
		h.ownSeats = seats
		h.Links.Publish(links.Seats, seats)
	}
	h.Links.Publish(links.Head, head)
}

// Followed returns the head to go by, and a channel that is closed when there may be another. The head also ages without that.
func (h *Tracker) Followed() (Head, <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	statements, changed := h.Links.Heads()
	h.newest = readHeads(statements, h.newest)
	return highestHead(h.newest, time.Now().Add(-headLife(h.BlockTime))), changed
}

// readHeads returns each signer's newest head whose seats are among the statements, or else its last one before.
func readHeads(statements []links.Message, before map[place.Certificate]Head) map[place.Certificate]Head {
	newest := map[place.Certificate]Head{}
	for _, m := range statements {
		summary, err := seatwire.SummaryOf(m.Statement)
		if err != nil { // It is a list of seats.
			continue
		}
		last, known := before[m.Signer]
		seats, listed := last.seats, known && last.Seats == summary.Seats
		if i := slices.IndexFunc(statements, func(s links.Message) bool { return s.Kind == links.Seats && s.Signer == m.Signer }); i >= 0 && !listed {
			seats, listed = seatwire.DecodeSeats(statements[i].Body, summary.Seats)
		}
		if listed {
			newest[m.Signer] = Head{Summary: summary, signed: m.Statement, seats: seats, at: m.At}
		} else if known {
			newest[m.Signer] = last
		}
	}
	return newest
}

// highestHead goes by term and height, but any head that was signed since a time comes before those that were not.
// A restore may have undone an old one, or a thief may have made it up.
func highestHead(all map[place.Certificate]Head, liveSince time.Time) (best Head) {
	for _, h := range all {
		h.Live = h.at.After(liveSince)
		higher := cmp.Or(cmp.Compare(h.Term, best.Term), cmp.Compare(h.Height, best.Height), cmp.Compare(h.signed.Signer.Place, best.signed.Signer.Place)) > 0
		if h.Live && !best.Live || h.Live == best.Live && higher {
			best = h
		}
	}
	return best
}
