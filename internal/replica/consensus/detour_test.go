package consensus

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

func TestARouteTriesEveryFollowerHoweverOldTunnelsFail(t *testing.T) {
	d := newDuties(1, []ID{5, 3, 2, 1})
	r := &d.route
	var tried []ID
	for range 7 {
		tried = append(tried, d.via(4, 2))
		for step := r.step; step >= 0; step-- {
			r.failed(step)
			r.failed(step)
		}
		r.tick()
	}
	if want := []ID{2, 2, 5, 1, 3, 2, 2}; !slices.Equal(tried, want) {
		t.Errorf("it dials %v, and not %v", tried, want)
	}
	for range rememberTicks {
		r.tick()
	}
	if via := d.via(4, 2); via != 2 {
		t.Errorf("long after the last failure, it still goes by way of %d", via)
	}
}

func TestATunnelFailsWhenItsLeadersAccountsAreHeldBack(t *testing.T) {
	for age, want := range map[uint64]bool{0: false, staleTicks - 1: false, staleTicks + 1: true} {
		d := newDuties(1, []ID{2, 3})
		d.leader = 2
		for range 100 {
			d.hear(2, accountHeader{Term: 1, Echo: d.now - min(age, d.now)})
			_ = d.tick(false)
		}
		if d.unaccounted(2) != want || d.unaccounted(3) {
			t.Errorf("with accounts that are %d ticks old, it says %v of the leader and %v of a follower", age, d.unaccounted(2), d.unaccounted(3))
		}
	}
}

func TestADetourThroughAFormerLeaderDoesNotFailForWantOfItsAccounts(t *testing.T) {
	// The leader of term 1 was replica 2. It may have been elected again.
	for told, want := range map[hearsay]bool{{2, 3}: false, {2, 2}: false, {1, 3}: true} {
		d := newDuties(1, []ID{2, 3})
		d.leader = 2
		for range 100 {
			d.hearOfLeader(told)
			_ = d.tick(false)
		}
		if d.unaccounted(2) != want {
			t.Errorf("told of %+v, it says %v of accounts that no longer come", told, !want)
		}
	}
}

func TestHearsayCountsOnlyWhileItIsNewsAndIsRepeated(t *testing.T) {
	d := newDuties(3, []ID{2, 3, 4, 5})
	d.leader = 2
	for _, useless := range []hearsay{{2, 3}, {3, 2}, {4, 1}, {4, 9}} {
		d.hearOfLeader(useless)
		if d.news().Leader != 0 {
			t.Errorf("%+v is taken for news", useless)
		}
	}
	d.hearOfLeader(hearsay{4, 3})
	d.hearOfLeader(hearsay{3, 2})
	if d.news() != (hearsay{4, 3}) || d.via(1, 3) != 2 {
		t.Errorf("the news is %+v, and the way there leads through %d", d.news(), d.via(1, 3))
	}
	d.play(hearsayTicks)
	if d.news().Leader != 0 {
		t.Error("hearsay is believed for ever")
	}
}

// The far user says nothing, so no account shows anything. To the follower that is just like a path which uses up each of its other limits.
func TestATunnelThatIsNotAnsweredInTimeHasFailed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, DefaultElectionTimeout)
	var leader *incarnation
	c.eventually("a leader", func() bool { leader, _ = c.leading(); return leader != nil })
	follower := c.node(leader.ID()%3 + 1)
	follower.tunnelAnswer = 100 * time.Millisecond
	var failed atomic.Bool
	conn, err := follower.dialTunnel(t.Context(), leader.ID(), leader.ID(), func() { failed.Store(true) })
	must(t, err)
	defer conn.Close()
	_, _ = conn.Write([]byte{readLate}) // The tunnel may have failed already.
	c.eventually("the tunnel's failure", failed.Load)
}

// A failure counts only within a term, so each new leader gets a tunnel of its own.
func TestATunnelThatItsLeaderFindsTooSlowCountsAtBothEnds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, DefaultElectionTimeout)
	var dialledIn uint64
	var told *atomic.Bool
	c.eventually("the tunnel's failure", func() bool {
		leader, term := c.leading()
		if leader == nil {
			return false
		}
		follower := c.node(leader.ID()%3 + 1)
		if term != dialledIn {
			flag := new(atomic.Bool)
			conn, err := follower.dialTunnel(t.Context(), leader.ID(), leader.ID(), func() { flag.Store(true) })
			if err != nil {
				return false
			}
			t.Cleanup(func() { conn.Close() })
			dialledIn, told = term, flag
		}
		leader.mu.Lock()
		defer leader.mu.Unlock()
		for _, open := range leader.tunnels {
			timedConn{tunnel: open}.TooSlow()
		}
		return told.Load() && leader.currentDuties().peers[follower.ID()].failed > 0
	})
}

// Its stored term may be higher than the leader's, after an election that nobody else took part in, or from before a restore.
func TestAReplicaThatKnowsNoLeaderTakesHearsayOfAnEarlierTerm(t *testing.T) {
	d := newDuties(9, []ID{2, 3, 4, 5})
	d.hearOfLeader(hearsay{4, 3})
	if d.news() != (hearsay{4, 3}) {
		t.Errorf("the news is %+v", d.news())
	}
}

// The replica is alone, so its gate has no goal. The thief names a term that no true hearsay will reach.
func TestHearsayCountsBehindTheGateUntilItsTellerIsKnownToBeReplaced(t *testing.T) {
	c := newCluster(t, 5, time.Hour)
	holder := func(at uint8, generation uint32) place.Certificate {
		drawn, err := place.Draw(c.authority, 5, at, generation)
		must(t, err)
		return drawn.Certificate
	}
	for id := ID(2); id <= 5; id++ {
		c.cutPower(id)
	}
	c.cutPower(1)
	c.start(1)
	m := c.node(1)
	thief, newcomer, honest := holder(2, 2), holder(2, 3), holder(3, 2)
	believes := func(want hearsay, about place.Certificate) {
		t.Helper()
		if leader, term, roster := m.Hearsay(); (hearsay{term, leader}) != want || roster.Holder(2) != about {
			t.Fatalf("it believes that %d leads term %d, and that %v holds place 2", leader, term, roster.Holder(2))
		}
	}
	m.hear(thief, letter{m: hearsay{1 << 60, 2}})
	believes(hearsay{1 << 60, 2}, thief)
	m.hear(honest, letter{place.Roster{newcomer}, hearsay{7, 4}})
	believes(hearsay{7, 4}, newcomer)
	m.hear(thief, letter{m: hearsay{1 << 60, 2}})
	believes(hearsay{7, 4}, newcomer)
}

// The leader's user hangs up on a seat that seems silent, before the accounts have shown that the path is to blame. See bug 473.
func TestAGoodbyeDoesNotHideThatATunnelLostBytes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, DefaultElectionTimeout)
	var leader *incarnation
	c.eventually("a leader", func() bool { leader, _ = c.leading(); return leader != nil })
	var failed atomic.Bool
	conn, err := c.node(leader.ID()%3+1).dialTunnel(t.Context(), leader.ID(), leader.ID(), func() { failed.Store(true) })
	must(t, err)
	defer conn.Close()
	c.eventually("the tunnel's far end", func() bool {
		leader.mu.Lock()
		defer leader.mu.Unlock()
		for _, open := range leader.tunnels {
			open.arrivals.told = 1 << 20
		}
		return len(leader.tunnels) > 0
	})
	_, err = conn.Write([]byte{answerAndHangUp})
	must(t, err)
	_, _ = io.Copy(io.Discard, conn) // It ends with the goodbye.
	if !failed.Load() {
		t.Error("the follower was not told of the failure, and so keeps to this way")
	}
}

func TestReplicasThatPassHearsayToAndFroDoNotKeepItAlive(t *testing.T) {
	a, b := newDuties(1, []ID{2, 3}), newDuties(1, []ID{1, 3})
	a.hearOfLeader(hearsay{4, 3})
	if !b.believe(a.word(0)) {
		t.Fatal("fresh hearsay is not passed on")
	}
	for range hearsayTicks {
		a.believe(b.word(0))
		b.believe(a.word(0))
		a.play(1)
		b.play(1)
	}
	if a.news().Leader != 0 || b.news().Leader != 0 {
		t.Errorf("they still believe %+v and %+v", a.news(), b.news())
	}
}
