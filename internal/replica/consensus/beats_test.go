package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// The follower is in touch, but its link brings it messages only once in each tick.
func TestQueriesElsewhereDoNotFillTheLinkToAFollowerThatIsSlowToAnswer(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		const ticks = 30
		sent := 0
		w.bend = func(p *packet) {
			m, ok := p.m.(*pb.Message)
			if ok && p.to == 5 && m.GetType() == pb.MsgHeartbeat {
				sent++
			}
		}
		for range ticks {
			for range 50 {
				w.read(w.at(2))
				w.settle(func(p packet) bool { return p.to != 5 })
			}
			w.pass(1, everything)
		}
		if sent > 4*ticks || len(w.at(2).readers) > 0 {
			t.Errorf("it was sent %d heartbeats in %d ticks, and %d queries wait", sent, ticks, len(w.at(2).readers))
		}
	}))
}

// A follower that was spared may become the only way to a majority. Barriers must then not each wait for a tick.
func TestAFollowerIsNotSparedOnceBarriersNeedIt(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		for range 2 * mostUnanswered {
			w.read(w.at(2))
			w.settle(func(p packet) bool { return p.to != 5 })
		}
		w.crash(w.at(3), 0)
		w.crash(w.at(4), 0)
		w.pass(3, everything)
		w.read(w.at(2))
		w.settle(everything)
		if len(w.at(2).readers) > 0 {
			t.Error("the query still waits")
		}
	}))
}

// The follower has missed some entries. Its heartbeats then pass, while the entries wait on their slow stream (bug 1460).
func TestAFollowerIsSentWhatItLacksOnceThoughItAnswersManyHeartbeatsMeanwhile(t *testing.T) {
	for _, lost := range []bool{false, true} {
		must(t, play(t, 5, 1, func(w *world) {
			w.found()
			const missed = 20
			for range missed {
				w.propose(w.at(1), 500)
				w.settle(func(p packet) bool { return p.to != 5 })
			}
			w.network = nil
			var queued []packet
			stuck := false
			for range electionTicks {
				w.step(w.at(1), (*core).tick)
				w.settle(func(p packet) bool {
					slow := p.to == 5 && bulky(p.m)
					stuck = stuck || slow && entriesIn(p) > 0
					return !slow || !stuck
				})
				queued, w.network = append(queued, w.network...), nil
			}
			sent := 0
			for _, p := range queued {
				sent += entriesIn(p)
			}
			if sent != missed {
				t.Errorf("it lacks %d entries, and was sent %d", missed, sent)
			}
			if !lost {
				w.network = queued
			}
			w.pass(1, everything)
			if got, want := w.at(5).core.log.last(), w.at(1).core.log.last(); got != want {
				t.Errorf("its log ends at %v, and not at %v; the first entries were lost: %v", got, want, lost)
			}
		}))
	}
}

func entriesIn(p packet) int { return len(p.m.(*pb.Message).Entries) }
