package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/replica/peerport/stream"
)

// probing plays a story in which replica 3 has restarted with an empty disk, and has heard nothing yet.
func probing(t *testing.T, story func(*core)) {
	must(t, play(t, 3, 1, func(w *world) {
		w.found()
		w.wipe(3)
		story(w.at(3).core)
	}))
}

// reportAll has each peer answer a probe, with a log that is further on.
func reportAll(c *core, p probe) {
	for _, id := range c.peers {
		c.takeReport(id, report{Probe: p, Nonce: nonce(id), Term: 1, Last: Position{Term: 1, Index: 9}})
	}
}

// Otherwise there need have been no moment at which each peer was in the boot that reported.
func TestACopyOfTheFirstRoundsReportsIsNoSecondRound(t *testing.T) {
	probing(t, func(c *core) {
		first := c.currentProbe()
		reportAll(c, first)
		reportAll(c, first)
		if c.gate.phase != phaseProbing {
			t.Fatal("it has a goal after one round")
		}
		reportAll(c, c.currentProbe())
		if c.gate.phase != phaseFetching {
			t.Error("it has no goal after two rounds")
		}
	})
}

func TestAFetchThatIsGivenUpStartsFromNoReportWithTwiceThePatience(t *testing.T) {
	probing(t, func(c *core) {
		var waits []uint64
		for range 7 {
			for range 2 {
				if c.gate.phase != phaseProbing {
					t.Fatal("it has a goal before two new rounds")
				}
				reportAll(c, c.currentProbe())
			}
			began := c.now
			for c.gate.phase == phaseFetching && c.now-began <= maxPatience {
				c.tick()
			}
			waits = append(waits, (c.now-began)/electionTicks)
		}
		if !slices.Equal(waits, []uint64{1, 2, 4, 8, 16, 32, 32}) {
			t.Errorf("it waited for %v election timeouts", waits)
		}
	})
}

func TestAProbeIsAnsweredOnceTheRostersOwnWriteHasEndedAndNoSooner(t *testing.T) {
	must(t, play(t, 3, 1, func(w *world) {
		w.found()
		c := w.at(2).core
		c.store(c.log.unchanged())
		c.learn(certificateOf(3, 3, 2))
		c.store(c.log.unchanged())
		c.answerProbe(3, probe{Nonce: 99})
		for writes, want := range []int{0, 0, 1, 0} {
			if got := len(c.drain().sends); got != want {
				t.Errorf("after %d writes it sends %d more reports", writes, got)
			}
			c.stored(min(len(c.unstored), 1))
		}
	}))
}

func TestAFewLargeEntriesAreCompactedToHalfTheRoom(t *testing.T) {
	must(t, play(t, 1, 1, func(w *world) {
		w.found()
		c, data := w.at(1).core, make([]byte, maxRetainedBytes/5)
		more := c.log.unchanged()
		for i := range uint64(6) {
			more.entries = append(more.entries, &pb.Entry{Term: new(c.term()), Index: new(c.log.last().Index + 1 + i), Data: data})
		}
		c.store(more)
		c.saved, c.done = c.log.last(), c.log.last()
		c.compact()
		if kept := c.log.last().Index - c.log.base.Index; kept != 2 {
			t.Errorf("it keeps %d entries that each take a fifth of the room", kept)
		}
	}))
}

func TestALedgerOfOneWhoseStateIsOlderThanItsLogRefusesToStart(t *testing.T) {
	must(t, play(t, 1, 1, func(w *world) {
		w.found()
		c := newCore(w.at(1).core.coreConfig, memLog{base: Position{Term: 1, Index: 5}}, Position{Term: 1, Index: 4})
		if out := c.drain(); out.err == nil || len(out.writes) > 0 {
			t.Errorf("it makes %d writes, and ends with %v", len(out.writes), out.err)
		}
	}))
}

func TestALetterThatIsCutShortIsRefused(t *testing.T) {
	whole, err := codec.Encode(nil, stream.Envelope{Message: probe{Nonce: 1}})
	must(t, err)
	for length := range len(whole) + 1 {
		if _, err := codec.Decode(whole[:length]); (err == nil) != (length == len(whole)) {
			t.Errorf("%d of its %d bytes give %v", length, len(whole), err)
		}
	}
}

// The replica may have voted in any term that a peer has seen.
func TestAColdGoalHasTheHighestTermOfAnyPeerAndOnlyItsSourceIsHeard(t *testing.T) {
	probing(t, func(c *core) {
		last := Position{Term: 1, Index: 9}
		for range 2 {
			p := c.currentProbe()
			c.takeReport(1, report{Probe: p, Nonce: 1, Term: 7000})
			c.takeReport(2, report{Probe: p, Nonce: 2, Term: 1, Last: last})
		}
		if want := (goal{exit: "cold", source: 2, last: last, term: 7000, eraBegunFor: outageOf(c.allReports())}); c.gate.goal != want {
			t.Errorf("the goal is %+v", c.gate.goal)
		}
		c.takeFetched(1, fetched{fetchedHeader: fetchedHeader{Fetch: c.gate.asked, Supply: supplyCompacted}})
		if c.gate.phase != phaseFetching {
			t.Error("it acts on an answer from a peer that it did not ask")
		}
	})
}
