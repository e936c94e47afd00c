package guest_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/samples"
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
