package sim

import (
	"math/rand/v2"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Scenario is one game: a chain's first epochs, each under the same attack.
type Scenario struct {
	Seed      uint64          `json:"seed"`
	Game      uint64          `json:"game"`
	Constants chain.Constants `json:"constants"`
	Epochs    uint64          `json:"epochs"`

	// Lag is how many blocks the honest validator takes over a move: with 1, it
	// answers in the next block.
	Lag       uint64 `json:"lag"`
	ProofSize int    `json:"proof_size"` // of every witness

	Groups     []Group `json:"groups"`
	Censorship Outage  `json:"censorship"` // honest moves are kept out of blocks
	Absence    Outage  `json:"absence"`    // the honest validator sees nothing, and forgets what it sent

	Market Market `json:"market"`

	FullBlocksTick bool `json:"full_blocks_tick"`
}

// Flaws break an assumption on purpose, to show that the simulator can fail.
//
// Both are off by default. The flags of kestrel sim say when to turn them on; see also journal/simulator.md.
type Flaws struct {
	Overspend      bool // censor for up to a window beyond the budget
	FullBlocksTick bool // count time as if a block held any number of moves
}

// Group is attackers who act as one. Groups compose: they share the graph, and
// one group's lies may be built on another's.
type Group struct {
	Tactic Tactic `json:"tactic"`
	Start  uint64 `json:"start"` // it waits until the game's clock shows this
	Timing Timing `json:"timing"`
	Floor  int    `json:"floor"` // it walks away from nodes below this height

	Lies     int   `json:"lies"`
	Place    Place `json:"place"`
	SelfPlay bool  `json:"self_play"` // it also answers true nodes, and false ones that have no true rival

	ProofsFrom uint64 `json:"proofs_from"` // it proves nothing until the game's clock shows this
}

// Tactic is what a group does.
type Tactic string

// The tactics.
const (
	Lie       Tactic = "lie"       // post false claims, and play them
	Copy      Tactic = "copy"      // make the honest moves first, the true claim too
	Vandalize Tactic = "vandalize" // send moves that must be refused
	Churn     Tactic = "churn"     // take stake out of seats, and put it in others
)

// Timing is when a group makes a move that it could make.
type Timing string

// The timings.
const (
	AtOnce      Timing = "at_once"
	Eager       Timing = "eager"        // it sees the honest moves in the pool, and answers them in the same block
	AfterHonest Timing = "after_honest" // when the true rival has been answered
	Trickle     Timing = "trickle"      // at random
	OnFault     Timing = "on_fault"     // while the honest validator is censored or absent
	LastMoment  Timing = "last_moment"  // when the true claim is about to win
	Hoard       Timing = "hoard"        // a lane's worth at a time, to fill the most blocks
)

// Place is where lies go wrong.
type Place string

// The places.
const (
	Uniform   Place = "uniform"
	Clustered Place = "clustered" // within eight leaves
	Edges     Place = "edges"     // at a multiple of a power of two, or just before it
	Nested    Place = "nested"    // each lie is an earlier lie with one more leaf changed
	Paired    Place = "paired"    // all share the first leaf, and then part two by two, which allows the most moves
)

// Outage is how one budget is spent in each epoch.
type Outage struct {
	Ticks   uint64  `json:"ticks"`
	From    uint64  `json:"from"` // ticks after the close
	Pattern Pattern `json:"pattern"`
}

// Pattern picks the blocks of an outage.
type Pattern string

// The patterns.
const (
	Burst     Pattern = "burst"
	Scattered Pattern = "scattered"
	Targeted  Pattern = "targeted" // only blocks for which an honest move waits
)

// Draw returns a seed's game'th scenario.
func Draw(seed, game uint64, flaws Flaws) Scenario {
	rng := rand.New(rand.NewPCG(seed, game))
	c := drawConstants(rng)
	s := Scenario{
		Seed: seed, Game: game, Constants: c, Epochs: pick[uint64](rng, 1, 1, 2),
		Lag: pick(rng, 1, c.TicksPerMove, c.TicksPerMove), ProofSize: 1,
		Censorship:     drawOutage(rng, c.CensorshipBudget, c.Window),
		Absence:        drawOutage(rng, c.AbsenceBudget, c.Window),
		FullBlocksTick: flaws.FullBlocksTick,
	}
	if rng.IntN(16) == 0 {
		s.ProofSize = chain.MaxProofSize - 256
	}
	for range 1 + rng.IntN(4) {
		s.Groups = append(s.Groups, drawGroup(rng, c))
	}
	s.Market = drawMarket(rng)
	if flaws.Overspend {
		s.Censorship.Ticks += 1 + rng.Uint64N(c.Window)
	}
	return s
}

func drawConstants(rng *rand.Rand) chain.Constants {
	c := chain.Reference()
	c.UnbondBlocks = 7
	c.TraceBits, c.EpochBlocks = 10+rng.IntN(7), 1+rng.Uint64N(3)
	c.SplitLevels = 1 + rng.IntN(chain.MaxSplitLevels)
	c.LaneMoves, c.LaneBytes = pick[uint64](rng, 1, 2, 3, 4, 8, 64), chain.MaxProofSize*(2+rng.Uint64N(3))
	c.BlockMoves = c.LaneMoves + 1 + rng.Uint64N(2)
	c.Seats, c.ClaimQuota, c.Bond = 2+rng.Uint64N(6), 1+rng.Uint64N(5), 1000
	c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget = 1+rng.Uint64N(3), rng.Uint64N(9), rng.Uint64N(9)
	c.Window = c.Bounds().StallTicks + 1 + rng.Uint64N(3)
	return c
}

func drawOutage(rng *rand.Rand, budget, window uint64) Outage {
	return Outage{
		Ticks:   pick(rng, 0, budget, budget, budget),
		From:    pick(rng, 0, rng.Uint64N(window), rng.Uint64N(2*window)),
		Pattern: pick(rng, Burst, Scattered, Targeted, Targeted),
	}
}

func drawGroup(rng *rand.Rand, c chain.Constants) Group {
	g := Group{
		Tactic: pick(rng, Lie, Lie, Lie, Lie, Lie, Copy, Vandalize, Churn),
		Start:  pick(rng, 0, 0, 0, rng.Uint64N(c.Window), c.Window-1),
		Timing: pick(rng, AtOnce, Eager, Eager, AfterHonest, Trickle, OnFault, LastMoment, Hoard),
		Floor:  pick(rng, 0, 0, 0, 2, rng.IntN(c.TraceBits+2)),
	}
	if g.Tactic == Lie {
		g.Lies = pick(rng, 1, 2, 1+rng.IntN(int(c.Seats*c.ClaimQuota)))
		g.Place, g.SelfPlay = pick(rng, Uniform, Clustered, Edges, Nested), rng.IntN(2) == 0
	}
	return g
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }
