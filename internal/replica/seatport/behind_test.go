package seatport

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A disk from before an accepted loss stands above the ledger. A seat that heard its height would give up each link to the leader as lagging.
func TestAReplicaThatDoesNotServeTellsNoHeight(t *testing.T) {
	r := newRigOf(t, 2, 100*time.Millisecond, func(*Config) {})
	old := r.view
	old.Replica, old.Serving, old.Height = 2, false, 900
	r.ports[1].Tell(old)
	var conn *seatwire.Conn
	caller := r.caller(0)
	r.await("a connection", func() bool {
		conn, _ = caller.Call(t.Context(), r.addresses[1], seatwire.Play)
		return conn != nil
	})
	defer conn.Close()
	for head := (seatwire.Head{Serving: true}); head.Serving; {
		m, err := conn.Receive(patience)
		must(t, err)
		head = m.(seatwire.Head)
		if !head.Serving && head.Height != 0 {
			t.Errorf("it tells of height %d", head.Height)
		}
	}
}
