package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/sim"
)

type simCmd struct {
	Games int    `default:"10000" help:"How many games to play."`
	Seed  uint64 `default:"1" help:"Seed of the games."`

	// Replay shows one game block by block. It is off because the other games are then not played; give it the number of one that
	// failed. The gain was not measured, and no journal entry covers it.
	Replay *uint64 `placeholder:"GAME" help:"Play only this game of the seed, and print its scenario and its blocks."`

	// Longest looks for a worse attack than worst.toml. In 4,096 games a seed it found none: both waited 546 blocks, or 553 with a Lag
	// of 2. It is off by default because it takes the place of the random games. Turn it on after a change to the game or its
	// constants. See journal/worst-attack.md.
	Longest bool   `help:"Search for the attack that makes the wait longest, at the reference constants with a fiftieth of the claims and of the lane."`
	Lag     uint64 `default:"1" help:"With --longest, the blocks that the honest validator takes over a move: 1 or 2."`

	// Overspend and FullBlocksTick show that the simulator can fail: with either it finds a winning lie. There is no other gain to
	// measure. They are off by default because each breaks an assumption. Turn one on to check the simulator after changing it. See
	// journal/simulator.md.
	Overspend      bool `help:"Censor beyond the budget, to see a lie win."`
	FullBlocksTick bool `help:"Let full blocks tick, to see a lie win."`

	jsonFlag
}

var errViolated = errors.New("a rule was broken")

func (c *simCmd) Validate() error {
	if c.Games < 1 {
		return errors.New("--games must be at least 1")
	}
	if most := chain.Reference().TicksPerMove; c.Lag < 1 || c.Lag > most {
		return fmt.Errorf("--lag must be between 1 and %d", most)
	}
	return nil
}

func (c *simCmd) Run(ctx context.Context) error {
	flaws := sim.Flaws{Overspend: c.Overspend, FullBlocksTick: c.FullBlocksTick}
	if c.Replay != nil {
		return c.replay(sim.Draw(c.Seed, *c.Replay, flaws))
	}
	if c.Longest {
		return c.search(ctx)
	}
	r, err := sim.Run(ctx, c.Seed, c.Games, flaws)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(r)
	} else {
		printSimReport(r)
	}
	if r.Violations > 0 {
		return fmt.Errorf("%w; to see how, add --replay %d", errViolated, r.Examples[0].Game)
	}
	return err
}

// search prints the worst plan that it finds, and its result, as JSON.
func (c *simCmd) search(ctx context.Context) error {
	worst, err := sim.Longest(ctx, sim.Miniature(c.Seed, c.Lag), c.Games)
	if err != nil {
		return err
	}
	if err := printJSON(worst); err != nil || len(worst.Result.Violations) == 0 {
		return err
	}
	return errViolated
}

func printSimReport(r *sim.Report) {
	fmt.Printf("games       %d, with %d false claims\n", r.Games, r.FalseClaims)
	fmt.Printf("blocks      %d, of which %d were full\n", r.Blocks, r.FullBlocks)
	fmt.Printf("moves       %d, of which %d were honest; %d more were refused\n", r.Moves, r.HonestMoves, r.Refused)
	fmt.Printf("eliminated  %d epochs, which lacked %d ticks in all\n", r.Eliminated, r.Spared)
	fmt.Printf("bought      %d withdrawals, of which %d were overdrafts\n", r.Sales, r.SoldOverdrafts)
	fmt.Printf("least room  %d ticks under the bound on false totals, %d under the bound on confirmation\n", r.FalseRoom, r.TickRoom)
	fmt.Printf("violations  %d\n", r.Violations)
	for _, v := range r.Examples {
		fmt.Printf("  %s in %d games, first in game %d, block %d: %s\n", v.Rule, r.ByRule[v.Rule], v.Game, v.Block, v.Evidence)
	}
}

// replay prints the scenario and the result as JSON and, without --json, the blocks between them.
func (c *simCmd) replay(s sim.Scenario) error {
	if err := printJSON(s); err != nil {
		return err
	}
	var result sim.Result
	if c.JSON {
		result = sim.Play(s, nil)
	} else {
		result = sim.Play(s, os.Stdout)
	}
	if err := printJSON(result); err != nil || len(result.Violations) == 0 {
		return err
	}
	return errViolated
}
