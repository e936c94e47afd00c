package partclient

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// A replica sends parts compressed. Balances and amounts are small numbers in wide
// words, and when 200 seats download at once, the time that each needs is in
// proportion to the bytes. Uploads are not compressed, so a replica never unpacks
// what a stranger made, and nobody can choose the size of a part.
var (
	// Neither call can fail with these options.
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(2*parts.Span))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*parts.Span))
)

// MaxPacked is the size of the largest packed part, which is one that does not compress.
const MaxPacked = parts.MaxSize + 64

// Pack is a part as a download carries it. Hashes do not compress. Neither is a part of an inbox compressed
// unless it is full, since a caller can name millions of the others, and would have each compressed afresh.
func Pack(id parts.ID, data []byte) []byte {
	if id.Kind == parts.OfMemory {
		return Compress(data)
	} else if id.Kind != parts.OfInbox {
		return data
	}
	messages := Shorten(data[id.ProofSize():])
	if id.Full() {
		messages = Compress(messages)
	}
	return slices.Concat(data[:id.ProofSize()], messages)
}

// Compress is what Pack does to memory, and to the shortened messages in a full part of an
// inbox. A replica does it once for those, and puts each caller's proof before them.
func Compress(data []byte) []byte { return packer.EncodeAll(data, nil) }

func unpack(id parts.ID, packed []byte) (data []byte, err error) {
	if id.Kind == parts.OfMemory {
		return unpacker.DecodeAll(packed, nil)
	} else if id.Kind != parts.OfInbox {
		return packed, nil
	}
	if !id.Valid() || len(packed) < id.ProofSize() {
		return nil, parts.ErrFalse
	}
	proof, messages := packed[:id.ProofSize()], packed[id.ProofSize():]
	if id.Full() {
		if messages, err = unpacker.DecodeAll(messages, nil); err != nil {
			return nil, err
		}
	}
	return lengthen(slices.Clone(proof), messages, int(id.End()-id.First))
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
