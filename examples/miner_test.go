package examples_test

import (
	"bytes"
	_ "embed"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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

// Each edit would let a seller sell a provider a withdrawal that is then rejected.
func TestAMinerThatBreaksThePromiseToProvidersIsCaught(t *testing.T) {
	needs.Program(t, "riscv64-unknown-elf-gcc")
	source, err := os.ReadFile("miner/miner.c")
	script, scriptErr := os.ReadFile("miner/build.sh")
	if err := errors.Join(err, scriptErr); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct{ old, new, says string }{
		"a call takes from a bystander": {"uint64_t best =", "balances[9] /= 2; uint64_t best =", "account 9 fell"},
		"a withdrawal costs a fee":      {"balances[account] -= amount;", "balances[account] -= amount + (balances[account] > amount);", "fell"},
		"the last cent cannot leave":    {"balances[account] < amount", "balances[account] <= amount", "covers"},
		"each epoch charges rent":       {"struct record *record = outbox;", "struct record *record = outbox; balances[5]--;", "account 5 fell"},
	} {
		dir := t.TempDir()
		edited := bytes.Replace(source, []byte(c.old), []byte(c.new), 1)
		if err := errors.Join(os.WriteFile(filepath.Join(dir, "miner.c"), edited, 0o600), os.WriteFile(filepath.Join(dir, "build.sh"), script, 0o600)); err != nil {
			t.Fatal(err)
		}
		if out, err := exec.Command("sh", filepath.Join(dir, "build.sh"), filepath.Join(dir, "miner.elf")).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		built, _ := os.ReadFile(filepath.Join(dir, "miner.elf")) // Covers refuses an empty file, in other words.
		if err := guesttest.Covers(built); err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("when %s, it says %v", name, err)
		}
	}
}
