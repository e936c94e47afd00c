package bench

import (
	"context"
	"math/rand/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/hostile"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// kernelEpoch is Epoch under the kernel. The worst has as many transfers as the guard admits.
func (w Workload) kernelEpoch(ctx context.Context, random *rand.Rand, balances []uint64) (machine.Epoch, error) {
	app, err := hostile.Named(w.App)
	if err != nil {
		return machine.Epoch{}, err
	}
	e, err := app.Deploy(ctx, random, balances)
	if err != nil {
		return machine.Epoch{}, err
	}
	if e.Bits = w.Bits; w.Worst {
		e.Inbox = w.payments(random, abi.Transfer, chain.MaxUnrecordedBytes/4*3/abi.MessageSize)
	} else {
		e.Inbox = w.payments(random, abi.Withdraw, ordinaryWithdrawals)
	}
	// The payments may all come after the calls, so they take none of the calls' steps.
	left := chain.Constants{TraceBits: w.Bits}.FuelSteps()
	for left >= abi.CallFuel && len(e.Inbox) < chain.MaxEpochMessages {
		call := e.Call(random)
		call.Allowance = uint32(min(uint64(call.Allowance), left))
		e.Inbox, left = append(e.Inbox, call.Chunk()), left-uint64(call.Allowance)
	}
	random.Shuffle(len(e.Inbox), func(i, j int) { e.Inbox[i], e.Inbox[j] = e.Inbox[j], e.Inbox[i] })
	return e.Epoch, nil
}
