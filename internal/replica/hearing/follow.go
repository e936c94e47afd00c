package hearing

import (
	"cmp"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// A replica follows the highest call, by term and height, among the signers that have lately spoken as leaders and whose
// keys are not replaced. So it needs neither Raft nor a disk to know who leads, and a call from before a restore soon stops counting.

// signer is the newest word of one place. Its times are read from Hearer.now.
type signer struct {
	holder place.Certificate
	call   *Call         // It is nil if the holder has made none.
	ledAt  time.Duration // The holder last called, or reported as a leader, at this time.

	report     Report
	reportedAt time.Duration
}

// listing is a call, with all that is worked out once from its list.
type listing struct {
	CallID
	*worklist.Index
	rivals map[uint64]rivals // There is one for each game.
}

// signerOf forgets the word of the place's earlier holder.
func (h *Hearer) signerOf(holder place.Certificate) *signer {
	if holder.Place < 1 || int(holder.Place) > len(h.signers) {
		return new(signer)
	}
	s := &h.signers[holder.Place-1]
	if s.holder != holder {
		*s = signer{holder: holder}
	}
	return s
}

// TakeCall takes a signer's newest call, which was made some time ago.
func (h *Hearer) TakeCall(from place.Certificate, c *Call, age time.Duration) {
	if c.Term.Leader != from.Key {
		return
	}
	s := h.signerOf(from)
	s.call, s.ledAt = c, h.now-age
	h.choose()
}

// TakeReport takes a signer's newest report, which was made some time ago.
func (h *Hearer) TakeReport(from place.Certificate, r Report, age time.Duration) {
	s := h.signerOf(from)
	s.report, s.reportedAt = r, h.now-age
	h.noteRestore(r.Restore, age)
	if h.lead != nil {
		h.lead.present.add(r.Present)
	}
	if r.Leads {
		s.ledAt = s.reportedAt
		h.choose()
	}
}

// Expel forgets the word of every signer whose key has been replaced.
func (h *Hearer) Expel(replaced func(place.Certificate) bool) {
	for i, s := range h.signers {
		if s.holder.Place == 0 || !replaced(s.holder) {
			continue
		}
		h.signers[i] = signer{}
		if h.call != nil && h.call.Term.Leader == s.holder.Key {
			h.follow(nil)
		}
	}
}

// Led reports whether some leader has lately been heard. If none has, the replica's heads must say that it does not serve.
func (h *Hearer) Led() bool { return h.highest() != nil }

func (h *Hearer) highest() (best *Call) {
	for _, s := range h.signers {
		if s.call == nil || h.now-s.ledAt >= h.Timing.Patience {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(s.call.Term.Number, best.Term.Number), cmp.Compare(s.call.Height, best.Height)) > 0 {
			best = s.call
		}
	}
	return best
}

// choose keeps the last call while no leader is heard, since the same one may be heard again.
func (h *Hearer) choose() {
	if best := h.highest(); best != nil && best.CallID != h.followed() {
		h.follow(best)
	}
}

func (h *Hearer) followed() CallID {
	if h.call == nil {
		return CallID{}
	}
	return h.call.CallID
}

// follow begins a round on a call, or with nil gives up the last.
//
// Within a term a move that is still listed is still right, so it stays pooled, and adds its debt only once.
// A new term may follow a restore, after which a move can be false under the same name. So it starts with nothing.
func (h *Hearer) follow(c *Call) {
	if c == nil || c.Term != h.followed().Term {
		h.pool, h.clock.debt, h.clock.queued = pool{}, 0, 0
	}
	h.call = nil
	if c != nil {
		h.call = &listing{c.CallID, worklist.NewIndex(c.List), rivalsOf(c.List)}
		h.pool.relist(h.call.Index)
	}
	h.Peers.Keep(h.pool.flooded())
	h.relistEndorsements()
	h.clock.newCall()
	h.round.newCall()
	h.beginRound()
}
