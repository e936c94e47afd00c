package parts_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func randomInbox(count int) (*parts.Inbox, []chain.Hash) {
	x, messages := new(parts.Inbox), make([]chain.Hash, count)
	for i := range messages {
		messages[i] = chain.Message{Kind: 1, Amount: rand.Uint64(), Seed: rand.Uint64()}.Chunk()
		x.Append(messages[i])
	}
	return x, messages
}

func named(messages []chain.Hash) chain.Inbox {
	return chain.Inbox{Epoch: 3, Messages: uint32(len(messages)), Root: merkle.Root(messages, trace.InboxHeight)}
}

func TestAnyMessagesAreProvedAgainstAnyEarlierRoot(t *testing.T) {
	x, messages := randomInbox(5*parts.PartMessages + 100)
	edges := []uint32{0, 1, 15, 16, 17, 2047, 2048, 2049, 4096, 8191, 8192, x.Len(), rand.N(x.Len()), rand.N(x.Len())}
	for _, count := range edges {
		inbox := named(messages[:count])
		for _, first := range edges {
			var got []chain.Hash
			for _, id := range parts.InboxIDs(inbox, first) {
				proof, body, _ := x.Part(id)
				data := slices.Concat(proof, body)
				if err := id.Check(data, merkle.Root); err != nil || len(data) > parts.MaxSize {
					t.Fatalf("%s of %d, in %d bytes: %v", id, count, len(data), err)
				}
				got = append(got, parts.Messages(id, data)...)
			}
			if !slices.Equal(got, messages[min(first, count):count]) {
				t.Fatalf("the messages from %d to %d are wrong", first, count)
			}
		}
	}
	if _, _, ok := x.Part(parts.ID{Kind: parts.OfInbox, Messages: x.Len() + 1}); ok {
		t.Error("it proved a part of an inbox that is longer than it")
	}
}

func TestAPartOfAnInboxHasOneEncoding(t *testing.T) {
	x, messages := randomInbox(3*parts.PartMessages + 37)
	id := parts.InboxIDs(named(messages), 2*parts.PartMessages-11)[0]
	proof, body, _ := x.Part(id)
	data := slices.Concat(proof, body)
	forgeries := [][]byte{nil, data[:1], data[:len(data)-32], append(slices.Clone(data), make([]byte, 32)...)}
	for i := range data {
		forged := slices.Clone(data)
		forged[i] ^= 1
		forgeries = append(forgeries, forged)
	}
	for i, forged := range forgeries {
		if id.Check(forged, merkle.Root) == nil {
			t.Fatalf("forgery %d passed", i)
		}
	}
}

func TestOnlyIDsThatCouldNameAPartAreRead(t *testing.T) {
	for id, valid := range map[parts.ID]bool{
		{Kind: parts.OfMemory, Hash: chain.Hash{1}}:                                 true,
		{Kind: parts.OfIndex, Hash: chain.Hash{1}}:                                  true,
		{Kind: parts.OfInbox, Hash: chain.Hash{1}, Epoch: 2, Messages: 4, First: 3}: true,
		{Kind: parts.OfInbox, Messages: 4, First: 4}:                                false,
		{Kind: parts.OfInbox, Messages: 1<<trace.InboxHeight + 1}:                   false,
		{Kind: parts.OfIndex, Epoch: 1}:                                             false,
		{Kind: parts.OfManifest + 1}:                                                false,
	} {
		var w wire.Writer
		id.Write(&w)
		r := wire.NewReader(w)
		if got := parts.ReadID(r); got != id || len(w) != parts.IDSize || (r.Done() == nil) != valid {
			t.Errorf("%#v came back as %#v: %v", id, got, r.Done())
		}
	}
}

// BenchmarkTheCostliestProof asks for one message, with as many small subtrees around it as can be.
func BenchmarkTheCostliestProof(b *testing.B) {
	x, _ := randomInbox(1 << 21)
	for b.Loop() {
		x.Part(parts.ID{Kind: parts.OfInbox, Messages: 1<<21 - 1, First: parts.PartMessages - 1})
	}
}

// FuzzInboxPart checks that, under any name, only the true part of an inbox passes.
func FuzzInboxPart(f *testing.F) {
	var x parts.Inbox
	messages := make([]chain.Hash, 37)
	for i := range messages {
		messages[i] = chain.Message{Kind: 1, Amount: uint64(i)}.Chunk()
		x.Append(messages[i])
	}
	inbox := named(messages)
	for _, first := range []uint32{0, 21, 36} {
		id := parts.InboxIDs(inbox, first)[0]
		proof, body, _ := x.Part(id)
		var name wire.Writer
		id.Write(&name)
		f.Add([]byte(name), slices.Concat(proof, body))
	}
	f.Fuzz(func(t *testing.T, name, data []byte) {
		id := parts.ReadID(wire.NewReader(name))
		proof, body, ok := x.Part(id)
		// The ledger vouches for the root and the length together.
		if id.Check(data, merkle.Root) == nil && ok && id.Hash == inbox.Root && id.Messages == inbox.Messages && !slices.Equal(data, slices.Concat(proof, body)) {
			t.Fatalf("%s passed as something else", id)
		}
	})
}

func FuzzAnEpochHeader(f *testing.F) {
	epochHeader := parts.EpochHeader{Start: chain.StateRoot{1}, Inbox: chain.Inbox{Epoch: 7, Messages: 3, Root: chain.Hash{2}}, Before: chain.Hash{3}}
	f.Add(epochHeader.Encode())
	f.Add(epochHeader.Encode()[:40])
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := epochHeader.ID().Check(data, merkle.Root); (err == nil) != bytes.Equal(data, epochHeader.Encode()) {
			t.Errorf("%x: %v", data, err)
		}
	})
}
