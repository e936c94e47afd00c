package consensus

import (
	"context"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// starve passes calls on to an address one at a time, as a machine would that needs so long for each handshake.
func starve(t *testing.T, address string, processor *sync.Mutex, each time.Duration) string {
	listener := listen(t)
	t.Cleanup(func() { _ = listener.Close() })
	pass := func(near net.Conn) {
		defer near.Close()
		processor.Lock()
		if t.Context().Err() == nil {
			time.Sleep(each)
		}
		processor.Unlock()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
		_, _ = io.Copy(near, far)
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go pass(near)
		}
	}()
	return listener.Addr().String()
}

// Each replica can shake 25 hands in a second, and 100 seats ask both followers for a relay at once. No path is at fault.
func TestSeatsThatAllAskForRelaysAtOnceDoNotDeposeAStarvedLeader(t *testing.T) {
	const seats, seatPatience = 100, 2 * time.Second
	c := newCluster(t, 3, DefaultElectionTimeout)
	c.cutPower(1, 2, 3)
	processors := map[ID]*sync.Mutex{1: {}, 2: {}, 3: {}}
	for id, m := range c.members {
		m.peers = maps.Clone(m.peers)
		for peer, address := range m.peers {
			m.peers[peer] = starve(t, address, processors[peer], 40*time.Millisecond)
		}
		c.start(id)
	}
	var leader *incarnation
	var term uint64
	// A follower holds a failure only against a leader that it knows. The lead may still change while they wait for that.
	c.eventually("a leader that both followers know", func() bool {
		leader, term = c.leading()
		return leader != nil && !slices.ContainsFunc(c.others(leader.ID()), func(id ID) bool { return c.node(id).LeaderOf(term) != leader.ID() })
	})
	var asking sync.WaitGroup
	var failed atomic.Bool
	for _, id := range c.others(leader.ID()) {
		for range seats {
			asking.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), seatPatience)
				defer cancel()
				conn, err := c.node(id).Tunnel(ctx, leader.ID())
				if err != nil {
					failed.Store(true)
					return
				}
				_ = conn.Close()
			})
		}
	}
	asking.Wait()
	if failed.Load() {
		c.eventually("the end of its ticks", func() bool { return !leader.Relayable() || leader.Status().Term > term })
		t.Errorf("the leader of term %d makes no more ticks", term)
	}
}
