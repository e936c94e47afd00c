package guest_test

import (
	"os"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
)

// A block gives back its fuel every two seconds, so this bounds how many swaps the default constants take.
func TestFuelLetsTheDefaultConstantsTake250SwapsASecond(t *testing.T) {
	w, c := newWorld(t), chain.ReferenceContinuous().WithKernel()
	swap := w.deploy(parse(t, samples.Swap()), 100)
	w.call(call{app: swap, from: 3, limit: 5000, words: []uint64{1, 5000, 0}})
	for name, words := range map[string][]uint64{"a purchase": {1, 50, 0}, "a sale": {2, 50, 0}} {
		o := w.profile(name, call{app: swap, from: 3, limit: 50, words: words})
		const ofData = 128
		if rate := float64(c.BlockFuel) / float64(o.Fuel+ofData) / time.Duration(c.BlockTime).Seconds(); rate < 250 {
			t.Errorf("%s takes %d fuel, which allows %.0f a second", name, o.Fuel, rate)
		}
	}
}

// BenchmarkComputing gives the fuel and the steps of a call that stays in the interpreter's loop.
func BenchmarkComputing(b *testing.B) {
	source, err := os.ReadFile("testdata/compute.c")
	if err != nil {
		b.Fatal(err)
	}
	w := newWorld(b)
	w.profile("hashing and sorting", call{app: w.deployC(b, string(source)), argument: 5})
}

func (w *world) profile(name string, c call) apps.Outcome {
	before := w.Steps()
	status, o := w.call(c)
	if status != abi.Accepted {
		w.Fatalf("%s has the status %d", name, status)
	}
	w.Logf("%s takes %d fuel and %d steps", name, o.Fuel, w.Steps()-before)
	return o
}
