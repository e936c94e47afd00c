package daemon

import (
	"testing"
	"time"
)

func TestEachConnectionFromASharedAddressIsAHostOfItsOwn(t *testing.T) {
	r := rehearse(1, 8)
	r.shared = newTestPort(t, Public{Shared: []string{addrOf(1).String()}}).schedule.shared
	for host, shared := range map[int]bool{1: true, 2: false} {
		dear, next := r.seat(host, time.Second, aside), r.seat(host, 0, aside)
		if !dear.host.heavy(r.now) || next.host.heavy(r.now) == shared {
			t.Errorf("where it is %t that the address is shared, two connections have cost %v and %v", shared, dear.host.cost(r.now), next.host.cost(r.now))
		}
	}
}
