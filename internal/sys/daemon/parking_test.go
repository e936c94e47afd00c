package daemon

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestCallersThatWaitForABlockLeaveThePlacesToOthers(t *testing.T) {
	const places, users = 4, 40
	p, block, mux := newTestPort(t, Public{}), make(chan struct{}), testMux()
	p.schedule.places = places
	mux.HandleFunc("/move", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, Park(r.Context(), 0, func() error { <-block; return nil }))
	})
	addr := serve(t, p, mux)
	var conns []net.Conn
	for user := 1; user <= users; user++ {
		conns = append(conns, send(t, addr, user, get("/move")))
		p.await(t, func(s *schedule) bool { return s.parking.taken == user && s.taken == 0 })
	}
	close(block)
	for _, conn := range conns {
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || answer.StatusCode != http.StatusOK || !answer.Close || answer.Body.Close() != nil {
			t.Fatalf("one of a crowd got %v, %v", answer, err)
		}
	}
	for _, conn := range conns {
		conn.Close()
	}
	p.await(t, func(s *schedule) bool { return s.parking.taken == 0 && len(s.parking.callers) == 0 && s.taken == 0 })

	alone := send(t, addr, users+1, get("/move"))
	expectAnswer(t, alone, "200 <nil>")
	fmt.Fprint(alone, get("/"))
	expectAnswer(t, alone, "200 ok")
	p.await(t, func(s *schedule) bool { return s.parking.taken == 0 && s.taken == 1 })
}

func TestTheParkingIsBoundedAndNobodyKeepsItForGood(t *testing.T) {
	r := rehearse(1, 8)
	r.parking.spaces = 4
	large, late := r.seat(1, 0, aside), r.seat(2, 0, aside)
	if r.park(r.now, large, 4*spaceBytes) || !r.park(r.now, large, 3*spaceBytes) {
		t.Fatal("a call does not take a space for each part of its memory")
	}
	if r.park(r.now+longParked, late, 0) || late.places != 1 || large.isOut() {
		t.Fatal("a caller that finds the parking full does not just keep its place")
	}
	if !r.park(r.now+longParked+ms, late, 0) || !large.isOut() || r.taken != 0 || r.parking.taken != 1 {
		t.Fatalf("one that has been parked for long does not make room: %d places and %d spaces are taken", r.taken, r.parking.taken)
	}
	if r.hold(r.now, late, 3*spaceBytes); r.parking.taken != 4 {
		t.Fatal("a parked call that grows takes no more spaces")
	}
	if r.hold(r.now, late, spaceBytes); !late.isOut() || r.parking.taken != 0 {
		t.Fatal("a parked call outgrows the parking")
	}
}

func TestAPaddedRequestTakesSpacesForItsSize(t *testing.T) {
	p := newTestPort(t, Public{})
	addr := serve(t, p, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_ = Park(r.Context(), 0, func() error { <-r.Context().Done(); return nil }) // It ends with the test.
	}))
	send(t, addr, 1, fmt.Sprintf("POST / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", maxBodyBytes, make([]byte, maxBodyBytes)))
	p.await(t, func(s *schedule) bool { return s.parking.taken > requestCopies*maxBodyBytes/spaceBytes })
}

// Bug 1382.
func TestOneDearHostCannotKeepTheParking(t *testing.T) {
	r := rehearse(1, 8)
	r.parking.spaces = 4
	dear, user, twin := r.seat(1, 0, aside), r.seat(2, 0, aside), r.seat(1, time.Second, aside)
	if !r.park(r.now, dear, 3*spaceBytes) || r.park(r.now, twin, 0) || dear.isOut() {
		t.Fatal("a host's call is put out for another of its own")
	}
	if !r.park(r.now, user, 0) || !dear.isOut() {
		t.Error("a user finds no space beside a host that has cost a second")
	}
}
