package seatport

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A firewall that tracks connections drops every new one once its table is full, before any badge is read,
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

// watchFlows keeps Counts.TableFull true until ctx ends.
func (p *Port) watchFlows(ctx context.Context) {
	for wait.For(ctx, 200*time.Millisecond) {
		if !p.Defences.Off(defence.Untracked) {
			continue
		}
		full := nearlyFull(flows())
		if full && !p.Counts.TableFull.Load() {
			p.Log.Warn("the firewall's table of flows is full, so no seat can connect, and this replica makes no tick")
		}
		p.Counts.TableFull.Store(full)
	}
}

// nearlyFull allows for the places that fall free, which the stranger takes again at once.
func nearlyFull(count, most int) bool { return most > 0 && count >= most-most/64 }
