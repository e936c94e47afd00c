package bench

import (
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/lab/hostile"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// BenchmarkAWipeUnderTheKernel times a validator from an empty disk until it has answered 3,184 lies, and then has it win.
// Every table and the heap are full of random numbers, and two unrecorded epochs fill the guard. The calls come as late as it allows.
// The links are those of BenchmarkAWipe.
func BenchmarkAWipeUnderTheKernel(b *testing.B) {
	for _, name := range []string{"additions", hostile.Slowest, "scattered-stores-undone"} {
		b.Run(name, func(b *testing.B) {
			w := newKernelWipe(b, name)
			d := Defence{Workload: Workload{Bits: 32, Seed: 1}, Lies: int((w.constants.Seats - 1) * w.constants.ClaimQuota), Cores: 8}
			w.must(w.recruit(b.Context(), d, w.fillGuard()))
			r := DefendReport{Lies: d.Lies}
			w.must(r.openGame(b.Context(), &w.arena, d.Bits*3/5))
			b.Logf("At %s the game is open, on %d messages and %d steps.",
				time.Now().Format(time.TimeOnly), w.arena.closed.Messages, w.arena.steps)

			config, bytes, lastPart := w.thinLinks()
			w.options.Seat, w.options.Disk = config, cache.Dir(b.TempDir())
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
			validator.LimitProcess(d.Cores, 0)
			debug.FreeOSMemory()
			harness, peak, began := residentMiB(), watchResident(), time.Now()
			w.must(r.finishGame(b.Context(), &w.arena))
			b.Logf("It answered after %.1f s, with %d moves due, and gave %d proofs in all.", r.ReadyS, r.Due, r.Proofs)
			w.must(r.check(&w.arena))
			b.ReportMetric(r.ReadyS, "answered-s")
			b.ReportMetric(float64(r.Due), "moves-due")
			b.ReportMetric(lastPart.Load().Sub(began).Seconds(), "download-s")
			b.ReportMetric(float64(bytes.Load())/1e6, "download-MB")
			b.ReportMetric(float64(w.packed)/(1<<20), "guarded-MiB")
			b.ReportMetric(float64(w.wipe.steps), "guarded-steps")
			b.ReportMetric(peak()-harness, "peak-MiB")
			b.ReportMetric(harness, "harness-MiB")
			b.ReportMetric(r.MovesPerS, "moves/s")
		})
	}
}

type kernelWipe struct {
	wipe
	arena
	app hostile.Deployed
}

// newKernelWipe's constants are a new chain's, but for two that let an epoch fill the guard in fewer blocks.
func newKernelWipe(b *testing.B, name string) *kernelWipe {
	w := &kernelWipe{wipe: wipe{B: b, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0))}}
	w.constants = chain.ReferenceContinuous().WithKernel()
	w.constants.CloseBlocks, w.constants.ReservedWithdrawals = w.constants.EpochBlocks, 4096
	balances := make([]uint64, wipeAccounts)
	for i := range balances {
		balances[i] = w.Uint64N(1 << 40)
	}
	app, err := hostile.Named(name)
	w.must(err)
	w.app, err = app.Deploy(b.Context(), w.Rand, balances)
	w.must(err)
	for i := range chain.MaxEpochMessages + chain.MaxUnrecordedBytes/4*3/abi.MessageSize {
		m := chain.Message{Kind: abi.Withdraw, Allowance: abi.BasicAllowance, From: w.someone(), To: w.someone(), Amount: w.Uint64()}
		if i >= chain.MaxEpochMessages {
			m.Kind, m.Amount = abi.Deposit, w.Uint64N(1<<38)
		}
		w.app.Inbox = append(w.app.Inbox, m.Chunk())
	}
	w.app.Start, _, err = w.app.Execute(b.Context())
	w.must(err)
	g, err := genesisWith(w.constants, guest.Kernel(), w.app.Epoch, wipeAccounts)
	w.must(err)
	l, err := sparring.New(g)
	w.must(err)
	l.Supply(w.app.Start)
	l.HoldRecords()
	w.wipe.ledger, w.arena.ledger = l, l
	w.options = validator.Options{Seat: l.Seat(honestSecret), Disk: cache.Dir(b.TempDir()), Cores: 8, Log: slog.New(slog.DiscardHandler)}
	return w
}

// fillGuard has the first epoch confirmed and paid, and returns the second, which has just closed.
func (w *kernelWipe) fillGuard() machine.Epoch {
	l, e := w.wipe.ledger, w.app.Epoch
	var inbox []chain.Hash
	commit := func() {
		b := w.commit()
		for _, m := range b.Outcome.Messages {
			inbox = append(inbox, m.Chunk())
		}
		if b.Outcome.Closed != nil {
			w.arena.closed, e.Inbox, inbox = *b.Outcome.Closed, inbox, nil
			l.Drain()
		}
	}
	overdraft := func() chain.Move { return chain.Withdraw{To: keyOf(w.someone()), Amount: w.Uint64()} }

	// The ledger gives this the number 1. The kernel has an application with that number, and keeps it.
	w.offer(1, func() chain.Move {
		return chain.Deploy{Image: string(samples.Loop()), Room: chain.Room{MaxFee: math.MaxUint64}}
	})
	for commit(); w.wipe.closed < 1; commit() {
		w.offer(16_384, overdraft)
	}
	p := sparring.Start(w.Context(), w.options)
	w.must(w.awaitBacking(w.Context(), p))
	for ; !w.paid(); commit() {
		_, err := l.Ask(w.Context())
		w.must(err)
	}
	w.must(p.Stop())
	var err error
	e.Start, _, err = e.Execute(w.Context())
	w.must(err)

	var id chain.AppID
	l.Look(func(l *ledger.Ledger) { id = l.ApplicationAt(1).ID })
	call := func() chain.Move {
		m := w.app.Call(w.Rand)
		return chain.Call{App: id, Allowance: m.Allowance, Argument: m.Seed, Limit: m.Amount}
	}
	const roomForCalls = 1 << 19
	for ; w.packed < chain.MaxUnrecordedBytes/4*3-roomForCalls; commit() {
		w.offer(8192, overdraft)
	}
	for ; w.wipe.steps+uint64(2*w.app.Fuel) < w.constants.FuelSteps(); commit() {
		l.Drain()
		w.offer(int(w.constants.BlockSteps)/int(w.app.Fuel), call)
	}
	for ; w.wipe.closed < 2; commit() {
		l.Drain()
		w.offer(int(w.constants.ReservedWithdrawals), overdraft)
	}
	return e
}

var blockSteps = flag.Uint64("block_steps", chain.ReferenceContinuous().WithKernel().BlockSteps, "the fuel in BenchmarkTheWorstBlock")

// BenchmarkTheWorstBlock times what a validator must do between hearing of a block that has all the fuel that one may, and voting on its
// epoch: to execute it, and hash its history and its end. The state has a full heap, and as many accounts as there can be.
func BenchmarkTheWorstBlock(b *testing.B) {
	balances := slices.Repeat([]uint64{1 << 30}, abi.MaxAccounts)
	for _, app := range hostile.Apps() {
		b.Run(app.Name, func(b *testing.B) {
			r := rand.New(rand.NewPCG(1, 1))
			e, err := app.Deploy(b.Context(), r, balances)
			if err != nil {
				b.Fatal(err)
			}
			e.Start.Root()
			for b.Loop() {
				h, err := history.New(e.Start, e.Program, history.Options{Bits: e.Bits, Streamed: true, Cores: runtime.GOMAXPROCS(0)})
				if err != nil {
					b.Fatal(err)
				}
				for left := *blockSteps; left >= abi.CallFuel; {
					call := e.Call(r)
					call.Allowance = min(call.Allowance, uint32(left))
					h.Append([]chain.Hash{call.Chunk()})
					left -= uint64(call.Allowance)
				}
				if h.CloseInbox(); h.Wait(b.Context()) != nil {
					b.FailNow()
				}
				h.Span(0, e.Bits)
				h.End().Root()
				h.Close()
			}
		})
	}
}
