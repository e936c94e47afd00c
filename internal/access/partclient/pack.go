package partclient

import (
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// A replica stores and sends parts of memory compressed. Balances are small
// numbers in wide words, and when 200 seats download at once, the time that each
// needs is in proportion to the bytes. Uploads are not compressed, so a replica
// never unpacks what a stranger made, and nobody can choose the size of a part.
var (
	// Neither call can fail with these options.
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(2*parts.Span))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*parts.Span))
)

// Pack is a part as a download carries it. An index, which is hashes, stays as it is.
func Pack(id parts.ID, data []byte) []byte {
	if id.Index {
		return data
	}
	return packer.EncodeAll(data, nil)
}

// Unpack is the inverse of Pack, and checks the part against its hash.
func Unpack(id parts.ID, packed []byte) (data []byte, err error) {
	if data = packed; !id.Index {
		data, err = unpacker.DecodeAll(packed, nil)
	}
	if err == nil {
		err = id.Check(data, batchhash.Root)
	}
	if err != nil {
		return nil, fmt.Errorf("unpacking %s: %w", id, err)
	}
	return data, nil
}
