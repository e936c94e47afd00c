package hearing

import (
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// Each message ends in sections, which a reader skips if it does not know them.

// These are in a report.
const sectionPresent, sectionRestore, sectionVoid, sectionRelease = 1, 2, 3, 4

// Term is one spell of one leader.
type Term struct {
	Number uint64 // This is Raft's.
	Leader chain.Key
	Nonce  uint64 // The leader draws it, since a number may come again after a restore from a backup.
}

// CallID names a call. The zero CallID names none.
type CallID struct {
	Term   Term
	Height uint64
}

// Call is the leader's word that a round is to be held on a block.
type Call struct {
	CallID
	List *worklist.List
}

// Report is what a replica says of its round.
type Report struct {
	Call  CallID
	Leads bool
	Held  time.Duration // Answers and floods have held its link for this long since the call.
	Done  bool
	Pool  Bitmap // These topics of the call were pooled when the round ended. It is empty until then.

	Present []Fingerprint // These seats are connected to it; see presence.go.
	Restore Restore
	Void    bool // It has had to hold its round on this call again, and is not done.

	// KnowsHolds is always sent, and never read. Without it, a leader of fb3032d8 would make no holds during
	// a rolling upgrade. It can go once that release is no longer one that we upgrade from.
	KnowsHolds bool
}

// Move is a right answer, a vote or an endorsement on its way between replicas.
type Move struct {
	Call CallID    // It was pooled under this call.
	Seat chain.Key // This seat gave it.
	Move chain.Move
}

// Key differs for any two moves that a pool can keep together.
func (m Move) Key() string {
	var w wire.Writer
	w.U64(m.Call.Term.Nonce)
	if kind := m.Move.Kind(); bySeat(kind) || kind == chain.KindAgreement {
		w.U8(uint8(kind))
		w.U64(m.Call.Height)
		w.B32(m.Seat)
	} else {
		chain.NameOf(m.Move).Write(&w)
	}
	if tally, ok := m.Move.(chain.Tally); ok { // A vote's first and last epochs decide which of its seat's slots it fills.
		w.U64(tally.Vote.First)
		w.U64(tally.Vote.Last())
	}
	return string(w)
}

func (id CallID) write(w *wire.Writer) {
	w.U64(id.Term.Number)
	w.B32(id.Term.Leader)
	w.U64(id.Term.Nonce)
	w.U64(id.Height)
}

func readCallID(r *wire.Reader) CallID { return CallID{Term{r.U64(), r.B32(), r.U64()}, r.U64()} }

// Encode is the inverse of DecodeCall.
func (c *Call) Encode() []byte {
	var w wire.Writer
	c.write(&w)
	c.List.Write(&w)
	return w
}

// DecodeCall reads a call.
func DecodeCall(data []byte) (*Call, error) {
	r := wire.NewReader(data)
	c := &Call{readCallID(r), worklist.Read(r)}
	return c, finish(r, "call")
}

// Encode is the inverse of DecodeReport.
func (p Report) Encode() []byte {
	var w wire.Writer
	p.Call.write(&w)
	w.Bool(p.Leads)
	w.U64(uint64(p.Held))
	w.Bool(p.Done)
	w.Bytes(p.Pool)
	if len(p.Present) > 0 {
		w.Section(sectionPresent, func(w *wire.Writer) {
			wire.WriteList(w, p.Present, func(s Fingerprint, w *wire.Writer) { w.U64(uint64(s)) })
		})
	}
	if p.Restore != noRestore {
		w.Section(sectionRestore, func(w *wire.Writer) { w.U8(uint8(p.Restore)) })
	}
	if p.Void {
		w.Section(sectionVoid, func(w *wire.Writer) { w.Bool(true) })
	}
	if p.KnowsHolds {
		w.Section(sectionRelease, func(w *wire.Writer) { w.U8(2) }) // That release reads 2 as "running".
	}
	return w
}

// DecodeReport reads a report.
func DecodeReport(data []byte) (Report, error) {
	r := wire.NewReader(data)
	p := Report{readCallID(r), r.Bool(), time.Duration(r.U64()), r.Bool(), r.Bytes(), nil, noRestore, false, false}
	if p.Held < 0 {
		r.Fail()
	}
	r.SectionsOrSkip(wire.Sections{
		sectionPresent: func(r *wire.Reader) {
			p.Present = wire.ReadList(r, 8, func(r *wire.Reader) Fingerprint { return Fingerprint(r.U64()) })
		},
		sectionRestore: func(r *wire.Reader) { p.Restore = Restore(r.U8()) },
		sectionVoid:    func(r *wire.Reader) { p.Void = r.Bool() },
	})
	return p, finish(r, "report")
}

// Encode is the inverse of DecodeMove.
func (m Move) Encode() []byte {
	var w wire.Writer
	m.Call.write(&w)
	w.B32(m.Seat)
	return chain.AppendMove(w, m.Move)
}

// DecodeMove reads a move.
func DecodeMove(data []byte) (Move, error) {
	r := wire.NewReader(data)
	m := Move{readCallID(r), r.B32(), chain.ReadMove(r)}
	if m.Move != nil && !fromOneSeat(m.Move) {
		r.Fail()
	}
	return m, finish(r, "move")
}

func fromOneSeat(move chain.Move) bool {
	switch m := move.(type) {
	case chain.Agreement:
		return len(m.Signers) == 1
	case chain.Tally:
		return len(m.Signers) == 1
	}
	return move.Kind().Game() && !move.Kind().Leaders()
}

func finish(r *wire.Reader, what string) error {
	r.SectionsOrSkip(nil)
	if err := r.Done(); err != nil {
		return fmt.Errorf("reading a peer's %s: %w", what, err)
	}
	return nil
}

// Bitmap is a set of the slots of one call.
type Bitmap []byte

func newBitmap(slots worklist.Slot) Bitmap { return make(Bitmap, (slots+7)/8) }

func (b Bitmap) has(s worklist.Slot) bool { return b[s/8]>>(s%8)&1 == 1 }
func (b Bitmap) add(s worklist.Slot)      { b[s/8] |= 1 << (s % 8) }
func (b Bitmap) remove(s worklist.Slot)   { b[s/8] &^= 1 << (s % 8) }

// within reports whether b is a subset of another set of the same call.
func (b Bitmap) within(other Bitmap) bool {
	if len(b) != len(other) {
		return false
	}
	for i := range b {
		if b[i]&^other[i] != 0 {
			return false
		}
	}
	return true
}
