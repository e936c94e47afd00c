package consensus

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

var errShortLog = errors.New("a replica would vote by another log than the one that it will acknowledge")

// checkVotingLog finds the cause of a fork without waiting for the election that would make one of it.
// Raft does not say where it thinks that its log ends, so this reads its fields.
func checkVotingLog(r *replica) {
	unstable := reflect.ValueOf(r.core.raft).Elem().FieldByName("raft").Elem().FieldByName("raftLog").Elem().FieldByName("unstable")
	entries, last := unstable.FieldByName("entries").Len(), r.core.log.last().Index
	switch {
	case entries > 0:
		last = unstable.FieldByName("offset").Uint() + uint64(entries) - 1
	case !unstable.FieldByName("snapshot").IsNil():
		last = r.core.log.base.Index
	}
	if last != r.core.log.last().Index {
		fail(errShortLog, "replica %d would vote by %d, and has %v", r.id, last, r.core.log.last())
	}
}

func storingSnapshot(c *core) bool {
	return slices.ContainsFunc(slices.Concat(c.unstored...), func(m *pb.Message) bool { return m.Snapshot != nil })
}

// ambushed is a storm that aims at the short times in which Raft and a disk disagree. It stalls the disks of
// leaders, and of followers that are storing a snapshot, and moves the lead while they are stalled.
func ambushed(w *world, seed uint64) *storm {
	s := newStorm(w, seed)
	w.retain, w.watch = 1, checkVotingLog
	s.faultRate, s.lossOfDisks, s.load = pick(s, 0.005, 0.02), pick(s, 0, 0.3), pick(s, 0.03, 0.1, 0.3)
	stalledUntil := make(map[ID]int)
	s.ambush = func() {
		for _, r := range s.replicas {
			if s.now == stalledUntil[r.id] {
				s.pace[r.id] = 0.8
			}
			stall := func() { s.pace[r.id], stalledUntil[r.id] = 0, s.now+1+s.IntN(60) }
			stalled, rested := s.now < stalledUntil[r.id], s.now > stalledUntil[r.id]+5
			switch {
			case r.core == nil || r.core.raft == nil:
			case rested && storingSnapshot(r.core):
				s.tally["ambushes of a snapshot"]++
				stall()
				s.unseat()
			case rested && r.core.view().Leading && s.chance(0.02):
				stall()
			case stalled && r.core.view().Leading:
				for len(r.jobs) > 0 { // The pace would stall the state machine with the log.
					s.work(r, func(ID) bool { return false })
				}
				if r.archive.Saved().Index > r.log.last().Index && s.chance(0.2) {
					s.tally["ambushes of a leader that has saved more than its log"]++
					s.unseat()
				}
			}
		}
	}
	return s
}

// unseat has each leader hand over, or crash, or be cut off.
func (s *storm) unseat() {
	for _, r := range s.replicas {
		if r.core == nil || r.core.raft == nil || r.core.raft.BasicStatus().RaftState != raft.StateLeader {
			continue
		}
		switch s.IntN(6) {
		case 0:
			s.fell(r)
		case 1:
			s.partition(r.id)
		default:
			s.step(r, func(c *core) { c.raft.TransferLeader(uint64(pick(s, c.peers...))) })
		}
	}
}

func TestSimulationWithAmbushes(t *testing.T) {
	tally := make(map[string]int)
	for seed, end := seeds(); seed < end; seed++ {
		err := play(t, 3+int(seed%2*2), seed, func(w *world) { w.tally = tally; ambushed(w, seed).run() })
		if err != nil {
			t.Errorf("replay with -first %d -seeds 1: %v", seed, err)
		}
	}
	t.Log(tally)
	if *seedCount == 0 && tally["ambushes of a leader that has saved more than its log"] == 0 {
		t.Error("no leader was caught ahead of its log")
	}
}

// anyoneRunsAhead is the rule that once lost a committed entry; see [core.runAhead].
func anyoneRunsAhead(c *core) {
	if c.raft == nil || len(c.unstored) > maxAhead {
		return
	}
	for _, m := range slices.Concat(c.unstored...) {
		if m.GetType() == pb.MsgStorageAppendResp && m.Snapshot == nil {
			c.step(m)
		}
	}
}

func TestAmbushesCatchAFollowerThatRunsAhead(t *testing.T) {
	for seed := range uint64(400) {
		err := play(t, 3+int(seed%2*2), seed, func(w *world) { w.shortcut = anyoneRunsAhead; ambushed(w, seed).run() })
		if errors.Is(err, errShortLog) {
			t.Log("seed ", seed, ": ", err)
			return
		}
	}
	t.Error("no seed caught it")
}
