package seatport

import (
	"errors"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// relayBytes is the most that a relay holds for a side that does not take it.
const relayBytes = 256 << 10

// relay is a playing connection that a follower passes on to the leader, for a seat that cannot get
// there directly. It goes ahead of all downloads, because an equal share of the link is too
// little to carry a lane. That is safe because only what the leader has asked for is passed on.
type relay struct {
	near, far *socket // These lead to the seat, and to the leader.
	leader    uint8
	// The seat has had passed bytes passed on, and the leader's last frame allows limit. Both are modulo 2^32.
	passed, limit uint32
}

func (s *seat) setRelay(a arrival) {
	s.dropRelay()
	a.near.limitSending(playingSendBuffer)
	a.far.limitSending(relaySendBuffer)
	s.relay = &relay{near: a.near, far: a.far, leader: a.leader}
}

func (s *seat) dropRelay() {
	if s.relay != nil {
		s.relay.near.reset()
		s.relay.far.reset()
		s.relay = nil
	}
}

func (l *loop) serveRelays() {
	for _, s := range l.seats {
		if s.relay == nil {
			continue
		}
		// While no leader is known, the old one may well be the next.
		deposed := l.view.Leader != 0 && l.view.Leader != s.relay.leader
		if err := errors.Join(l.passBack(s.relay), l.passOn(s.relay)); err != nil || deposed {
			s.dropRelay()
		}
	}
}

// passBack passes the leader's frames to the seat.
func (l *loop) passBack(r *relay) error {
	err := l.readFrames(r.far, relayBytes, func(frame []byte) error {
		r.limit = seatwire.Limit(frame)
		return l.send(r.near, frame)
	})
	if err == nil && len(r.near.unsent) > 0 {
		return errDeaf
	}
	return err
}

// passOn passes the seat's bytes to the leader, as far as the limit allows and the leader takes them.
func (l *loop) passOn(r *relay) error {
	if err := r.far.write(nil); err != nil {
		return err
	}
	room := max(int(int32(r.limit-r.passed)), 0)
	r.near.limitReceiving(room)
	for room = min(room, sweepBytes); room > 0 && r.near.readable && len(r.far.unsent) == 0; {
		n, err := r.near.read(l.scratch[:min(room, relayBytes)])
		if err != nil {
			return err
		}
		room -= n
		r.passed += uint32(n)
		l.Counts.BytesIn.Add(uint64(n))
		if err := l.send(r.far, l.scratch[:n]); err != nil {
			return err
		}
	}
	return nil
}
