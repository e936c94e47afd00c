package consensus

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport/stream"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const testTimeout = 300 * time.Millisecond

func TestSavedEntriesSurviveAPowerCutEverywhere(t *testing.T) {
	for _, n := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(n, " replicas"), func(t *testing.T) {
			c := newCluster(t, n, testTimeout)
			for range 2 {
				c.write(20, 100)
				c.cutPower(c.others(0)...)
				for _, id := range c.others(0) {
					c.start(id)
				}
				c.checkAll()
			}
		})
	}
}

func TestOldAndEmptyDisksCatchUpWhileAReplicaIsGone(t *testing.T) {
	c := newCluster(t, 5, testTimeout)
	followers := c.others(c.write(10, 100))
	gone, stale := followers[0], c.members[followers[1]]
	c.checkAll()
	old := stale.disk.afterCrash()
	c.cutPower(gone) // so only the warm exit is left
	c.write(40, 100)

	for _, d := range []disk{old, emptyDisk()} {
		had := len(d.archive.all())
		c.cutPower(followers[1])
		stale.disk = d
		c.start(followers[1])
		c.checkAll()
		if got, all := d.archive.imported, len(d.archive.all()); got == 0 || got > all-had {
			t.Errorf("a disk with %d of %d records imported %d", had, all, got)
		}
	}
}

func TestAThirdRestartStallsAndSaysWhy(t *testing.T) {
	c := newCluster(t, 5, testTimeout)
	c.write(10, 100)
	c.checkAll()
	c.cutPower(3, 4, 5)
	c.start(3)
	c.eventually("the status names the missing", func() bool { return strings.Contains(c.node(3).Status().Waiting, "[4 5] do not answer") })
	if err := c.node(3).Barrier(t.Context()); !errors.Is(err, ErrGateShut) {
		t.Errorf("a read behind the gate: %v", err)
	}
	for _, id := range []ID{4, 5} {
		c.members[id].disk = emptyDisk()
		c.start(id)
	}
	c.write(1, 100)
	c.checkAll()
}

func TestAMuteOrDeafLeaderIsReplacedAndCatchesUp(t *testing.T) {
	c := newCluster(t, 3, testTimeout)
	c.write(1, 100)
	for _, deaf := range []bool{false, true} {
		c.checkAll()
		old, term := c.leading()
		m := c.members[old.ID()]
		m.deaf.Store(deaf)
		m.mute.Store(!deaf)
		if err := old.Propose(t.Context(), term, entryFor(0, 8)); !errors.Is(err, ErrDeposed) && !errors.Is(err, ErrNotLeader) {
			t.Errorf("a proposal without a quorum: %v", err)
		}
		c.write(30, 100)
		if err := c.tryRead(old, testTimeout); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a read without a quorum: %v", err)
		}
		m.deaf.Store(false)
		m.mute.Store(false)
	}
	c.checkAll()
}

func TestLargestEntries(t *testing.T) {
	c := newCluster(t, 3, DefaultElectionTimeout)
	follower := c.others(c.write(1, 100))[0]
	c.checkAll()
	c.cutPower(follower)
	c.write(1, MaxEntry)
	c.start(follower)
	c.checkAll()
	c.write(1, MaxEntry)
	c.checkAll()
	if err := c.node(1).Propose(t.Context(), 0, make([]byte, MaxEntry+1)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("one byte more: %v", err)
	}
}

func TestAFullDiskStopsTheNodeBeforeItAcknowledges(t *testing.T) {
	c := newCluster(t, 1, testTimeout)
	c.write(5, 100)
	m := c.members[1]
	m.full.Store(true)
	if c.tryWrite(100) != 0 {
		t.Error("a write to a full disk succeeded")
	}
	if err := m.running.Swap(nil).ended(); err == nil || !strings.Contains(err.Error(), "no space left") {
		t.Errorf("the node ended with: %v", err)
	}
	m.disk = m.disk.afterCrash()
	m.full.Store(false)
	c.start(1)
	c.checkAll()
}

func TestAFailedApplyStopsTheNode(t *testing.T) {
	c := newCluster(t, 1, testTimeout)
	c.write(1, 100)
	a, diverged := c.node(1).archive, errors.New("diverged")
	a.mu.Lock()
	a.broken = diverged
	a.mu.Unlock()
	if c.tryWrite(100) != 0 {
		t.Error("a write that was not applied succeeded")
	}
	if err := c.members[1].running.Swap(nil).ended(); !errors.Is(err, diverged) {
		t.Errorf("the node ended with: %v", err)
	}
}

func TestALeaderWhoseDiskHangsHandsOver(t *testing.T) {
	c := newCluster(t, 3, testTimeout)
	c.write(1, 100)
	c.checkAll()
	old, release := c.write(1, 100), make(chan struct{})
	free := sync.OnceFunc(func() { close(release) })
	defer free()
	c.members[old].drag.Store(new(func() { <-release }))
	if c.write(blocksAhead+1, 100) == old {
		t.Error("the leader has run further ahead of its disk than it may")
	}
	free()
	c.checkAll()
}

func TestPeersCallEachOthersHandlers(t *testing.T) {
	c := newCluster(t, 3, testTimeout)
	response, err := c.node(1).Peers().Client.Get(ID(3).URL() + "/submit")
	must(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); string(body) != "replica-3/submit" || response.ProtoMajor != 2 {
		t.Errorf("got %q over %s", body, response.Proto)
	}
}

// callAs opens a stream to a member with any credentials, and reports whether that member listens.
// The caller keeps no roster, as a thief would not.
func (c *cluster) callAs(own place.Credentials, at, expects ID) (net.Conn, error) {
	t := peerport.New(peerport.Config{Credentials: own, Addresses: map[ID]string{expects: c.node(at).address}, Patience: patienceFor(testPatience), Logger: c.logger()})
	conn, err := t.Dial(c.t.Context(), expects, protocolStream)
	if err != nil {
		return nil, err
	}
	c.t.Cleanup(func() { _ = conn.Close() })
	_ = frame.Write(conn)
	_, err = stream.DeadlineConn{Conn: conn, Patience: testPatience}.Read(make([]byte, 1))
	return conn, err
}

func TestStrangersAreRefused(t *testing.T) {
	c := newCluster(t, 3, testTimeout)
	_, foreign, err := place.Found(3)
	must(t, err)
	own := c.members[1].credentials
	stranger, copied, promoted := foreign[0], own, own
	stranger.Authority, copied.Secret, promoted.Generation = own.Authority, stranger.Secret, 2
	for name, test := range map[string]struct {
		shows   place.Credentials
		expects ID
		welcome bool
	}{
		"a peer":                        {own, 2, true},
		"another ledger's certificate":  {stranger, 2, false},
		"a certificate without its key": {copied, 2, false},
		"a generation of its own":       {promoted, 2, false},
		"the replica's own place":       {c.members[2].credentials, 2, false},
		"the wrong replica answers":     {own, 3, false},
	} {
		if _, err := c.callAs(test.shows, 2, test.expects); (err == nil) != test.welcome {
			t.Errorf("%s: %v", name, err)
		}
	}
	conn, err := tls.Dial("tcp", c.node(2).address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocolStream}})
	must(t, err)
	defer conn.Close()
	_ = frame.Write(conn)
	if _, err := (stream.DeadlineConn{Conn: conn, Patience: testPatience}).Read(make([]byte, 1)); err == nil {
		t.Error("a caller with no certificate is heard")
	}
}

// Writers and readers run throughout. No read may miss a value that was saved
// before it began.
func TestFaultsUnderLoad(t *testing.T) {
	c := newCluster(t, 5, testTimeout)
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	for id := range c.members {
		load.Go(func() {
			for ; ctx.Err() == nil; wait.For(ctx, 10*time.Millisecond) {
				c.tryWrite(2000)
			}
		})
		load.Go(func() {
			for ; ctx.Err() == nil; wait.For(ctx, 10*time.Millisecond) {
				if r := c.node(id); r != nil {
					_ = c.tryRead(r, testTimeout) // only an answer can be wrong
				}
			}
		})
	}
	rounds, random := 1, rand.New(rand.NewPCG(1, 1))
	if needs.Long() {
		rounds = 10
	}
	c.checkAll() // a replica counts as a fault until it has passed its first gate
	for range rounds {
		for _, fault := range faults {
			leader := c.write(5, 100)
			fault(c, leader, c.others(leader)[random.IntN(4)])
			c.checkAll()
		}
	}
}

var faults = []func(c *cluster, leader, follower ID){
	func(c *cluster, leader, follower ID) { // both are wiped
		c.cutPower(leader, follower)
		c.write(20, 100)
		for _, id := range []ID{leader, follower} {
			c.members[id].disk = emptyDisk()
			c.start(id)
		}
	},
	func(c *cluster, leader, follower ID) { // all lose power, one is rolled back and one wiped
		old := c.members[leader].disk.afterCrash()
		c.write(20, 100)
		c.cutPower(c.others(0)...)
		c.members[leader].disk, c.members[follower].disk = old, emptyDisk()
		for _, id := range c.others(0) {
			c.start(id)
		}
	},
	func(c *cluster, leader, follower ID) { // one goes mute and one deaf
		c.members[leader].mute.Store(true)
		c.members[follower].deaf.Store(true)
		c.write(20, 100)
		c.members[leader].mute.Store(false)
		c.members[follower].deaf.Store(false)
	},
	func(c *cluster, leader, follower ID) { // a slow disk, and a power cut during recovery
		c.members[leader].drag.Store(new(func() { time.Sleep(10 * time.Millisecond) }))
		c.cutPower(follower)
		c.members[follower].disk = emptyDisk()
		for range 3 {
			c.start(follower)
			c.write(2, 100)
			c.cutPower(follower)
		}
		c.start(follower)
		c.members[leader].drag.Store(nil)
	},
}
