package consensus

import (
	"errors"
	"slices"
	"testing"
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

// No call of its is ever overdue, and it applies every entry in the end.
func TestALeaderThatIsLateWithEveryEntryHandsOver(t *testing.T) {
	for late, keepsLead := range map[int]bool{electionTicks - 1: true, electionTicks: false, stallTicks - 1: false} {
		must(t, play(t, 5, 1, func(w *world) {
			w.recover()
			old := w.replicas[slices.IndexFunc(w.replicas, func(r *replica) bool { return r.core.view().Leading })]
			term := old.core.view().Term
			for range 2 * stallTicks / late {
				old.diskHangs = true
				w.propose(old, 8)
				w.settle(everything)
				w.pass(late, everything)
				old.diskHangs = false
				w.settle(everything)
			}
			if kept := old.core.view().Term == term; kept != keepsLead {
				t.Errorf("a leader that is %d ticks late with each entry keeps the lead: %v", late, kept)
			}
			w.recover()
		}))
	}
}
