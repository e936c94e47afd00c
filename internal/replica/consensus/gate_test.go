package consensus

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// among passes the messages between the given replicas.
func among(ids ...ID) func(packet) bool {
	return func(p packet) bool { return slices.Contains(ids, p.from) && slices.Contains(ids, p.to) }
}

// recovering passes the gate's messages between a replica and the given peers.
func recovering(id ID, peers ...ID) func(packet) bool {
	return func(p packet) bool {
		switch p.m.(type) {
		case probe, compare, fetch:
			return p.from == id && slices.Contains(peers, p.to)
		case report, compared, fetched, nil:
			return p.to == id && slices.Contains(peers, p.from)
		}
		return false
	}
}

// ofType passes the given kinds of Raft message.
func ofType(types ...pb.MessageType) func(packet) bool {
	return func(p packet) bool {
		m, isRaft := p.m.(*pb.Message)
		return isRaft && slices.Contains(types, m.GetType())
	}
}

func not(pass func(packet) bool) func(packet) bool { return func(p packet) bool { return !pass(p) } }

func both(a, b func(packet) bool) func(packet) bool {
	return func(p packet) bool { return a(p) && b(p) }
}

// stand makes a follower a candidate at once, whoever leads.
func (w *world) stand(id ID) {
	w.step(w.at(id), func(c *core) { c.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum()}) })
}

// found boots every replica, and makes replica 1 lead.
func (w *world) found() {
	for _, r := range w.replicas {
		w.boot(r)
	}
	w.settle(not(ofType(pb.MsgPreVote)))
	w.network = nil
	w.step(w.at(1), func(c *core) { _ = c.raft.Campaign() })
	w.settle(everything)
	if !w.at(1).core.view().Leading {
		panic(errors.New("replica 1 does not lead"))
	}
}

func (w *world) wipe(id ID) {
	w.swapDisk(w.at(id), blankDisk())
	w.boot(w.at(id))
}

// askAMajority is the shortcut of not waiting for everyone, and not committing
// a Rejoin either: those who have not answered are taken to have nothing.
func askAMajority(c *core) {
	g := c.gate
	if g.phase != phaseProbing || len(g.reports) <= len(c.peers)/2 {
		return
	}
	for _, id := range c.peers {
		if _, ok := g.reports[id]; !ok {
			c.receive(id, report{Probe: c.currentProbe()})
			return
		}
	}
}

// probeOnce is the shortcut of one round: the first is heard again as the second.
func probeOnce() func(*core) {
	var first map[ID]report
	return func(c *core) {
		if c.id != 2 || c.gate.phase != phaseProbing {
			return
		}
		if c.gate.first == nil {
			first = c.gate.reports
			return
		}
		for _, id := range c.peers {
			r := first[id]
			r.Probe = c.currentProbe()
			c.receive(id, r)
		}
	}
}

// withAndWithout checks that a story breaks a promise under a shortcut, and
// none without it.
func withAndWithout(t *testing.T, shortcut func(*core), promise error, story func(*world)) {
	t.Helper()
	if err := play(t, 5, 1, func(w *world) { w.found(); story(w); w.recover() }); err != nil {
		t.Errorf("with the gate as it is: %v", err)
	}
	if err := play(t, 5, 1, func(w *world) { w.found(); w.tamper = shortcut; story(w) }); !errors.Is(err, promise) {
		t.Errorf("with the shortcut: got %v, want %v", err, promise)
	}
}

func TestAskingAMajorityLosesAnEntry(t *testing.T) {
	withAndWithout(t, askAMajority, errForked, func(w *world) {
		w.propose(w.at(1), 8)
		w.settle(among(1, 2)) // 2 acknowledges the entry
		w.wipe(2)
		w.settle(recovering(2, 3, 4, 5)) // and recovers from those who lack it.
		w.settle(among(1, 3))            // 3 acknowledges, and 1 commits.
		w.network = nil
		w.pass(10*electionTicks, among(2, 4, 5))
	})
}

func TestOneRoundOfProbesLosesAnEntry(t *testing.T) {
	withAndWithout(t, probeOnce(), errForked, func(w *world) {
		// The disks are old and not empty, or the reports of three lost logs would keep the gate shut.
		old := map[ID]simDisk{1: w.at(1).afterCrash(), 2: w.at(2).afterCrash(), 3: w.at(3).afterCrash()}
		loseThreeInTurn(w, func(id ID) { w.swapDisk(w.at(id), old[id]); w.boot(w.at(id)) })
	})
}

// One round hears of three lost logs, though no more than two were ever lost at once.
func TestThreeWipesInTurnLoseNothingAndNeedNoOperator(t *testing.T) {
	if err := play(t, 5, 1, func(w *world) { w.found(); loseThreeInTurn(w, w.wipe); w.recover() }); err != nil {
		t.Error(err)
	}
}

func loseThreeInTurn(w *world, lose func(ID)) {
	w.propose(w.at(1), 8)
	w.settle(among(1, 2, 3)) // 1, 2 and 3 hold the entry.
	w.network = nil
	lose(2)
	lose(3)
	w.settle(recovering(2, 3, 4, 5))    // 2 finds it on none of these.
	w.settle(recovering(3, 1, 2, 4, 5)) // 3 takes it from 1,
	lose(1)                             // which then loses it.
	w.settle(recovering(2, 1, 4, 5))
	w.network = nil
	w.pass(10*electionTicks, among(2, 4, 5))
}

// The leader keeps counting an acknowledgement after its sender has forgotten
// it, and sends entries before its own disk has them.
func TestAWipedFollowerRegainsWhatTheLeaderHasNotSynced(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		leader := w.at(1)
		at := w.propose(leader, 8)
		leader.diskHangs = true
		w.settle(among(1, 2))
		w.network = nil
		w.wipe(2)
		w.settle(recovering(2, 1, 3, 4, 5))
		leader.diskHangs = false
		if c := w.at(2).core; leader.log.holds(at) || c.raft == nil || !c.log.holds(at) {
			t.Errorf("replica 2 should be open with entry %v: %+v", at, c.status())
		}
		w.recover()
	}))
}

func TestAWipedVoterDoesNotVoteTwice(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.stand(2)
		w.stand(5)
		w.settle(both(among(2, 3, 4), ofType(pb.MsgVote))) // The votes of 3 and 4 are on their way to 2,
		w.settle(both(among(1, 5), ofType(pb.MsgVote)))    // and that of 1 to 5.
		w.wipe(3)
		w.settle(recovering(3, 1, 2, 4, 5))
		w.settle(both(among(1, 3, 5), ofType(pb.MsgVote, pb.MsgVoteResp)))
		w.settle(ofType(pb.MsgVoteResp))
		if leader := w.at(2).core.view().Leader; leader != 2 {
			t.Errorf("replica %d leads, want 2", leader)
		}
		w.recover()
	}))
}

func TestADeposedLeaderCannotOpenTheGate(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.stand(3)
		w.settle(among(2, 3, 4)) // 3 leads and commits. 1 and 5 do not know.
		w.network = nil
		w.wipe(2)
		w.pass(3, among(1, 2, 5))
		if w.at(2).core.view().Open {
			t.Error("the gate opened on the word of a minority")
		}
		w.recover()
	}))
}

func TestReportsToAnEarlierBootAreIgnored(t *testing.T) {
	must(t, play(t, 3, 1, func(w *world) {
		w.found()
		r := w.at(2)
		var heard []packet
		w.wipe(2)
		w.settle(func(p packet) bool {
			if p.to == 2 {
				heard = append(heard, p)
			}
			return true
		})
		old := r.afterCrash()
		w.propose(w.at(1), 8)
		w.settle(among(1, 2))

		w.swapDisk(r, old)
		w.boot(r)
		w.network = heard
		w.settle(func(p packet) bool { return p.to == 2 })
		if r.core.view().Open {
			t.Error("the gate opened on old reports")
		}
		w.recover()
	}))
}

// A fetch that starts far back passes over entries that the replica holds.
func TestACrashDuringAFetchLosesNoCommittedEntry(t *testing.T) {
	must(t, play(t, 3, 1, func(w *world) {
		w.found()
		r := w.at(1)
		w.propose(r, maxBatchBytes)
		committed := w.propose(r, maxBatchBytes)
		w.settle(everything)
		w.propose(r, 8) // Only 1 has this, and the next leader overwrites it.
		w.stand(2)
		w.settle(among(2, 3))
		w.network = nil
		w.crash(r, 0)
		w.boot(r)
		w.settle(func(p packet) bool {
			if !r.log.holds(committed) {
				fail(errForked, "the disk has lost %v", committed)
			}
			return recovering(1, 2, 3)(p)
		})
		w.recover()
	}))
}

func TestAnAnswerToAnEarlierBootFreesNoReader(t *testing.T) {
	must(t, play(t, 3, 1, func(w *world) {
		w.found()
		follower := w.at(2)
		w.read(follower)
		w.settle(not(ofType(pb.MsgReadIndexResp)))
		old := w.network[0]
		w.network = nil
		w.crash(follower, 0)
		w.boot(follower)
		w.pass(3, everything)

		w.propose(w.at(1), 8)
		w.settle(among(1, 3))
		w.read(follower)
		w.deliver(old)
		w.recover()
	}))
}

func TestALoneReplicaAnswersNoReadBeforeItHasReplayedItsLog(t *testing.T) {
	must(t, play(t, 1, 1, func(w *world) {
		w.found()
		r := w.at(1)
		w.propose(r, 8)
		w.settle(everything)
		w.crash(r, 0)
		w.boot(r)
		for r.core.view().Leader == 0 {
			w.sync(r, 1)
		}
		w.read(r)
		w.recover()
	}))
}

func TestTwoReplicasRecoverAtOnceAndCrashHalfway(t *testing.T) {
	for steps := range 60 {
		must(t, play(t, 5, 1, func(w *world) {
			w.retain = 4
			w.found()
			for range 20 {
				w.propose(w.at(1), 8)
				w.settle(everything)
			}
			w.wipe(1)
			w.wipe(2)
			left := steps
			w.settle(func(packet) bool { left--; return left >= 0 })
			for _, r := range w.replicas {
				w.crash(r, 0)
			}
			w.recover()
		}))
	}
}

func TestAMuteDeafOrRestartedFollowerLeavesTheLeaderAlone(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		before := w.at(1).core.view()
		w.pass(10*electionTicks, func(p packet) bool { return p.from != 2 && p.to != 3 })
		w.pass(electionTicks, everything)
		w.wipe(4)
		w.recover()
		if after := w.at(1).core.view(); after != before {
			t.Errorf("the leader went from %+v to %+v", before, after)
		}
	}))
}

func TestALargeEntryIsNotRepeatedToAFollowerThatIsBeingProbed(t *testing.T) {
	must(t, play(t, 3, 1, func(w *world) {
		w.found()
		w.step(w.at(1), func(c *core) { c.raft.ReportUnreachable(2) })
		w.propose(w.at(1), maxBatchBytes)
		var sent int
		for range electionTicks {
			w.step(w.at(1), (*core).tick)
			w.settle(func(p packet) bool { return p.to != 2 || !bulky(p.m) })
		}
		for _, p := range w.network {
			sent += weight(p.m)
		}
		if sent > 2*maxBatchBytes {
			t.Errorf("%d bytes wait on a slow link, for an entry of %d", sent, maxBatchBytes)
		}
		w.recover()
	}))
}

// Two rounds are not enough unless they are of the same boots. Here an entry is on replica 1
// when replica 3 reports, and on replica 3 when replica 1 does, in each of replica 2's rounds.
func TestTwoRoundsOfDifferentBootsLoseNoEntry(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		old := map[ID]simDisk{1: w.at(1).afterCrash(), 2: w.at(2).afterCrash(), 3: w.at(3).afterCrash()}
		secondCopy := w.at(3).afterCrash()
		rollBack := func(id ID, to simDisk) {
			w.swapDisk(w.at(id), to)
			w.boot(w.at(id))
		}
		w.propose(w.at(1), 8)
		w.settle(among(1, 2, 3))
		w.network = nil

		rollBack(2, old[2])
		rollBack(3, old[3])
		w.settle(recovering(2, 3, 4, 5))
		w.settle(recovering(3, 1, 2, 4, 5))
		rollBack(1, old[1])
		w.settle(recovering(2, 1, 4, 5))
		w.settle(recovering(1, 2, 3, 4, 5))
		rollBack(3, secondCopy)
		w.settle(recovering(2, 3))

		w.network = nil
		w.pass(10*electionTicks, among(2, 4, 5))
		w.recover()
	}))
}

// The replica's log is long with entries that were never committed. While it is cut off, the leader compacts its Rejoin away.
func TestAGateOpensThoughItsRejoinHasBeenCompacted(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.retain = 4
		w.found()
		old := w.at(1)
		for range 40 {
			w.propose(old, 8)
		}
		w.sync(old, len(old.writes))
		w.crash(old, 0)
		w.network = nil
		w.pass(5*electionTicks, everything)
		w.boot(old)
		w.pass(1, func(p packet) bool { return p.to != old.id })
		for range 20 {
			for _, r := range w.replicas[1:] {
				w.propose(r, 8)
			}
			w.settle(func(p packet) bool { return p.to != old.id })
		}
		w.network = nil
		w.pass(electionTicks, everything)
		if !old.core.view().Open {
			t.Errorf("it is still %s", old.core.waiting())
		}
	}))
}
