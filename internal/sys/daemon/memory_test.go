package daemon

import (
	"fmt"
	"testing"
)

func (t *hosts) holding() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held + t.leaving
}

func (c *meteredConn) dropped() bool {
	c.account.hosts.mu.Lock()
	defer c.account.hosts.mu.Unlock()
	return c.account.place == nil
}

func smallPort(t *testing.T, budget int) *Port {
	p := newTestPort(t, Public{PublicCores: 100})
	p.hosts = newHosts(budget, 100)
	return p
}

func TestOneHostCannotPushOutAnothersTransfer(t *testing.T) {
	const answer = 1 << 20
	p := smallPort(t, 8*(answer+connectionBytes))
	ask := func(host string) *meteredConn {
		conn := connectFrom(t, p, host, 1)
		if err := conn.account.hold(answer); err != nil {
			t.Fatal(err)
		}
		return conn
	}
	honest := ask("192.0.2.1")
	var flood []*meteredConn
	for i := range 20 {
		if flood = append(flood, ask("192.0.2.2")); i >= 7 {
			if !flood[i-7].dropped() || flood[i-6].dropped() {
				t.Fatalf("answer %d did not replace just the oldest", i)
			}
			flood[i-7].account.release(answer)
		}
	}
	if honest.dropped() {
		t.Error("the honest transfer was dropped")
	}
}

func TestAmongManyIdleHostsTheOldestMakesWayForACaller(t *testing.T) {
	p := smallPort(t, 100*connectionBytes)
	var idle []*meteredConn
	for i := range 150 {
		idle = append(idle, connectFrom(t, p, fmt.Sprint("192.0.2.", i), 1))
	}
	if err := connectFrom(t, p, "198.51.100.1", 1).account.hold(callBytes); err != nil {
		t.Fatal(err)
	}
	for i, conn := range idle {
		if conn.dropped() != (i < 52) {
			t.Errorf("connection %d: dropped is %t", i, conn.dropped())
		}
		conn.Close()
	}
	if held := p.hosts.holding(); held != connectionBytes+callBytes {
		t.Errorf("%d bytes are still counted", held)
	}
}

func TestDroppedCallsCountUntilTheyEnd(t *testing.T) {
	const budget = 64 << 20
	p, granted := smallPort(t, budget), 0
	for i := range 100 {
		// Each is a little smaller than the last, and so pushes it out.
		size := budget/2 - i*rankBytes/2
		if conn := connectFrom(t, p, fmt.Sprint("192.0.2.", i), 1); conn.account.hold(size) == nil {
			granted += size
		} else {
			conn.account.release(size)
		}
	}
	if granted > 2*budget {
		t.Errorf("calls that have not ended were granted %d MiB", granted>>20)
	}
	if err := connectFrom(t, p, "198.51.100.1", 1).account.hold(callBytes); err != nil {
		t.Errorf("a small call: %v", err)
	}
}
