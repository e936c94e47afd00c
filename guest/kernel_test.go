package guest_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func TestASwapTradesBesideAnApplicationThatLoops(t *testing.T) {
	w := newWorld(t)
	swap, loop := w.deploy(parse(t, samples.Swap()), 100), w.deploy(parse(t, samples.Loop()), 0)

	status, bought := w.call(call{app: swap, from: 3, limit: 5000, words: []uint64{1, 5000, 0}})
	if status != abi.Accepted || !slices.Equal(wordsOf(bought.Result), []uint64{4975}) || w.app(swap).Cents != 5000 {
		t.Fatalf("buying gives %d and %+v", status, bought)
	}
	before := w.lasting()
	if status, _ := w.call(call{app: loop, from: 3, limit: 99}); status != abi.OutOfFuel || !bytes.Equal(before, w.lasting()) {
		t.Errorf("the loop has the status %d, or left a trace", status)
	}
	if status, _ := w.call(call{app: swap, from: 3, limit: 4999, words: []uint64{1, 5000, 0}}); status != abi.OverLimit {
		t.Errorf("buying beyond the limit has the status %d", status)
	}
	if status, o := w.call(call{app: swap, from: 4, words: []uint64{2, 1, 0}}); status != abi.Invalid || string(o.Result) != "you have too few tokens" {
		t.Errorf("selling another's tokens gives %d and %q", status, o.Result)
	}
	steps := w.Steps()
	status, sold := w.call(call{app: swap, from: 3, words: []uint64{2, 4975, 0}})
	if status != abi.Accepted || machine.Balance(w, 3) != each-1 || w.app(swap).Cents != 1 {
		t.Errorf("selling gives %d and %+v, and leaves %d", status, sold, machine.Balance(w, 3))
	}
	t.Logf("the first purchase took %d fuel; a sale took %d fuel and %d steps", bought.Fuel, sold.Fuel, w.Steps()-steps)
}

func TestTheJudgeAcceptsEveryLeafOfADeploymentAndOfFailedCalls(t *testing.T) {
	state, program, err := machine.Genesis(guest.Kernel(), []uint64{1000, 1000})
	if err != nil {
		t.Fatal(err)
	}
	messages := slices.Concat(deployment(1, parse(t, samples.Swap()), 8), deployment(2, imageOf(nil), 0))
	messages = append(messages, chain.Message{Kind: abi.Block, Allowance: abi.BasicAllowance, From: 2})
	wanted := map[int]uint8{}
	for _, c := range []struct {
		call
		want uint8
	}{
		{call{app: 1, fuel: 30_000, from: 1, limit: 500, words: []uint64{1, 500, 0}}, abi.Accepted},
		{call{app: 1, fuel: 7000, from: 1, limit: 500, words: []uint64{1, 400, 0}}, abi.OutOfFuel},
		{call{app: 1, fuel: 30_000, from: 1, limit: 1, words: []uint64{1, 400, 0}}, abi.OverLimit},
		{call{app: 2, fuel: 1000}, abi.Fault},
	} {
		messages = append(messages, c.messages()...)
		wanted[len(messages)-1] = c.want
	}
	var inbox []chain.Hash
	for _, m := range messages {
		inbox = append(inbox, m.Chunk())
	}
	epoch := judgetest.Run(t, state, program, 16, inbox)
	epoch.ProveAll(t)
	for number, want := range wanted {
		if got := machine.Verdicts(epoch.End(), 0, uint32(len(inbox)))[number]; got != want {
			t.Errorf("message %d has the status %d, and not %d", number, got, want)
		}
	}
	t.Logf("it accepted %d leaves", epoch.HaltLeaf())
}

func TestATrialChangesNothingAndForetellsTheCall(t *testing.T) {
	w := newWorld(t)
	c := call{app: w.deploy(busy(), 100), fuel: 1 << 20, from: 1, limit: 100}
	frozen, before := w.Freeze(nil), w.lasting()
	trial, err := apps.Try(frozen, c.messages())
	if err != nil || !bytes.Equal(before, w.lasting()) {
		t.Fatalf("the trial failed, or changed the machine: %v", err)
	}
	status, outcome := w.call(c)
	want := apps.Trial{Status: status, Outcome: outcome, Cells: 15, Balances: []apps.Move{
		{Account: 1, Before: each, After: each - 100}, {Account: 2, Before: each, After: each + 30},
	}}
	if again, _ := apps.Try(frozen, c.messages()); !reflect.DeepEqual(trial, want) || !reflect.DeepEqual(again, want) {
		t.Errorf("the trials give\n%+v and\n%+v, but the call\n%+v", trial, again, want)
	}
}

func TestTheLoopExecutesJustOverTheStepsThatItIsSaidTo(t *testing.T) {
	w := newWorld(t)
	loop := w.deploy(parse(t, samples.Loop()), 0)
	for _, steps := range []uint64{1, 900, 20_000, 400_000, 3_000_000} {
		fuel, before := samples.LoopFuel(steps), w.Steps()
		w.call(call{app: loop, fuel: uint32(fuel), from: 3, limit: 99, words: []uint64{1, 99, 0}})
		if got, said := w.Steps()-before, samples.LoopSteps(fuel); said < steps || got < said || got > steps+1000 {
			t.Errorf("for %d steps it is given %d fuel, is said to execute %d, and executes %d", steps, fuel, said, got)
		}
	}
}
