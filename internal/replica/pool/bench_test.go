package pool_test

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/collector"
	"github.com/kestrel-bridge/kestrel/internal/sys/hugepages"
)

// BenchmarkExodus has only withdrawals, from senders of whom a few are far busier than the rest.
func BenchmarkExodus(b *testing.B) {
	c := chain.Reference()
	c.BlockMoves = 49_152
	benchmarkBlocks(b, c, func(busy, _ func() chain.Key) (chain.Key, chain.Move) {
		sender := busy()
		return sender, chain.Withdraw{To: sender, Amount: 1}
	})
}

// BenchmarkMix has transfers, withdrawals and deposits on a continuous chain. Half of the senders are any account at all.
// No seat votes, so run it with -benchtime 50x or less, or the guard fills.
func BenchmarkMix(b *testing.B) {
	benchmarkBlocks(b, chain.Continuous.Fill(chain.Continuous.Base()), func(busy, anyone func() chain.Key) (chain.Key, chain.Move) {
		sender := [...]func() chain.Key{busy, anyone}[rand.IntN(2)]()
		switch percent := rand.IntN(100); {
		case percent < 63:
			return sender, chain.Transfer{To: busy(), Amount: 1}
		case percent < 90:
			return sender, chain.Withdraw{To: sender, Amount: 1}
		}
		return sender, chain.Deposit{To: sender, Amount: 1}
	})
}

var asAReplica = sync.OnceFunc(collector.Policy{LeastPercent: 50, AfterEach: hugepages.Ask}.Keep)

// benchmarkBlocks reports the processor time of the steps that a leader takes one after another, for each move.
func benchmarkBlocks(b *testing.B, c chain.Constants, draw func(busy, anyone func() chain.Key) (chain.Key, chain.Move)) {
	b.Helper()
	const users, perBlock = 3_000_000, 20_000
	c.Bond = 1
	g := &genesis.Genesis{Constants: c, Seats: []genesis.Seat{{Account: 0, Stake: 99}}}
	for i := range uint64(users) {
		g.Accounts = append(g.Accounts, genesis.Account{Key: sha256.Sum256(binary.AppendUvarint(nil, i)), Ledger: 1e8})
	}
	l, err := ledger.New(g, nil)
	if err != nil {
		b.Fatal(err)
	}
	asAReplica()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	spent := map[string]time.Duration{}
	timed := func(step string, do func()) {
		var before, after unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // That clock always exists.
		do()
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
		spent[step] += time.Duration(after.Nano() - before.Nano())
	}
	p, senders := pool.New[int](), rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, users-1)
	busy := func() chain.Key { return g.Accounts[senders.Uint64()*2654435761%users].Key }
	anyone := func() chain.Key { return g.Accounts[rand.IntN(users)].Key }
	entries, moves := make([]chain.Entry, perBlock), make([]*ledger.Prepared, perBlock)
	for b.Loop() {
		for i := range entries {
			sender, move := draw(busy, anyone)
			entries[i] = chain.Entry{Sender: sender, Expiry: l.Height() + 100, Salt: rand.Uint64(), Move: move}
		}
		timed("prepare", func() {
			for i, e := range entries {
				moves[i] = new(ledger.Prepare(l.ID(), e))
			}
		})
		timed("admit", func() {
			for some := range slices.Chunk(moves, ledger.PrefetchMoves) {
				l.Locate(some)
				for _, m := range some {
					_ = p.AddPrepared(l, m, 0) // A refusal shows in the size of the block.
				}
			}
		})
		var block *chain.Block
		timed("build", func() { block, _ = p.Build(l, 0, func(*ledger.Draft) {}) })
		timed("execute", func() { _, err = l.Execute(block.Header, block.Entries) })
		if err != nil || len(block.Entries) != perBlock {
			b.Fatalf("block %d has %d moves: %v", block.Height, len(block.Entries), err)
		}
	}
	for step, took := range spent {
		b.ReportMetric(took.Seconds()*1e6/float64(b.N*perBlock), step+"-µs")
	}
}
