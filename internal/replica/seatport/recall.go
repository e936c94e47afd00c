package seatport

import (
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
)

// recalls reports whether the leader's head allows that. Validators of earlier editions do not call again in time.
func (l *loop) recalls() bool { return l.view.Settlement.Recalls }

// watchRecall hangs up on the seats after a burst, and tells the sweep whether they may have yet to call. echo.Recall has the rule.
// It comes before the probes' verdict is read, since it forgives bursts.
func (l *loop) watchRecall(now time.Time, s *hearing.Sweep) {
	l.recall.Stalled(now, max(s.Gap-2*l.timing.Sweep, 0))
	if l.recalls() && l.Probes != nil {
		advice := l.recall.Look(l.Probes, now)
		if s.Silent = advice.Stand; advice.HangUp {
			l.hangUpOnPlayers()
		}
	}
	waits := l.recall.Waits(now)
	s.JustOpened, s.Recalled, s.WaitEnded = waits, waits && l.recall.AfterBurst(), l.waited && !waits
	l.waited = waits
}

// watchCalls keeps a wait from ending while something that loses no probe may be keeping the seats' calls out.
func (l *loop) watchCalls(now time.Time, s hearing.Sweep) {
	if crowded := l.crowded.Swap(false); crowded || s.Jammed {
		l.recall.Hindered(now)
	}
	if s.Shut {
		l.recall.Shut(now)
	}
}

// hangUpOnPlayers leaves the downloads, for which no clock runs. A seat whose reset is lost calls again for the silence.
func (l *loop) hangUpOnPlayers() {
	l.Counts.Jams.Add(1)
	l.Log.Info("the link lost all packets for a moment, so the seats are to call again", "connections", l.Counts.Playing.Load())
	l.Host.ExpectCalls()
	l.eachPlayer(func(p *playerConn) error {
		p.seat.heard.Excuse()
		return errGone
	})
}
