package seatport

import (
	"context"
	"net"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// serveDatagrams serves UDP at the listener's address until ctx ends. The sockets for probes
// must be opened before the one for hails. Until they are, the link counts as jammed.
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
			p.Log.Warn("the seats' port is not free for UDP, so this replica answers no hail and makes no tick until it is", "error", err)
		}
		if !wait.For(ctx, p.timing.Redial) {
			return
		}
	}
	p.answerHails(ctx, at)
}

// noteCaller tells the probes where a seat has called from. A call from the replica's own address has not left the machine.
func (p *Port) noteCaller(s *socket) {
	caller, own := s.ends()
	if p.Probes != nil && caller != own {
		p.Probes.SeatReached(caller, own)
	}
}

// keepTime moves the round's clock on after a sweep, as far as the link allows. Three things can
// show that an honest answer may have been kept out: the probes, the interface's counter and the firewall's table.
func (l *loop) keepTime(gap time.Duration) {
	now, link := time.Now(), echo.Verdict{Pace: 1}
	if l.leading && l.Probes != nil {
		link = l.Probes.Verdict()
	}
	if link.NeedsEverySeat() {
		l.rounds.CallRoll()
	} else {
		l.rounds.SetPace(link.Pace)
	}
	l.rounds.Swept(gap, l.answerBytes)
	l.recheckTracking(now)
	if l.Counts.TableFull.Load() {
		l.rounds.Withhold()
	}
	if l.Received != nil && l.rounds.Jammed(&l.gauge, now, l.answerBytes, l.Received) {
		l.rounds.Jam()
		if l.Probes == nil || l.Probes.Blind() {
			l.rounds.Doubt()
		}
		l.Counts.Jams.Add(1)
	}
	if link.Pace < 1 {
		l.noteBadProbes(now, link, "no block is a tick")
	}
}

// noteBadProbes counts a jam five times a second, and warns of it once a minute.
func (l *loop) noteBadProbes(now time.Time, link echo.Verdict, message string) {
	if now.Sub(l.jamCounted) >= 200*time.Millisecond {
		l.jamCounted = now
		l.Counts.Jams.Add(1)
	}
	if link.Pace == 0 && now.Sub(l.jamLogged) >= time.Minute {
		l.jamLogged = now
		if link.NeedsEverySeat() {
			message += " unless every seat has had its turn"
		}
		l.Log.Warn(message, "why", link.Halt())
	}
}

func (l *loop) setLeading(leading bool) {
	l.leading = leading
	if l.Probes != nil {
		l.Probes.Lead(leading)
	}
}
