package upkeep

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
)

func TestWhenAReplicaIsSafeToStop(t *testing.T) {
	const newest = 100
	type answers = []*api.ReplicaResponse
	unseat := func(some answers) {
		for _, a := range some {
			a.NoSeats = true
		}
	}
	for _, c := range []struct {
		name    string
		despite []uint64
		change  func(answers) answers // It is given five sound answers, and the question is about the first.
		safe    bool
		says    string
	}{
		{"all are sound", nil, func(a answers) answers { return a }, true, "4 others"},
		{"it is dead itself", nil, func(a answers) answers { return a[1:] }, true, "4 others"},
		{"another is dead", nil, func(a answers) answers { return a[:4] }, false, "--despite 5"},
		{"another is known to be dead", []uint64{5}, func(a answers) answers { return a[:4] }, true, "3 others"},
		{"the wrong one is excused", []uint64{4}, func(a answers) answers { return a[:4] }, false, "2 sound replicas"},
		{"two are excused", []uint64{4, 5}, func(a answers) answers { return a[:3] }, false, "needs 3"},
		{"one answers at four addresses", nil, func(a answers) answers { return answers{a[1], a[1], a[1], a[1]} }, false, "1 sound replica"},
		{"none answers", nil, func(answers) answers { return nil }, false, "no replica answers"},
		{"one is not serving", nil, func(a answers) answers { a[2].Serving, a[2].Why = false, "its disk hangs"; return a }, false, "its disk hangs"},
		{"one lacks blocks", nil, func(a answers) answers { a[2].Disk = &api.Disk{Lost: true, BlocksLacking: 7}; return a }, false, "lacks 7 blocks"},
		{"one lacks a state", nil, func(a answers) answers { a[2].Disk.Lost = true; return a }, false, "recorded state"},
		{"one can make no tick", nil, func(a answers) answers { a[2].CannotTick = "no beacon answers"; return a }, false, "no beacon answers"},
		{"one has just started", nil, func(a answers) answers { a[2].AwaitsSeats = true; return a }, false, "has just started"},
		{"nothing is paid", nil, func(a answers) answers { a[2].Unpaid = "No validator runs."; return a }, true, "cannot be paid just now. No validator runs."},
		{"nor can it", nil, func(a answers) answers { a[0].CannotTick, a[2].CannotTick = "no beacon", "no beacon"; return a }, true, "4 others"},
		{"two are nearly full", nil, func(a answers) answers { a[3].Disk.NearlyFull, a[4].Disk.NearlyFull = true, true; return a }, false, "nearly full"},
		{"one is fuller than it", nil, func(a answers) answers {
			a[0].Disk.NearlyFull, a[4].Disk = true, &api.Disk{NearlyFull: true, Full: true}
			return a
		}, false, "nearly full"},
		{"so is it", nil, func(a answers) answers { a[0].Disk.NearlyFull, a[4].Disk.NearlyFull = true, true; return a }, true, "4 others"},
		{"validators reach only it", nil, func(a answers) answers { unseat(a[1:]); return a }, false, "no validator is connected"},
		{"they reach another too", nil, func(a answers) answers { unseat(a[2:]); return a }, true, "4 others"},
		{"one stores no new block", nil, func(a answers) answers { a[2].Height = newest; return a }, false, "block 101"},
		{"one does not reach another", nil, func(a answers) answers { a[2].Unreached = []uint64{5}; return a }, false, "3 does not reach replica 5"},
		{"one does not reach it", nil, func(a answers) answers { a[2].Unreached = []uint64{1}; return a }, true, "4 others"},
		{"one does not reach another that is excused", []uint64{5}, func(a answers) answers { a[2].Unreached = []uint64{5}; return a }, true, "3 others"},
		{"one is of another chain", nil, func(a answers) answers { a[2].Chain = "other"; return a }, false, "two chains"},
		{"there is no such replica", []uint64{6}, func(a answers) answers { return a }, false, "no replica 6"},
	} {
		var all answers
		for i := range uint64(5) {
			all = append(all, &api.ReplicaResponse{Id: i + 1, Replicas: 5, Chain: "ours", Serving: true, Height: newest + 1, Disk: new(api.Disk)})
		}
		v, err := Stop{1, c.despite}.judge(c.change(all), newest)
		if v.Safe != c.safe || !strings.Contains(fmt.Sprint(v, err), c.says) {
			t.Errorf("%s: got %v, %v", c.name, v, err)
		}
	}
}

func TestTheBlocksOfALostHistoryAreNotAwaited(t *testing.T) {
	answers := []*api.ReplicaResponse{{Height: 900}, {Height: 100, GateOpen: true, Serving: true}, {Height: 101, GateOpen: true}}
	if got := newestBlock(answers); got != 101 {
		t.Errorf("the others must pass block %d, which only a disk behind its gate has", got)
	}
	if got := newestBlock(answers[:1]); got != 900 {
		t.Errorf("with every gate shut, the newest block is %d", got)
	}
}
