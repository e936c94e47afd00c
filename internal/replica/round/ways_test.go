package round

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// admit connects a line as the port does.
func admit(s *Seat, from seatwire.Origin) *Line {
	line, replaced := s.Connect(from)
	if replaced != nil {
		replaced.Disconnect()
	}
	return line
}

func TestCallsPushOutNoLineOfAnotherWayOrOfATwin(t *testing.T) {
	for sound := range uint8(5) {
		s := new(Seat)
		callEverywhere := func() {
			for call := range 5 * seatwire.MaxPlaying {
				from := seatwire.Origin{Via: uint8(call % 5)}
				if from.Via == sound {
					from.Process = 1
				}
				s.turn.line = admit(s, from)
			}
		}
		callEverywhere()
		line := admit(s, seatwire.Origin{Via: sound})
		callEverywhere()
		if !slices.Contains(s.lines, line) || len(s.lines) != seatwire.MaxPlaying+4*seatwire.MaxRelayed {
			t.Errorf("the line of way %d is gone, or %d lines are left", sound, len(s.lines))
		}
	}
}
