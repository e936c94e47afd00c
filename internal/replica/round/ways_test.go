package round

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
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

// Someone holds the paths of one of two validators that share a key. He has it call and back again before each round,
// and then swallows its answers, or ends its connection.
func TestAValidatorWhoseTurnFailedDoesNotTakeTheNextFromItsTwin(t *testing.T) {
	for _, ends := range []bool{false, true} {
		b := newTable(t, chain.KindSplit, 1)
		sound, lost := b.newSeat(), 0
		for range 10 {
			held := admit(sound.seat, seatwire.Origin{Process: 1})
			_ = held.Back(backing()) // A new line may.
			b.BeginTurns(b.seats)
			if ends {
				held.Disconnect()
			} else {
				b.Ask(held)
			}
			if len(b.Ask(sound).Questions) == 0 {
				lost++
			} else {
				_ = b.Answer(sound, good) // It was asked for.
			}
			b.Serve(b)
			b.Applied(b.standing)
		}
		if lost > 1 {
			t.Errorf("the sound one is left out of %d rounds of 10", lost)
		}
	}
}

// A pass is the validator's own word, and it would say the same through a follower, which is slower.
func TestAPassMovesTheTurnToARelayOnlyIfTheLineWasLateToo(t *testing.T) {
	for _, inTime := range []bool{true, false} {
		b := newTable(t, chain.KindSplit, 2)
		b.seats = []*Seat{new(Seat)}
		relayed := admit(b.seats[0], seatwire.Origin{Via: 2})
		_ = relayed.Back(backing()) // A new line may.
		direct := b.connect(b.seats[0])
		b.asks(direct, 2)
		b.answer(direct, nil, nil)
		if !inTime {
			b.Missed(direct)
		}
		b.answer(direct, good, nil)
		b.Missed(direct)
		b.nextRound()
		if inTime {
			b.asks(direct, 2)
		} else {
			b.asks(relayed, 2)
		}
	}
}
