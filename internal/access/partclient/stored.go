package partclient

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// On a disk, memory is always a frame of Zstandard. A download may be packed
// more tightly, since both its ends have one version of the wire. [Unpack] takes either form.

// PackStored is a part of a state, or its index, as a file holds it.
func PackStored(id parts.ID, data []byte) []byte {
	if id.Kind == parts.OfMemory {
		return packer.EncodeAll(data, nil)
	}
	return data
}

// IsStored reports whether a packed part of a state has the form that a file should hold.
func IsStored(id parts.ID, packed []byte) bool {
	return id.Kind != parts.OfMemory || len(packed) == 0 || packed[0] != inColumns
}

// ToStored turns what [Pack] gives into what [PackStored] does.
func ToStored(id parts.ID, packed []byte) ([]byte, error) {
	if IsStored(id, packed) {
		return packed, nil
	}
	data, err := unpackMemory(packed)
	if err != nil {
		return nil, fmt.Errorf("unpacking %s: %w", id, err)
	}
	return PackStored(id, data), nil
}

// FromStored is the inverse of ToStored. The budgets for downloads count on it.
func FromStored(id parts.ID, stored []byte) ([]byte, error) {
	if id.Kind != parts.OfMemory || !IsStored(id, stored) {
		return stored, nil
	}
	data, err := unpackMemory(stored)
	if err != nil {
		return nil, fmt.Errorf("unpacking %s: %w", id, err)
	}
	return packMemory(data), nil
}
