package watcher

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// BenchmarkAFullEpoch times what a provider that starts must execute for each
// epoch, and the hashing at a close, during which it reads no block.
func BenchmarkAFullEpoch(b *testing.B) {
	start, program, err := machine.Genesis(guest.ELF(), slices.Repeat([]uint64{1000}, 3_000_000))
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		live, _ := machine.NewLive(start, program, 32)
		for i := range uint64(3800) {
			live.Append(chain.Message{Kind: abi.Call, Allowance: 1_000_000, Amount: guest.CostliestCall, Seed: i}.Chunk())
		}
		for i := range chain.Account(400_000) {
			live.Append(chain.Message{Kind: abi.Withdraw, From: 7 * i, Amount: 1}.Chunk())
		}
		if live.CloseInbox(); live.CatchUp(b.Context()) != nil {
			b.FailNow()
		}
		closed := time.Now()
		live.End()
		b.ReportMetric(time.Since(closed).Seconds(), "close-s")
	}
}

// BenchmarkCountingABlock times what a watcher does after each block to know the sum of every asset: 3 million
// users, of whom each has a purse of one of 400 assets, and 2,000 transfers between purses that are far apart.
func BenchmarkCountingABlock(b *testing.B) {
	const users = 3_000_000
	assets := make([]chain.AssetNumber, 2*users)
	for i := range users {
		assets[users+i] = chain.AssetNumber(1 + i%400)
	}
	start, program, err := machine.Genesis(guest.Kernel(), slices.Repeat([]uint64{1000}, 2*users), assets...)
	if err != nil {
		b.Fatal(err)
	}
	live, _ := machine.NewLive(start, program, 32)
	for i := range chain.Account(2000) {
		from := users + i*1499
		live.Append(chain.Message{Kind: abi.Transfer, From: from, To: from + 1200, Amount: 1}.Chunk())
	}
	if live.CatchUp(b.Context()) != nil {
		b.FailNow()
	}
	before := balancesIn(start, true)
	for b.Loop() {
		if sums := before.after(live).sums(); sums.Of(400) != 1000*users/400 {
			b.Fatalf("there are %d of the last asset", sums.Of(400))
		}
	}
}
