package seatport

import (
	"context"
	"net"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// serveDatagrams serves UDP at the listener's address until ctx ends. The sockets for probes
// must be opened before the one for token requests. Until they are, the link counts as jammed.
func (p *Port) serveDatagrams(ctx context.Context, at net.Addr) {
	for warned := false; p.Probes != nil; warned = true {
		serve, err := p.Probes.Open(at.(*net.TCPAddr).AddrPort())
		if err == nil {
			served := make(chan struct{})
			defer func() { <-served }()
			go func() {
				defer close(served)
				serve(ctx)
			}()
			break
		}
		if !warned {
			p.Log.Warn("the seats' port is not free for UDP, so this replica answers no token request and makes no tick until it is", "error", err)
		}
		if !wait.For(ctx, p.timing.Redial) {
			return
		}
	}
	p.answerTokenRequests(ctx, at)
}

// noteCaller tells the probes where a seat has called from. A call from the replica's own address has not left the machine.
func (p *Port) noteCaller(s *socket) {
	caller, own := s.ends()
	if p.Probes != nil && caller != own {
		p.Probes.SeatReached(caller, own)
	}
}

// noteBadProbes counts a jam five times a second, and warns of it once a minute.
func (l *loop) noteBadProbes(now time.Time, link echo.Verdict) {
	if now.Sub(l.jamCounted) >= 200*time.Millisecond {
		l.jamCounted = now
		l.Counts.Jams.Add(1)
	}
	if link.Pace == 0 && now.Sub(l.jamLogged) >= time.Minute {
		l.jamLogged = now
		message := "this replica's rounds count for no tick"
		if link.NeedsEverySeat() {
			message += " unless every seat has had its turn"
		}
		l.Log.Warn(message, "why", link.Halt())
	}
}
