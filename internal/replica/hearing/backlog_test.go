package hearing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Liars give every replica the same proofs at once, so each link to the leader queues copies of what the leader has.
// They give the last proof only to the followers, whose reports name it while it waits behind those copies.
func TestLiarsCannotDeposeALeaderWithCopiesThatQueueBeforeANamedMove(t *testing.T) {
	w := &network{
		setting: setting{paths: [5]pathKind{cutPath, cutPath, cutPath, cutPath, cutPath}},
		random:  rand.New(rand.NewPCG(1, 7)), term: 1, cutAt: 2 * time.Second, commit: 100 * ms,
		byName: map[chain.Name]*simMove{}, next: []int{-1}, totals: []int{0},
	}
	proofs := seals(3184)
	for _, m := range proofs {
		w.add(&simMove{move: m, step: 5})
	}
	var ungiven [5][]int // Each replica asks in an order of its own.
	for id := range w.replicas {
		w.addReplica(id)
		if ungiven[id] = w.random.Perm(len(proofs) - 1); id != w.leader {
			ungiven[id] = append(ungiven[id], len(proofs)-1)
		}
	}
	w.replicas[w.leader].Lead(w.term, 0, w.list())
	for ; len(w.open) > 0 && w.now < time.Minute; w.now += 20 * ms {
		for id, r := range w.replicas {
			// The peers' floods leave the liars three fifths of the link.
			for room := 20 * linkPerMs * 3 / 5; room > 0 && r.call != nil && len(ungiven[id]) > 0; ungiven[id] = ungiven[id][1:] {
				m := proofs[ungiven[id][0]]
				if _, wanted := r.wanted(liar(0), chain.NameOf(m)); wanted {
					r.TakeMove(Move{r.followed(), liar(0), m}, 0)
					room, r.heldFor = room-largestProof, 20*ms
				}
			}
			r.sweep()
		}
		w.lead()
	}
	if w.handOvers > 0 || len(w.open) > 0 {
		t.Errorf("the leader was unfit for %v, and %d proofs are in no block", time.Duration(w.handOvers)*20*ms, len(w.open))
	}
}

// Whoever ends the leader's links again and again has the same first moves sent on each new one.
func TestACopyThatAPeerSendsAgainDoesNotKeepALeaderThatLacksAMove(t *testing.T) {
	moves := seals(2)
	b := leading(t, listOf(moves...))
	for range 10 {
		b.reportDone(threePeers, firstMove+1)
		b.fromPeer(moves[0])
		b.pass(time.Second)
	}
	if b.Unfit() == nil {
		t.Error("it keeps the lead")
	}
}
