// Record writes the transcripts of the source tree in which it is built, into the current directory.
// See tools/golden/freeze-rules.
package main

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"log"
	"math/rand/v2"
	"os"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/golden/transcript"
)

// The modes. Each has all that the one before it has.
const (
	hourly = iota
	continuous
	records
	pipelined
	modes
)

var modeNames = [modes]string{"hourly", "continuous", "records", "pipelined"}

// firstUnpinned is the oldest edition to record. An earlier transcript has that one too, but not its way to the later ones.
const firstUnpinned = 4

func main() {
	var seed uint64
	playPlots := func(modeName string, c chain.Constants, contract func() uint32) {
		for _, plot := range plots {
			seed++
			w := newWorld(seed, c, contract())
			plot.play(w)
			name := fmt.Sprintf("edition%d-%s-%s", c.Rules, modeName, plot.name)
			write(name+".chain", w.chain)
			fmt.Printf("%s: %d blocks, %d epochs, %d amendments, %d burnt, %d assets, %d applications, witnesses of rank %d\n",
				name, w.Height(), w.OpenEpoch(), w.Amended().Serial, w.Totals().Burnt/bond, w.Assets(), w.Applications(), w.WitnessStage().Rank())
		}
	}
	for edition := uint64(firstUnpinned); edition <= chain.KnownRules; edition++ {
		for mode, modeName := range modeNames {
			if c := constants(edition, mode); c.Voting() && mode < pipelined {
				continue // Votes need a pipeline.
			}
			playPlots(modeName, constants(edition, mode), func() uint32 { return uint32(seed+edition) % (abi.RefundContract + 1) })
		}
		if edition >= chain.KernelRules {
			playPlots("kernel", underTheKernel(edition), func() uint32 { return abi.KernelContract })
		}
	}
	write("proposals", proposals())
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func write(name string, value any) {
	var data bytes.Buffer
	must(gob.NewEncoder(&data).Encode(value))
	must(os.WriteFile(name, data.Bytes(), 0o644))
}

const (
	bond         = 1000
	votingWindow = 14 // It leaves room for a grace of 3.
)

// constants are small, so that every limit is met within some hundreds of blocks.
func constants(edition uint64, mode int) chain.Constants {
	c := chain.Reference()
	c.TraceBits, c.SplitLevels, c.EpochBlocks, c.BlockSteps, c.ReservedWithdrawals = 18, 6, 6, 1<<10, 1
	c.Seats, c.ClaimQuota, c.Bond, c.UnbondBlocks, c.MoveLifetime = 4, 4, bond, 12, 10
	c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget, c.Window = 1, 1, 1, 10
	c.Rules = edition
	return inMode(c, mode)
}

func inMode(c chain.Constants, mode int) chain.Constants {
	if mode >= continuous {
		c.CloseBlocks, c.DormantTicks, c.CarrySteps, c.LapseTicks = 2, c.Window, 2*c.BlockSteps, 4*c.Window
	}
	if mode >= records {
		c.RecordEpochs = max(c.RecordEpochs, 3)
	}
	if mode >= pipelined {
		c.PipelineTicks = 3
		c.RecordEpochs = max(c.RecordEpochs, c.Window/c.CloseBlocks+1+c.Bounds().PendingEpochs)
	}
	if c.Voting() && c.Pipelined() {
		c.Window, c.DormantTicks, c.LapseTicks = votingWindow, votingWindow, 4*votingWindow
		c = c.WithVotes()
	}
	return c
}

// proposals lead from each edition and mode to each, as they are and with one constant at an extreme.
func proposals() (all []transcript.Proposal) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 4000 {
		p := transcript.Proposal{
			Old: constants(random.Uint64N(chain.KnownRules+1), random.IntN(modes)),
			New: constants(random.Uint64N(chain.KnownRules+1), random.IntN(modes)),
		}
		c := &p.New
		fields := []*uint64{&c.CloseBlocks, &c.DormantTicks, &c.CarrySteps, &c.RecordEpochs, &c.PipelineTicks, &c.LapseTicks, &c.AbsenceBudget}
		switch n := random.IntN(len(fields) + 4); {
		case n < len(fields):
			*fields[n] = []uint64{0, 1, 2, 20, 5000}[random.IntN(5)]
		case n == len(fields):
			c.Rules = 1000
		case n == len(fields)+2 && c.Pipelined():
			c.PipelineTicks, c.RecordEpochs = 1, 1000
		case n == len(fields)+1 && c.Continuous():
			c.Window, c.DormantTicks, c.LapseTicks = 9000, 9000, 0
		}
		p.Answers = p.Ask()
		all = append(all, p)
	}
	return all
}
