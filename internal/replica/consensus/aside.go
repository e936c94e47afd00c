package consensus

// Accounts pass between a leader and the followers that have heard it. But a tunnel may join two other replicas: it is the first leg of a detour,
// or it leads to a leader that is known only by hearsay. If nobody judged it, it could lose every move and never fail, and the route would keep to it.
//
// So two such replicas send each other asides while they have a tunnel. An aside is an account of no term, which holds only
// the tunnels and an echo. It says nothing of who leads or vouches, and a failure that it shows only moves a route on.

// aside is what a replica knows of its asides with one peer. Their stamps count the ticks since their sender started.
type aside struct {
	stamp uint64 // This is the last that the peer has sent,
	echo  uint64 // and this is the last of this replica's that it has had.
	owed  bool   // The peer has told of a tunnel, and needs an echo.
}

// takeAside is called with the lock held.
func (m *Member) takeAside(from ID, a account) {
	s := m.asides[from]
	s.stamp, s.owed = a.Stamp, s.owed || len(a.tunnels) > 0
	if a.Echo <= m.core.now { // Otherwise it is from before this replica restarted.
		s.echo = a.Echo
	}
	m.asides[from] = s
}

// sendAside tells a peer of the tunnels that no account covers, if there are any, or it needs an echo. It is called with the lock held.
func (m *Member) sendAside(to ID, tunnels []tunnelAccount) {
	s := m.asides[to]
	if s.owed || len(tunnels) > 0 {
		m.core.send(to, account{accountHeader{Stamp: m.core.now, Echo: s.stamp}, tunnels})
		s.owed = false
		m.asides[to] = s
	}
}

// unechoed reports whether the asides of a tunnel's peer are too old to judge it by. It is called with the lock held.
func (m *Member) unechoed(t *tunnel) bool {
	return m.core.now > max(m.asides[t.peer].echo, t.opened)+staleTicks
}
