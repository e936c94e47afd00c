package bench

import (
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

var lent = flag.Float64("lent", seatwire.MostLent, "what BenchmarkAWipe's downloads borrow of each link; 0 is a flood of the public ports")

// BenchmarkAWipe times a validator from an empty disk until it backs every closed epoch, and then has it win and pay them all.
// Three stand-in replicas each give it what a gigabit leaves beside 199 other seats. The state is like that of scenarios/cold.toml.
func BenchmarkAWipe(b *testing.B) {
	b.Run("cold", func(b *testing.B) {
		c := chain.Reference()
		c.BlockMoves, c.EpochBlocks = 8192, 320
		w := newWipe(b, c)
		for block := range 320 {
			w.offer(2_070_000/320, func() chain.Move {
				return chain.Call{Allowance: abi.BasicAllowance, Argument: w.Uint64(), Seed: w.Uint64()}
			})
			if block >= 320-93 {
				w.offer(10, w.costliestCall)
			}
			w.commit()
		}
		w.time()
	})
	// Both limits of edition 4's guard are reached, with the calls as late as it allows. These constants only let that happen sooner.
	b.Run("guard", func(b *testing.B) {
		c := chain.ReferenceContinuousOf(chain.ProgressRules)
		c.EpochBlocks, c.ReservedWithdrawals = 60, 16_384
		w := newWipe(b, c)
		overdraft := func() chain.Move { return chain.Withdraw{To: keyOf(w.someone()), Amount: w.Uint64()} }
		for block := range 191 + 42 + 64 {
			if block >= 191 && block < 191+42 {
				w.offer(min(16, 660-16*(block-191)), w.costliestCall)
			} else {
				w.offer(16_384, overdraft)
			}
			w.commit()
		}
		w.time()
	})
	// This takes the most memory: as many epochs are pending as the budgets allow, and each changes every tile of the tables.
	b.Run("spread", func(b *testing.B) {
		c := chain.ReferenceContinuous()
		w := newWipe(b, c)
		for block := range int(c.Bounds().PendingEpochs-1) * int(c.PipelineTicks) {
			w.offer(5500, func() chain.Move { return chain.Withdraw{To: keyOf(w.someone()), Amount: 1} })
			w.offer(block%2, w.costliestCall)
			w.commit()
		}
		w.time()
	})
}

const wipeAccounts = 8_388_000

type wipe struct {
	*testing.B
	*rand.Rand
	ledger *sparring.Ledger
	closed uint64
	open   bool // The open epoch has a message.

	packed, steps uint64 // The guard counts so many.
}

func (w *wipe) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *wipe) someone() chain.Account { return chain.Account(w.IntN(wipeAccounts)) }

func (w *wipe) lognormal(median float64) uint64 {
	return 1 + uint64(median*math.Exp(1.2*w.NormFloat64()))
}

func (w *wipe) costliestCall() chain.Move {
	return chain.Call{Allowance: 1 << 22, Argument: guest.CostliestCall, Seed: w.Uint64()}
}

// newWipe starts a chain from a state in which an epoch has filled the outbox, and written all over the scratch words.
func newWipe(b *testing.B, c chain.Constants) *wipe {
	w, balances := &wipe{B: b, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0))}, make([]uint64, wipeAccounts)
	for rank := range balances {
		balances[rank*2654435761%wipeAccounts] = 10_00 + w.lognormal(200_00) + 100_000_000_00/uint64(rank+1)
	}
	start, program, err := machine.Genesis(guest.ELF(), balances)
	w.must(err)
	first := machine.Epoch{Start: start, Program: program, Bits: c.TraceBits}
	for range 2_050_000 {
		m := chain.Message{Kind: abi.Withdraw, Allowance: abi.BasicAllowance, From: w.someone(), To: w.someone()}
		m.Amount = min(w.lognormal(50_00), balances[m.From])
		first.Inbox = append(first.Inbox, m.Chunk())
	}
	for range 930 {
		first.Inbox = append(first.Inbox, w.costliestCall().(chain.Call).Messages(w.someone())[0].Chunk())
	}
	first.Start, _, err = first.Execute(b.Context())
	w.must(err)
	g, err := genesisOf(first, wipeAccounts)
	w.must(err)
	g.Constants, g.Seats = c, g.Seats[:1]
	w.must(g.Finalize())
	w.ledger, err = sparring.New(g)
	w.must(err)
	w.ledger.Supply(first.Start)
	w.ledger.HoldRecords()
	return w
}

func (w *wipe) offer(n int, move func() chain.Move) {
	for range n {
		if reason := w.ledger.Offer(keyOf(w.someone()), move()); reason != chain.OK {
			w.Fatal(reason)
		}
	}
}

func (w *wipe) commit() *chain.Block {
	b, err := w.ledger.Commit()
	w.must(err)
	w.open = w.open || len(b.Outcome.Messages) > 0
	w.ledger.Look(func(l *ledger.Ledger) { w.packed, w.steps = l.Unrecorded() })
	if c := b.Outcome.Closed; c != nil {
		w.closed, w.open = c.Epoch, false
	}
	return b
}

// thinLinks gives a seat three replicas, and its share of each one's link. It notes how much those have sent, and when they last did.
func (w *wipe) thinLinks() (_ seat.Config, bytes *atomic.Int64, lastPart *atomic.Pointer[time.Time]) {
	var shares [1 + sparring.Replicas]*rate.Limiter
	for i := range shares {
		shares[i] = rate.NewLimiter(rate.Limit(seatwire.DefaultMbit*1e6/8*(seatwire.DownloadPercent/100.0+*lent)/200), partclient.MaxPacked)
	}
	bytes, lastPart = new(atomic.Int64), new(atomic.Pointer[time.Time])
	w.ledger.Before = func(s sparring.Step) {
		if part, ok := s.Message.(seatwire.Part); ok {
			_ = shares[s.Replica].WaitN(w.Context(), max(len(part), seatwire.LeastPrice)) // It fails only once the benchmark is over.
			bytes.Add(int64(len(part)))
			lastPart.Store(new(time.Now()))
		}
	}
	config := w.ledger.Seat(honestSecret)
	config.Ports[3], config.Ports[4] = seat.NoPort, seat.NoPort
	return config, bytes, lastPart
}

func (w *wipe) time() {
	for w.open {
		w.commit()
	}
	config, bytes, lastPart := w.thinLinks()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	const defaultMemoryMiB = 1750
	validator.LimitProcess(min(8, runtime.GOMAXPROCS(0)), defaultMemoryMiB)
	debug.FreeOSMemory()
	idle, harness, peak, spent, began := liveMiB(), residentMiB(), watchResident(), cpuSeconds(), time.Now()
	p := sparring.Start(w.Context(), validator.Options{Seat: config, Disk: cache.Dir(w.TempDir()), Cores: min(8, runtime.GOMAXPROCS(0)), Log: slog.New(slog.DiscardHandler)})
	for w.ledger.BackedTo() < w.closed {
		time.Sleep(10 * time.Millisecond)
	}
	w.ReportMetric(time.Since(began).Seconds(), "wipe-s")
	w.ReportMetric(cpuSeconds()-spent, "cpu-s")
	w.ReportMetric(lastPart.Load().Sub(began).Seconds(), "download-s")
	w.ReportMetric(float64(bytes.Load())/1e6, "download-MB")
	w.ReportMetric(float64(w.packed)/(1<<20), "guarded-MiB")
	w.ReportMetric(float64(w.steps), "guarded-steps")
	w.ReportMetric(float64(liveMiB()-idle), "live-MiB")
	w.ReportMetric(peak()-harness, "peak-MiB")
	w.Logf("It backed every epoch after %v.", time.Since(began))
	w.payAll()
	w.must(p.Stop())
}

// payAll has the rules check each claim and page. It notes the longest that a block waited for them, the checks included.
func (w *wipe) payAll() {
	var longest time.Duration
	var payouts int
	for paid := uint64(0); paid < w.closed; w.ledger.Look(func(l *ledger.Ledger) { paid = l.PaidEpoch() }) {
		began := time.Now()
		_, err := w.ledger.Ask(w.Context())
		w.must(err)
		longest = max(longest, time.Since(began))
		payouts += len(w.commit().Outcome.Payouts)
	}
	w.ReportMetric(longest.Seconds(), "longest-turn-s")
	w.ReportMetric(float64(payouts), "payouts")
}
