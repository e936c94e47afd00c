package load

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/samples"
)

func TestUnderTheKernelCallsGetTheFuelForAPhasesSteps(t *testing.T) {
	limits := Plan{Config: Config{Phases: []Phase{{}}}}.capacity(chain.ReferenceContinuous().WithKernel())
	for _, asked := range []uint64{1, 30_000, 924_000_000} {
		var steps uint64
		for _, allowance := range limits.calls(mix{steps: asked}, 0) {
			steps += samples.LoopSteps(uint64(allowance))
		}
		if steps < asked || steps > asked+100 {
			t.Errorf("asked for %d steps, the calls execute %d", asked, steps)
		}
	}
}
