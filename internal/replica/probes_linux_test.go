package replica

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// uplink passes datagrams on to a replica's seats' port, and loses every third while its flag is set.
func (c *cluster) uplink(m *member) *atomic.Bool {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(c.t, err)
	c.t.Cleanup(func() { socket.Close() })
	must(c.t, socket.(*net.UDPConn).SetReadBuffer(1<<20))
	m.cfg.SeatAddress = socket.LocalAddr().String()
	to, flooded := net.UDPAddrFromAddrPort(m.seatPort.Addr().(*net.TCPAddr).AddrPort()), new(atomic.Bool)
	go func() {
		datagram := make([]byte, 1500)
		fromEach := map[string]int{}
		for n, from, err := socket.ReadFrom(datagram); err == nil; n, from, err = socket.ReadFrom(datagram) {
			fromEach[from.String()]++
			if !flooded.Load() || fromEach[from.String()]%3 != 0 {
				_, _ = socket.WriteTo(datagram[:n], to)
			}
		}
	}()
	return flooded
}

// The flood is upstream, so no interface counts it, and Raft has another network.
func TestALeaderWhoseLinkLosesPacketsMakesNoTickAndHandsOver(t *testing.T) {
	t.Parallel()
	constants := testConstants()
	constants.EpochBlocks = 5
	g := testGenesis(t, constants)
	c := newCluster(t, g, certify(t, g, 5))
	flooded := map[*member]*atomic.Bool{}
	for _, m := range c.members {
		flooded[m] = c.uplink(m)
	}
	c.startAll()
	_, err := c.dial().Deliver(c.ctx, c.sign(1, chain.Withdraw{To: account(1), Amount: 1}))
	must(t, err)
	c.await("the epoch to close", func() bool { return c.status().OpenEpoch > 1 })
	// await follows the blocks until so many in a row are ticks, or are not.
	await := func(tick bool, run int) {
		t.Helper()
		seen := 0
		for b, err := range c.dial().Follow(c.ctx, c.status().Height+1) {
			must(t, err)
			seen++
			if b.Tick != tick {
				seen = 0
			}
			if seen == run {
				return
			}
		}
	}

	_, followers := c.roles()
	flooded[followers[0]].Store(true)
	flooded[followers[1]].Store(true)
	time.Sleep(3 * time.Second)
	await(true, 1)

	for _, link := range flooded {
		link.Store(true)
	}
	await(false, 60)

	leader, followers := c.roles()
	for _, m := range followers {
		flooded[m].Store(false)
	}
	await(true, 1)
	if now, _ := c.roles(); now == leader {
		t.Error("the leader made a tick, though its link still loses a third")
	}
}
