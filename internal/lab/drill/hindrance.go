package drill

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// Promise 2 leaves out the time in which the ledger has no leader. A sound majority must not take
// for ever to find one, so only so much of that time is excused. These go by the election timeout of 0.8 s.
const (
	// silence is the longest that a follower waits for a leader before it stands for election.
	silence = 1600 * time.Millisecond
	// failover is the 4 s after which a leader gives up on its disk, and then two elections and a half.
	failover = 4*time.Second + 5*silence/2
)

// hindrance is what the faults in progress do to the ledger.
type hindrance uint8

const (
	unhindered  hindrance = iota
	leaderLost            // The others can replace it, and have until the failover to do so.
	outOfBounds           // The promise does not hold for as long as this lasts.
)

// hindrances works out the times that promise 2 leaves out, from the faults and the surveys of the replicas.
type hindrances struct {
	blockTime time.Duration
	lapses    []record.Lapse // They are in no order, and may overlap.

	state hindrance
	since time.Time // The state began then.
	// These are when a survey last found a leader, and last found too few sound replicas to elect one.
	led, unable time.Time
	// eased is when the faults last ceased to hinder the ledger.
	eased time.Time

	// deposed lists the replicas whose term as leader has ended, and that have had no reason since to lead again.
	deposed []string
	// unexplained counts the elections that no fault called for.
	unexplained uint64
}

// follow says what the faults are from now on, and who leads. A fault on one replica is excused for one
// failover. If the replica takes the lead again with the same fault, the sound majority should have known better.
func (h *hindrances) follow(o outage, leader string, now time.Time) {
	state := o.hinders(leader)
	if state == leaderLost && slices.Contains(h.deposed, leader) {
		state = unhindered
	}
	h.set(state, now)
}

// depose notes that a leader's term has ended.
func (h *hindrances) depose(leader string) {
	if !slices.Contains(h.deposed, leader) {
		h.deposed = append(h.deposed, leader)
	}
}

// changed notes that a fault has begun or ended. A deposed replica is excused afresh if its own faults have changed.
// All are if the leader's have, or if there was or is no sound majority, since any may then be the only one fit to stand.
func (h *hindrances) changed(before, after outage, leader string) {
	struck := func(node string) bool { return !slices.Equal(before.harmsOf(node), after.harmsOf(node)) }
	open := struck(leader) || !before.hasMajority(before.replicas) || !after.hasMajority(after.replicas)
	h.deposed = slices.DeleteFunc(h.deposed, func(replica string) bool { return open || struck(replica) })
}

// set says what the faults do from now on.
func (h *hindrances) set(state hindrance, now time.Time) {
	if state == h.state {
		return
	}
	switch h.state {
	case leaderLost:
		h.excuse(h.since, now, h.since.Add(failover))
	case outOfBounds:
		h.excuse(h.since, now, now)
	case unhindered:
	}
	if state == unhindered {
		h.eased = now
	}
	h.state, h.since = state, now
}

// elected follows the first survey to find a leader in a new term. The old one may
// have thought that it led for as long as the others took to miss it.
//
// A machine may stall once with no fault planned, so the first election that nothing explains is excused like any
// other. Of the later ones, only the time in which no survey found a leader is left out, as the promise says.
func (h *hindrances) elected(now time.Time) {
	from := h.led.Add(-silence)
	limit := slices.MaxFunc([]time.Time{from, h.unable}, time.Time.Compare).Add(failover)
	explained := h.explains(from)
	if !explained {
		h.unexplained++
	}
	if explained || h.unexplained == 1 {
		h.excuse(from, now, limit)
		return
	}
	h.lapses = append(h.lapses, record.Lapse{From: h.led.UnixMilli(), To: min(now.UnixMilli(), limit.UnixMilli())})
}

// explains reports whether a fault hinders the ledger, or did so within a failover of the time at which an election began.
func (h *hindrances) explains(began time.Time) bool {
	recent := began.Add(-failover)
	return h.state != unhindered || h.eased.After(recent) || h.unable.After(recent)
}

// excuse adds a block's time at the end, since blocks keep to their schedule when they resume.
func (h *hindrances) excuse(from, to, limit time.Time) {
	end := min(to.UnixMilli(), limit.UnixMilli()) + h.blockTime.Milliseconds()
	h.lapses = append(h.lapses, record.Lapse{From: from.UnixMilli(), To: end})
}

// end returns the times in order, with no moment in two of them.
func (h *hindrances) end(now time.Time) (apart []record.Lapse) {
	h.set(unhindered, now)
	slices.SortFunc(h.lapses, func(a, b record.Lapse) int { return cmp.Compare(a.From, b.From) })
	var covered int64
	for _, l := range h.lapses {
		if from := max(l.From, covered); from < l.To {
			apart, covered = append(apart, record.Lapse{From: from, To: l.To, Lost: l.To - from}), l.To
		}
	}
	return apart
}
