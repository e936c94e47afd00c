package chain

import (
	"crypto/sha256"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// EpochHeader says what a confirmed epoch was computed from. Each holds the hash of the one before, so a head that
// names the newest vouches for them all. An epoch's end is the start of the next.
type EpochHeader struct {
	Start  StateRoot
	Inbox  Inbox
	Before Hash // It is zero for the first epoch.
}

// Write encodes a in a fixed number of bytes.
func (a EpochHeader) Write(w *wire.Writer) {
	w.B32(a.Start)
	a.Inbox.write(w)
	w.B32(a.Before)
}

// Hash names the epoch header.
func (a EpochHeader) Hash() Hash {
	const version = 1
	w := wire.Writer{version}
	a.Write(&w)
	return sha256.Sum256(w)
}

// Conclusion is what a block says of an epoch that it confirms, beyond the Confirmation. Only a
// ledger that prunes its epochs makes these. They let an archive answer for an epoch from one block.
type Conclusion struct {
	EpochHeader
	OpenedAt, ClosedAt  uint64
	Withdrawals, Claims uint32
}

const (
	conclusionsSection = 7
	conclusionSize     = 3*32 + 3*8 + 3*4
)

// Write encodes c in a fixed number of bytes.
func (c Conclusion) Write(w *wire.Writer) {
	c.EpochHeader.Write(w)
	w.U64(c.OpenedAt)
	w.U64(c.ClosedAt)
	w.U32(c.Withdrawals)
	w.U32(c.Claims)
}

// ReadEpochHeader reads what EpochHeader.Write wrote.
func ReadEpochHeader(r *wire.Reader) EpochHeader { return EpochHeader{r.B32(), readInbox(r), r.B32()} }

// ReadConclusion reads what Conclusion.Write wrote.
func ReadConclusion(r *wire.Reader) Conclusion {
	return Conclusion{ReadEpochHeader(r), r.U64(), r.U64(), r.U32(), r.U32()}
}

func (o *Outcome) writeConclusions(w *wire.Writer) {
	if len(o.Conclusions) > 0 {
		wire.WriteList(w, o.Conclusions, Conclusion.Write)
	}
}

func (o *Outcome) readConclusions(r *wire.Reader) {
	o.Conclusions = wire.ReadList(r, conclusionSize, ReadConclusion)
	if len(o.Conclusions) == 0 || len(o.Conclusions) != len(o.Confirmations()) {
		r.Fail()
	}
}
