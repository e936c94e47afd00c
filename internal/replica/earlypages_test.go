package replica

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Passing costs a seat nothing. The honest seat is cut off for a moment too, so that some epochs are paid late.
func TestSeatsThatVoteButProveNoPageDelayNobody(t *testing.T) { // bug 3202
	simulate(t, func(t *testing.T) {
		s := newVotingStream(t)
		s.seats = append(s.seats, s.seatOf(0, "seat", s.trueMove))
		for i := 1; i < streamSeats; i++ {
			s.seats = append(s.seats, s.seatOf(i, "liars", func(chain.Name) chain.Move { return nil }))
		}
		time.Sleep(3 * time.Second)
		s.run(5)
		s.link("seat", severed, s.members...)
		s.run(3)
		s.link("seat", soundPath, s.members...)
		s.run(10)
		s.waits = nil
		s.run(20)
		s.requirePaid(19, 1)
	})
}
