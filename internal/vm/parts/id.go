package parts

import (
	"crypto/sha256"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Kind says what a part holds. A hash alone does not: anyone can rewrite a part
// of memory as an index with the same hash.
type Kind uint8

// The kinds.
const (
	OfMemory Kind = iota
	OfIndex
	OfInbox
	OfManifest    // It holds the text of a chain's genesis, whose hash is the chain's id, or else terms or a piece of their image.
	OfEpochHeader // It says what some confirmed epochs were computed from; see epochheader.go.
)

// ID names a part, and is all that is needed to check it. It is comparable.
type ID struct {
	Kind Kind
	Hash merkle.Hash // This is the root of the memory's subtree, of the state or of the inbox, or the chain's id.

	// An epoch header has an Epoch. Otherwise the rest is zero unless the kind is OfInbox. Hash is then the root of the
	// epoch's inbox when it held Messages, and the part starts at message First.
	Epoch           uint64
	Messages, First uint32
}

// IDSize is the length of what ID.Write writes.
const IDSize = 1 + 32 + 8 + 4 + 4

// IndexOf names the index of the state with the given root.
func IndexOf(root trace.StateRoot) ID { return ID{Kind: OfIndex, Hash: merkle.Hash(root)} }

// ManifestOf names the manifest of a chain.
func ManifestOf(id chain.ID) ID { return ID{Kind: OfManifest, Hash: merkle.Hash(id)} }

// TermsOf names an amendment's terms, or a piece of their image, by its SHA-256.
func TermsOf(hash chain.Hash) ID { return ID{Kind: OfManifest, Hash: hash} }

func (id ID) String() string {
	switch id.Kind {
	case OfIndex:
		return "index " + id.Hash.String()
	case OfManifest:
		return "the manifest of chain " + id.Hash.String()
	case OfEpochHeader:
		return fmt.Sprintf("the header of epoch %d", id.Epoch)
	case OfInbox:
		return fmt.Sprintf("messages %d to %d of epoch %d", id.First, id.End()-1, id.Epoch)
	}
	return "part " + id.Hash.String()
}

// Write encodes id in IDSize bytes.
func (id ID) Write(w *wire.Writer) {
	w.U8(uint8(id.Kind))
	w.B32(id.Hash)
	w.U64(id.Epoch)
	w.U32(id.Messages)
	w.U32(id.First)
}

// ReadID reads what ID.Write wrote, and fails unless that could name a part.
func ReadID(r *wire.Reader) ID {
	id := ID{Kind(r.U8()), r.B32(), r.U64(), r.U32(), r.U32()}
	if !id.Valid() {
		r.Fail()
	}
	return id
}

// Valid reports whether id could name a part.
func (id ID) Valid() bool {
	if id.Kind == OfInbox {
		return id.First < id.Messages && id.Messages <= 1<<trace.InboxHeight
	}
	if id.Kind == OfEpochHeader {
		return id.Epoch > 0 && id.Messages == 0 && id.First == 0
	}
	return id.Kind <= OfManifest && id == ID{Kind: id.Kind, Hash: id.Hash}
}

// Check returns nil if data is the one encoding of the part that id names. It
// hashes with root, which is merkle.Root or a faster function like it.
func (id ID) Check(data []byte, root func([]merkle.Hash, int) merkle.Hash) error {
	switch {
	case !id.Valid():
		return ErrFalse
	case id.Kind == OfIndex:
		_, err := DecodeIndex(trace.StateRoot(id.Hash), data)
		return err
	case id.Kind == OfInbox:
		return checkInbox(id, data, root)
	case id.Kind == OfEpochHeader:
		_, err := DecodeEpochHeaders(id, data)
		return err
	case id.Kind == OfManifest:
		return checkManifest(id.Hash, data)
	}
	return checkMemory(id.Hash, data, root)
}

func checkManifest(hash merkle.Hash, data []byte) error {
	if sha256.Sum256(data) != hash {
		return ErrFalse
	}
	return nil
}
