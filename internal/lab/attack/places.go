package attack

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// clusterSteps is the width of a cluster of lies.
const clusterSteps = 4096

// sketches yields the false claims of an epoch's squads. The squads take turns,
// so that each has its first claims early.
func sketches(seed uint64, t *truth, squads []*squad) iter.Seq2[*lie, sketch] {
	return func(yield func(*lie, sketch) bool) {
		taken, most := map[uint64]bool{}, 0
		var placers []*placer
		for _, s := range squads {
			placers, most = append(placers, newPlacer(seed, t, s.roster, taken)), max(most, s.Claims)
		}
		for i := range most {
			for j, s := range squads {
				if i < s.Claims && !yield(&lie{squad: s, index: i}, placers[j].sketch(i)) {
					return
				}
			}
		}
	}
}

// placer chooses the steps at which one group lies.
type placer struct {
	roster
	truth  *truth
	random *rand.Rand
	taken  map[uint64]bool // by any group of the epoch
	steps  []uint64        // of each lie so far
	aimed  map[Place]uint64

	nests  map[uint64]*nest // by the step that their claims share
	nested map[uint64]int   // how many claims each has so far

	executed    uint64 // leaves before the halt, or as many more as the lies need
	centre      uint64 // of the cluster, and of the spread
	cluster     []int  // offsets, shuffled
	checkpoints []uint64
}

func newPlacer(seed uint64, t *truth, r roster, taken map[uint64]bool) *placer {
	random := rand.New(rand.NewPCG(seed, uint64(r.index)))
	p := &placer{
		roster: r, truth: t, random: random, taken: taken, aimed: map[Place]uint64{},
		nests: map[uint64]*nest{}, nested: map[uint64]int{},
	}
	p.executed = min(max(t.HaltLeaf(), 2*uint64(r.Lies), 1), t.lastLeaf()+1)
	p.centre = random.Uint64N(p.executed)
	p.cluster = random.Perm(int(min(clusterSteps, t.lastLeaf()+1)))
	p.checkpoints = t.Checkpoints()
	return p
}

// sketch describes the group's i'th claim. Call it for each in order. The claims
// beyond the count of lies go over the same steps again: in odd rounds with the
// same false leaf as in the round before, and in even rounds with a new one.
func (p *placer) sketch(i int) sketch {
	kind, number, round := inTurn(p.LieKind, i), i%p.Lies, i/p.Lies
	if round == 0 {
		p.steps = append(p.steps, p.place(number, kind))
	}
	s := sketch{
		kind: kind, at: p.steps[number], repeat: round > 0,
		leafSalt: p.salt(i - round%2*p.Lies), salt: p.salt(i), draw: p.random.Uint64(),
	}
	if p.truth.wrong[kind] != nil {
		s.repeat = i != slices.Index(p.LieKind, kind)
		return s
	}
	s.nest = p.nests[s.at]
	if s.nest != nil {
		s.repeat, s.inNest = false, p.nested[s.at]
		p.nested[s.at]++
	}
	return s
}

func (p *placer) salt(claim int) uint64 { return uint64(p.index)<<32 | uint64(claim) }

// place chooses the step of the group's next lie, and gives it a nest if its
// claims are to dispute one another. All the nested lies of a group are one.
func (p *placer) place(number int, kind Kind) uint64 {
	place := inTurn(p.LieAt, number)
	if first := slices.Index(p.LieAt, Nested); place == Nested && number > first {
		return p.steps[first]
	}
	at := p.next(place)
	if kind == HistoryOnly && at == p.truth.lastLeaf() {
		at = p.next(place)
	}
	if place == Nested || p.uses(Prove) {
		if n, ok := newNest(p.truth, at, p.salt(number), p.claimsOf(number)); ok {
			p.nests[at] = n
		}
	}
	return at
}

// next is a step of the place that no lie has yet, or the nearest that is free.
func (p *placer) next(place Place) uint64 {
	last := p.truth.lastLeaf()
	at, step := p.aim(place, p.aimed[place])&last, uint64(1)
	p.aimed[place]++
	if place == Last || place == Costliest {
		step = last // which is -1
	}
	for p.taken[at] && uint64(len(p.taken)) <= last {
		at = (at + step) & last
	}
	p.taken[at] = true
	return at
}

// aim is the n'th choice of a place. It wraps round at the history's end.
func (p *placer) aim(place Place, n uint64) uint64 {
	t := p.truth
	last, halt := t.lastLeaf(), t.HaltLeaf()
	switch place {
	case First, Nested:
		return n
	case Last:
		return last - n
	case Clustered:
		width := uint64(len(p.cluster))
		return min(p.centre, last+1-width) + uint64(p.cluster[n%width])
	case Pow2:
		k := 1 + p.random.IntN(t.bits-1)
		return (p.random.Uint64()|1)<<k + [...]uint64{0, last, 1}[n%3]
	case AfterHalt:
		first := min(halt+1, last)
		if n == 0 {
			return first
		}
		return first + p.random.Uint64N(last+1-first)
	case Withdrawal:
		if len(t.withdrawals) > 0 {
			const firstSteps = 8 // of the dozens that the guest spends on one
			return t.StepOfMessage(t.withdrawals[p.random.IntN(len(t.withdrawals))]) + p.random.Uint64N(firstSteps)
		}
	case FailedCall:
		if len(t.failed) > 0 {
			const lastSteps = 64 // in which it is undone
			i := t.failed[p.random.IntN(len(t.failed))]
			first, end := t.StepOfMessage(i), t.StepOfMessage(i+1)
			if n%2 == 1 {
				first = max(first, end-min(end, lastSteps))
			}
			return first + p.random.Uint64N(max(end-first, 1))
		}
	case Spread:
		return bits.Reverse64(n)>>(64-t.bits) ^ p.centre
	case Costliest:
		if len(p.checkpoints) > 1 {
			// Evenly among the checkpoints, and on the step before the seal before one.
			later := p.checkpoints[1:]
			which, _ := bits.Mul64(bits.Reverse64(n), uint64(len(later)))
			return later[which] - 2
		}
		return p.executed - 1
	case Uniform:
	}
	return p.random.Uint64N(p.executed)
}
