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
