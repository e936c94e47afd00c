package seat

import (
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// stake decides whether the seat may be losing ticks in the open game. It goes only by what heads say. That links fall silent
// or end is no evidence, since all seats see that together when a machine stalls, and their calls would then prolong the stall.
//
// Whoever holds the paths to the leader has two choices. If he lets its heads through, they say that a tick
// has left the seat out. If he does not, a follower's heads tell of a block of which its leader has said nothing.
type stake struct {
	// shown says that there is evidence. It lasts for the game, and so outlasts a leader, since the paths that someone holds do.
	shown bool

	game    uint64    // This epoch was in dispute in the highest head. It is 0 if none was.
	height  uint64    // This is of the highest head.
	excused uint64    // The ticks up to this height came before the seat knew of the game, or had something to back in it.
	told    moment    // This is of the highest head from a leader.
	untold  time.Time // The highest head has been above that one since then. It is zero while it is not.
}

// heard takes a head from any replica, and what the seat backs now.
func (s *stake) heard(h seatwire.Head, backing seatwire.Backing, now time.Time) {
	if !h.Serving {
		return
	}
	if h.Height >= s.height {
		s.follow(h, backing)
	}
	hidden := s.hidden(h, now)
	if s.game != 0 && (h.Missed || h.LeftOut > s.excused || hidden && s.height > s.excused) {
		s.shown = true
	}
}

func (s *stake) follow(h seatwire.Head, backing seatwire.Backing) {
	var game uint64
	if h.Standing.Stage == chain.Disputing {
		game = h.Standing.Closed.Epoch
	}
	if game != s.game {
		s.game, s.shown, s.excused = game, false, h.Height
	}
	s.height = h.Height
	if !backing.About(h.Standing) {
		s.excused = h.Height + 1 // A backing may come too late for the round that has begun.
	}
}

// hidden reports whether a head shows that the seat has been kept from hearing a block's leader: for half a block's time, or until another led.
func (s *stake) hidden(h seatwire.Head, now time.Time) (hidden bool) {
	if h.Replica == h.Leader && h.Height >= s.told.height {
		hidden = s.told.term != 0 && h.Term > s.told.term && h.Height > s.told.height
		s.told = moment{h.Term, h.Height}
	}
	switch {
	case s.told.height >= s.height:
		s.untold = time.Time{}
	case s.untold.IsZero():
		s.untold = now
	case now.Sub(s.untold) >= seatwire.TimingOf(h.BlockTime).Redial:
		hidden = true
	}
	return hidden
}
