package partstore_test

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func withdrawals(count int) []chain.Message {
	messages := make([]chain.Message, count)
	for i := range messages {
		from := chain.Account(rand.N(1 << 20))
		messages[i] = chain.Message{Kind: abi.Withdraw, Allowance: abi.BasicAllowance, From: from, To: from, Amount: rand.N[uint64](1e6), Seed: 1}
	}
	return messages
}

// Blocks and the archive add messages at the same time after a restart, in any order.
func TestInboxesTakeEachMessageOnceLeaveNoGapAndLetGoOfOldEpochs(t *testing.T) {
	var x partstore.Inboxes
	messages := withdrawals(10)
	for _, step := range []struct{ first, end, want uint32 }{{6, 8, 0}, {0, 4, 4}, {2, 7, 7}, {8, 10, 7}, {0, 3, 7}, {7, 10, 10}} {
		x.Extend(5, step.first, messages[step.first:step.end])
		if got := x.Len(5); got != step.want {
			t.Fatalf("after messages %d to %d it holds %d, want %d", step.first, step.end, got, step.want)
		}
	}
	last := parts.ID{Kind: parts.OfInbox, Epoch: 5, Messages: 10, First: 9}
	x.Extend(6, 0, nil)
	if packed, ok := x.Get(last, false); !ok || chain.Hash(packed[len(packed)-32:]) != messages[9].Chunk() {
		t.Fatal("it lacks the closed epoch's last message")
	}
	x.KeepFrom(6)
	x.Extend(5, 0, messages)
	if _, ok := x.Get(last, false); ok {
		t.Error("it holds an epoch that it has let go of")
	}
}

// BenchmarkInboxes times what the largest inbox costs a replica: in each block, and for each kind of part.
func BenchmarkInboxes(b *testing.B) {
	var x partstore.Inboxes
	block := withdrawals(parts.PartMessages)
	for x.Len(1) < chain.MaxEpochMessages {
		x.Extend(1, x.Len(1), withdrawals(parts.PartMessages))
	}
	b.Run("a full block", func(b *testing.B) {
		for b.Loop() {
			new(partstore.Inboxes).Extend(1, 0, block)
		}
	})
	for name, offset := range map[string]uint32{"a full part": 0, "all but its first message": 1, "its last message": parts.PartMessages - 1} {
		b.Run(name, func(b *testing.B) {
			var packed []byte
			for b.Loop() {
				first := rand.N[uint32](1000)*parts.PartMessages + offset
				packed, _ = x.Get(parts.ID{Kind: parts.OfInbox, Epoch: 1, Messages: chain.MaxEpochMessages - 1, First: first}, false)
			}
			b.ReportMetric(float64(len(packed)), "bytes")
		})
	}
}
