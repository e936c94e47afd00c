package daemon

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestHeldCallsTakeNoPlaceAndNoSpaceAndOneTooManyIsRefused(t *testing.T) {
	const places, wallets = 4, 40
	p, payout, mux := newTestPort(t, Public{}), make(chan struct{}), testMux()
	p.schedule.places, p.schedule.held.spaces = places, wallets
	mux.HandleFunc("/wait", func(w http.ResponseWriter, r *http.Request) {
		p.update(func(_ *schedule, now time.Duration) { // However slow the machine is, only the late host is dear.
			r.Context().Value(connectionKey{}).(*connection).caller.host.setCost(now, time.Duration(len(r.URL.RawQuery))*time.Hour)
		})
		if err := Hold(r.Context()); err != nil {
			fmt.Fprint(w, err)
			return
		}
		_ = http.NewResponseController(w).Flush()
		_ = Aside(r.Context(), func() error { <-payout; return nil })
		Last(r.Context())
		fmt.Fprint(w, "pa")
		_ = http.NewResponseController(w).Flush()
		fmt.Fprint(w, "id")
	})
	addr := serve(t, p, mux)
	var conns []net.Conn
	for wallet := 1; wallet <= wallets; wallet++ {
		conns = append(conns, send(t, addr, wallet, get("/wait")))
		p.await(t, func(s *schedule) bool { return s.held.taken == wallet && s.taken == 0 && s.parking.taken == 0 })
	}
	late := send(t, addr, wallets+1, get("/wait?dear"))
	expectAnswer(t, late, "200 resource_exhausted")
	fmt.Fprint(late, get("/"))
	expectAnswer(t, late, "200 ok")

	close(payout)
	for _, conn := range conns {
		in := bufio.NewReader(conn)
		answer, err := http.ReadResponse(in, nil)
		if err != nil || !answer.Close {
			t.Fatalf("a wallet got %v, %v", answer, err)
		}
		if rest, _ := io.ReadAll(in); string(rest) != "4\r\npaid\r\n0\r\n\r\n" {
			t.Fatalf("the last message and the end are not sent as one: %q", rest)
		}
		conn.Close()
		answer.Body.Close()
	}
	p.await(t, func(s *schedule) bool { return s.held.taken == 0 && len(s.held.callers) == 0 })
}

// holding has so many held calls, each of a host of its own, and room for no more.
func holding(t *testing.T, calls int) (r *rehearsal, held []*caller) {
	r = rehearse(1, 8)
	r.held.spaces, r.parking.spaces, r.descriptors = calls, 1, 2*calls
	for host := range calls {
		held = append(held, r.seat(host, 0, aside))
		if !r.holdCall(r.now, held[host], 0) {
			t.Fatal("a call is not held")
		}
	}
	return r, held
}

func TestAUserGoesBeforeACrowdOfHeldCallsThatWake(t *testing.T) {
	r, held := holding(t, 1000)
	for _, c := range held {
		r.askAgain(c)
	}
	user := r.come(2001)
	r.play(usage{time: 30 * time.Microsecond}, aside) // This one had its turn before the user came.
	if r.play(usage{}, aside) != user {
		t.Fatal("held calls go before a user")
	}
}

func TestAPortThatNewcomersKeepBusyStillSendsItsHeartbeats(t *testing.T) {
	r, held := holding(t, 1000)
	r.now += time.Minute
	for host := range 6 {
		if c := r.come(2000 + host); host%2 == 0 {
			c.host.charge(r.now, lightCost)
		}
	}
	for _, c := range held {
		r.askAgain(c)
	}
	for began, beats := r.now, 0; beats < len(held); {
		if r.now-began > time.Second {
			t.Fatalf("after a second, %d calls have had a turn", beats)
		}
		if r.isHeld(r.granted[0]) {
			r.play(usage{time: 30 * time.Microsecond}, aside)
			beats++
			continue
		}
		c := r.play(usage{time: turnLength}, aside)
		c.host.setCost(r.now, map[bool]time.Duration{false: entryCost, true: lightCost + entryCost}[c.heavy]) // It stands for the next newcomer.
		r.askAgain(c)
	}
}

func TestHeldCallsLeaveTheParkingAndTheDescriptorsToOthers(t *testing.T) {
	r, _ := holding(t, 10)
	r.descriptors = 11
	if user := r.seat(100, 0, aside); !r.park(r.now, user, 0) || len(r.reset) > 0 {
		t.Fatal("held calls keep a move out of the parking")
	}
	if r.seat(101, 0, aside) == nil || len(r.reset) != 1 || r.held.taken != 9 || r.parking.taken != 1 {
		t.Fatalf("for the last descriptor %d callers are put out, and %d are still held", len(r.reset), r.held.taken)
	}
}

func TestAHeldCallMakesWayOnlyIfItsHostIsDearOrItHasOutlastedAWindow(t *testing.T) {
	r, held := holding(t, 1)
	r.descriptors = 10
	first, second := r.seat(100, 0, aside), r.seat(101, 0, aside)
	if r.now += longHeld - time.Second; r.holdCall(r.now, first, 0) || first.places != 1 {
		t.Fatal("a newcomer does not just keep its place")
	}
	if held[0].host.charge(r.now, time.Second); !r.holdCall(r.now, first, 0) || !held[0].isOut() {
		t.Fatal("a host that has cost a second keeps a wallet out")
	}
	if !r.holdCall(r.now+2*time.Second, second, 0) || !first.isOut() {
		t.Fatal("a call is held for good")
	}
}

func TestTheOpenFilesAreDivided(t *testing.T) {
	for files, want := range map[int][4]int{1024: {512, 0, 384, 512}, 20_000: {4096, 5904, 10_976, 12_000}, 65_536: {4096, 8192, 16_384, 57_536}} {
		s := newSchedule(1, 0, 1)
		if s.divide(files); want != [4]int{s.places, s.parking.spaces, s.held.spaces, s.descriptors} {
			t.Errorf("%d files give %d places, %d spaces and %d held calls, and %d in all", files, s.places, s.parking.spaces, s.held.spaces, s.descriptors)
		}
	}
}
