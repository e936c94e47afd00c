package bench

import (
	"encoding/binary"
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
// Every table and the heap are full of random numbers, and three unrecorded epochs fill the guard. The calls come as late as it allows.
// The links are those of BenchmarkAWipe.
func BenchmarkAWipeUnderTheKernel(b *testing.B) {
	for _, name := range []string{"additions", hostile.Slowest, "scattered-stores-undone"} {
		b.Run(name, func(b *testing.B) {
			c := chain.ReferenceContinuous().WithKernel()
			c.CloseBlocks, c.ReservedWithdrawals = c.EpochBlocks, 4096 // These let few epochs fill the guard, in fewer blocks.
			w := newKernelWipe(b, c, name, true)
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

// newKernelWipe starts a chain from the largest state. Unless its accounts have random assets, they all hold dollars and can pay each other.
func newKernelWipe(b *testing.B, c chain.Constants, name string, randomAssets bool) *kernelWipe {
	w := &kernelWipe{wipe: wipe{B: b, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0))}}
	w.constants = c
	balances := make([]uint64, wipeAccounts)
	for i := range balances {
		balances[i] = w.Uint64N(1 << 40)
	}
	app, err := hostile.Named(name)
	w.must(err)
	w.app, err = app.Deploy(b.Context(), w.Rand, balances)
	w.must(err)
	for i := range chain.MaxEpochMessages + chain.MaxEpochDeposits {
		m := chain.Message{Kind: abi.Withdraw, Allowance: abi.BasicAllowance, From: w.someone(), To: w.someone(), Amount: w.Uint64()}
		if i >= chain.MaxEpochMessages {
			m.Kind, m.Amount = abi.Deposit, w.Uint64N(1<<38)
		}
		w.app.Inbox = append(w.app.Inbox, m.Chunk())
	}
	w.app.Start, _, err = w.app.Execute(b.Context())
	w.must(err)
	if randomAssets {
		var assets []byte
		for range wipeAccounts {
			assets = binary.LittleEndian.AppendUint16(assets, uint16(w.IntN(512)))
		}
		w.app.Start.Write(abi.AssetOf, assets)
	}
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

// fillGuard has two epochs confirmed and paid, and returns the third, which has just closed.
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

	w.deploy()
	for epoch := uint64(1); epoch <= 2; epoch++ {
		for commit(); w.wipe.closed < epoch; commit() {
			var room uint64
			l.Look(func(l *ledger.Ledger) { room = min(l.RoomForTransfers(), 16_384) })
			w.offer(int(room), func() chain.Move { return chain.Transfer{To: keyOf(w.someone()), Amount: w.Uint64()} })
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
	}
	for ; w.wipe.steps+uint64(2*w.app.Fuel) < w.constants.FuelSteps() && 8*w.packed+uint64(w.app.Fuel) < chain.CommonWeight; commit() {
		l.Drain()
		w.offer(int(w.constants.BlockSteps)/int(w.app.Fuel), w.call)
	}
	for ; w.wipe.closed < 3; commit() {
		l.Drain()
		w.offer(int(w.constants.ReservedWithdrawals), overdraft)
	}
	return e
}

// deploy has the ledger give an application the number 1. The kernel has one with that number already, and keeps it.
func (w *kernelWipe) deploy() {
	w.offer(1, func() chain.Move {
		return chain.Deploy{Image: string(samples.Loop()), Room: chain.Room{MaxFee: math.MaxUint64}}
	})
}

func (w *kernelWipe) call() chain.Move {
	var id chain.AppID
	w.wipe.ledger.Look(func(l *ledger.Ledger) { id = l.ApplicationAt(1).ID })
	m := w.app.Call(w.Rand)
	return chain.Call{App: id, Allowance: m.Allowance, Argument: m.Seed, Limit: m.Amount}
}

// BenchmarkAWipeAtThePeak is BenchmarkAWipe at the default constants, with the largest state. As many epochs are pending as
// the budgets allow, and every block has taken all that the guard gave it.
func BenchmarkAWipeAtThePeak(b *testing.B) {
	c := chain.ReferenceContinuous().WithKernel()
	play := func(w *kernelWipe, offer func()) {
		w.deploy()
		for range (c.Bounds().PendingEpochs - 1) * c.PipelineTicks {
			w.commit()
			w.wipe.ledger.Drain()
			offer()
		}
		w.wipe.ledger.Drain()
		w.time()
	}
	// This is the longest download.
	b.Run("random", func(b *testing.B) {
		w := newKernelWipe(b, c, "additions", true)
		play(w, func() {
			w.offer(512, func() chain.Move { return chain.Withdraw{To: keyOf(w.someone()), Amount: w.Uint64()} })
			w.offer(17_000, func() chain.Move { return chain.Transfer{To: keyOf(w.someone()), Amount: w.Uint64()} })
		})
	})
	// This takes the most memory. The transfers are light, and each changes two tiles of the balances.
	b.Run("spread", func(b *testing.B) {
		w := newKernelWipe(b, c, "additions", false)
		play(w, func() {
			w.offer(25_000, func() chain.Move { return chain.Transfer{To: keyOf(w.someone()), Amount: 1} })
		})
	})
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
