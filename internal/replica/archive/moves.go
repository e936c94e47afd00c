package archive

import (
	"cmp"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Serial orders all withdrawals: the Number'th of an epoch, counting from 0.
type Serial struct {
	Epoch  uint64
	Number uint32
}

// Page is the page of the outbox that holds the withdrawal's record.
func (s Serial) Page() uint32 { return s.Number / abi.PageRecords }

// Sale is the purchase of a withdrawal, as in a chain.Sale. It is zero if there was none.
type Sale struct {
	Buyer          chain.Account
	Price, Arrived uint64
}

// ToKernel is what a deployment, a call or a purchase of room asked of the kernel. It is zero for any other move.
type ToKernel struct {
	App   chain.AppID
	Payee chain.Holder
	Cells uint64
}

// Move is a saved move of any kind. A field that its kind lacks is zero.
type Move struct {
	ID     chain.MoveID
	Height uint64
	Event  uint64 // With the height, this is the id of the event that a user's move is.
	Kind   chain.Kind
	Sender chain.Key
	To     chain.Key // For a rekey, this is the new playing key.
	Sum    chain.Sum // For a call, this is its limit.
	Sale   Sale
	Tip    uint64
	Tag    chain.Tag
	chain.Charge
	Named
	ToKernel

	// Where the open inbox stood before the move: its epoch, the withdrawals
	// that it held, and its messages. So a message has these as its numbers.
	Serial
	Message uint32

	refundable bool
}

// counters say where a block stands before one of its entries.
type counters struct {
	event uint64
	Serial
	message uint32
}

// moves is the rest of a block or of a group, from some entry on.
type moves struct {
	chain.Columns
	counters
	height uint64
}

func movesOf(b *chain.Block) moves {
	out := &b.Outcome
	m := moves{b.Columns(), counters{Serial: Serial{out.Epoch, out.FirstWithdrawal}, message: out.FirstMessage}, b.Height}
	earlier, _ := out.SplitPayouts()
	for _, p := range earlier {
		if p.Paid() {
			m.event++
		}
	}
	return m
}

// ownMessage is the index in Messages of the first entry's own, or -1 if it has none.
func (m *moves) ownMessage() int {
	if move := m.Entries[0].Move; move.Kind().Message() {
		return chain.OwnMessage(m.Messages, move)
	}
	return -1
}

// skip goes past the first entry.
func (m *moves) skip() {
	move, messages := m.Entries[0].Move, m.ownMessage()+1
	m.Entries, m.Messages, m.message = m.Entries[1:], m.Messages[messages:], m.message+uint32(messages)
	kind := move.Kind()
	if !kind.Game() {
		m.Charges, m.event = m.Charges[1:], m.event+1
	}
	if kind == chain.KindWithdraw {
		m.Number++
	}
	if chain.Quoted(move) {
		m.Sales, m.event = m.Sales[1:], m.event+1
	}
}

// take goes past at most so many entries, and returns their share of the columns.
func (m *moves) take(entries int) chain.Columns {
	c := m.Columns
	for range min(entries, len(m.Entries)) {
		m.skip()
	}
	return chain.Columns{
		Entries: c.Entries[:len(c.Entries)-len(m.Entries)], Messages: c.Messages[:len(c.Messages)-len(m.Messages)],
		Charges: c.Charges[:len(c.Charges)-len(m.Charges)], Sales: c.Sales[:len(c.Sales)-len(m.Sales)],
	}
}

// describe describes the first entry.
func (m *moves) describe(chainID chain.ID) Move {
	e := m.Entries[0]
	d := Move{
		ID: e.ID(chainID), Height: m.height, Kind: e.Move.Kind(), Sender: e.Sender, Tip: e.Tip, Tag: chain.ExtrasOf(e.Move).Tag,
		Serial: m.Serial, Message: m.message,
	}
	if own := m.ownMessage(); own >= 0 {
		d.Message, d.refundable = m.message+uint32(own), m.Messages[own].Refundable()
	}
	d.To, _ = chain.Money(e.Move)
	d.Sum = chain.SumOf(e.Move)
	if rekey, ok := e.Move.(chain.Rekey); ok {
		d.To = rekey.Key
	}
	call, _ := e.Move.(chain.Call)
	if d.ToKernel = (ToKernel{chain.AppOf(e.Move), call.Payee, chain.CellsOf(e.Move)}); d.Kind == chain.KindDeploy {
		d.App = chain.AppID(d.ID)
	}
	if !d.Kind.Game() {
		d.Event, d.Charge = m.event, m.Charges[0]
	}
	if chain.Quoted(e.Move) {
		d.Sale = Sale{m.Sales[0].Buyer, m.Sales[0].Price, m.Sales[0].Arrived}
	}
	if !e.Reference.IsZero() {
		d.Named = Named{e.Reference, e.Intent(), e.Salt, e.Expiry}
	}
	return d
}

// indexMoves posts each move's id and reference.
func indexMoves(chainID chain.ID, b *chain.Block, post func(posting)) {
	for place, e := range b.Entries {
		post(posting{term: idTerm(e.ID(chainID)), height: b.Height, event: uint32(place)})
		if !e.Reference.IsZero() {
			post(posting{term: referenceTerm(e.Sender, e.Reference), height: b.Height, event: uint32(place)})
		}
	}
}

// newestMove looks among the moves that have a term, in the blocks from first on.
// It says that none matches only if that is certain of the blocks from since on.
func (a *Archive) newestMove(t term, first, since uint64, matches func(Move) bool) (Move, bool, error) {
	r := moveReader{a: a}
	defer r.close()
	for until, certain := (EventID{Height: highest}), true; ; {
		var newest []posting
		whole, err := a.look(since, func(v *view) { newest = v.postings(EventID{Height: first}, until, newestFirst, 1, t) })
		if certain = certain && whole; err != nil || len(newest) == 0 {
			return Move{}, false, cmp.Or(err, a.vouchAbsence(certain, since))
		}
		until = newest[0].eventID()
		if m, kept, err := r.move(until.Height, until.Index); err != nil || kept && matches(m) {
			return m, kept, err
		}
	}
}

// Move finds a move by its id. The caller knows that no block before since holds it.
func (a *Archive) Move(id chain.MoveID, since uint64) (Move, bool, error) {
	// A move is found even if a user has named the wrong expiry for it.
	return a.newestMove(idTerm(id), 1, since, func(m Move) bool { return m.ID == id })
}

// HeightOf is the height of the block that holds a move, or 0. It need not look before since.
func (a *Archive) HeightOf(id chain.MoveID, since uint64) (uint64, error) {
	m, _, err := a.newestMove(idTerm(id), since, since, func(m Move) bool { return m.ID == id })
	return m.Height, err
}
