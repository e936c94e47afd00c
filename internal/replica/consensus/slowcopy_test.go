package consensus

import (
	"bytes"
	"errors"
	"io"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/replica/peerport/stream"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
)

// One entry cannot be asked for in smaller parts.
func TestAFetchIsNotGivenUpWhileItsAnswerArrives(t *testing.T) {
	probing(t, func(c *core) {
		reportAll(c, c.currentProbe())
		reportAll(c, c.currentProbe())
		var sent bytes.Buffer
		encoded, err := codec.Encode(nil, stream.Envelope{Message: fetched{entries: []*pb.Entry{{Data: make([]byte, 2*maxPatience)}}}})
		must(t, errors.Join(err, frame.Write(&sent, encoded)))
		_ = codec.Receive(byteEachTick{&sent, c}, 0, func(l stream.Envelope) { c.receive(c.gate.goal.source, l.Message) })
		if c.gate.phase != phaseFetching {
			t.Error("it has given up")
		}
	})
}

type byteEachTick struct {
	from io.Reader
	*core
}

func (r byteEachTick) Read(b []byte) (int, error) { r.tick(); return r.from.Read(b[:1]) }
func (byteEachTick) Write(b []byte) (int, error)  { return len(b), nil }

func TestTheLogIsKeptForAFollowerThatCopiesAStateAndOnlyUntilItHasCaughtUp(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.retain = 4
		l := newLasting(w)
		l.lag = func(p packet) int { return map[bool]int{true: forever}[touches(p, 5)] }
		l.run(20 * blockTicks)
		l.lag = func(packet) int { return 0 }
		slow, leader := w.at(5), w.at(1)
		slow.machineHangs = true
		w.pass(electionTicks, everything)
		base := leader.core.log.base
		for range 20 {
			w.propose(leader, 8)
			w.pass(1, everything)
		}
		if !slow.core.importing || leader.core.log.base != base {
			t.Errorf("while it copied (%v), the log's base moved from %v to %v", slow.core.importing, base, leader.core.log.base)
		}
		slow.machineHangs = false
		l.run(10 * blockTicks)
		if kept := len(leader.core.log.entries); kept > 3*w.retain {
			t.Errorf("the leader still keeps %d entries", kept)
		}
	}))
}

// A replica that lacks the entries after the state that it has copied must copy another, which takes as long.
func TestTheLogIsKeptHoweverLongACopyTakes(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.retain = 4
		newLasting(w).run(20 * blockTicks)
		slow, leader := w.at(5), w.at(1)
		w.swapDisk(slow, blankDisk())
		w.boot(slow)
		slow.machineHangs = true
		w.pass(electionTicks, everything)
		copied := leader.core.saved
		keptAfterMoreBlocks := func() bool {
			for range 20 {
				w.propose(leader, 8)
				w.pass(1, everything)
			}
			return leader.core.log.holds(copied)
		}
		if !slow.core.importing || !keptAfterMoreBlocks() {
			t.Fatalf("the log is not kept even at the start of a copy (%v)", slow.core.importing)
		}
		leader.core.now += copyTicks
		if !keptAfterMoreBlocks() {
			t.Errorf("after an hour the log starts after %v, and the state that is on its way ends at %v", leader.core.log.base, copied)
		}
	}))
}

// Each barrier anywhere makes a heartbeat. On a slow link those would queue before the reports that the gate waits for.
func TestQueriesElsewhereDoNotFillTheLinkToAReplicaWhoseGateIsShut(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.crash(w.at(5), 0)
		w.pass(2*electionTicks, everything)
		const ticks = 10
		sent := 0
		w.bend = func(p *packet) { sent += map[bool]int{true: 1}[p.to == 5] }
		for range ticks {
			for range 50 {
				w.read(w.at(2))
				w.settle(everything)
			}
			w.pass(1, everything)
		}
		if sent > 3*ticks || len(w.at(2).readers) > 0 {
			t.Errorf("it was sent %d messages in %d ticks, and %d queries wait", sent, ticks, len(w.at(2).readers))
		}
	}))
}

func TestOnlyTheNewestOfTheHeartbeatsThatWaitIsSent(t *testing.T) {
	s := stream.NewSender(codec, nil, 0, 0)
	older, newer := &pb.Message{Type: pb.MsgHeartbeat.Enum()}, &pb.Message{Type: pb.MsgHeartbeat.Enum()}
	for _, m := range []message{older, report{}, newer, probe{}} {
		s.Send(stream.Envelope{Message: m})
	}
	sent := s.Take()
	if len(sent) != 3 || sent[0].Message != (report{}) || sent[1].Message != newer || sent[2].Message != (probe{}) || s.Queued() != 0 {
		t.Errorf("it sends %v, and counts %d bytes as waiting", sent, s.Queued())
	}
}

// copyingSlowly wipes replica 5, and leaves it in the middle of a copy. It returns where that state ends.
func (w *world) copyingSlowly() Position {
	w.retain = 4
	newLasting(w).run(20 * blockTicks)
	slow := w.at(5)
	w.swapDisk(slow, blankDisk())
	w.boot(slow)
	slow.machineHangs = true
	w.pass(2*electionTicks, everything)
	return w.at(1).core.saved
}

// moreBlocks has whoever leads propose some entries.
func (w *world) moreBlocks(n int) {
	for range n {
		for _, r := range w.replicas {
			if r.core != nil {
				w.propose(r, 8)
			}
		}
		w.pass(1, everything)
	}
}

func TestEveryPeerKeepsTheLogForACopyUntilTheReplicaHasCaughtUp(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		copied := w.copyingSlowly()
		w.moreBlocks(20)
		w.crash(w.at(1), 0)
		w.moreBlocks(5 * electionTicks)
		for _, r := range w.replicas[1:4] {
			if !r.core.log.holds(copied) {
				t.Errorf("replica %d, whose leader is %d, has dropped %v", r.id, r.core.view().Leader, copied)
			}
		}
		w.at(5).machineHangs = false
		w.recover()
		w.moreBlocks(2 * electionTicks)
		for _, r := range w.replicas {
			if kept := len(r.core.log.entries); kept > 3*w.retain {
				t.Errorf("replica %d still keeps %d entries", r.id, kept)
			}
		}
	}))
}

func TestTheLogIsKeptAsFarAsACopyOutrunsTheChain(t *testing.T) {
	const entries, each = 400, 1 << 20
	for name, c := range map[string]struct {
		request keep
		through uint64
	}{
		"the copy has stalled":               {keep{}, entries},
		"the copy is quicker than the chain": {keep{Copied: entries * each}, 0},
		"it has the state, and some entries": {keep{After: 300}, 300},
		"it has caught up":                   {keep{CaughtUp: true}, entries},
	} {
		last := Position{Term: 1, Index: entries}
		keeper := &core{saved: last, done: last, probers: map[ID]*prober{2: {}}}
		data := make([]byte, each)
		for i := range uint64(entries) {
			keeper.log.entries = append(keeper.log.entries, &pb.Entry{Term: new(last.Term), Index: new(i + 1), Data: data})
		}
		keeper.receive(2, c.request)
		if got := keeper.unneeded(); got != c.through {
			t.Errorf("%s: it may drop the entries up to %d, want %d", name, got, c.through)
		}
	}
}
