package consensus

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

func TestALeaderIsUnfitOnlyWhenThoseForWhichADutyWorksAreNoMajority(t *testing.T) {
	sound, noRelay, noForward := &accountHeader{Term: 1}, &accountHeader{Term: 1, Failures: 1}, &accountHeader{Term: 1, CannotForward: true}
	for name, c := range map[string]struct {
		followers [4]*accountHeader // One that is nil is dead.
		want      error
	}{
		"all sound":             {[4]*accountHeader{sound, sound, sound, sound}, nil},
		"two dead":              {[4]*accountHeader{sound, sound, nil, nil}, nil},
		"two cannot relay":      {[4]*accountHeader{sound, sound, noRelay, noRelay}, nil},
		"two of each":           {[4]*accountHeader{noForward, noForward, noRelay, noRelay}, nil},
		"three cannot relay":    {[4]*accountHeader{sound, noRelay, noRelay, noRelay}, errUnrelayable},
		"two words are hidden":  {[4]*accountHeader{sound, noRelay, nil, nil}, errUnrelayable},
		"three cannot forward":  {[4]*accountHeader{sound, noForward, noForward, noForward}, errUnforwardable},
		"words of another term": {[4]*accountHeader{sound, {}, {}, {}}, errUnrelayable},
	} {
		d := newDuties(1, []ID{2, 3, 4, 5})
		var why error
		for tick := range electionTicks + stallTicks {
			for i, h := range c.followers {
				if h != nil {
					told := *h
					told.Failures *= uint64(tick) // The seat calls again and again.
					told.Echo = d.now
					d.hear(ID(i+2), told)
				}
			}
			why = d.tick(true)
			if why != nil && tick < stallTicks-1 {
				t.Fatalf("%s: it hands over after only %d ticks", name, tick)
			}
		}
		if !errors.Is(why, c.want) || d.relayable() == errors.Is(c.want, errUnrelayable) {
			t.Errorf("%s: it hands over for %v, and relayable is %v", name, why, d.relayable())
		}
	}
}

// play lets ticks pass for a leader that hears some of its followers, which have nothing to tell.
func (d *duties) play(ticks int, heard ...ID) {
	for range ticks {
		for _, id := range heard {
			d.hear(id, accountHeader{Term: 1, Nonce: 1, Echo: d.now})
		}
		_ = d.tick(true)
	}
}

func TestATunnelsFailureCountsUntilItsFollowerRestartsOrLongAfter(t *testing.T) {
	for name, c := range map[string]struct {
		between   func(*duties)
		relayable bool
	}{
		"soon after":      {func(d *duties) { d.play(rememberTicks-1, 2, 3) }, false},
		"long after":      {func(d *duties) { d.play(rememberTicks, 2, 3) }, true},
		"after a restart": {func(d *duties) { d.hear(2, accountHeader{Term: 1, Nonce: 2, Echo: d.now}) }, true},
	} {
		d := newDuties(1, []ID{2, 3})
		d.play(1, 2, 3)
		d.tunnelFailed(2, false)
		c.between(&d)
		d.tunnelFailed(3, false)
		if d.relayable() != c.relayable {
			t.Errorf("%s: relayable is %v", name, d.relayable())
		}
	}
}

func TestAnOldFailureStopsNoTickWhenTwoOtherFollowersDie(t *testing.T) {
	d := newDuties(1, []ID{2, 3, 4, 5})
	d.tunnelFailed(2, false)
	d.play(1, 2, 3, 4, 5)
	d.play(stallTicks, 2, 3)
	if !d.relayable() {
		t.Error("no relay has failed since, and yet the leader may not tick")
	}
	d.tunnelFailed(3, false)
	d.play(stallTicks, 2, 3)
	if d.relayable() {
		t.Error("the last way has failed, and the leader may still tick")
	}
}

func TestFailuresThatHaveEndedStopNoTickWhenAThirdFollowerDies(t *testing.T) {
	bug, d := known.Bug(t, 670), newDuties(1, []ID{2, 3, 4, 5})
	for _, follower := range []ID{2, 3} {
		d.tunnelFailed(follower, false)
		d.play(stallTicks, 2, 3, 4, 5)
	}
	d.tunnelFailed(5, false) // Its tunnels break as it dies.
	if d.play(electionTicks, 2, 3, 4); !d.relayable() {
		bug.Errorf("four replicas are sound, and the leader may not tick")
	}
}

// Two followers carry the log, and tell that their tunnels fail. The other two tell of no failure.
func TestOnlyAFollowerThatIsCurrentAndPromptVouchesForItsLeader(t *testing.T) {
	for name, c := range map[string]struct {
		failures  uint64 // The first two tell of so many more in each tick.
		behind    bool
		age       uint64 // The path holds back the accounts of the other two, until they are so many ticks old.
		relayable bool
	}{
		"they are sound":                    {1, false, 3, true},
		"they are behind":                   {1, true, 0, false},
		"their accounts are held back":      {1, false, 100, false},
		"nothing fails, though all is slow": {0, true, 100, true},
	} {
		d := newDuties(1, []ID{2, 3, 4, 5})
		for tick := range uint64(200) {
			for id := ID(2); id <= 3; id++ {
				d.hear(id, accountHeader{Term: 1, Echo: d.now, Failures: tick * c.failures})
				d.hear(id+2, accountHeader{Term: 1, Echo: d.now - min(c.age, tick/2), Behind: c.behind})
			}
			_ = d.tick(true)
		}
		if d.relayable() != c.relayable {
			t.Errorf("when %s, relayable is %v", name, d.relayable())
		}
	}
}

// A follower may be elected while it still waits for the old leader to answer.
func TestACallToTheOldLeaderIsNotHeldAgainstItAsAFollower(t *testing.T) {
	d := newDuties(1, []ID{2, 3, 4, 5})
	d.leader = 1
	d.play(electionTicks, 2, 3)
	d.tunnelFailed(2, true)
	if !d.relayable() {
		t.Error("the leader may not tick")
	}
}

func TestATunnelIsHeldUpIfItIsBehindAndSlow(t *testing.T) {
	const enough = 6000
	for name, c := range map[string]struct {
		sent, carried, lag int // The first two are bytes in a tick, and the last is in ticks.
		heldUp             bool
	}{
		"idle":         {0, 0, 0, false},
		"a little lag": {10, 10, overdueTicks - 1, false},
		"a long lag":   {10, 10, overdueTicks + 2, true},
		"stopped":      {10, 0, 0, true},
		"a trickle":    {1 << 20, enough/overdueTicks - 200, 0, true},
		"a full link":  {1 << 20, enough / overdueTicks, 0, false},
	} {
		var a arrivals
		heldUp := false
		for tick := range 100 {
			a.told = uint64(tick * c.sent)
			heldUp = a.tick(uint64(max(tick-c.lag, 0)*c.carried), enough) || heldUp
		}
		if heldUp != c.heldUp {
			t.Errorf("%s: held up is %v", name, heldUp)
		}
	}
}

func TestAnAccountSurvivesTheWire(t *testing.T) {
	sent := account{accountHeader{7, 8, 5, 6, 9, true, true}, []tunnelAccount{{1, 2}, {3, 4}}}
	b, err := appendMessage(nil, sent)
	must(t, err)
	if got, err := parseMessage(b); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("%+v became %+v, %v", sent, got, err)
	}
	if _, err := parseMessage(b[:len(b)-1]); err == nil {
		t.Error("an account that was cut short was taken")
	}
}

// These are what the first byte of a tunnel has its far user do.
const (
	echo byte = iota
	hangUpAtOnce
	answerAndHangUp
	readLate
	commands
)

func obey(ctx context.Context, conn net.Conn) {
	command := make([]byte, 1)
	if _, err := io.ReadFull(conn, command); err != nil {
		return
	}
	switch command[0] {
	case echo:
		_, _ = io.Copy(conn, conn)
	case answerAndHangUp:
		_, _ = conn.Write([]byte("no"))
	case readLate:
		wait.For(ctx, 2*time.Second)
		_, _ = io.Copy(io.Discard, conn)
	}
}

// A seat chooses what a relay carries, when it is read and when it ends. None of that may pass for a fault of the path.
func TestNothingThatATunnelsUsersDoCountsAgainstTheLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, DefaultElectionTimeout)
	var leader *incarnation
	c.eventually("a leader", func() bool { leader, _ = c.leading(); return leader != nil })
	follower := c.node(leader.ID()%3 + 1)
	data := make([]byte, 5*tunnelBuffer)
	_, _ = rand.Read(data)
	var users sync.WaitGroup
	for command := range commands {
		for _, patient := range []bool{false, true} {
			conn, err := follower.Tunnel(t.Context(), leader.ID())
			must(t, err)
			users.Go(func() {
				defer conn.Close()
				_, _ = conn.Write([]byte{command})
				written := make(chan struct{})
				go func() { _, _ = conn.Write(data); close(written) }()
				want := map[byte][]byte{echo: data, answerAndHangUp: []byte("no")}[command]
				if !patient {
					time.Sleep(10 * time.Millisecond)
					return
				}
				got := make([]byte, len(want))
				if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, want) {
					t.Errorf("after command %d the wrong bytes came: %v", command, err)
				}
				<-written
			})
		}
	}
	users.Wait()
	for _, pair := range [][2]*incarnation{{leader, follower}, {follower, leader}} {
		m := pair[0]
		c.eventually("the end of the tunnels", func() bool {
			m.mu.Lock()
			defer m.mu.Unlock()
			return len(m.tunnels) == 0
		})
		m.mu.Lock()
		if d := m.currentDuties(); d.failures > 0 || d.peers[pair[1].ID()].failed > 0 {
			t.Errorf("replica %d says that a tunnel failed", m.ID())
		}
		m.mu.Unlock()
	}
}

// Each unfit leader would otherwise choose the first of its followers, so two of them would pass the lead to and fro.
func TestTheLeadReachesTheOneReplicaThatIsFit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 400*time.Millisecond)
	fit := c.others(c.write(1, 8))[3]
	c.eventually("the fit replica leads", func() bool {
		leader, term := c.leading()
		if leader == nil {
			return false
		}
		leader.SetFetching(term, leader.ID() == fit)
		return leader.ID() == fit
	})
}
