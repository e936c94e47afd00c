package examples_test

import (
	_ "embed"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

//go:embed miner/miner.elf
var miner []byte

func TestTheCommittedMinerKeepsTheRules(t *testing.T) { guesttest.Check(t, miner) }

func FuzzMiner(f *testing.F) { guesttest.Fuzz(f, miner) }

// Compilers differ, so a new build is held to the rules and not to the committed bytes.
func TestANewBuildOfTheMinerKeepsTheRules(t *testing.T) {
	const gcc = "riscv64-unknown-elf-gcc"
	needs.Program(t, gcc)
	file := filepath.Join(t.TempDir(), "miner.elf")
	if out, err := exec.Command("sh", "miner/build.sh", file).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	built, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	guesttest.Check(t, built)
}

func TestMiningKeepsTheBestScore(t *testing.T) {
	c := guesttest.New(t, miner)
	mine := func(allowance uint32) uint64 {
		c.Run(t, chain.Message{Kind: abi.Call, From: 3, Allowance: allowance, Seed: 1})
		return c.Word(abi.Scratch + 8*3)
	}
	brief, long, briefAgain := mine(200), mine(100_000), mine(200)
	if brief == 0 || long <= brief || briefAgain != long {
		t.Errorf("the best score went %#x, %#x, %#x", brief, long, briefAgain)
	}
}
