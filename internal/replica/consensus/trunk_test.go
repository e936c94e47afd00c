package consensus

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// withTrunks returns a leader and its followers, once each of those knows it and has a trunk to it.
func (c *cluster) withTrunks() (leader *incarnation, followers []*incarnation) {
	c.eventually("a leader to which each follower has a trunk", func() bool {
		var term uint64
		leader, term = c.leading()
		if leader == nil {
			return false
		}
		followers = nil
		for _, id := range c.others(leader.ID()) {
			followers = append(followers, c.node(id))
		}
		return !slices.ContainsFunc(followers, func(f *incarnation) bool {
			k, _ := f.standby(leader.ID(), false)
			return k == nil || f.LeaderOf(term) != leader.ID()
		})
	})
	return leader, followers
}

// endedSoundly waits until no tunnel or strand is left, and checks that none has failed.
func (c *cluster) endedSoundly(members ...*incarnation) {
	for _, m := range members {
		c.eventually("the end of the tunnels and strands", func() bool {
			m.mu.Lock()
			defer m.mu.Unlock()
			left := len(m.tunnels)
			for _, s := range m.standbys {
				if s.trunk != nil {
					left += s.trunk.count()
				}
			}
			return left == 0
		})
		m.mu.Lock()
		d := m.currentDuties()
		if d.failures > 0 || slices.ContainsFunc(slices.Collect(maps.Values(d.peers)), func(p *peerDuties) bool { return p.failed > 0 }) {
			c.t.Errorf("replica %d says that a tunnel failed", m.ID())
		}
		m.mu.Unlock()
	}
}

func (k *trunk) count() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.strands)
}

func echoes(conn net.Conn, size int) error {
	data, got := make([]byte, size), make([]byte, size)
	_, _ = rand.Read(data)
	go func() { _, _ = conn.Write(append([]byte{echo}, data...)) }()
	_, err := io.ReadFull(conn, got)
	if err == nil && !bytes.Equal(got, data) {
		return io.ErrNoProgress
	}
	return err
}

// The seats keep their relays and use them, and then ask for as many again. The handshakes that were given up must count against nobody.
func TestSeatsThatKeepTheirRelaysAndAskForMoreDoNotDeposeAStarvedLeader(t *testing.T) {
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
	leader, followers := c.withTrunks()
	kept := make(chan net.Conn, 300)
	for range 3 {
		var asking sync.WaitGroup
		for i := range cap(kept) / 3 {
			asking.Go(func() {
				conn, err := followers[i%2].Tunnel(t.Context(), leader.ID())
				if err == nil {
					kept <- conn
					err = echoes(conn, 100)
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		asking.Wait()
	}
	for range len(kept) {
		_ = (<-kept).Close()
	}
	c.endedSoundly(append(followers, leader)...)
}

// A seat chooses what a relay carries, when it is read and when it ends, on a trunk as anywhere.
func TestNothingThatAStrandsUsersDoCountsAgainstTheLeader(t *testing.T) {
	c := newCluster(t, 3, DefaultElectionTimeout)
	leader, followers := c.withTrunks()
	followers[0].standby(leader.ID(), true)
	var users sync.WaitGroup
	for command := range commands {
		for _, size := range []int{0, 2 * strandWindow * strandPiece} {
			conn, err := followers[0].Tunnel(t.Context(), leader.ID())
			must(t, err)
			users.Go(func() {
				defer conn.Close()
				if command != echo {
					_, _ = conn.Write(append([]byte{command}, make([]byte, size)...))
				} else if err := echoes(conn, size); err != nil {
					t.Error(err)
				}
			})
		}
	}
	users.Wait()
	c.endedSoundly(leader, followers[0])
}

func TestATrunkThatBreaksFailsItsTunnelsAndIsDialledAgain(t *testing.T) {
	c := newCluster(t, 3, DefaultElectionTimeout)
	leader, followers := c.withTrunks()
	f := followers[0]
	old, _ := f.standby(leader.ID(), true)
	failed := make(chan struct{})
	conn, err := f.dialTunnel(t.Context(), leader.ID(), leader.ID(), func() { close(failed) })
	must(t, err)
	defer conn.Close()
	must(t, echoes(conn, 1))
	old.end()
	<-failed
	c.eventually("another trunk", func() bool { k, _ := f.standby(leader.ID(), false); return k != nil && k != old })
}

// joined returns the two ends of a trunk that has no connection. The second gives each strand to accept.
func joined(t *testing.T, accept func(tunnelID, net.Conn)) (dialled, served *trunk) {
	dialled, served = newTrunk(t.Context(), 0), newTrunk(t.Context(), 0)
	pass := func(from, to *trunk, accept func(tunnelID, net.Conn)) {
		for {
			select {
			case whole := <-from.out:
				if err := to.take(whole[4:], accept); err != nil {
					t.Error(err)
				}
			case <-t.Context().Done():
				return
			}
		}
	}
	go pass(dialled, served, accept)
	go pass(served, dialled, nil)
	return dialled, served
}

func TestAStrandThatIsNotReadHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := make(chan net.Conn, 2)
		dialled, served := joined(t, func(_ tunnelID, conn net.Conn) { far <- conn })
		const size = 3 * strandWindow * strandPiece
		var ends []net.Conn
		for range 2 {
			_, conn, err := dialled.open()
			must(t, err)
			go func() { _, _ = conn.Write(make([]byte, size)); sever(conn) }()
			ends = append(ends, <-far)
			synctest.Wait()
		}
		if n, err := io.Copy(io.Discard, ends[1]); n != size || err != nil {
			t.Errorf("%d bytes came: %v", n, err)
		}
		sever(ends[0])
		synctest.Wait()
		if left := dialled.count() + served.count(); left > 0 {
			t.Errorf("%d ends of strands are left", left)
		}
	})
}

// The input is frames, each after a byte that gives its length. None may make the reader wait or panic.
func FuzzTrunkFrames(f *testing.F) {
	f.Add([]byte{9, 1, 0, 0, 0, 0, 0, 0, 0, strandOpened, 10, 1, 0, 0, 0, 0, 0, 0, 0, strandData, 7, 9, 1, 0, 0, 0, 0, 0, 0, 0, strandClosed})
	f.Add([]byte{9, 1, 0, 0, 0, 0, 0, 0, 0, strandGranted, 1, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		k := newTrunk(ctx, 0)
		for len(input) > 0 && int(input[0]) < len(input) {
			end := 1 + int(input[0])
			if k.take(input[1:end], func(tunnelID, net.Conn) {}) != nil {
				return
			}
			input = input[end:]
		}
	})
}
