package consensus

import (
	"errors"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// apart passes everything but what goes between replica 2 and the leader, replica 1.
var apart = not(among(1, 2))

func isGrantTo(id ID) func(packet) bool {
	return func(p packet) bool {
		_, isGrant := p.m.(rejoinReply)
		return isGrant && p.to == id
	}
}

func (w *world) reboot(id ID) {
	w.crash(w.at(id), 0)
	w.boot(w.at(id))
}

func TestAReplicaThatCannotReachTheLeaderPassesItsGate(t *testing.T) {
	for name, restart := range map[string]func(*world, ID){"its own disk": (*world).reboot, "an empty disk": (*world).wipe} {
		for _, retain := range []int{1000, 8} {
			err := play(t, 5, 1, func(w *world) {
				w.retain = retain
				w.found()
				for range 30 {
					w.propose(w.at(1), 8)
					w.pass(1, apart)
				}
				restart(w, 2)
				w.pass(3*electionTicks, apart)
				if s := w.at(2).core.status(); !s.Open {
					fail(errStuck, "%s", s.Waiting)
				}
				before := len(w.committed)
				w.pass(10*electionTicks, among(2, 4, 5))
				if len(w.committed) == before {
					fail(errStuck, "three replicas that reach each other commit nothing")
				}
				w.recover()
			})
			if err != nil {
				t.Errorf("on %s, with %d entries retained: %v", name, retain, err)
			}
		}
	}
}

// awaitGrant has replica 2 plead, and returns a grant for it, undelivered.
func awaitGrant(w *world) packet {
	for range 3 * electionTicks {
		w.step(w.at(2), (*core).tick)
		w.settle(both(apart, not(isGrantTo(2))))
		for _, p := range w.network {
			if isGrantTo(2)(p) {
				w.network = nil
				return p
			}
		}
	}
	panic(errors.New("no grant came"))
}

func TestAGrantCountsOnlyWhereTheLeadersReportWould(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*world)
		counts    bool
	}{
		"nothing happens": {func(*world) {}, true},
		"it boots again":  {func(w *world) { w.reboot(2); w.settle(apart) }, false},
		"it begins another round": {func(w *world) {
			w.step(w.at(2), (*core).probeAfresh)
			w.settle(apart)
		}, false},
		"too few are running": {func(w *world) { delete(w.at(2).core.gate.reports, 5) }, false},
		// A replica that has never heard of the old key learns of the new one without beginning another round.
		"the leader's key is replaced": {func(w *world) {
			c := w.at(2).core
			c.log.roster, _ = c.log.roster.With(c.authority, certificateOf(5, 1, 2))
		}, false},
	} {
		err := play(t, 5, 1, func(w *world) {
			w.found()
			w.wipe(2)
			granted := awaitGrant(w)
			c.meanwhile(w)
			w.deliver(granted)
			if counted := w.at(2).core.gate.phase != phaseProbing; counted != c.counts {
				t.Errorf("%s: the grant counted: %v", name, counted)
			}
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Only replica 3 gets the Rejoin, so it could supply that log, but nothing is committed.
func TestNoGrantComesBeforeTheRejoinIsCommitted(t *testing.T) {
	err := play(t, 5, 1, func(w *world) {
		w.found()
		w.wipe(2)
		w.at(2).core.held = true
		before := w.at(3).core.log.last()
		w.pass(3*electionTicks, both(apart, not(both(ofType(pb.MsgApp), among(1, 4, 5)))))
		if w.at(3).core.log.last() == before {
			t.Error("no Rejoin was proposed")
		}
		c := w.at(2).core
		if why := c.waiting(); c.acquainted || !strings.Contains(why, "takes a leader while replicas [1] do not answer") {
			t.Errorf("it has a goal: %v; it says: %s", c.acquainted, why)
		}
	})
	if err != nil {
		t.Error(err)
	}
}
