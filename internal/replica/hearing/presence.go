package hearing

import (
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/chain"
)

// On a continuous chain no agreement waits for a seat that the rolls have long listed as absent. So the leader may list only a seat
// whose moves it would have missed too. One path is enough for those, even to a replica whose rounds never end in time.
//
// Every report therefore names the seats that are connected to its replica, whatever its call and whether or not its round is done. The
// leader counts them all, and not just a majority's. Naming a seat wrongly costs only time, so every doubt is settled that way.

// Fingerprint stands for a seat in a report. Seats that share one are present together.
type Fingerprint uint64

func fingerprintOf(owner chain.Key) Fingerprint {
	return Fingerprint(binary.LittleEndian.Uint64(owner[:]))
}

// Presence is the seats that some replica has named since the last block.
type Presence map[Fingerprint]bool

// Has reports whether a seat must be left off the roll.
func (p Presence) Has(owner chain.Key) bool { return p[fingerprintOf(owner)] }

func (p Presence) add(seats []Fingerprint) {
	for _, s := range seats {
		p[s] = true
	}
}

// Continuous reports whether the chain may be continuous. It goes by the call, since an amendment can make it so.
func (h *Hearer) Continuous() bool { return h.call == nil || h.call.Continuous }

// noteConnected is called in each sweep. A link carries only a signer's newest report, so a seat is named for a while after its last line has ended.
func (h *Hearer) noteConnected(seats []*Seat) {
	for _, s := range seats {
		if len(s.lines) > 0 {
			s.namedUntil = h.now + h.Timing.Round
		}
	}
}

func (h *Hearer) connected(seats []*Seat) (named []Fingerprint) {
	if !h.Continuous() {
		return nil
	}
	for _, s := range seats {
		if h.now < s.namedUntil {
			named = append(named, fingerprintOf(s.Owner))
		}
	}
	return named
}

// cutPresence is for the block that is being cut.
// A replica's last report stands until its next, unless that takes longer than a leader may be silent.
func (h *Hearer) cutPresence() Presence {
	present := h.lead.present
	for _, s := range h.signers {
		if h.now-s.reportedAt < h.Timing.Patience {
			present.add(s.report.Present)
		}
	}
	h.lead.present = Presence{}
	return present
}
