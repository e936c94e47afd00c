package pool_test

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// BenchmarkExodus reports the processor time of the steps that a leader takes one after another, for each withdrawal.
func BenchmarkExodus(b *testing.B) {
	const users, perBlock = 3_000_000, 20_000
	c := chain.Reference()
	c.BlockMoves, c.Bond = 49_152, 1
	g := &genesis.Genesis{Constants: c, Seats: []genesis.Seat{{Account: 0, Stake: 99}}}
	for i := range uint64(users) {
		g.Accounts = append(g.Accounts, genesis.Account{Key: sha256.Sum256(binary.AppendUvarint(nil, i)), Ledger: 1e8})
	}
	l, err := ledger.New(g, nil)
	if err != nil {
		b.Fatal(err)
	}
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
	entries := make([]chain.Entry, perBlock)
	for b.Loop() {
		for i := range entries {
			key := g.Accounts[senders.Uint64()*2654435761%users].Key
			entries[i] = chain.Entry{Sender: key, Expiry: l.Height() + 100, Salt: rand.Uint64(), Move: chain.Withdraw{To: key, Amount: 1}}
		}
		timed("admit", func() {
			for i, e := range entries {
				_ = p.Add(l, e, i) // A refusal shows in the size of the block.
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
