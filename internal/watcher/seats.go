package watcher

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
)

// On a continuous chain, the seats that are awake can confirm anything at once. So it is safe only while an honest one is among them.

// silence is for how many ticks all the trusted seats had been absent, after some block. It is zero on an hourly chain.
type silence struct{ ticks, asOf uint64 }

// noTrustedSeat stands for the ticks when no trusted owner has a seat.
const noTrustedSeat = math.MaxUint32

// silenceOf trusts the seats of some owners, or every seat if it is given none.
func silenceOf(seats *api.SeatsResponse, trusted []string) silence {
	s := silence{noTrustedSeat, seats.Height}
	for _, seat := range seats.Seats {
		if len(trusted) == 0 || slices.Contains(trusted, seat.Key) {
			s.ticks = min(s.ticks, max(seat.SilentTicks, seat.SpentTokens)) // Where seats vote, one that is back may have no veto yet.
		}
	}
	return s
}

// after is the most that it can be after a block.
func (s silence) after(height uint64) uint64 {
	if s.asOf == 0 {
		return 0
	}
	return s.ticks + less(height, s.asOf)
}

var errSeatsSilent = errors.New("no seat that it trusts is known to be awake, so the others could soon confirm a lie at once")

// doubt is nil within the budgets, by which an honest seat is never silent for more than stall ticks.
func (s silence) doubt(k kestrel, stall uint64) error {
	if k.open.continuous && s.asOf == 0 || s.after(k.height) > stall {
		return errSeatsSilent
	}
	return nil
}

// lookAtSeats asks seldom, since the answer is long, and silence grows by at most a tick a block.
func (s *session) lookAtSeats(ctx context.Context) {
	if !s.executor.open.continuous || s.silence.asOf > 0 && s.executor.height < s.silence.asOf+s.stallTicks()/16 {
		return
	}
	if seats, err := s.ledger.Seats(ctx); err == nil {
		s.silence = silenceOf(seats, s.trusted)
	}
}
