package bench

import (
	"log/slog"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

// BenchmarkAContinuousChain has a validator with 3 million accounts agree on hundreds of short epochs that are never recorded.
// A holdout then keeps 19 long ones pending, and the validator is wiped. The replicas share its process, and have no delay.
func BenchmarkAContinuousChain(b *testing.B) {
	for name, worst := range map[string]bool{"ordinary": false, "worst": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				playContinuous(b, Workload{Bits: 32, Accounts: 3_000_000, Seed: 1, Rules: chain.KnownRules, Worst: worst})
			}
		})
	}
}

func playContinuous(b *testing.B, w Workload) {
	const pending = 19
	agreed := map[bool]uint64{false: 440, true: 250}[w.Worst] // With the pending ones, these about reach the guard.
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	hour, err := w.Epoch(b.Context())
	must(err)
	g, err := genesisOf(hour, w.Accounts)
	must(err)
	g.Constants, g.Seats = chain.ReferenceContinuous(), g.Seats[:1]
	g.Constants.Rules = w.Rules
	must(g.Finalize())
	l, err := sparring.New(g)
	must(err)
	l.Supply(hour.Start)
	l.HoldRecords()
	start := func() *sparring.Player {
		return sparring.Start(b.Context(), validator.Options{Seat: l.Seat(honestSecret), Disk: cache.Dir(b.TempDir()), Cores: runtime.GOMAXPROCS(0), Log: slog.New(slog.DiscardHandler)})
	}
	var confirmed, closed uint64
	blocks := slices.Collect(slices.Chunk(hour.Inbox, len(hour.Inbox)/int(g.Constants.EpochBlocks)))
	commit := func() {
		for _, chunk := range blocks[0] {
			m := chain.ParseMessage(chunk)
			_ = l.Offer(keyOf(m.From), moveOf(m)) // The guard may refuse some.
		}
		_, err := l.Commit()
		must(err)
		l.Look(func(l *ledger.Ledger) { blocks, confirmed, closed = blocks[1:], l.ConfirmedEpoch(), l.OpenEpoch()-1 })
	}

	idle, p := liveMiB(), start()
	must(p.AwaitReady(b.Context()))
	var waits []time.Duration
	spent := cpuSeconds()
	for confirmed < agreed {
		commit()
		began := time.Now()
		for s := p.Status(); closed > confirmed && (s.Epoch != closed || s.Span == ""); s = p.Status() {
			time.Sleep(time.Millisecond)
		}
		if closed > confirmed && len(waits) < int(closed) {
			waits = append(waits, time.Since(began))
		}
		time.Sleep(5 * time.Millisecond) // The backing arrives.
		_, err := l.Ask(b.Context())
		must(err)
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "close-to-backing-p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "close-to-backing-p99-ms")
	b.ReportMetric((cpuSeconds()-spent)/float64(agreed)*1e3, "cpu-ms/epoch")
	b.ReportMetric(float64(liveMiB()-idle), "agreeing-MiB")

	for closed < confirmed+pending {
		commit()
	}
	catchUp := func() {
		for l.BackedTo() < closed {
			time.Sleep(10 * time.Millisecond)
		}
	}
	catchUp()
	b.ReportMetric(float64(liveMiB()-idle), "pending-MiB")
	must(p.Stop())
	for l.BackedTo() > 0 {
		time.Sleep(time.Millisecond)
	}

	began := time.Now()
	spent, p = cpuSeconds(), start()
	catchUp()
	b.ReportMetric(time.Since(began).Seconds(), "wipe-s")
	b.ReportMetric(cpuSeconds()-spent, "wipe-cpu-s")
	b.ReportMetric(float64(p.Status().Height), "blocks")
	must(p.Stop())
	runtime.KeepAlive(hour)
	runtime.KeepAlive(g)
}

func cpuSeconds() float64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It fails only for another argument.
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
}
