package consensus

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// heldWriter writes nothing while its lock is held.
type heldWriter struct {
	io.Writer
	hold *sync.RWMutex
}

func (w heldWriter) Write(b []byte) (int, error) {
	w.hold.RLock()
	w.hold.RUnlock() //nolint:staticcheck // It only waits for the lock to be free.
	return w.Writer.Write(b)
}

// markerPassesAMove opens a tunnel from replica 1 to replica 3, by way of some replica, and holds back a move as it leaves replica 1.
// It reports whether a marker that replica 3 then sends is back within some time. Raft never ticks, so nothing else times the tunnel.
func markerPassesAMove(t *testing.T, via ID, patience time.Duration) bool {
	const leader = 3
	var hold sync.RWMutex
	c := newCluster(t, 3, 24*time.Hour)
	c.reroute(func(from, _ ID, address string) string {
		if from != 1 {
			return address
		}
		return intercept(t, func(near net.Conn) {
			if far, err := net.Dial("tcp", address); err == nil {
				defer far.Close()
				go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
				_, _ = io.Copy(heldWriter{far, &hold}, near)
			}
		})
	})
	c.node(2).hear(c.members[leader].credentials.Certificate, letter{m: hearsay{1, leader}})
	conn, err := c.node(1).dialTunnel(t.Context(), via, leader, func() {})
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(testPatience)))
	_, err = conn.Write([]byte{echo, 0})
	must(t, err)
	_, err = conn.Read(make([]byte, 1))
	must(t, err)

	var last *tunnel // This is the leader's end.
	c.eventually("the tunnel's far end", func() bool {
		m := c.node(leader)
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, open := range m.tunnels {
			if open.answered.Load() {
				last = open
			}
		}
		return last != nil
	})
	hold.Lock()
	defer hold.Unlock()
	_, err = conn.Write([]byte("a move"))
	must(t, err)
	timedConn{tunnel: last}.Mark()
	for end := time.Now().Add(patience); last.markersAway.Load() > 0 && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	return last.markersAway.Load() == 0
}

// A tunnel that trickles passes the accounts, so only a marker that is late can show it.
func TestAMarkerDoesNotPassAMoveThatIsSlowedOnADetoursFirstLeg(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, 547)
	if markerPassesAMove(t, 3, 200*time.Millisecond) {
		t.Fatal("a marker passes the move even with no detour")
	}
	if markerPassesAMove(t, 2, testPatience) {
		bug.Errorf("the marker is back before the move has come, so the leader takes the seat for slow, and not its way")
	}
}
