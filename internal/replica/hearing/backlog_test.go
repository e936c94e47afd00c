package hearing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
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

func TestCopiesOnTheirWayKeepALeaderThatLacksAMove(t *testing.T) {
	moves := seals(11)
	b := leading(t, listOf(moves...))
	for _, m := range moves[:10] {
		b.TakeMove(Move{b.followed(), liar(0), m}, 0)
	}
	for _, m := range moves[:10] {
		b.reportDone(threePeers, firstMove+10)
		b.fromPeer(m)
		if b.pass(time.Second); b.Unfit() != nil {
			t.Fatal(b.Unfit())
		}
	}
}

// The seat reaches one replica. Just before its last answer, liars give every replica two lanes of their own proofs. The answer then
// waits on each link behind 1.3 s of copies. They add no debt, and they hardly hold a wide link.
func TestCopiesThatQueueBeforeAnHonestMoveCostItNoTick(t *testing.T) {
	for _, b := range []burst{{10, 1, 428, 0}, {10, 12, 417, 760 * ms}, {2, 2, 427, 400 * ms}, {1, 2, 427, 400 * ms}} {
		if w := b.play(); w.worst > 2 || len(w.open) > 0 {
			t.Errorf("%+v: a move waited %d ticks, and %d are in no block", b, w.worst, len(w.open))
		}
	}
}

type burst struct {
	gigabits, honestProofs, theirProofs int
	at                                  time.Duration // It begins so long after the call.
}

// play cuts a block soon after the burst. Liars can arrange that, by making the round before it slow.
func (b burst) play() *network {
	w := &network{
		setting: setting{paths: cutOff},
		random:  rand.New(rand.NewPCG(1, 7)), term: 1, height: 1, cutAt: b.at + 300*ms, commit: 100 * ms,
		byName: map[chain.Name]*simMove{}, next: []int{-1}, totals: []int{0},
	}
	proofs := seals(b.honestProofs + b.theirProofs)
	for i, m := range proofs {
		w.add(&simMove{move: m, step: 5, theirs: i >= b.honestProofs})
	}
	var ungiven [5][]chain.Move
	for id := range w.replicas {
		w.addReplica(id)
		ungiven[id] = proofs[b.honestProofs:]
	}
	// An attack lists the liars' moves apart. It is unset during the sweeps, in which it would make them too.
	apart := &attack{seals: 1}
	w.attack = apart
	leader := w.replicas[w.leader]
	leader.Lead(w.term, 0, new(worklist.List))
	leader.Applied(Block{Height: 1, Tick: leader.Cut().Tick, List: w.list()})
	for perMs := linkPerMs * b.gigabits; len(w.open) > 0 && w.now < time.Minute; w.now += netStep {
		w.attack = nil
		for id, r := range w.replicas {
			if r.carry(); w.now < r.wakes {
				continue
			}
			bytes := r.landedBytes()
			for ; w.now >= b.at && r.call != nil && !r.call.Idle() && len(ungiven[id]) > 0 && bytes < 20*perMs; bytes += largestProof {
				r.TakeMove(Move{r.followed(), liar(0), ungiven[id][0]}, 0)
				ungiven[id] = ungiven[id][1:]
			}
			r.heldFor += time.Duration(bytes) * ms / time.Duration(perMs)
			r.sweep()
		}
		w.attack = apart
		w.lead()
	}
	return w
}

// landedBytes measures the peers' moves that the next sweep will read.
func (r *simReplica) landedBytes() (bytes int) {
	for _, letters := range r.moves {
		for _, l := range letters {
			if l.lands <= r.w.now {
				bytes += chain.Size(l.move.Move)
			}
		}
	}
	return bytes
}

// On a chain with the most seats, the liars' claims take 1.6 s of each link. They are all one claim, so they cost one bond.
func TestClaimsThatQueueBeforeAnHonestMoveCostItNoTick(t *testing.T) {
	w := &network{
		setting: setting{paths: cutOff},
		random:  rand.New(rand.NewPCG(1, 7)), term: 1, height: 1, cutAt: 100 * ms, commit: 100 * ms,
		byName: map[chain.Name]*simMove{chain.NameOf(claimOf(lie)): {in: true}}, next: []int{-1}, totals: []int{0},
	}
	for _, m := range seals(12) {
		w.add(&simMove{move: m, step: 5})
	}
	for id := range w.replicas {
		w.addReplica(id)
	}
	list := w.list()
	list.Seats = list.Seats[:1:1]
	for i := range 1<<12 - 1 {
		list.Seats = append(list.Seats, worklist.Seat{Owner: chain.Key{'l', byte(i), byte(i >> 8)}})
	}
	leader, reached, ungiven := w.replicas[w.leader], w.replicas[4], list.Seats[1:]
	leader.Lead(w.term, 0, new(worklist.List))
	leader.Applied(Block{Height: 1, Tick: leader.Cut().Tick, List: list})
	for ; len(w.open) > 0 && w.now < time.Minute; w.now += netStep {
		for bytes := 0; w.now >= 600*ms && len(ungiven) > 0 && bytes < 5*linkPerMs; bytes += chain.Size(claimOf(lie)) {
			reached.TakeMove(Move{reached.followed(), ungiven[0].Owner, claimOf(lie)}, 0)
			ungiven, reached.heldUntil = ungiven[1:], w.now+netStep
		}
		for _, r := range w.replicas {
			if r.carry(); w.now >= r.wakes {
				r.heldFor += time.Duration(r.landedBytes()) * ms / linkPerMs
				r.sweep()
			}
		}
		w.lead()
	}
	if w.worst > 2 || len(w.open) > 0 {
		t.Errorf("a move waited %d ticks, and %d are in no block", w.worst, len(w.open))
	}
}
