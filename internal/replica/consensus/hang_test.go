package consensus

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus/handover"
)

// The log's own writes go on here, as they do when only reads hang. Raft alone would see nothing wrong.
func TestReplicasWhoseDisksHangNeitherLeadNorServeUntilTheyAnswer(t *testing.T) {
	for seed := range uint64(30) {
		must(t, play(t, 5, seed, func(w *world) {
			w.recover()
			leaders := func() []*replica {
				return slices.DeleteFunc(slices.Clone(w.replicas), func(r *replica) bool { return r.core == nil || !r.core.view().Leading })
			}
			old := leaders()[0]
			hung := []*replica{old, w.at((old.id+ID(seed%4))%5 + 1)}
			for _, r := range hung {
				w.step(r, func(c *core) { c.setHang(errors.New("a read has not returned")) })
				w.read(r)
			}
			if w.propose(old, 8) != (Position{}) {
				t.Errorf("seed %d: a leader proposed while its disk hung", seed)
			}
			// watch lets time pass, and returns the one that then leads.
			watch := func(ticks int) *replica {
				for range ticks {
					w.pass(1, everything)
					if hung[1].core.view().Leading {
						t.Fatalf("seed %d: a replica took the lead while its disk hung", seed)
					}
				}
				if now := leaders(); len(now) != 1 || slices.Contains(hung, now[0]) {
					t.Fatalf("seed %d: no sound replica leads after %d ticks", seed, ticks)
				}
				return leaders()[0]
			}
			// The two still vote, so the ledger survives a third failure too.
			w.crash(watch(2*electionTicks), 0)
			watch(10 * electionTicks)
			for _, r := range hung {
				if len(r.readers) == 0 {
					t.Errorf("seed %d: a barrier passed while the disk hung", seed)
				}
				w.step(r, func(c *core) { c.setHang(nil) })
			}
			w.recover()
		}))
	}
}

// leading returns the replica that leads, once the world has recovered.
func (w *world) leading() *replica {
	w.recover()
	return w.replicas[slices.IndexFunc(w.replicas, func(r *replica) bool { return r.core.view().Leading })]
}

// These are a block's time at the reference constants, the blocks of the longest
// wait, and how many blocks the runbook says that a leader may be ahead of its own log.
const blockTicks, longestWait, blocksAhead = 25, 640, 2

// No call of its is ever overdue, and it applies every entry in the end.
func TestALeaderHandsOverOnceItsLatenessAddsUp(t *testing.T) {
	for _, c := range []struct {
		takes, every int // It takes so many ticks over one entry in so many, and none over the others.
		keepsLead    bool
	}{
		{handover.PromptTicks, 1, true},
		{handover.PromptTicks + 1, 1, false},
		{electionTicks, 1, false},
		{stallTicks - 1, 1, false},
		{electionTicks, 10, false},
		{electionTicks, 60, true},
	} {
		must(t, play(t, 5, 1, func(w *world) {
			old := w.leading()
			term, overPrompt := old.core.view().Term, 0
			for entry := 0; entry < longestWait && old.core.view().Term == term; entry++ {
				old.machineHangs = entry%c.every == 0
				if old.machineHangs {
					overPrompt += c.takes - handover.PromptTicks
				}
				w.propose(old, 8)
				w.settle(everything)
				w.pass(c.takes, everything)
				old.machineHangs = false
				w.settle(everything)
				w.pass(max(blockTicks-c.takes, 0), everything)
			}
			if kept := old.core.view().Term == term; kept != c.keepsLead || overPrompt > 2*stallTicks {
				t.Errorf("%+v: the leader kept the lead: %v, and was late for %d ticks", c, kept, overPrompt)
			}
			w.recover()
		}))
	}
}

// No flush is slow enough to be called a hang. Each takes the writes that were waiting when it began.
func TestALeaderWithSlowFlushesIsPromptOrHandsOver(t *testing.T) {
	for _, flush := range []int{electionTicks, blockTicks - 1, blockTicks + 1, blockTicks + handover.PromptTicks, 3 * blockTicks / 2, stallTicks - 1} {
		must(t, play(t, 5, 1, func(w *world) {
			old := w.leading()
			w.settle(everything)
			old.diskHangs = true
			var last Position
			var flushing, flushEnds, blocks, proposedAt, late int
			for now := 0; old.core.view().Leading && blocks < longestWait && late <= 2*stallTicks; now++ {
				if flushing > 0 && now == flushEnds {
					w.sync(old, flushing)
					w.settle(everything)
					flushing = 0
				}
				switch applied := old.applier.at.Index >= last.Index; {
				case applied && now >= proposedAt+blockTicks:
					last, blocks, proposedAt = w.propose(old, 8), blocks+1, now
					w.settle(everything)
				case !applied && now > proposedAt+handover.PromptTicks:
					late++
				}
				if flushing == 0 {
					flushing, flushEnds = len(old.writes), now+flush
				}
				w.pass(1, everything)
			}
			if late > 2*stallTicks {
				t.Errorf("with flushes of %d ticks, it still leads after %d blocks that were %d ticks late in all", flush, blocks, late)
			}
		}))
	}
}

func TestALeaderAppliesWhatTheOthersHaveStoredAndSurvivesTheLossOfItsOwnWrites(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		old := w.leading()
		w.settle(everything)
		old.diskHangs = true
		for ahead := 1; ahead <= 2*blocksAhead; ahead++ {
			at := w.propose(old, 8)
			w.settle(everything)
			if applied := old.applier.at == at; applied != (ahead <= blocksAhead) {
				t.Errorf("with %d entries not yet stored, the last entry was applied: %v", ahead, applied)
			}
		}
		w.crash(old, 0)
		if old.archive.Saved().Index <= old.log.last().Index {
			t.Fatal("the crash did not leave the state ahead of the log")
		}
		w.recover()
	}))
}

func TestALeaderWhoseLogFallsEverFurtherBehindHandsOver(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		old := w.leading()
		old.diskHangs = true
		for range maxAhead + handover.PromptTicks + stallTicks + 2 {
			w.propose(old, 8)
			w.pass(1, everything)
		}
		if old.core.view().Leading {
			t.Error("it keeps the lead")
		}
	}))
}

// While Raft holds a snapshot that is not yet stored, it takes the snapshot for the end of its log
// unless later entries are waiting too. So a follower that ran ahead would forget those when it voted.
func TestAFollowerThatIsStoringASnapshotVotesByAllThatItWillAcknowledge(t *testing.T) {
	must(t, play(t, 5, 1, func(w *world) {
		first := w.leading()
		rest := slices.DeleteFunc(slices.Clone(w.replicas), func(r *replica) bool { return r == first })
		second, witness, third, slow := rest[0], rest[1], rest[2], rest[3]
		heartbeat := func(leader *replica, pass func(packet) bool) {
			w.network = nil
			w.step(leader, (*core).tick)
			w.settle(pass)
		}

		// A crash leaves the first leader's state ahead of its log, which then starts where the others' end.
		var end Position
		for end == (Position{}) || first.archive.Saved() != end {
			first.diskHangs = false
			w.settle(among(first.id, second.id, witness.id, third.id))
			first.diskHangs = true
			end = w.propose(first, 8)
			w.settle(among(first.id, second.id, witness.id, third.id))
		}
		w.network = nil
		w.crash(first, 0)
		w.boot(first)

		// It is elected again, and has time only to give the slow follower a snapshot.
		w.settle(func(p packet) bool { return p.to == slow.id || !ofType(pb.MsgApp)(p) })
		slow.diskHangs = true
		heartbeat(first, among(first.id, slow.id))
		if slow.core.log.base != end || slow.log.base == end {
			t.Fatal("the follower is not storing the snapshot")
		}

		// The second leader sends it an entry that the third lacks.
		for _, r := range []*replica{second, witness, third} {
			w.step(r, func(c *core) { must(t, c.raft.ForgetLeader()) })
		}
		w.step(second, func(c *core) { must(t, c.raft.Campaign()) })
		w.settle(among(second.id, witness.id, third.id))
		saved := w.propose(second, 8)
		w.settle(among(second.id, witness.id))
		heartbeat(second, among(second.id, slow.id))

		// An old offer of the lead reaches the third, which asks for votes before the slow disk has answered.
		w.network = nil
		w.stand(third.id)
		w.settle(among(first.id, third.id, slow.id))
		slow.diskHangs = false
		w.settle(among(second.id, slow.id))
		if second.applier.at != saved {
			t.Fatal("the entry was not committed")
		}
		w.settle(among(first.id, third.id, slow.id))
		w.recover()
	}))
}
