package ledger_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func numbered(i int) chain.Key {
	key := chain.Key{'n'}
	binary.LittleEndian.PutUint32(key[1:], uint32(i))
	return key
}

// BenchmarkTheLargestLedger fills the table of accounts and then an inbox, with full blocks
// whose moves all live as long as they can. It reports what a replica does under its lock
// (a block and a freeze), and what it does outside it. Run it with -benchtime 1x.
func BenchmarkTheLargestLedger(b *testing.B) {
	g := &genesis.Genesis{Constants: chain.Reference(), Accounts: make([]genesis.Account, 3_000_000)}
	for i := range g.Accounts {
		g.Accounts[i] = genesis.Account{Key: numbered(i), Ledger: 1 << 30}
	}
	l, err := ledger.New(g, nil)
	if err != nil {
		b.Fatal(err)
	}
	c, random := g.Constants, rand.New(rand.NewPCG(1, 1))
	var slowest time.Duration
	block := func(move func() chain.Move) {
		d := l.Draft(0)
		expiry := (l.Height()/c.MoveLifetime + 1) * c.MoveLifetime
		for reason := chain.OK; reason == chain.OK; {
			reason = d.Try(chain.Entry{Sender: numbered(random.IntN(len(g.Accounts))), Expiry: expiry, Salt: random.Uint64(), Move: move()})
		}
		built := d.BuildAndUndo()
		start := time.Now()
		if err := l.Apply(built); err != nil {
			b.Fatal(err)
		}
		slowest = max(slowest, time.Since(start))
	}
	opening := func() chain.Move { return chain.Pay{To: numbered(l.Accounts()), Amount: 1, MaxAccountFee: 60_00} }
	withdrawal := func() chain.Move { return chain.Withdraw{To: numbered(random.IntN(abi.MaxAccounts)), Amount: 1} }
	for l.Accounts() < abi.MaxAccounts {
		block(opening)
	}
	block(withdrawal) // which closes the first epoch, and nobody claims that
	for room, _ := l.Room(); room > 0; room, _ = l.Room() {
		block(withdrawal)
	}
	report := func(unit string, work func()) {
		start := time.Now()
		work()
		b.ReportMetric(time.Since(start).Seconds()*1000, unit)
	}
	b.ResetTimer()
	for range b.N {
		var frozen ledger.Frozen
		var snapshot []byte
		report("freeze-ms", func() { frozen = l.Freeze() })
		report("next-draft-and-block-ms", func() {
			block(func() chain.Move { return chain.Pay{To: numbered(random.IntN(abi.MaxAccounts)), Amount: 1} })
		})
		report("encode-ms", func() { snapshot = frozen.Snapshot() })
		report("load-ms", func() { _, err = l.Load(snapshot) })
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(len(snapshot))/1e6, "snapshot-MB")
	}
	open, _ := l.Epoch(l.OpenEpoch())
	b.ReportMetric(float64(open.Messages), "messages")
	b.ReportMetric(slowest.Seconds()*1000, "slowest-block-ms")
}
