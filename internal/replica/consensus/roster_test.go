package consensus

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
)

var simAuthority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func certificateOf(replicas int, id ID, generation uint32) place.Certificate {
	c := place.Certificate{Replicas: uint8(replicas), Place: uint8(id), Generation: generation, Key: chain.Key{byte(id), byte(generation)}}
	c, err := c.Sign(simAuthority)
	if err != nil {
		panic(err)
	}
	return c
}

// rekey gives a place to a newcomer, which has yet to boot, and leaves the old holder as it is.
func (w *world) rekey(id ID, disk simDisk) *replica {
	old := w.at(id)
	w.ousted = append(w.ousted, old)
	w.replicas[id-1] = &replica{id: id, own: certificateOf(len(w.replicas), id, old.own.Generation+1), simDisk: disk, forgetful: true}
	return w.at(id)
}

// strikeKey replaces a replica's key, restarts an old holder, or sets it against its successor. The newcomer counts as a lost disk.
func (s *storm) strikeKey(r *replica) {
	s.misdirected = s.Uint64()
	switch {
	case len(s.ousted) > 0 && s.chance(0.2):
		s.crash(pick(s, s.ousted...), 0)
	case len(s.ousted) > 0 && s.chance(0.6):
		s.splitBetweenHolders()
	case s.mayForget(r):
		s.rekey(r.id, pick(s, blankDisk(), blankDisk(), r.afterCrash()))
		s.ousted = s.ousted[max(0, len(s.ousted)-3):]
		s.tally["new keys"]++
	}
}

// splitBetweenHolders leaves some replicas with the latest old holder, and the rest with its successor.
// Once the successor is past its gate, the old holder gets just enough followers for a second quorum.
func (s *storm) splitBetweenHolders() {
	shared := s.ousted[len(s.ousted)-1].id
	if successor := s.at(shared).core; successor != nil && successor.view().Open {
		followers := slices.DeleteFunc(slices.Clone(successor.peers), func(id ID) bool { return id == successor.view().Leader })
		s.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
		s.misdirected = 0
		for _, id := range followers[:len(s.replicas)/2] {
			s.misdirected |= 1 << id
		}
	}
	for _, from := range s.replicas {
		for _, to := range s.replicas {
			apart := s.misdirected>>from.id&1 != s.misdirected>>to.id&1
			s.blocked[[2]ID{from.id, to.id}] = apart && from.id != shared && to.id != shared
		}
	}
}

func rekeyingStorm(w *world, seed uint64) {
	s := newStorm(w, seed)
	s.rekeying = pick(s, 0.05, 0.2, 0.7, 1)
	if s.rekeying > 0.5 {
		// Two holders need a calm in which each can gather a quorum.
		s.faultRate, s.loss, s.load = 0.01, 0, 0.3
	}
	s.run()
}

func TestSimulationWithKeysReplaced(t *testing.T) {
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n, " replicas"), func(t *testing.T) {
			tally := make(map[string]int)
			seed, end := seeds()
			if *seedCount == 0 {
				end /= 3 // Old holders make a storm slower.
			}
			for ; seed < end; seed++ {
				if err := play(t, n, seed, func(w *world) { w.tally = tally; rekeyingStorm(w, seed) }); err != nil {
					t.Errorf("replay with -first %d -seeds 1: %v", seed, err)
				}
			}
			t.Log(tally)
			for _, event := range []string{"new keys", "messages to old holders", "warm exits", "cold exits"} {
				if *seedCount == 0 && tally[event] == 0 {
					t.Errorf("the simulation saw no %s", event)
				}
			}
		})
	}
}

// noGenerations gives a newcomer the old holder's credentials.
func noGenerations(w *world) {
	first := make(map[ID]place.Certificate)
	for _, r := range w.replicas {
		first[r.id] = certificateOf(len(w.replicas), r.id, 1)
	}
	w.bend = func(p *packet) { p.sender, p.roster = first[p.from], nil }
}

func TestSimulationLosesEntriesIfAnOldHolderIsHeard(t *testing.T) {
	forks := func(replicas int) bool {
		for seed := range uint64(100) {
			err := play(t, replicas, seed, func(w *world) { noGenerations(w); rekeyingStorm(w, seed) })
			if errors.Is(err, errForked) {
				t.Logf("seed %d forks the log of %d replicas", seed, replicas)
				return true
			}
		}
		return false
	}
	for _, replicas := range []int{3, 5} {
		if !forks(replicas) {
			t.Errorf("no committed entry of %d replicas was lost", replicas)
		}
	}
}

// withAndWithoutRule checks that a story forks the log once a rule is taken out, and not before.
func withAndWithoutRule(t *testing.T, takeOut, story func(*world)) {
	t.Helper()
	if err := play(t, 5, 1, func(w *world) { w.found(); story(w); w.reachOusted = false; w.recover() }); err != nil {
		t.Errorf("with the rule: %v", err)
	}
	if err := play(t, 5, 1, func(w *world) { w.found(); takeOut(w); story(w) }); !errors.Is(err, errForked) {
		t.Errorf("without the rule: got %v, want %v", err, errForked)
	}
}

// commitAmong has the first of some replicas propose an entry, which only they hear of.
func (w *world) commitAmong(ids ...ID) {
	w.network = nil
	w.propose(w.at(ids[0]), 8)
	w.pass(3, among(ids...))
}

func TestAnOldHolderIsPartOfNoQuorum(t *testing.T) {
	withAndWithoutRule(t, noGenerations, func(w *world) {
		w.boot(w.rekey(1, blankDisk())) // The old holder leads.
		w.settle(recovering(1, 2, 3, 4, 5))
		w.reachOusted = true
		w.propose(w.ousted[0], 8)
		w.settle(among(1, 2, 3))
		w.reachOusted, w.network = false, nil
		w.crash(w.ousted[0], 0)
		w.pass(10*electionTicks, among(1, 4, 5))
	})
}

// It is not enough that three replicas refuse the old holder, if the fourth can count it beside one of them.
func TestALeaderThatNeverMetTheNewcomerHearsOfIt(t *testing.T) {
	withAndWithoutRule(t, func(w *world) { w.bend = func(p *packet) { p.roster = nil } }, func(w *world) {
		w.boot(w.rekey(2, blankDisk()))
		w.pass(3, among(1, 2, 3, 4))
		w.pass(3, among(1, 3, 4, 5))
		w.stand(5)
		w.pass(3, among(1, 3, 4, 5))
		w.reachOusted = true
		w.network = nil
		w.propose(w.at(5), 8)
		// Here replica 2 is the old holder. A trial from the newcomer would tell the leader of it at first hand.
		w.pass(3, func(p packet) bool { return among(5, 2, 3)(p) && p.sender != w.at(2).own })
		w.reachOusted = false
		w.crash(w.ousted[0], 0)
		w.pass(10*electionTicks, among(1, 2, 4))
	})
}

func TestAReportWaitsUntilTheNewKeyIsStored(t *testing.T) {
	withAndWithoutRule(t, func(w *world) { w.shortcut = func(c *core) { c.rosterWaits = 0 } }, func(w *world) {
		w.at(4).diskHangs, w.at(5).diskHangs = true, true
		w.boot(w.rekey(2, blankDisk()))
		w.pass(3, everything)
		w.commitAmong(1, 2, 3)
		w.outage() // 4 and 5 have stored nothing of the newcomer, which stays down,
		w.wipe(1)  // and the two that had are wiped.
		w.wipe(3)
		w.boot(w.at(4))
		w.boot(w.at(5))
		w.reachOusted = true
		w.pass(10*electionTicks, everything)
	})
}

// meetTheThief has replica 3 go back to a disk from before replica 2's key was replaced. A thief
// with the old key then tells it that its log is complete, and it next hears the given replicas.
func meetTheThief(w *world, then ...ID) {
	victim, before := w.at(3), w.at(3).afterCrash()
	w.boot(w.rekey(2, blankDisk()))
	w.crash(w.ousted[0], 0)
	w.pass(3, everything)
	w.commitAmong(1, 2, 3)
	w.swapDisk(victim, before)
	w.boot(victim)
	w.deliver(packet{from: 2, to: 3, sender: w.ousted[0].own, m: forgedReport(victim.core)})
	w.settle(recovering(3, then...))
	w.network = nil
	w.pass(10*electionTicks, among(3, 4, 5))
}

func forgedReport(victim *core) report {
	return report{Probe: victim.currentProbe(), Open: true, Rejoin: victim.log.last()}
}

func TestAThiefAloneOpensNoGate(t *testing.T) {
	withAndWithoutRule(t, func(w *world) {
		w.tamper = func(c *core) {
			if r := c.gate.reports[2]; c.gate.phase == phaseProbing && r.Rejoin != (Position{}) {
				c.pursue(goal{source: 2, last: r.Rejoin})
			}
		}
	}, func(w *world) { meetTheThief(w) })
}

func TestAThiefsReportIsForgottenWithItsKey(t *testing.T) {
	withAndWithoutRule(t, func(w *world) {
		w.tamper = func(c *core) {
			if c.id == 3 {
				c.gate.reports[2] = forgedReport(c)
			}
		}
	}, func(w *world) { meetTheThief(w, 4, 5) })
}

// Of the three that report, one is the thief, one has never heard of the newcomer, and one has forgotten it.
func TestAReportFromBehindAGateDoesNotVouchForARoster(t *testing.T) {
	withAndWithoutRule(t, func(w *world) {
		w.bend = func(p *packet) {
			if r, ok := p.m.(report); ok {
				r.Open = true
				p.m = r
			}
		}
	}, func(w *world) {
		before := map[ID]simDisk{3: w.at(3).afterCrash(), 4: w.at(4).afterCrash()}
		w.boot(w.rekey(2, blankDisk()))
		w.crash(w.ousted[0], 0)
		w.pass(3, among(1, 2, 3, 4))
		w.commitAmong(1, 2, 3)
		for _, id := range []ID{3, 4} {
			w.swapDisk(w.at(id), before[id])
			w.boot(w.at(id))
			w.deliver(packet{from: 2, to: id, sender: w.ousted[0].own, m: forgedReport(w.at(id).core)})
		}
		w.pass(10*electionTicks, among(3, 4, 5))
	})
}

func TestAPeerCannotMakeUpAGeneration(t *testing.T) {
	must(t, play(t, 3, 1, func(w *world) {
		w.found()
		before, forged := w.at(1).core.log.roster, w.at(3).own
		forged.Generation++
		w.deliver(packet{from: 2, to: 1, sender: w.at(2).own, roster: place.Roster{forged}, m: probe{}})
		if !slices.Equal(w.at(1).core.log.roster, before) {
			t.Errorf("the roster became %v", w.at(1).core.log.roster)
		}
	}))
}

func TestAMessageFromAReplacedKeyIsDroppedEvenIfItWasOnItsWay(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		w.found()
		w.stand(2)
		w.sync(w.at(2), len(w.at(2).writes))
		late := w.network
		w.network = nil
		w.boot(w.rekey(2, blankDisk()))
		w.pass(3, everything)
		before := w.at(1).core.view()
		w.network = late
		w.settle(everything)
		if after := w.at(1).core.view(); len(late) == 0 || after != before {
			t.Errorf("%d late messages took the leader from %+v to %+v", len(late), before, after)
		}
	}))
}

func TestNewsOfAKeyTravelsOnConnectionsThatAreOpen(t *testing.T) {
	c := newCluster(t, 5, testTimeout)
	c.write(1, 8)
	c.checkAll()
	c.eventually("replica 4 reaches every peer", func() bool {
		return !slices.ContainsFunc(c.node(4).Status().Peers, func(p PeerStatus) bool { return !p.Connected })
	})
	// Only replica 1 is told, and by a caller that nobody else meets.
	newcomer, err := place.Draw(c.authority, 5, 5, 2)
	must(t, err)
	c.cutPower(5)
	_, err = c.callAs(newcomer, 1, 1)
	must(t, err)
	c.eventually("replica 4 knows the new key", func() bool { return c.node(4).Status().Roster.Holder(5) == newcomer.Certificate })
}

// One replica's credentials are lost, and then two others restart, which leaves too few to open a gate.
func TestANewKeyBringsBackAHaltedLedgerAndShutsOutTheOld(t *testing.T) {
	c := newCluster(t, 5, testTimeout)
	c.write(3, 8)
	c.checkAll()
	lost := c.members[5].credentials
	stolen, err := c.callAs(lost, 3, 3)
	must(t, err)
	go func() { // The thief keeps its connection busy, so that nothing but the new key ends it.
		for frame.Write(stolen) == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	c.cutPower(5, 1, 2)
	c.start(1)
	c.start(2)

	c.members[5].credentials, err = place.Draw(c.authority, 5, 5, 2)
	must(t, err)
	c.members[5].disk = emptyDisk()
	c.start(5)
	c.write(3, 8)
	c.checkAll()
	must(t, stolen.SetReadDeadline(time.Now().Add(testPatience)))
	if _, err := io.Copy(io.Discard, stolen); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the old key's connection is still open")
	}

	// A replica that is alone has only its disk to go by.
	c.cutPower(1, 2, 3, 4, 5)
	c.start(3)
	if _, err := c.callAs(lost, 3, 3); err == nil {
		t.Error("the old key is heard after a restart")
	}
	c.members[5].credentials, c.members[5].disk = lost, emptyDisk()
	c.start(5)
	if err := c.members[5].running.Swap(nil).ended(); !errors.Is(err, ErrReplaced) {
		t.Errorf("the old holder ended with %v", err)
	}
}

// These seeds lie beyond those of the long simulation.
func TestReplicasFallQuietAfterAStormOfNewKeys(t *testing.T) {
	for n, seed := range map[int]uint64{3: 1985, 5: 1803} {
		err := play(t, n, seed, func(w *world) { rekeyingStorm(w, seed) })
		if err != nil {
			t.Errorf("%d replicas: %v", n, err)
		}
	}
}
