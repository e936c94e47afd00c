package partclient

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// A replica sends parts compressed. Balances and amounts are small numbers in wide
// words, and when 200 seats download at once, the time that each needs is in
// proportion to the bytes. Uploads are not compressed, so a replica never unpacks
// what a stranger made, and nobody can choose the size of a part.
var (
	// Neither call can fail with these options.
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(2*parts.Span))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*parts.Span))
)

// MaxPacked is the size of the largest packed part, which is one that does not compress.
const MaxPacked = parts.MaxSize + 64

// The most bytes that each of these takes in a full part, on average, whatever users do. journal/packing.md argues each.
const (
	MostPerBalance     = 5.5  // Their sum fits 65 bits: 64 for dollars, and as much for all other assets.
	MostPerAssetNumber = 1.25 // It has 9 bits.
	MostPerRecord      = 12.0 // It has an account of 23 bits, an amount, and a status. A byte is left for its stamp.
	MostPerVerdict     = 0.5
	MostPerMessage     = 21.0 // unless calls have data
	MostPerData        = 25.0
	MostPerGuarded     = 0.9 // for each byte that chain.PackedSize counts
)

// inColumns begins a part of memory that is packed by columns. No frame of Zstandard begins so.
const inColumns = 0

// Pack is a part as a download carries it. columns.go defines a table and a column.
//
//   - Memory is a frame of Zstandard, or the byte 0 and a table with rows of 16 bytes.
//   - A full part of an inbox has its proof, a column of its messages' kinds modulo 8,
//     and then a table for each kind, with `to` XORed by `from`.
//   - A shorter one has its proof, a bitmap with the lowest bit first, and the messages. One whose
//     bit is set has only its bytes 8 to 23, and takes the rest from the last withdrawal before it.
//   - On a chain that is Rolling, a replica sends both as their proof and what PackByWeight gives.
//   - Everything else travels as it is, since hashes do not compress.
func Pack(id parts.ID, data []byte) []byte {
	switch id.Kind {
	case parts.OfMemory:
		return packMemory(data)
	case parts.OfInbox:
		return slices.Concat(data[:id.ProofSize()], PackMessages(data[id.ProofSize():]))
	default:
		return data
	}
}

// packMemory tries Zstandard only if columns do badly, since that takes three times as long. A guest's code and its own data need not be tables.
func packMemory(data []byte) []byte {
	memory, err := parts.Memory(data)
	if err != nil {
		return packer.EncodeAll(data, nil)
	}
	table := new([parts.Span]byte)
	copy(table[:], memory)
	columns := appendColumns([]byte{inColumns}, table[:], abi.RecordSize)
	if len(columns) > len(data)/2 {
		if compressed := packer.EncodeAll(data, nil); len(compressed) <= len(columns) {
			return compressed
		}
	}
	return columns
}

func unpackMemory(packed []byte) ([]byte, error) {
	if len(packed) == 0 || packed[0] != inColumns {
		return unpacker.DecodeAll(packed, nil)
	}
	table, rest := new([parts.Span]byte), packed[1:]
	if !readColumns(table[:], &rest, abi.RecordSize) || len(rest) > 0 {
		return nil, parts.ErrFalse
	}
	return parts.Encode(table), nil
}

// PackMessages is what follows the proof in a packed part of an inbox. A replica packs a full part's messages once.
// The others are only shortened, since a caller can name millions of them, and would have each compressed afresh.
func PackMessages(messages []byte) []byte {
	if len(messages) < parts.PartMessages*abi.MessageSize {
		return Shorten(messages)
	}
	return PackColumns(messages)
}

// PackColumns packs some thousands of messages at most.
func PackColumns(messages []byte) []byte {
	var kinds []byte
	var tables [kindsOfMessage][]byte
	for m := range slices.Chunk(messages, abi.MessageSize) {
		kind := m[0] % kindsOfMessage
		kinds, tables[kind] = append(kinds, kind), append(tables[kind], m...)
	}
	packed := appendColumn(nil, kinds)
	for _, table := range tables {
		packed = appendColumns(packed, mixAccounts(table), abi.MessageSize)
	}
	return slices.Clone(packed)
}

// Each kind of message has a table of its own. In one table, every column would tell the kind again.
const kindsOfMessage = 8

// mixAccounts is its own inverse. It makes a message's recipient 0 if that is the sender, as it mostly is.
func mixAccounts(messages []byte) []byte {
	for m := range slices.Chunk(messages, abi.MessageSize) {
		subtle.XORBytes(m[12:16], m[12:16], m[8:12])
	}
	return messages
}

// UnpackColumns appends the messages that PackColumns was given, of which there were so many.
func UnpackColumns(to, packed []byte, count int) ([]byte, error) {
	kinds, ok := readColumn(&packed, count)
	var tables [kindsOfMessage][]byte
	for kind := range byte(kindsOfMessage) {
		tables[kind] = make([]byte, bytes.Count(kinds, []byte{kind})*abi.MessageSize)
		ok = ok && readColumns(tables[kind], &packed, abi.MessageSize)
	}
	if !ok || len(packed) > 0 || count == 0 || slices.Max(kinds) >= kindsOfMessage {
		return nil, parts.ErrFalse
	}
	to = slices.Grow(to, len(kinds)*abi.MessageSize)
	for _, kind := range kinds {
		to, tables[kind] = append(to, mixAccounts(tables[kind][:abi.MessageSize])...), tables[kind][abi.MessageSize:]
	}
	return to, nil
}

func unpack(id parts.ID, packed []byte) (data []byte, err error) {
	if id.Kind == parts.OfMemory {
		return unpackMemory(packed)
	} else if id.Kind != parts.OfInbox {
		return packed, nil
	}
	if !id.Valid() || len(packed) < id.ProofSize() {
		return nil, parts.ErrFalse
	}
	proof, rest := packed[:id.ProofSize()], packed[id.ProofSize():]
	if len(rest) > 0 && rest[0] == inBits {
		return unpackByWeight(slices.Clone(proof), rest, int(id.End()-id.First))
	}
	if !id.Full() {
		return lengthen(slices.Clone(proof), rest, int(id.End()-id.First))
	}
	return UnpackColumns(slices.Clone(proof), rest, parts.PartMessages)
}

// Unpack is the inverse of Pack, and checks the part against its id.
func Unpack(id parts.ID, packed []byte) (data []byte, err error) {
	data, err = unpack(id, packed)
	if err == nil {
		err = id.Check(data, batchhash.Root)
	}
	if err != nil {
		return nil, fmt.Errorf("unpacking %s: %w", id, err)
	}
	return data, nil
}
