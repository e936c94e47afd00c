package examples_test

import (
	"bytes"
	"crypto/ed25519"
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
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/ui/council"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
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

// stored stands for a chain for real money that an earlier release founded.
func stored(t *testing.T, c chain.Constants, elf []byte) *genesis.Genesis {
	authority := chain.KeyOf(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	g, err := setup.Founding{Name: "swap", Constants: c, Guest: elf, Authority: authority, Users: []genesis.Account{{Key: chain.Key{2}}}}.Genesis()
	if err != nil {
		t.Fatal(err)
	}
	return g
}

// install proposes a guest.
func install(t *testing.T, g *genesis.Genesis, elf []byte) *council.Proposal {
	p := &council.Proposal{Genesis: g, Serial: 1, Terms: new(*g.Terms())}
	err := p.Install(elf)
	if p.ClearScratch(); errors.Join(err, p.Check()) != nil {
		t.Fatal(err, p.Check())
	}
	return p
}

// With a scattered store in every 42 steps a proof takes seconds, and with one in 426 milliseconds.
func TestAGuestThatWouldOutlastAValidatorsClockFailsItsTrial(t *testing.T) {
	for steps, refused := range map[int]bool{42: true, 426: false} {
		scatter := fmt.Sprintf(`for (uint64_t n = (m->allowance - CALL_STEPS) / %d, x = m->seed; n > 0; n--) {
			x = x * 6364136223846793005 + 1; scratch[x >> 42] = x; } return on_call(call);`, steps)
		next := install(t, stored(t, chain.ReferenceContinuousOf(chain.ProgressRules), swap), edited(t, "return on_call(call);", scatter))
		if err := next.CheckPace(); errors.Is(err, bare.ErrTooManyStores) != refused || !refused && err != nil {
			t.Errorf("with a store in %d steps: %v", steps, err)
		}
		if !strings.Contains(next.Describe(), "do not bound the guest") {
			t.Errorf("the council reads:\n%s", next.Describe())
		}
	}
	if err := guesttest.Pace(guest.ELF(), chain.Call{Allowance: 1 << 20, Argument: guest.CostliestCall}); err != nil {
		t.Errorf("the built-in guest: %v", err)
	}
}

// Told which call to make, the trial counts too many stores. Amending is not told.
func TestAGuestThatStoresWidelyOnlyForOneArgumentIsRefused(t *testing.T) { // bug 1482
	elf := edited(t, "return on_call(call);", `if (m->amount == 77) for (uint64_t n = (m->allowance - CALL_STEPS) / 8, x = m->seed; n > 0; n--) {
		x = x * 6364136223846793005 + 1; scratch[x >> 42] = x; } return on_call(call);`)
	if err := guesttest.Pace(elf, chain.Call{Allowance: 1 << 20, Argument: 77}); !errors.Is(err, bare.ErrTooManyStores) {
		t.Fatalf("the guest's stores are within a validator's allowance: %v", err)
	}
	bounded := params.ForAnyGuest(chain.Reference(), params.UsualHardware())
	boundedAndNew := bounded
	boundedAndNew.Rules = chain.KernelRules
	for c, want := range map[chain.Constants]error{
		chain.Reference(): params.ErrSlowGuest, chain.ReferenceContinuousOf(chain.ProgressRules): params.ErrSlowGuest, bounded: nil,
		chain.ReferenceContinuousOf(chain.KernelRules): params.ErrRawGuest, boundedAndNew: params.ErrRawGuest,
	} {
		if err := install(t, stored(t, c, guest.ELF()), elf).CheckPace(); !errors.Is(err, want) {
			t.Errorf("with %+v: got %v, want %v", c, err, want)
		}
	}
}

func TestNoAmendmentTakesAwayAGuestsBoundUnnoticed(t *testing.T) {
	g := stored(t, params.ForAnyGuest(chain.Reference(), params.UsualHardware()), swap)
	for name, c := range map[string]struct {
		change func(*chain.Constants)
		want   error
	}{
		"a higher fee":     {func(c *chain.Constants) { c.MoveFee++ }, nil},
		"a shorter budget": {func(c *chain.Constants) { c.AbsenceBudget-- }, params.ErrSlowGuest},
		"more seats":       {func(c *chain.Constants) { c.Seats += 10 }, params.ErrSlowGuest},
		"continuous":       {func(c *chain.Constants) { *c = chain.Continuous.Fill(*c) }, params.ErrSlowGuest},
	} {
		p := council.Proposal{Genesis: g, Serial: 1, Terms: new(*g.Terms())}
		c.change(&p.Terms.Constants)
		if err := p.Check(); err != nil {
			t.Errorf("%s: the ledger would say %v", name, err)
		}
		if err := p.CheckPace(); !errors.Is(err, c.want) || strings.Contains(p.Describe(), "do not bound the guest") != (c.want != nil) {
			t.Errorf("%s: got %v, and the council reads:\n%s", name, err, p.Describe())
		}
	}
}

// Three replicas serve a state more slowly than five, so init gave their chain a longer budget.
func TestAnAmendmentKeepsTheBoundThatFewerReplicasNeed(t *testing.T) { // bug 1843
	three := params.UsualHardware().With(3)
	g := stored(t, params.ForAnyGuest(chain.Reference(), three), swap)
	for replicas, want := range map[int]error{3: params.ErrSlowGuest, 5: nil} {
		p := council.Proposal{Genesis: g, Serial: 1, Terms: new(*g.Terms()), Replicas: replicas}
		p.Terms.Constants = params.ForAnyGuest(chain.Reference(), params.UsualHardware())
		if err := p.CheckPace(); !errors.Is(err, want) {
			t.Errorf("with %d replicas, a budget of %d in place of %d gave %v", replicas, p.Terms.Constants.AbsenceBudget, g.Constants.AbsenceBudget, err)
		}
	}
}

func TestAGuestThatTakesDataForACallFailsItsTrial(t *testing.T) { // bug 2101
	needs.Program(t, "riscv64-unknown-elf-gcc")
	source, err := os.ReadFile("../guest/guesttest/testdata/faulty.c")
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(t.TempDir(), "pay.elf")
	gcc := exec.Command("riscv64-unknown-elf-gcc", "-march=rv64im", "-mabi=lp64", "-mno-relax", "-O2", "-ffreestanding", "-nostdlib", "-DCONTRACT=1", "-o", file, "-xc", "-")
	gcc.Stdin = strings.NewReader(strings.Replace(string(source), "status = call(m);", "status = move(&balances[m->from], &balances[m->to], m->amount);", 1))
	if out, err := gcc.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	elf, err := os.ReadFile(file)
	if err := errors.Join(err, bare.TryGuestFor(chain.Reference(), elf, false)); err != nil {
		t.Fatalf("with no data in calls: %v", err)
	}
	plan := setup.Plan{Name: "pay", Constants: chain.ReferenceContinuous(), Guest: elf, CallData: new(true)}
	if _, _, err := setup.Init(t.TempDir(), plan, setup.Layout{Replicas: []string{"127.0.0.1:7401"}}); !errors.Is(err, bare.ErrObeysData) {
		t.Errorf("founding says %v", err)
	}
}
