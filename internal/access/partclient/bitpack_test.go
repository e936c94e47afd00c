package partclient_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// anyMessage draws each field with a random length. Payments have the seeds that the ledger gives them.
func anyMessage(r *rand.Rand) chain.Message {
	number := func(bits int) uint64 { return r.Uint64() >> (64 - r.IntN(bits+1)) }
	m := chain.Message{Kind: 1 + r.Uint32N(4), Allowance: abi.BasicAllowance, From: chain.Account(number(23)), Amount: number(64)}
	if m.To = m.From; r.IntN(2) == 0 {
		m.To = chain.Account(number(23))
	}
	switch m.Kind {
	case abi.Deposit, abi.Withdraw:
		m.Seed = 1<<63 + 5
	case abi.Call:
		m.Kind, m.Allowance, m.Seed = uint32(number(32))|abi.Call, uint32(number(32)), number(64)
		m.From, m.To = chain.Account(number(32)), chain.Account(number(32))
	}
	return m
}

func packedByWeight(t *testing.T, id parts.ID, data []byte) []byte {
	t.Helper()
	packed := slices.Concat(data[:id.ProofSize()], partclient.PackByWeight(data[id.ProofSize():]))
	if got, err := partclient.Unpack(id, packed); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("%s does not come back: %v", id, err)
	}
	return packed
}

func TestMessagesPackToTheLengthThatTheGuardCounts(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	const header = 1 + (3*69+7)/8
	for _, count := range []uint32{1, 2, 7, 500, parts.PartMessages} {
		var bits uint64
		id, data, _ := messagesOf(count, func() chain.Message {
			m := anyMessage(r)
			bits += m.PackedBits()
			return m
		})
		if size := uint64(len(packedByWeight(t, id, data)) - id.ProofSize()); size < bits/8 || size > header+(bits+7)/8 {
			t.Errorf("%d messages of %d bits take %d bytes", count, bits, size)
		}
	}
}

// The longest inbox has the longest proofs.
func TestAFullPartWithItsProofIsWithinItsWeight(t *testing.T) {
	var proof int
	for _, id := range parts.InboxIDs(chain.Inbox{Epoch: 1, Messages: chain.MaxEpochMessages - 1}, 0) {
		proof = max(proof, id.ProofSize())
	}
	m := chain.Message{Kind: abi.Withdraw, Allowance: abi.BasicAllowance, To: 1, Amount: 1 << 63, Seed: 1 << 63}
	id, data, _ := messagesOf(parts.PartMessages, func() chain.Message {
		m.Kind = m.Kind%3 + 1
		return m
	})
	size := len(packedByWeight(t, id, data)) - id.ProofSize() + proof
	if weight := parts.PartMessages * m.Weight(); uint64(8*size) > weight || m.Weight() > chain.PlaceWeight {
		t.Errorf("a part that weighs %d bits takes %d", weight, 8*size)
	}
}

func TestAnyBytesComeBackFromPackingByWeight(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	id, data, _ := messagesOf(parts.PartMessages, func() chain.Message {
		m := anyMessage(r)
		m.Seed, m.Allowance = r.Uint64N(3), m.Allowance+r.Uint32N(2)
		return m
	})
	packed := packedByWeight(t, id, data)
	for _, spoilt := range [][]byte{packed[:id.ProofSize()+1], packed[:len(packed)-1], append(slices.Clone(packed), 0)} {
		if _, err := partclient.Unpack(id, spoilt); err == nil {
			t.Errorf("%d bytes were taken for a part of %d", len(spoilt), len(packed))
		}
	}
}

func BenchmarkPackByWeight(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 1))
	id, data, _ := messagesOf(parts.PartMessages, func() chain.Message {
		return chain.Message{Kind: abi.Transfer, Allowance: abi.BasicAllowance, From: chain.Account(r.IntN(3e6)), To: chain.Account(r.IntN(3e6)), Amount: r.Uint64N(1e4)}
	})
	for b.Loop() {
		partclient.PackByWeight(data[id.ProofSize():])
	}
}
