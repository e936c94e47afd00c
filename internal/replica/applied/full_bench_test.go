//go:build linux

package applied_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// BenchmarkFullBlocks builds and applies a new chain's largest blocks on 3 million accounts, for longer than the ledger remembers
// them. Every move has a reference. It restarts now and then, and prints what that took. Run it with -benchtime 1x, and 7 GB of disk.
func BenchmarkFullBlocks(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	usage := func() (u syscall.Rusage, processor time.Duration) {
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		return u, time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	defer debug.SetGCPercent(debug.SetGCPercent(50)) // as kestrel replica does
	g := &genesis.Genesis{Constants: chain.ReferenceContinuous(), Accounts: make([]genesis.Account, 3_000_000)}
	for i := range g.Accounts {
		g.Accounts[i] = genesis.Account{Key: sha256.Sum256(fmt.Append(nil, i)), Ledger: 1 << 30}
	}
	dir, log, random := b.TempDir(), slog.New(slog.DiscardHandler), rand.New(rand.NewPCG(rand.Uint64(), 0))
	zipf := rand.NewZipf(random, 1.1, 1, uint64(len(g.Accounts)-1))
	var last chain.Entry
	for _, until := range []uint64{5, 60, 175, 260, 260} {
		l, err := ledger.New(g, nil)
		check(err)
		start := time.Now()
		_, before := usage()
		stored, err := archive.Open(vfs.Default, dir, l.ID(), log)
		check(err)
		a, err := applied.Open(b.Context(), l, stored, applied.Forever, log)
		check(err)
		if l.Height() > 0 && l.AppliedAt(last.ID(l.ID())) != l.Height() {
			b.Fatal("the restart has forgotten the last move")
		}
		u, after := usage()
		fmt.Printf("block %d: a restart took %v, and %v of processor; the peak so far is %d MiB\n", l.Height(), time.Since(start), after-before, u.Maxrss>>10)
		ctx, stop := context.WithCancel(b.Context())
		var snapshots sync.WaitGroup
		snapshots.Go(func() { _ = a.KeepSnapshots(ctx) }) // It cannot fail.
		var slowest time.Duration
		for l.Height() < until {
			a.Lock()
			d := l.Draft(0)
			for d.Room() > 0 {
				last = chain.Entry{Sender: g.Accounts[zipf.Uint64()].Key, Expiry: l.Height() + 1, Salt: random.Uint64()}
				last.Move = chain.Pay{To: g.Accounts[random.IntN(len(g.Accounts))].Key, Amount: 1}
				binary.BigEndian.PutUint64(last.Reference[:], last.Salt)
				if reason := d.Try(last); reason != chain.OK {
					b.Fatal(reason)
				}
			}
			block := d.BuildAndUndo()
			a.Unlock()
			start := time.Now()
			check(a.Apply(consensus.Position{Term: 1, Index: block.Height}, applied.Proposal(block)))
			slowest = max(slowest, time.Since(start))
		}
		stop()
		snapshots.Wait()
		fmt.Printf("the slowest block took %v, and a peer would be sent %d MB\n", slowest, len(a.Export())/1e6)
		check(errors.Join(stored.Sync(), stored.Close()))
	}
}
