package chain

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// EncodedEntries is how many entries a block has that Encode wrote. Like EncodedHeader, it reads no further.
func EncodedEntries(data []byte) int {
	r := wire.NewReader(data)
	r.U8()
	readHeader(r)
	return r.Len(minEntrySize)
}
