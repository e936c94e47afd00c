package history

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/hostile"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

var (
	kernelBits  = flag.Int("kernel.bits", 28, "the allowances would fill a history of so many bits, though it is laid out for 32")
	kernelGuard = flag.Bool("kernel.guard", false, "fill the guard: give calls 5/8 of the steps, and add 48 MiB of transfers")
)

func hostileEpoch(b *testing.B, a hostile.App) machine.Epoch {
	r := rand.New(rand.NewPCG(1, 1))
	balances := make([]uint64, abi.MaxAccounts)
	for i := range balances {
		balances[i] = 1<<30 + r.Uint64N(1<<30)
	}
	e, err := a.Deploy(b.Context(), r, balances)
	if err != nil {
		b.Fatal(err)
	}
	steps := trace.Steps(*kernelBits) - abi.EpochOverhead
	if *kernelGuard {
		steps = steps / 8 * 5
		account := func() chain.Account { return chain.Account(r.IntN(abi.MaxAccounts)) }
		for range 48 << 20 / abi.MessageSize >> (32 - *kernelBits) {
			transfer := chain.Message{Kind: abi.Transfer, Allowance: abi.BasicAllowance, From: account(), To: account(), Amount: 1 + r.Uint64N(1000)}
			e.Inbox = append(e.Inbox, transfer.Chunk())
		}
	}
	for range min(steps/uint64(e.Fuel), uint64(abi.MaxMessages-len(e.Inbox))) {
		e.Inbox = append(e.Inbox, e.Call(r).Chunk())
	}
	r.Shuffle(len(e.Inbox), func(i, j int) { e.Inbox[i], e.Inbox[j] = e.Inbox[j], e.Inbox[i] })
	return e.Epoch
}

// BenchmarkHostileApplications gives what a unit of fuel can cost a validator. journal/kernel.md has its figures.
func BenchmarkHostileApplications(b *testing.B) {
	for _, a := range hostile.Apps() {
		b.Run(a.Name, func(b *testing.B) {
			e := hostileEpoch(b, a)
			var fuel float64
			for _, m := range e.Inbox {
				fuel += float64(chain.ParseMessage(m).Allowance)
			}
			for b.Loop() {
				began := cpuTime(b)
				h := whole(b, e, Options{Streamed: true}, layoutOf(Options{Bits: e.Bits}))
				h.End() // That waits for the whole history.
				b.ReportMetric(float64(cpuTime(b)-began)/fuel, "cpu-ns/fuel")
				b.ReportMetric(float64(h.Steps())/fuel, "steps/fuel")
				b.ReportMetric(float64(h.result.size)/fuel, "kept-B/fuel")
				b.ReportMetric(float64(h.result.size>>20), "kept-MiB")
				b.ReportMetric(float64(longestGap(h)), "leaves/gap")
				b.ReportMetric(coldProof(b, h).Seconds()*1000, "ms/proof")
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
				runtime.KeepAlive(h)
			}
		})
	}
}

// coldProof is the processor's mean time to prove a leaf that lies far from the last.
func coldProof(b *testing.B, h *History) time.Duration {
	const proofs = 64
	began, r := cpuTime(b), rand.New(rand.NewPCG(2, 2))
	for range proofs {
		at := r.Uint64N(h.HaltLeaf())
		if err := h.Prove(b.Context(), at, at+1); err != nil {
			b.Fatal(err)
		}
	}
	return (cpuTime(b) - began) / proofs
}
