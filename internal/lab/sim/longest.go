package sim

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// The search for the longest wait keeps the best few plans, and tries a
// generation of changes to them at a time.
const (
	keptPlans  = 8
	generation = 64
	mostGroups = 4
)

// Miniature is an epoch at the reference constants that nobody attacks yet, with
// a fiftieth of the claims and a fiftieth of the lane. The liars can fill about
// as many blocks as at full size, and a game takes a fraction of a second. Lag is
// how many blocks the honest validator takes over a move.
func Miniature(seed, lag uint64) Scenario {
	const scale = 50
	c := chain.Reference()
	c.Seats, c.EpochBlocks = 1+c.Seats/scale, 1
	c.LaneMoves, c.BlockMoves = c.LaneMoves/scale+1, c.BlockMoves/scale
	c.LaneBytes = (c.LaneBytes-chain.MaxProofSize)/scale + chain.MaxProofSize
	return Scenario{Seed: seed, Constants: c, Epochs: 1, Lag: lag, ProofSize: trace.MaxWitnessSize}
}

// Played is a scenario and what came of it.
type Played struct {
	Scenario Scenario `json:"scenario"`
	Result   Result   `json:"result"`
}

// Longest searches for the attack on a scenario's chain that makes the wait
// longest, within the budgets. It plays about that many games, on all cores,
// and its answer does not depend on how many cores there are. A plan that breaks a
// rule beats any other.
func Longest(ctx context.Context, from Scenario, games int) (Played, error) {
	rng := rand.New(rand.NewPCG(from.Seed, 0))
	kept := []Played{{from, Play(from, nil)}}
	for ; games > 0 && ctx.Err() == nil; games -= generation {
		tried := make([]Played, generation)
		var playing errgroup.Group
		playing.SetLimit(runtime.GOMAXPROCS(0))
		for i := range tried {
			s := pick(rng, kept...).Scenario
			for range 1 + rng.IntN(3) {
				s = s.changed(rng)
			}
			playing.Go(func() error {
				tried[i] = Played{s, Play(s, nil)}
				return nil
			})
		}
		_ = playing.Wait() // no game returns an error

		// Of equal plans the newer is kept, so the search can cross level ground.
		kept = append(tried, kept...)
		slices.SortStableFunc(kept, func(a, b Played) int {
			return cmp.Or(cmp.Compare(len(b.Result.Violations), len(a.Result.Violations)), cmp.Compare(b.Result.Wait, a.Result.Wait))
		})
		kept = kept[:keptPlans]
	}
	return kept[0], ctx.Err()
}

// changed returns the scenario with one choice of the attackers made afresh.
func (s Scenario) changed(rng *rand.Rand) Scenario {
	c := s.Constants
	s.Groups = slices.Clone(s.Groups)
	i := rng.IntN(len(s.Groups) + 1)
	switch choice := rng.IntN(12); {
	case choice == 0:
		s.Censorship = drawOutage(rng, c.CensorshipBudget, c.Window)
	case choice == 1:
		s.Absence = drawOutage(rng, c.AbsenceBudget, c.Window)
	case choice == 2:
		s.Game = rng.Uint64() // which places the lies
	case i == len(s.Groups) && i < mostGroups:
		s.Groups = append(s.Groups, drawGroup(rng, c))
	case i == len(s.Groups):
	case choice == 3:
		s.Groups = slices.Delete(s.Groups, i, i+1)
	default:
		s.Groups[i] = s.Groups[i].changed(rng, c)
	}
	return s
}

func (g Group) changed(rng *rand.Rand, c chain.Constants) Group {
	other, quota := drawGroup(rng, c), int((c.Seats-1)*c.ClaimQuota)
	switch rng.IntN(7) {
	case 0:
		g.Start = pick(rng, other.Start, c.Window-1-rng.Uint64N(8))
	case 1:
		g.Timing = other.Timing
	case 2:
		g.Floor = other.Floor
	case 3:
		g.Lies = pick(rng, other.Lies, g.Lies+1, max(g.Lies-1, 0), quota-rng.IntN(3))
	case 4:
		g.Place = pick(rng, Uniform, Clustered, Edges, Nested, Paired)
	case 5:
		g.SelfPlay = !g.SelfPlay
	default:
		g.ProofsFrom = pick(rng, 0, rng.Uint64N(c.Window))
	}
	return g
}
