package bench

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

var (
	millions  = flag.Int("millions", 6, "how many withdrawals BenchmarkALongExodus makes")
	retention = flag.Duration("retention", 0, "how long it keeps blocks; a million withdrawals are 100 s, and take 400 MB")
)

// BenchmarkALongExodus has a replica's ledger and archive follow a new chain on which 3 million users make 20,000 withdrawals
// in each block, and a validator pays them. For each million it prints the bytes written, and what a restart then takes.
// Blocks come as fast as they are made, and there is no log or store of parts. Run it with -benchtime 1x.
func BenchmarkALongExodus(b *testing.B) {
	const accounts, perBlock = 3_000_000, 20_000
	defer debug.SetGCPercent(debug.SetGCPercent(50)) // as kestrel replica does
	w := &wipe{B: b, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	start, program, err := machine.Genesis(guest.ELF(), slices.Repeat([]uint64{1 << 36}, accounts))
	w.must(err)
	g, err := genesisOf(machine.Epoch{Start: start, Program: program, Bits: 32}, accounts)
	w.must(err)
	g.Constants, g.Seats = chain.ReferenceContinuous(), g.Seats[:1]
	w.must(g.Finalize())
	w.ledger, err = sparring.New(g)
	w.must(err)
	w.ledger.Supply(start)
	p := sparring.Start(b.Context(), validator.Options{Seat: w.ledger.Seat(honestSecret), Disk: noWrites{cache.Dir(b.TempDir())}, Cores: 4, Log: slog.New(slog.DiscardHandler)})
	r := &restarting{wipe: w, genesis: g, dir: b.TempDir()}
	r.open()
	zipf, saved, paid := rand.NewZipf(w.Rand, 1.1, 1, accounts-1), 0, 0
	for million := 1; million <= *millions; million++ {
		before := r.written()
		for saved < million*1_000_000 {
			for i := range perBlock {
				key := g.Accounts[[]uint64{zipf.Uint64(), w.Uint64N(accounts)}[i%2]].Key
				if reason := w.ledger.Offer(key, chain.Withdraw{To: key, Amount: w.lognormal(10_00)}); reason != chain.OK {
					b.Fatal(reason)
				}
			}
			var confirmed uint64
			w.ledger.Look(func(l *ledger.Ledger) { confirmed = l.ConfirmedEpoch() })
			for max(confirmed, w.ledger.BackedTo()) < w.closed {
				time.Sleep(time.Millisecond)
			}
			_, err := w.ledger.Ask(b.Context())
			w.must(err)
			block := w.commit()
			saved, paid = saved+len(block.Outcome.Messages), paid+len(block.Outcome.Payouts)
			r.blocks <- block
		}
		r.close()
		written := r.written() - before
		took, processor := r.open()
		fmt.Printf("million %d: %d paid, %d bytes each; restart %.1f s, %.1f of processor\n", million, paid, written/1e6, took.Seconds(), processor)
	}
	r.close()
	w.must(p.Stop())
}

// noWrites keeps the validator's files out of the count.
type noWrites struct{ cache.Dir }

func (noWrites) Write(string, int64, []byte) error { return nil }

// restarting is a replica's ledger and archive.
type restarting struct {
	*wipe
	genesis *genesis.Genesis
	dir     string
	blocks  chan *chain.Block
	close   func()
}

func (r *restarting) written() uint64 {
	self, err := procfs.Self()
	r.must(err)
	io, err := self.IO()
	r.must(err)
	return io.WChar
}

// open times all that follows the reading of the genesis.
func (r *restarting) open() (took time.Duration, processor float64) {
	l, err := ledger.New(r.genesis, judge.Check)
	r.must(err)
	debug.FreeOSMemory()
	began, spent, log := time.Now(), cpuSeconds(), slog.New(slog.DiscardHandler)
	stored, err := archive.Open(vfs.Default, r.dir, l.ID(), log)
	r.must(err)
	a, err := applied.Open(r.Context(), l, stored, applied.Retention(*retention), log)
	r.must(err)
	took, processor = time.Since(began), cpuSeconds()-spent
	r.ledger.Look(func(leader *ledger.Ledger) {
		if l.Head() != leader.Head() {
			r.Fatalf("the restart ends at block %d of %d", l.Height(), leader.Height())
		}
	})
	ctx, stop := context.WithCancel(r.Context())
	var tasks sync.WaitGroup
	report := func(err error) {
		if err != nil {
			r.Error(err)
		}
	}
	r.blocks = make(chan *chain.Block, 1)
	tasks.Go(func() { _ = a.KeepSnapshots(ctx) }) // It cannot fail.
	tasks.Go(func() { report(stored.Keep(ctx, nil)) })
	tasks.Go(func() {
		defer stop()
		for b := range r.blocks {
			report(a.Apply(consensus.Position{Term: 1, Index: b.Height}, applied.Proposal(b)))
		}
	})
	r.close = func() {
		close(r.blocks)
		tasks.Wait()
		r.must(stored.Sync())
		r.must(stored.Close())
	}
	return took, processor
}
