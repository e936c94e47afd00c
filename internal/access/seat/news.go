package seat

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// News is what the replicas have said. A time is zero until its head has been heard.
type News struct {
	// Newest is the highest head from any replica that serves. Whatever it says is committed, and its epoch falls only with a retraction.
	Newest   seatwire.Head
	NewestAt time.Time
	// NamedBy lists those whose heads have named the same recorded state, confirmed end and oldest pending epoch as Newest. It is never changed in place.
	NamedBy []place.Certificate
	// PassedBy lists the places of the replicas that have sent such heads, whoever signed them. It is never changed in place either.
	PassedBy []uint8
	// Leader is the head that shows whether the seat is being asked. It may be from any replica.
	Leader   seatwire.Head
	LeaderAt time.Time
	// Backed is the highest head that showed the seat's backing. No other can tell the seat's claim from its rivals.
	Backed   seatwire.Head
	BackedAt time.Time
	// Timeliness is from the highest head that told how the seat's votes stand, and TimelyAt is that head's height.
	Timeliness seatwire.Timeliness
	TimelyAt   uint64
	// Losing counts the ticks in a row that the seat's claim has lost while its backing was shown.
	Losing uint32
	// Trouble is why the last call to any replica failed. It is nil if that call succeeded.
	Trouble error
	// Refusal is seatwire.Unseated if that is how the last call to some replica ended, or else seatwire.Unproved if that is, or else nil.
	Refusal error
	// Epoch results have come since the Newest head, from replicas that turn the seat away. There is at most one from each place for each epoch, and none is changed in place.
	EpochResults []EpochResult
	// Retractions counts the times that a replica which had sent heads turned out to have been replaced,
	// or the ledger to have been restored from a backup. The news then goes back to what is still believed.
	Retractions int
	// Believed lists those who have sent heads that serve, and whom the Roster does not refuse. Neither is ever changed in place.
	// A replica that does not serve vouches for nothing, since it may have yet to hear of a new key.
	Believed []place.Certificate
	Roster   place.Roster
	// Keys is the roster as it stood at the last inquiry. A seat that is turned away gets no heads, so this may be newer than Roster.
	Keys place.Roster
}

// withHeadOf returns the news after a head, and notes whose word that is.
func (n News) withHeadOf(holder place.Certificate, h seatwire.Head, now time.Time) News {
	namesTheSame := func(a, b seatwire.Head) bool {
		s, t := a.Settlement, b.Settlement
		return a.Standing.State == b.Standing.State && a.Standing.Closed == b.Standing.Closed && s.Latest == t.Latest && s.Oldest() == t.Oldest()
	}
	next, sender, holder := n.with(h, now), holder.Place, authorOf(h, holder)
	if !namesTheSame(n.Newest, next.Newest) {
		next.NamedBy, next.PassedBy = nil, nil
	}
	if h.Serving && namesTheSame(h, next.Newest) && !slices.Contains(next.PassedBy, sender) {
		next.PassedBy = append(slices.Clip(next.PassedBy), sender)
	}
	if h.Serving && namesTheSame(h, next.Newest) && !slices.Contains(next.NamedBy, holder) {
		next.NamedBy = append(slices.Clip(next.NamedBy), holder)
	}
	return next
}

// with returns the news after a head.
func (n News) with(h seatwire.Head, now time.Time) News {
	if h.Serving && h.Height >= n.Newest.Height && h.Standing.Open.Epoch >= n.Newest.Standing.Open.Epoch {
		n.Newest, n.NewestAt, n.EpochResults = h, now, nil
	}
	if h.Serving && h.Timeliness != (seatwire.Timeliness{}) && h.Height >= n.TimelyAt {
		n.Timeliness, n.TimelyAt = h.Timeliness, h.Height
	}
	if h.Serving && n.showsAsking(h, now) {
		n.Leader, n.LeaderAt = h, now
	}
	if last := n.Backed; h.Serving && h.Backed && h.Height >= last.Height {
		switch {
		case h.Standing.Closed != last.Standing.Closed, h.Settlement.Confirmed != last.Settlement.Confirmed, h.Ticks > last.Ticks && h.Rival <= last.Rival:
			n.Losing = 0
		case h.Ticks > last.Ticks:
			n.Losing += h.Rival - last.Rival
		}
		n.Backed, n.BackedAt = h, now
	}
	return n
}
