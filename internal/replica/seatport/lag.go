package seatport

import "time"

// timedTunnel is what a connection that is given to ServeTunnel has besides, if its tunnel can be timed.
// None of its methods waits, and they may be called after the connection has been closed.
type timedTunnel interface {
	// Mark sends a marker through the tunnel, and returns how many earlier ones are away. The follower sends it back behind all that it has for the leader.
	Mark() (away int)
	// EchoAge is how long ago the leader sent the last account that the follower has echoed.
	EchoAge() time.Duration
	// TooSlow has the tunnel count as failed.
	TooSlow()
}

// timeTunnel follows the questions of a sweep. See round/lag.go for what is made of the times.
func (l *loop) timeTunnel(p *playing) error {
	if p.tunnel == nil || !l.rounds.Timed(p.line) {
		return nil
	}
	if l.rounds.Marked(p.line, p.tunnel.Mark(), l.answerBytes+l.helpBytes) || l.rounds.Unheard(p.line, p.tunnel.EchoAge()) {
		p.tunnel.TooSlow()
	}
	return nil
}
