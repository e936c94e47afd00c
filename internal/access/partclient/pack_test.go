package partclient_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// memoryOf fills a part with rows.
func memoryOf(appendRow func([]byte) []byte) (id parts.ID, data []byte, rows int) {
	var memory []byte
	for ; len(memory) < parts.Span; rows++ {
		memory = appendRow(memory)
	}
	s := new(machine.State)
	s.Write(abi.Balances, memory)
	e := s.Index().Entries[0]
	return e.ID(), s.Part(e.Place), rows
}

// messagesOf fills a part of an inbox, and counts it as the guard does.
func messagesOf(count uint32, next func() chain.Message) (id parts.ID, data []byte, guarded uint64) {
	var x parts.Inbox
	for range count {
		m := next()
		x.Append(m.Chunk())
		guarded += chain.PackedSize(m.Kind)
	}
	id = parts.InboxIDs(chain.Inbox{Epoch: 1, Messages: count, Root: x.RootAt(count)}, 0)[0]
	proof, messages, _ := x.Part(id)
	return id, slices.Concat(proof, messages), guarded
}

func packedSize(t *testing.T, id parts.ID, data []byte) float64 {
	t.Helper()
	packed := partclient.Pack(id, data)
	if got, err := partclient.Unpack(id, packed); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("%s does not come back: %v", id, err)
	}
	return float64(len(packed))
}

// kestrel params derives the worst recovery from the sizes in this test and the next.
func TestTheMostRandomTablesPackWithinTheirBounds(t *testing.T) {
	r, le := rand.New(rand.NewPCG(1, 1)), binary.LittleEndian
	for name, table := range map[string]struct {
		most float64
		row  func([]byte) []byte
	}{
		"balances": {partclient.MostPerBalance, func(b []byte) []byte { return le.AppendUint64(b, uint64(r.ExpFloat64()*(1<<65/abi.MaxAccounts))) }},
		"assets":   {partclient.MostPerAssetNumber, func(b []byte) []byte { return le.AppendUint16(b, uint16(r.IntN(abi.MaxAssets))) }},
		"scratch":  {8.004, func(b []byte) []byte { return le.AppendUint64(b, r.Uint64()) }},
		"verdicts": {partclient.MostPerVerdict, func(b []byte) []byte { return append(b, byte(r.IntN(5))) }},
		"records": {partclient.MostPerRecord, func(b []byte) []byte {
			return chain.Record{Status: 1 + r.Uint32N(2), To: chain.Account(r.IntN(abi.MaxAccounts)), Amount: r.Uint64()}.Append(b, r.Uint64N(4)*0x010101)
		}},
	} {
		id, data, rows := memoryOf(table.row)
		if each := packedSize(t, id, data) / float64(rows); each > table.most {
			t.Errorf("%s take %.3f bytes each, where %g are allowed", name, each, table.most)
		}
	}
}

func TestAnyMixtureOfMessagesPacksWithinItsBounds(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	anyone := func() chain.Account { return chain.Account(r.IntN(abi.MaxAccounts)) }
	var worstGuarded, worstPlain, worstData float64
	for round := range 400 {
		var kinds []uint32
		for kind := range uint32(abi.Call + round%2) {
			kinds = append(kinds, slices.Repeat([]uint32{kind + 1}, 1<<r.IntN(10)/4)...)
		}
		kinds = append(kinds, abi.Withdraw)
		next := func() chain.Message {
			m := chain.Message{Kind: kinds[r.IntN(len(kinds))], Allowance: abi.BasicAllowance, From: anyone(), To: anyone(), Amount: r.Uint64()}
			switch m.Kind {
			case abi.Withdraw, abi.Deposit:
				m.Seed = 0x010203
			case abi.Call: // A full inbox has 2,048 steps for each.
				m.To, m.Seed, m.Allowance = m.From, r.Uint64(), abi.BasicAllowance+uint32(r.ExpFloat64()*1920)
			case abi.Data:
				m.Kind, m.From, m.To, m.Seed = abi.Data|abi.DataSize<<abi.KindBits, chain.Account(r.Uint32()), chain.Account(r.Uint32()), r.Uint64()
			}
			return m
		}
		id, data, guarded := messagesOf(parts.PartMessages, next)
		size := packedSize(t, id, data) - float64(id.ProofSize())
		worstGuarded, worstData = max(worstGuarded, size/float64(guarded)), max(worstData, size/parts.PartMessages)
		if !slices.Contains(kinds, abi.Data) {
			worstPlain = max(worstPlain, size/parts.PartMessages)
		}
		// One that is not full has a bit more for each message, and its first withdrawal is whole.
		if id, data, guarded = messagesOf(parts.PartMessages-1, next); packedSize(t, id, data) > float64(guarded+1+parts.PartMessages/8+16) {
			t.Fatalf("the last part of an inbox of %v takes more than the guard counts", kinds)
		}
	}
	t.Logf("at worst %.3f of what the guard counts, and %.2f bytes each, or %.2f with data", worstGuarded, worstPlain, worstData)
	if worstGuarded > partclient.MostPerGuarded || worstPlain > partclient.MostPerMessage || worstData > partclient.MostPerData {
		t.Error("that is more than is allowed")
	}
}

func sparseTable(r *rand.Rand) (parts.ID, []byte) {
	id, data, _ := memoryOf(func(b []byte) []byte { return binary.LittleEndian.AppendUint64(b, r.Uint64N(2)*r.Uint64N(1<<18)) })
	return id, data
}

func TestAPartThatAnEarlierReleaseStoredStillOpens(t *testing.T) {
	id, data := sparseTable(rand.New(rand.NewPCG(3, 3)))
	old, _ := zstd.NewWriter(nil)
	if got, err := partclient.Unpack(id, old.EncodeAll(data, nil)); err != nil || !bytes.Equal(got, data) {
		t.Error(err)
	}
}

func TestDamagedColumnsGiveNoOtherPart(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	id, data := sparseTable(r)
	packed := partclient.Pack(id, data)
	for range 500 {
		damaged := slices.Clone(packed)
		damaged[r.IntN(len(packed))>>r.IntN(12)] ^= byte(1 + r.IntN(255))
		if got, err := partclient.Unpack(id, damaged); err == nil && !bytes.Equal(got, data) {
			t.Fatal("it took other bytes")
		}
		if _, err := partclient.Unpack(id, packed[:r.IntN(len(packed))]); err == nil {
			t.Fatal("it took a part that was cut short")
		}
	}
}
