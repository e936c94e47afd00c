package consensus

import (
	"io"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// reroute starts a cluster's members again, with each one's calls to a peer going to the address that through returns.
func (c *cluster) reroute(through func(from, to ID, address string) string) {
	c.cutPower(1, 2, 3)
	for id, m := range c.members {
		m.peers = maps.Clone(m.peers)
		for peer, address := range m.peers {
			m.peers[peer] = through(id, peer, address)
		}
		c.start(id)
	}
}

// intercept returns an address whose calls are given to take. That may join them to the real address.
func intercept(t *testing.T, take func(near net.Conn)) string {
	listener := listen(t)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go func() {
				defer near.Close()
				take(near)
			}()
		}
	}()
	return listener.Addr().String()
}

// The leader answers no new call. Each that a follower makes would cost both of them work, and stand before any other peer's dial of its trunk.
func TestACrowdOfRelaysBeginsFewHandshakesWithANearLeader(t *testing.T) {
	const seats = 100
	var stuck atomic.Uint64
	var calls atomic.Int64
	c := newCluster(t, 3, DefaultElectionTimeout)
	c.reroute(func(_, to ID, address string) string {
		return intercept(t, func(near net.Conn) {
			if stuck.Load() == uint64(to) {
				calls.Add(1)
				_, _ = io.Copy(io.Discard, near)
			} else if far, err := net.Dial("tcp", address); err == nil {
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
				_, _ = io.Copy(near, far)
			}
		})
	})
	leader, followers := c.withTrunks()
	stuck.Store(uint64(leader.ID()))
	var asking sync.WaitGroup
	for range seats {
		asking.Go(func() {
			conn, err := followers[0].Tunnel(t.Context(), leader.ID())
			if err != nil {
				t.Error(err)
				return
			}
			_ = conn.Close()
		})
	}
	asking.Wait()
	if n := calls.Load(); n > seats/2 {
		t.Errorf("%d relays began %d handshakes", seats, n)
	}
}

// coldTrunk returns the dialling end of a trunk whose connection has carried nothing yet. Like TCP, that
// begins with ten packets in each round trip, and then doubles them. The other end gives each strand to accept.
func coldTrunk(t *testing.T, trip time.Duration, accept func(tunnelID, net.Conn)) *trunk {
	dialled, served := newTrunk(t.Context(), 0), newTrunk(t.Context(), 0)
	buffer := make(chan []byte, 1<<10)
	go func() {
		defer close(buffer)
		for {
			select {
			case whole := <-dialled.out:
				buffer <- whole
			case <-t.Context().Done():
				return
			}
		}
	}()
	go func() {
		window := 10 * 1460
		room := window
		for whole := range buffer {
			for room -= len(whole); room < 0 && wait.For(t.Context(), trip); room += window {
				window *= 2
			}
			if err := served.take(whole[4:], accept); err != nil && t.Context().Err() == nil {
				t.Error(err)
			}
		}
	}()
	return dialled
}

// heldUpAmong has 100 seats each send one proof through a follower that is 200 ms away, with so many on each connection.
// It reports whether the leader's accounts find a tunnel held up.
func heldUpAmong(t *testing.T, sharing int) (heldUp bool) {
	const seats, trip, tickEvery = 100, 200 * time.Millisecond, DefaultElectionTimeout / electionTicks
	synctest.Test(t, func(t *testing.T) {
		var received [seats]atomic.Uint64
		var accepted atomic.Int64
		accept := func(_ tunnelID, conn net.Conn) {
			from := countingReader{conn, &received[accepted.Add(1)-1]}
			go func() { _, _ = io.Copy(io.Discard, from) }()
		}
		var conns []net.Conn
		for range seats / sharing {
			k := coldTrunk(t, trip, accept)
			for range sharing {
				_, conn, err := k.open()
				must(t, err)
				conns = append(conns, conn)
			}
		}
		synctest.Wait()
		for _, conn := range conns {
			go func() { _, _ = conn.Write(make([]byte, chain.MaxProofSize)) }()
		}
		var judged [seats]arrivals
		for range 50 {
			time.Sleep(tickEvery)
			synctest.Wait()
			for i := range judged {
				judged[i].told = chain.MaxProofSize
				heldUp = judged[i].tick(received[i].Load(), leastShare(125e6, tickEvery)) || heldUp
			}
		}
	})
	return heldUp
}

func TestLiarsWhoShareANewAndDistantTrunkCannotHaveItsTunnelsFail(t *testing.T) {
	bug := known.Bug(t, 321)
	if heldUpAmong(t, 1) {
		t.Fatal("a tunnel is held up even on a connection of its own")
	}
	if heldUpAmong(t, 100) {
		bug.Errorf("a tunnel on a sound path is held up")
	}
}
