package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// MaxUnrecordedBytes bounds the packed messages that follow the recorded state. It is what one hourly epoch may hold.
const MaxUnrecordedBytes = MaxEpochMessages * abi.MessageSize

// MaxUnpaid is how many closed epochs may be unpaid at once.
const MaxUnpaid = 32

// PackedSize is what a message of a kind counts towards MaxUnrecordedBytes. A withdrawal needs only
// its two accounts and its amount, since its allowance is fixed and its seed is its epoch's stamp.
func PackedSize(kind uint32) uint64 {
	if kind == abi.Withdraw {
		return 4 + 4 + 8
	}
	return abi.MessageSize
}

// Stamps is how many epochs a record can tell apart.
const Stamps = 1 << (32 - abi.StatusBits)

// StampsOn lists the stamps of a page's answered records, once each and in rising order.
func StampsOn(page *Page) (stamps []uint32) {
	for i := range abi.PageRecords {
		if word := binary.LittleEndian.Uint32(page[i*abi.RecordSize:]); uint8(word) != abi.Unanswered {
			stamps = append(stamps, word>>abi.StatusBits)
		}
	}
	slices.Sort(stamps)
	return slices.Clone(slices.Compact(stamps))
}

// Progress adds to a Standing what a chain needs that may have many epochs after its recorded state. It is zero on any other.
type Progress struct {
	Confirmed, Paid uint64 // the newest such epochs
	Target          uint64 // Its end state is to be recorded next, unless it is the recorded one.
	Inboxes         Hash   // InboxesDigest of the closed epochs that follow the recorded state
}

// InboxesDigest commits to a list of inboxes.
func InboxesDigest(inboxes []Inbox) Hash {
	var w wire.Writer
	wire.WriteList(&w, inboxes, Inbox.write)
	return sha256.Sum256(w)
}

const progressSection = 3

func (p Progress) write(w *wire.Writer) {
	if p != (Progress{}) {
		w.U64(p.Confirmed)
		w.U64(p.Paid)
		w.U64(p.Target)
		w.B32(p.Inboxes)
	}
}

func (p *Progress) read(r *wire.Reader) {
	if *p = (Progress{r.U64(), r.U64(), r.U64(), r.B32()}); *p == (Progress{}) {
		r.Fail() // An outcome has only one encoding.
	}
}
