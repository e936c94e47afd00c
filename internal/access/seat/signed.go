package seat

import (
	"bytes"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A replica may have no current ledger of its own, and passes on the leader's signed head. It may also have an old
// roster. So the seat takes what the leader signed, and only while its own roster does not refuse that leader.

// check puts what was signed in place of a head's own account of the ledger. A forgery is an error, since replicas pass on only what they have checked.
func (c *Client) check(h seatwire.Head) (seatwire.Head, error) {
	if !h.Serving {
		h.Signed, h.Settlement = place.Statement{}, seatwire.SettlementOf(h.Standing)
		return h, nil
	}
	s, err := seatwire.SummaryOf(h.Signed)
	if err != nil {
		return h, err
	}
	// Every replica passes on the same head, so most need no second check.
	if last := c.checked.Load(); last == nil || !sameStatement(*last, h.Signed) {
		if !h.Signed.Genuine(c.config.Chain, c.config.Authority) {
			return h, fmt.Errorf("the replica passes on a head that %s did not sign", h.Signed.Signer)
		}
		c.caller.Learn(place.Roster{h.Signed.Signer})
		c.checked.Store(new(h.Signed))
	}
	h.Leader, h.Term, h.Height, h.Standing, h.Settlement = h.Signed.Signer.Place, s.Term, s.Height, s.Standing, s.Settlement
	return h, nil
}

func sameStatement(a, b place.Statement) bool {
	return a.Signer == b.Signer && a.Serial == b.Serial && a.Signature == b.Signature && bytes.Equal(a.Body, b.Body)
}

// unlessReplaced returns a head that has been checked, or one that does not serve if a roster refuses its signer.
func unlessReplaced(h seatwire.Head, roster place.Roster) seatwire.Head {
	if !roster.Refuses(h.Signed.Signer) {
		return h
	}
	return seatwire.Head{Replica: h.Replica, BlockTime: h.BlockTime, Roster: h.Roster}
}

// authorOf is whose word a head's account of the ledger is.
func authorOf(h seatwire.Head, sender place.Certificate) place.Certificate {
	if h.Serving {
		return h.Signed.Signer
	}
	return sender
}

// showsAsking reports whether a head is now the best sign of whether the seat is being asked. Any replica
// can show that, and one that has the seat's backing is enough.
func (n News) showsAsking(h seatwire.Head, now time.Time) bool {
	last := n.Leader
	stale := now.Sub(n.LeaderAt) >= seatwire.TimingOf(h.BlockTime).Redial
	return stale || h.Replica == last.Replica || h.Height >= last.Height && (h.Backed || !last.Backed)
}
