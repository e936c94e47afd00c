package chain_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

var row17 = chain.HashReference(chain.KeyOf(secret), "row-17")

func named(m chain.Move) chain.Envelope {
	e := envelope(m)
	e.Reference = row17
	return e.Sign(secret)
}

// The vectors are those of docs/api/signing.md, and were made with sha256sum.
func TestAReferenceIsHashedAsTheAPISays(t *testing.T) {
	sender := chain.Key(bytes.Repeat([]byte{'k'}, 32))
	for name, want := range map[string]string{"row-17": "79584fade574cd4c468c4e7236f05813", "\u00e9": "1cc7aaf2b58e6963cef3a7760580f255"} {
		var read chain.ReferenceHash
		got := chain.HashReference(sender, name)
		if err := read.UnmarshalText([]byte(want)); err != nil || got != read || got.String() != want {
			t.Errorf("%q has the hash %s, and not %s (%v)", name, got, want, err)
		}
	}
	for _, text := range []string{"", "row-17", row17.String() + "00", "x" + row17.String()[1:]} {
		if new(chain.ReferenceHash).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was read as a hash", text)
		}
	}
}

func TestAReferenceIsLaidOutAsTheAPISays(t *testing.T) {
	to := chain.Key{7}
	e := named(chain.Pay{To: to, Amount: 2500, MaxAccountFee: 9})
	body := littleEndian(here, e.Sender, e.Expiry, e.Salt, e.Tip, uint32(1), uint8(0x81), to, uint64(2500), uint64(9), uint8(1), row17)
	if want := append(body, e.Signature[:]...); !bytes.Equal(e.Encode(), want) {
		t.Errorf("it is\n%x, not\n%x", e.Encode(), want)
	}
	entry := e.Entries()[0]
	if entry.ID(here) != sha256.Sum256(littleEndian(here, e.Sender, e.Expiry, e.Salt, uint8(1), to, uint64(2500), uint8(1), row17)) {
		t.Error("its id does not end with its options")
	}
	if digest := sha256.Sum256(littleEndian([]byte("kestrel intent\x00"), uint8(1), to, uint64(2500))); entry.Intent() != chain.Intent(digest[:]) {
		t.Error("its intent is not the digest of its kind, its recipient and its amount")
	}
}

func TestEveryUserMoveAndNoOtherCanCarryAReference(t *testing.T) {
	for _, m := range moves {
		e := named(m)
		opened, reason := chain.Open(e.Encode(), here)
		b := &chain.Block{Entries: slices.Repeat(e.Entries(), 2)}
		read, err := chain.DecodeBlock(b.Encode())
		if m.Kind().Game() {
			if reason != chain.Malformed || err == nil {
				t.Errorf("a %s with a reference gives %v, and in a block %v", m.Kind(), reason, err)
			}
		} else if reason != chain.OK || !reflect.DeepEqual(opened, e) || err != nil || !reflect.DeepEqual(read, b) {
			t.Errorf("a %s with a reference is not read back: %v, %v", m.Kind(), reason, err)
		}
	}
}

func TestOptionsHaveOneEncoding(t *testing.T) {
	e := named(moves[1])
	block := (&chain.Block{Entries: e.Entries()}).Encode()
	good := append([]byte{1}, row17[:]...)
	for name, c := range map[string]struct {
		options []byte
		want    error
	}{
		"none":                  {[]byte{0}, wire.ErrMalformed},
		"a reference not named": {append([]byte{0}, row17[:]...), wire.ErrMalformed},
		"a zero reference":      {append([]byte{1}, make([]byte, 16)...), wire.ErrMalformed},
		"a later release's":     {append([]byte{3}, row17[:]...), wire.ErrVersion},
	} {
		_, reason := chain.DecodeEnvelope(bytes.Replace(e.Encode(), good, c.options, 1))
		if _, err := chain.DecodeBlock(bytes.Replace(block, good, c.options, 1)); reason != chain.Malformed || !errors.Is(err, c.want) {
			t.Errorf("%s: an envelope gives %v, and a block %v", name, reason, err)
		}
	}
	other := row17
	other[0]++
	if _, reason := chain.Open(bytes.Replace(e.Encode(), row17[:], other[:], 1), here); reason != chain.BadSignature {
		t.Errorf("with its reference changed it gives %v", reason)
	}
}

func TestAnIntentCoversWhatIsAskedForAndNoPrice(t *testing.T) {
	to := chain.Key{7}
	seen := map[chain.Intent]bool{}
	for _, same := range [][]chain.Move{
		{chain.Withdraw{To: to, Amount: 5}, chain.Withdraw{To: to, Amount: 5, Quotes: []chain.Quote{quote}}},
		{chain.Withdraw{To: to, Amount: 6}},
		{chain.Withdraw{To: chain.Key{8}, Amount: 5}},
		{chain.Pay{To: to, Amount: 5}, chain.Pay{To: to, Amount: 5, MaxAccountFee: 1}},
		{chain.Transfer{To: to, Amount: 5}},
		{chain.Call{Allowance: 1, Argument: 2, Seed: 3}},
		{chain.Call{Allowance: 1, Argument: 2, Seed: 4}},
	} {
		want := chain.Entry{Move: same[0]}.Intent()
		for _, m := range same {
			if got := (chain.Entry{Expiry: 1, Salt: 2, Tip: 3, Move: m}).Intent(); got != want || seen[got] {
				t.Errorf("%+v has the intent %s", m, got)
			}
		}
		seen[want] = true
	}
}

// BenchmarkOpen is what every submission costs before the ledger sees it.
func BenchmarkOpen(b *testing.B) {
	for name, e := range map[string]chain.Envelope{"plain": envelope(moves[0]), "named": named(moves[0])} {
		b.Run(name, func(b *testing.B) {
			for data := e.Encode(); b.Loop(); {
				if opened, reason := chain.Open(data, here); reason != chain.OK || opened.Entries()[0].ID(here) == (chain.MoveID{}) {
					b.Fatal(reason)
				}
			}
		})
	}
}

func TestConditionsAreSignedButAreInNoIdAndNoBlock(t *testing.T) {
	plain := named(moves[1])
	e := plain
	e.Conditions = chain.Conditions{RetrySpan: 5, SeenHeight: 6, SeenHash: chain.Hash{7}, Free: true}
	e = e.Sign(secret)
	options := littleEndian(uint8(15), row17, uint64(5), uint64(6), chain.Hash{7})
	if opened, reason := chain.Open(e.Encode(), here); reason != chain.OK || !reflect.DeepEqual(opened, e) || !bytes.HasSuffix(e.Encode(), append(options, e.Signature[:]...)) {
		t.Errorf("it is %x, and is read as %+v, %v", e.Encode(), opened, reason)
	}
	if e.Entries()[0].ID(here) != plain.Entries()[0].ID(here) || !bytes.Equal((&chain.Block{Entries: e.Entries()}).Encode(), (&chain.Block{Entries: plain.Entries()}).Encode()) {
		t.Error("they change its id or its block")
	}
	for want, others := range map[chain.Reason][][]byte{
		chain.BadSignature: {littleEndian(uint8(1), row17), littleEndian(uint8(7), row17, uint64(5), uint64(6), chain.Hash{7})},
		chain.Malformed: {
			littleEndian(uint8(3), row17, uint64(0)), littleEndian(uint8(5), row17, uint64(6), chain.Hash{}), littleEndian(uint8(8), row17), littleEndian(uint8(17), row17),
		},
	} {
		for _, other := range others {
			if _, reason := chain.Open(bytes.Replace(e.Encode(), options, other, 1), here); reason != want {
				t.Errorf("the options %x give %v, want %v", other, reason, want)
			}
		}
	}
}
