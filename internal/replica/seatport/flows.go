package seatport

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A firewall that tracks connections drops every new one once its table is full, before any admission token is read,
// and a stranger can fill that table. Old connections go on, so blocks are made while a seat that has restarted is kept out.
// The firewall in deploy/ does not track this port. Behind one that does, the replica says so, and makes no tick while the table is full.

var errTracked = errors.New("this machine's firewall tracks connections to the seats' port, so a stranger can fill its table and keep validators out; " +
	"load deploy/firewall-replica.nft, and restart the replica")

// noteTracking looks at a connection that a seat has made. What it finds is never forgotten, so that no other seat can take it back.
func (p *Port) noteTracking(s *socket) {
	if s.tracked() {
		p.Defences.Report(p.Log, defence.Untracked, errTracked)
	}
}

// recheckTracking looks again at the seats' connections, once a second. A firewall can be
// loaded at any time, and if its table is then filled, no new call is admitted that would show it.
func (l *loop) recheckTracking(now time.Time) {
	if now.Sub(l.trackingChecked) < time.Second || l.Defences.Off(defence.Untracked) {
		return
	}
	l.trackingChecked = now
	witnessed := false
	for _, s := range l.seats {
		for _, p := range s.players {
			witnessed = true
			l.noteTracking(p.socket)
		}
	}
	l.witnessed.Store(witnessed)
}

// shutsOut reports whether a table of flows may be keeping seats out. A replica that no seat has
// reached, as after a restart, cannot tell whether its port is tracked, and assumes that it is.
func shutsOut(full, tracked, witnessed bool) bool { return full && (tracked || !witnessed) }

// wouldShutOut reports whether a full table may keep seats out of this port. A firewall that does not take up
// connections which are older than it is leaves them untracked whatever its rules, so they then show nothing.
func (p *Port) wouldShutOut(full bool) bool {
	return shutsOut(full, p.Defences.Off(defence.Untracked), p.witnessed.Load() && takesUpOldFlows())
}

// watchFlows keeps Counts.TableFull true until ctx ends.
func (p *Port) watchFlows(ctx context.Context) {
	wasFull := false
	for wait.For(ctx, 200*time.Millisecond) {
		full := p.wouldShutOut(nearlyFull(flows()))
		if full && !wasFull {
			p.Log.Warn("the firewall's table of flows is full, so no seat can connect, and this replica makes no tick")
		}
		if full != wasFull {
			p.Counts.TableFull.Store(full)
		}
		wasFull = full
	}
}

// nearlyFull allows for the places that fall free, which the stranger takes again at once.
func nearlyFull(count, most int) bool { return most > 0 && count >= most-most/64 }
