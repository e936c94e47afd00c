package examples_test

import (
	"bytes"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/vm/bare"
)

//go:embed swap/swap.elf
var swap []byte

func TestTheCommittedSwapKeepsTheRules(t *testing.T) { guesttest.Check(t, swap) }

func FuzzSwap(f *testing.F) { guesttest.Fuzz(f, swap) }

// Compilers differ, so a new build is held to the rules and not to the committed bytes.
func TestANewBuildOfTheSwapKeepsTheRules(t *testing.T) {
	const gcc = "riscv64-unknown-elf-gcc"
	needs.Program(t, gcc)
	file := filepath.Join(t.TempDir(), "swap.elf")
	if out, err := exec.Command("sh", "swap/build.sh", file).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	built, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	guesttest.Check(t, built)
}

func call(from chain.Account, words ...uint64) []chain.Message {
	data, _ := binary.Append(nil, binary.LittleEndian, words) // Words have a fixed size.
	return chain.Call{Allowance: 4000, Data: string(data)}.Messages(from)
}

func TestTheSwapTradesWithinItsLimits(t *testing.T) {
	const buy, sell = 1, 2
	c := guesttest.New(t, swap, 500_00, 500_00)
	for _, step := range []struct {
		messages     []chain.Message
		status       uint8
		pool, tokens uint64
	}{
		{call(0, buy, 100_00, 9901), abi.Invalid, 0, 0},
		{call(0, buy, 100_00, 9900), abi.Accepted, 100_00, 9900},
		{call(0, buy, 400_01, 0), abi.Overdraft, 100_00, 9900},
		{call(0, buy, 1<<63, 0), abi.Invalid, 100_00, 9900},
		{call(1, sell, 2, 0), abi.Invalid, 100_00, 9900},
		{call(0, make([]uint64, 30)...), abi.Invalid, 100_00, 9900},
		{call(0, sell, 9900, 0), abi.Accepted, 1, 0},
	} {
		verdicts := c.Run(t, step.messages...).Verdicts
		if pool, tokens := c.Word(abi.Scratch), c.Word(abi.Scratch+16); verdicts[len(verdicts)-1] != step.status || pool != step.pool || tokens != step.tokens || c.Word(abi.Balances) != 500_00-pool {
			t.Fatalf("after %+v the verdicts are %v, the pool has %d and the buyer %d", step, verdicts, pool, tokens)
		}
	}
}

// edited builds the swap with one change, to it or to the header.
func edited(t *testing.T, old, with string) []byte {
	needs.Program(t, "riscv64-unknown-elf-gcc")
	dir := t.TempDir()
	for _, path := range []string{"swap/swap.c", "swap/build.sh", "../guest/include/kestrel.h"} {
		text, err := os.ReadFile(path)
		if err := errors.Join(err, os.WriteFile(filepath.Join(dir, filepath.Base(path)), bytes.Replace(text, []byte(old), []byte(with), 1), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	out, err := exec.Command("sh", filepath.Join(dir, "build.sh")).CombinedOutput()
	built, readErr := os.ReadFile(filepath.Join(dir, "swap.elf"))
	if err := errors.Join(err, readErr); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return built
}

// Each edit would let a seller sell a provider a withdrawal that is then rejected.
func TestASwapThatBreaksThePromiseToProvidersIsCaught(t *testing.T) {
	for name, c := range map[string]struct{ old, new, says string }{
		"a call takes from a bystander": {"return on_call(call);", "balances[9] /= 2; return on_call(call);", "account 9 fell"},
		"a withdrawal costs a fee":      {"balances[account] -= cents;", "balances[account] -= cents + (balances[account] > cents);", "fell"},
		"the last cent cannot leave":    {"balances[account] < cents", "balances[account] <= cents", "covers"},
		"each epoch charges rent":       {"struct call call;", "struct call call; balances[5]--;", "account 5 fell"},
	} {
		if err := guesttest.Covers(edited(t, c.old, c.new)); err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("when %s, it says %v", name, err)
		}
	}
}

// With a scattered store in every 42 steps a proof takes seconds, and with one in 426 milliseconds.
func TestAGuestThatWouldOutlastAValidatorsClockFailsItsTrial(t *testing.T) {
	for steps, refused := range map[int]bool{42: true, 426: false} {
		scatter := fmt.Sprintf(`for (uint64_t n = (m->allowance - CALL_STEPS) / %d, x = m->seed; n > 0; n--) {
			x = x * 6364136223846793005 + 1; scratch[x >> 42] = x; } return on_call(call);`, steps)
		if err := bare.TryGuest(edited(t, "return on_call(call);", scatter)); errors.Is(err, bare.ErrTooManyStores) != refused || !refused && err != nil {
			t.Errorf("with a store in %d steps: %v", steps, err)
		}
	}
	if err := guesttest.Pace(guest.ELF(), chain.Call{Allowance: 1 << 20, Argument: guest.CostliestCall}); err != nil {
		t.Errorf("the built-in guest: %v", err)
	}
}

// Told which call to make, the trial counts too many stores. Founding and amending are not told.
func TestAGuestThatStoresWidelyOnlyForOneArgumentIsRefused(t *testing.T) {
	elf := edited(t, "return on_call(call);", `if (m->amount == 77) for (uint64_t n = (m->allowance - CALL_STEPS) / 8, x = m->seed; n > 0; n--) {
		x = x * 6364136223846793005 + 1; scratch[x >> 42] = x; } return on_call(call);`)
	bug := known.Bug(t, 1482)
	if err := guesttest.Pace(elf, chain.Call{Allowance: 1 << 20, Argument: 77}); !errors.Is(err, bare.ErrTooManyStores) {
		t.Fatalf("the guest's stores are within a validator's allowance: %v", err)
	}
	if err := bare.TryGuest(elf); err == nil {
		bug.Errorf("a chain can be founded with a guest that outlasts a validator's clocks")
	} else if !errors.Is(err, bare.ErrTooManyStores) {
		t.Error(err)
	}
}
