package archive

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// BenchmarkReferences fills an archive on disk with full blocks of withdrawals, with references and without. It
// reports the time to store a move and the index's bytes for one, and then times the search that a new payment costs.
func BenchmarkReferences(b *testing.B) {
	const blocks, moves, accounts = 1000, 2048, 100_000
	for _, named := range []bool{false, true} {
		b.Run(fmt.Sprint("named=", named), func(b *testing.B) {
			a, err := Open(vfs.Default, b.TempDir(), testChain, slog.New(slog.DiscardHandler))
			must(b, err)
			defer a.Close()
			random := rand.New(rand.NewPCG(1, 1))
			zipf := rand.NewZipf(random, 1.1, 1, accounts-1)
			keys := make([]chain.Key, accounts)
			for i := range keys {
				keys[i] = chain.Key(chain.Entry{Salt: uint64(i), Move: chain.Stake{}}.ID(testChain))
			}
			var storing time.Duration
			parent := chain.Hash(testChain)
			for height := uint64(1); height <= blocks; height++ {
				block := &chain.Block{Header: chain.Header{Height: height, Parent: parent}, Outcome: chain.Outcome{Epoch: height, Charges: make([]chain.Charge, moves)}}
				for range moves {
					from := chain.Account(zipf.Uint64())
					e := chain.Entry{Sender: keys[from], Expiry: height, Salt: random.Uint64(), Move: chain.Withdraw{To: keys[from], Amount: random.Uint64N(100_00)}}
					if named {
						e.Reference = chain.HashReference(e.Sender, fmt.Sprint(e.Salt))
					}
					block.Entries, block.Outcome.Messages = append(block.Entries, e), append(block.Outcome.Messages, chain.Message{Kind: abi.Withdraw, From: from, To: from})
				}
				start := time.Now()
				must(b, a.Append(block, Positioned{LogPosition{Height: height}, block.Encode()}))
				storing, parent = storing+time.Since(start), block.Hash()
			}
			a.flushIndex()(b.Context())
			size := a.index.current.Load().db.Metrics().Total().TablesSize
			for b.Loop() {
				sender := keys[zipf.Uint64()]
				if _, found, err := a.MoveByReference(sender, chain.HashReference(sender, fmt.Sprint("new ", random.Uint64())), 1); found || err != nil {
					b.Fatal(found, err)
				}
			}
			b.ReportMetric(float64(storing.Nanoseconds())/(blocks*moves), "ns/stored")
			b.ReportMetric(float64(size)/(blocks*moves), "index-B/move")
		})
	}
}
