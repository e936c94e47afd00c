package consensus

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// killLeader returns the survivors, in order.
func (w *world) killLeader() []*replica {
	w.found()
	w.pass(2, everything)
	dead := w.at(w.at(1).core.view().Leader)
	w.crash(dead, 0)
	return slices.DeleteFunc(slices.Clone(w.replicas), func(r *replica) bool { return r == dead })
}

// timeOut lets time pass for one replica alone, until it asks for pre-votes.
func (w *world) timeOut(r *replica) {
	for r.core.raft.BasicStatus().RaftState != raft.StatePreCandidate {
		w.step(r, (*core).tick)
	}
}

func anyLeads(replicas []*replica) bool {
	return slices.ContainsFunc(replicas, func(r *replica) bool { return r.core.view().Leading })
}

// Bug 1880. The higher of two candidates has granted the other's pre-vote just before it stands, and each gets one more vote.
func TestASplitVoteCostsNoSecondTimeout(t *testing.T) {
	for seed := range uint64(20) {
		must(t, play(t, 5, seed, func(w *world) {
			s := w.killLeader()
			for _, r := range s {
				w.step(r, func(c *core) { must(t, c.raft.ForgetLeader()) })
			}
			noVotes := func(p packet) bool { m, _ := p.m.(*pb.Message); return m.GetType() != pb.MsgVote }
			w.step(s[0], func(c *core) { must(t, c.raft.Campaign()) })
			w.settle(noVotes)
			w.step(s[1], func(c *core) { must(t, c.raft.Campaign()) })
			w.settle(func(p packet) bool { return noVotes(p) && p.to != s[0].id })
			w.settle(func(p packet) bool {
				return p.from == s[0].id && p.to == s[2].id || p.from == s[1].id && p.to == s[3].id
			})
			if w.settle(everything); anyLeads(s) {
				t.Fatal("the vote was not split, so the test shows nothing")
			}
			if w.pass(electionTicks/2, everything); !anyLeads(s) {
				t.Errorf("seed %d: nobody leads half a timeout after the split", seed)
			}
		}))
	}
}

// It may be the only one whose log can win, and it asks a moment before the others have given up on the dead leader.
func TestACandidateThatAskedAMomentTooSoonCostsNoSecondTimeout(t *testing.T) {
	for seed := range uint64(20) {
		must(t, play(t, 5, seed, func(w *world) {
			s := w.killLeader()
			w.timeOut(s[0])
			w.settle(everything)
			for _, r := range s[1:] {
				w.step(r, func(c *core) { must(t, c.raft.ForgetLeader()) })
			}
			if w.pass(electionTicks/2, everything); !anyLeads(s) {
				t.Errorf("seed %d: nobody leads half a timeout later", seed)
			}
		}))
	}
}

// endStreams has a replica see two streams from a peer begin, and some of them end.
func (w *world) endStreams(at *replica, from ID, ended int) {
	w.step(at, func(c *core) {
		c.streamBegan(from)
		c.streamBegan(from)
		for range ended {
			c.streamEnded(from)
		}
	})
}

func TestWhenTheLeadersStreamsEndTheNextPlaceLeadsWithinATick(t *testing.T) {
	for seed := range uint64(20) {
		must(t, play(t, 5, seed, func(w *world) {
			s := w.killLeader()
			dead := s[0].core.view().Leader
			for _, r := range s {
				w.endStreams(r, dead, 2)
			}
			if w.pass(1, everything); !w.at(dead%5 + 1).core.view().Leading {
				t.Errorf("seed %d: the place after %d does not lead", seed, dead)
			}
		}))
	}
}

func TestWhenTheNextPlaceIsDownTooTheOneAfterItLeadsTwoTicksLater(t *testing.T) {
	for seed := range uint64(20) {
		must(t, play(t, 5, seed, func(w *world) {
			s := w.killLeader()
			dead := s[0].core.view().Leader
			next := w.at(dead%5 + 1)
			w.crash(next, 0)
			for _, r := range s {
				if r != next {
					w.endStreams(r, dead, 2)
				}
			}
			if w.pass(3, everything); !w.at(next.id%5 + 1).core.view().Leading {
				t.Errorf("seed %d: the second place after %d does not lead", seed, dead)
			}
		}))
	}
}

func TestStreamsThatEndDoNotDeposeALeaderThatLives(t *testing.T) {
	for _, c := range []struct{ followers, ended int }{{2, 2}, {4, 1}} {
		for seed := range uint64(20) {
			must(t, play(t, 5, seed, func(w *world) {
				w.found()
				w.pass(2, everything)
				before := w.at(1).core.view()
				for i := range ID(c.followers) {
					w.endStreams(w.at((before.Leader+i)%5+1), before.Leader, c.ended)
				}
				w.pass(4, func(p packet) bool { return p.from != before.Leader }) // It is slow to call again.
				w.pass(2*electionTicks, everything)
				for _, r := range w.replicas {
					if after := r.core.view(); after.Leader != before.Leader || after.Term != before.Term {
						t.Errorf("%+v, seed %d: replica %d went from %+v to %+v", c, seed, r.id, before, after)
					}
				}
			}))
		}
	}
}
