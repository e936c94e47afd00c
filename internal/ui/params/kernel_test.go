package params

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestAWipedValidatorReturnsInTimeUnderTheKernelEvenIfEveryBlockClosesAnEpoch(t *testing.T) {
	c := chain.ReferenceContinuous().WithKernel()
	often := c
	often.CloseBlocks, often.RecordEpochs = 1, 319
	for _, c := range []chain.Constants{c, often} {
		if r := WorstRecovery(c, UsualHardware(), LargestState(c)); !r.Fits() {
			t.Errorf("with close_blocks %d it takes %v of %v", c.CloseBlocks, r.Total(), r.Budget)
		}
	}
}

func TestAValidatorVotesOnTheWorstBlockWithinHalfASecond(t *testing.T) {
	c := chain.ReferenceContinuous().WithKernel()
	if WorstBlock(c, UsualHardware()) > time.Second/2 {
		t.Errorf("it takes %v", WorstBlock(c, UsualHardware()))
	}
}
