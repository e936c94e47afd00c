package echo

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"
)

// probed is a leader that has just probed four followers and some beacons for a while, and had echoes after the given times.
func probed(c Config, followers []time.Duration, beacons ...time.Duration) (*Prober, time.Time) {
	c.Peers, c.Beacons = make([]string, 5), make([]string, len(beacons))
	p, now := New(c), time.Unix(1, 0)
	for i, trip := range append(followers[:4:4], beacons...) {
		target := p.targets[i]
		target.route.to = netip.MustParseAddrPort("192.0.2.1:7701")
		for range 100 {
			number := target.tally.send(now)
			if trip != never {
				target.tally.echoed(number, now.Add(trip), 0)
			}
		}
	}
	return p, now.Add(2 * time.Second)
}

func TestReplicasThatShareAnUplinkTickOnlyWhileSomethingBeyondItEchoes(t *testing.T) {
	const near, far = ms / 2, 20 * ms
	type trips = []time.Duration
	oneSite := trips{near, near, near, near}
	for name, c := range map[string]struct {
		config             Config
		followers, beacons trips
		pace               float64
		why                error
	}{
		"there is no beacon":                   {followers: oneSite, why: ErrNoBeacon},
		"three share the site":                 {followers: trips{near, near, far, far}, why: ErrNoBeacon},
		"only two do":                          {followers: trips{near, far, far, far}, why: ErrNoBeacon},
		"only two do, as the operator says":    {config: Config{WithoutUplink: true}, followers: trips{near, far, far, far}, pace: 1},
		"all seem to be apart":                 {followers: trips{far, far, far, far}, why: ErrNoBeacon},
		"the operator names the exception":     {config: Config{WithoutUplink: true}, followers: oneSite, pace: 1},
		"seats come over loopback":             {config: Config{Address: "127.0.0.1:7701"}, followers: oneSite, why: ErrNoBeacon},
		"a beacon echoes":                      {followers: oneSite, beacons: trips{far}, pace: 1},
		"its spare is dead":                    {followers: oneSite, beacons: trips{never, far}, pace: 1},
		"the uplink is flooded":                {followers: oneSite, beacons: trips{never, never}, why: errBeaconsLost},
		"it is so, with a beacon at the site":  {followers: oneSite, beacons: trips{near, never}, why: errBeaconsLost},
		"it is so, and the replicas are apart": {followers: trips{far, far, far, far}, beacons: trips{never}, why: errBeaconsLost},
		"the uplink only delays":               {followers: oneSite, beacons: trips{800 * ms}, pace: 0.25},
		"only the beacon echoes":               {followers: trips{never, never, never, never}, beacons: trips{far}, why: errLost},
	} {
		p, now := probed(c.config, c.followers, c.beacons...)
		v := p.verdictAt(now)
		if v.Pace != c.pace || !errors.Is(v.Halt(), c.why) {
			t.Errorf("%s: the pace is %v, because of %v", name, v.Pace, v.Halt())
		}
	}
}

func TestARehearsalsClockRunsJustWhileItsBeaconOnLoopbackEchoes(t *testing.T) { // bug 3980
	const near = ms / 2
	for name, c := range map[string]struct {
		without bool
		beacon  string
		trip    time.Duration
		runs    bool
	}{
		"it echoes":                   {true, "127.0.0.1:7711", near, true},
		"it is stopped":               {true, "127.0.0.1:7711", never, false},
		"the uplink is not waived":    {false, "127.0.0.1:7711", near, false},
		"it is near, on another host": {true, "192.0.2.1:7711", near, false},
	} {
		p, now := probed(Config{WithoutUplink: c.without}, []time.Duration{near, near, near, near}, c.trip)
		p.Beacons[0] = c.beacon
		advice, pace := new(Recall).Look(p, now), p.verdictAt(now).Pace
		if advice.Stand == c.runs || pace > 0 != c.runs {
			t.Errorf("%s: the pace is %v, and the advice %+v", name, pace, advice)
		}
	}
}

// Nothing that a replica sees makes its chain a trial: not its own address, nor where its peers and its seats are (bug 112).
func TestNoAddressExcusesALedgerFromNamingABeacon(t *testing.T) {
	for _, host := range []string{"10.77.0.6", "100.64.0.1", "198.18.0.1", "fd77::6", "fe80::6", "2001:db8::6", "11.0.0.6", "2a00::6"} {
		p, now := probed(Config{Address: net.JoinHostPort(host, "7701")}, []time.Duration{ms, ms, ms, ms})
		for _, peer := range p.peers {
			peer.route.local = true
		}
		p.SeatReached(netip.MustParseAddr(host), netip.MustParseAddr("10.0.0.1"))
		if got := p.verdictAt(now).Halt(); !errors.Is(got, ErrNoBeacon) {
			t.Errorf("at %s, it makes no tick because of %v", host, got)
		}
	}
}

// echoFor has a target return each probe after the same time, for longer than a probe is remembered. It returns the time at which that ends.
func echoFor(target *peer, now time.Time, trip time.Duration) time.Time {
	for end := now.Add(2 * memory); now.Before(end); now = now.Add(10 * ms) {
		target.echoed(message{echo: true, number: target.tally.send(now)}, now.Add(trip))
	}
	return now
}

// The far beacon's probes are lost in a flood, while a queue within the site delays all the others.
func TestAQueueWithinTheSiteMakesNothingThereSeemFar(t *testing.T) {
	p, now := probed(Config{}, []time.Duration{ms, ms, ms, ms}, ms, never)
	var end time.Time
	for _, neighbour := range p.targets[:5] {
		queued := echoFor(neighbour, now, ms)
		neighbour.tally.forget()
		end = echoFor(neighbour, queued, 3*ms)
	}
	v := p.verdictAt(end)
	if !errors.Is(v.Halt(), errBeaconsLost) || !p.majority((*peer).isNear) {
		t.Errorf("the pace is %v, and most replicas seem near: %v", v.Pace, p.majority((*peer).isNear))
	}
	p.beacons[0].route.to = netip.MustParseAddrPort("192.0.2.2:7702")
	v = p.verdictAt(end)
	if v.Pace != 1 {
		t.Errorf("a beacon that has moved away does not count: %v", v.Halt())
	}
}

func TestAStepOfTheClockDoesNotMakeABeaconNearForGood(t *testing.T) {
	p, now := probed(Config{}, []time.Duration{ms, ms, ms, ms}, 20*ms)
	beacon := p.beacons[0]
	for trip := -time.Second; trip < 20*ms; trip += ms {
		beacon.echoed(message{echo: true, number: beacon.tally.send(now)}, now.Add(trip))
	}
	echoFor(beacon, now, 20*ms)
	if beacon.isNear() {
		t.Error("it does")
	}
}

func TestABeaconReturnsAProbeWholeAndNeverAnEcho(t *testing.T) {
	k, sent := key{1}, message{echo: true, number: 7}
	datagram := make([]byte, largest)
	k.seal(datagram, k.token(5), sent)
	if reflect(datagram[:largest-1]) || reflect(nil) || !reflect(datagram) {
		t.Fatal("it does not return just what has a probe's size")
	}
	got, ok := k.open(datagram, k.token(5))
	if !ok || got != sent {
		t.Errorf("the echo reads as %+v", got)
	}
	if reflect(datagram) {
		t.Error("it returns another beacon's echo")
	}
}

func TestAReplicaSaysThatNoTickCanBeMadeOnlyIfThatLastsAndNoOtherCouldMakeOne(t *testing.T) {
	for name, c := range map[string]struct{ anotherIsPrompt, says bool }{
		"no replica's probes return":   {says: true},
		"only this replica's are lost": {anotherIsPrompt: true},
	} {
		var s Stall
		began := time.Unix(1, 0)
		early := s.Look(began, Verdict{}, c.anotherIsPrompt)
		later := s.Look(began.Add(stallLasts), Verdict{}, c.anotherIsPrompt)
		mended := s.Look(began.Add(stallLasts+ms), Verdict{Pace: 0.5}, c.anotherIsPrompt)
		if early != nil || (later != nil) != c.says || mended != nil {
			t.Errorf("%s: it says %v, then %v, and then %v", name, early, later, mended)
		}
	}
}

// One beacon is at the site, and the other's probes are lost in a flood. A queue within the site has delayed everything since the replica started.
func TestAReplicaThatRestartsBehindAQueueIsToldWhichBeaconIsNear(t *testing.T) {
	for name, c := range map[string]struct {
		apart time.Duration // The replica that tells it was this far away before the queue.
		want  error
	}{"by a neighbour": {ms, errBeaconsLost}, "by a replica at another site": {20 * ms, nil}} {
		restarted, now := probed(Config{Own: 0}, []time.Duration{3 * ms, 3 * ms, 3 * ms, 3 * ms}, 3*ms, never)
		other, then := probed(Config{Own: 1}, []time.Duration{ms, ms, ms, ms}, ms, never)
		echoFor(other.peers[0], then, c.apart)
		echoFor(other.beacons[0], then, ms)
		reply := httptest.NewRecorder()
		other.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, Path, nil))
		var told card
		err := json.Unmarshal(reply.Body.Bytes(), &told)
		if err != nil {
			t.Fatal(err)
		}
		restarted.learnSite(told.Site)
		got := restarted.verdictAt(now).Halt()
		if !errors.Is(got, c.want) || len(restarted.site().Beacons) > 0 {
			t.Errorf("%s: it makes no tick because of %v, and tells others %v", name, got, restarted.site())
		}
	}
}

func TestNoTickIsAllowedWhileTheWayInIsDisputed(t *testing.T) {
	for _, disputed := range []bool{false, true} {
		p := New(Config{Peers: make([]string, 1), Beacons: make([]string, 1), Exit: func() Exit { return Exit{Interface: 10, Disputed: disputed} }})
		p.findExit()
		v := p.Verdict()
		if errors.Is(v.Halt(), errTwoWaysIn) != disputed || v.NeedsEverySeat() {
			t.Errorf("with disputed = %v, the verdict is %+v", disputed, v)
		}
	}
}
