package archive

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// The index describes each move once, in the order of the blocks. Every other key only says where that is.
const (
	groupMoves = 16 // share a key
	// hashBytes is how much of a hash a key holds. Moves that share so much have a key each, and a lookup compares the whole.
	hashBytes = 8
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
	App          chain.AppID
	Limit, Cells uint64
}

// Move is a saved move of any kind. A field that its kind lacks is zero.
type Move struct {
	ID     chain.MoveID
	Height uint64
	Event  uint64 // With the height, this is the id of the event that a user's move is.
	Kind   chain.Kind
	Sender chain.Key
	To     chain.Key // For a rekey, this is the new playing key.
	Amount uint64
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
}

// The parts that a move's description may lack. Without hasRecipient it goes to its sender.
const (
	hasRecipient = 1 << iota
	hasSale
	hasTag
	hasReference
	hasApplication
)

// write leaves out the height, which is in the key.
func (m *Move) write(w *wire.Writer) {
	parts := len(*w)
	w.U8(0)
	w.U8(uint8(m.Kind))
	w.B32(m.ID)
	w.B32(m.Sender)
	*w = appendNumbers(*w, m.Event, m.Amount, m.Tip, m.Fee, m.Debit, m.Epoch, uint64(m.Number), uint64(m.Message))
	if m.To != m.Sender {
		(*w)[parts] |= hasRecipient
		w.B32(m.To)
	}
	if m.Sale != (Sale{}) {
		(*w)[parts] |= hasSale
		*w = appendNumbers(*w, uint64(m.Sale.Buyer), m.Sale.Price, m.Sale.Arrived)
	}
	if m.Tag != "" {
		(*w)[parts] |= hasTag
		w.Bytes([]byte(m.Tag))
	}
	if !m.Reference.IsZero() {
		(*w)[parts] |= hasReference
		m.Named.write(w)
	}
	if !m.App.IsZero() {
		(*w)[parts] |= hasApplication
		w.B32(m.App)
		*w = appendNumbers(*w, m.Limit, m.Cells)
	}
}

func readMove(r *wire.Reader, height uint64) Move {
	parts := r.U8()
	m := Move{
		Height: height, Kind: chain.Kind(r.U8()), ID: r.B32(), Sender: r.B32(), Event: readNumber(r), Amount: readNumber(r), Tip: readNumber(r),
		Charge: chain.Charge{Fee: readNumber(r), Debit: readNumber(r)}, Serial: Serial{readNumber(r), uint32(readNumber(r))}, Message: uint32(readNumber(r)),
	}
	m.To = m.Sender
	if parts&hasRecipient != 0 {
		m.To = r.B32()
	}
	if parts&hasSale != 0 {
		m.Sale = Sale{chain.Account(readNumber(r)), readNumber(r), readNumber(r)}
	}
	if parts&hasTag != 0 {
		m.Tag = chain.Tag(r.Bytes())
	}
	if parts&hasReference != 0 {
		m.Named = readNamed(r)
	}
	if parts&hasApplication != 0 {
		m.ToKernel = ToKernel{r.B32(), readNumber(r), readNumber(r)}
	}
	return m
}

// indexMoves is given the number of each entry's event.
func indexMoves(chainID chain.ID, b *chain.Block, events []uint64, put func(key, value []byte)) {
	out := &b.Outcome
	serial, messages, sales, charges := Serial{out.Epoch, out.FirstWithdrawal}, uint32(0), out.Sales, out.Charges
	var group wire.Writer
	var k []byte
	firstOfGroup := serial
	for i, e := range b.Entries {
		place := uint64(i)
		if e.Move.Kind().Message() {
			messages += uint32(chain.OwnMessage(out.Messages[messages:], e.Move))
		}
		m := Move{
			ID: e.ID(chainID), Event: events[i], Kind: e.Move.Kind(), Sender: e.Sender, Tip: e.Tip, Tag: chain.ExtrasOf(e.Move).Tag,
			Serial: serial, Message: out.FirstMessage + messages,
		}
		m.To, m.Amount = chain.Money(e.Move)
		if rekey, ok := e.Move.(chain.Rekey); ok {
			m.To = rekey.Key
		}
		call, _ := e.Move.(chain.Call)
		if m.ToKernel = (ToKernel{chain.AppOf(e.Move), call.Limit, chain.CellsOf(e.Move)}); m.Kind == chain.KindDeploy {
			m.App = chain.AppID(m.ID)
		}
		if !m.Kind.Game() {
			m.Charge, charges = charges[0], charges[1:]
		}
		if chain.Quoted(e.Move) {
			m.Sale, sales = Sale{sales[0].Buyer, sales[0].Price, sales[0].Arrived}, sales[1:]
		}
		if !e.Reference.IsZero() {
			m.Named = Named{e.Reference, e.Intent(), e.Salt, e.Expiry}
			k = appendNumbers(appendReferenceKey(k[:0], e.Sender, e.Reference), b.Height, place)
			put(k, nil)
		}
		k = appendNumbers(appendIDKey(k[:0], m.ID), b.Height, place)
		put(k, nil)
		if m.Kind == chain.KindWithdraw {
			if serial == firstOfGroup {
				put(key(keyWithdrawal, serial.Epoch, uint64(serial.Number)), appendNumbers(nil, b.Height, place))
			}
			serial.Number++
		}
		if m.Kind.Message() {
			if out.Messages[messages].Refundable() {
				put(key(keyDeposit, out.Epoch, uint64(m.Message)), appendNumbers(nil, b.Height, place))
			}
			messages++
		}
		m.write(&group)
		if (i+1)%groupMoves == 0 || i+1 == len(b.Entries) {
			put(key(keyMoves, b.Height, place/groupMoves), group)
			group, firstOfGroup = group[:0], serial
		}
	}
}

func appendIDKey(k []byte, id chain.MoveID) []byte {
	return append(append(k, keyID), id[:hashBytes]...)
}

// moveFrom is the first move that matches, from a place to the end of its group. There is none if the block has been pruned.
func (v *view) moveFrom(height, place uint64, matches func(Move) bool) (Move, bool) {
	r := wire.NewReader(v.get(height, key(keyMoves, height, place/groupMoves)))
	for i := uint64(0); r.Holds(1); i++ {
		if m := readMove(r, height); i >= place%groupMoves && matches(m) {
			return m, true
		}
	}
	if err := r.Done(); err != nil {
		v.fail(fmt.Errorf("reading the moves of block %d: %w", height, err))
	}
	return Move{}, false
}

func (v *view) move(height, place uint64) (Move, bool) {
	return v.moveFrom(height, place, func(Move) bool { return true })
}

// newestMove looks among the moves whose keys start with a prefix, in the blocks from first on.
// It says that none matches only if that is certain of the blocks from since on.
func (a *Archive) newestMove(prefix []byte, first, since uint64, matches func(Move) bool) (m Move, found bool, err error) {
	found, err = a.search(since, func(v *view) bool {
		for k := range v.keys(Range{first, highest}, prefix, after(prefix), newestFirst) {
			at := wire.NewReader(k[len(prefix):])
			if candidate, kept := v.move(readNumber(at), readNumber(at)); kept && matches(candidate) {
				m = candidate
				return true
			}
		}
		return false
	})
	return m, found, err
}

// Move finds a move by its id. The caller knows that no block before since holds it.
func (a *Archive) Move(id chain.MoveID, since uint64) (Move, bool, error) {
	// A move is found even if a user has named the wrong expiry for it.
	return a.newestMove(appendIDKey(nil, id), 1, since, func(m Move) bool { return m.ID == id })
}

// HeightOf is the height of the block that holds a move, or 0. It need not look before since.
func (a *Archive) HeightOf(id chain.MoveID, since uint64) (uint64, error) {
	m, _, err := a.newestMove(appendIDKey(nil, id), since, since, func(m Move) bool { return m.ID == id })
	return m.Height, err
}

// withdrawal finds one that was saved at or before a height.
func (v *view) withdrawal(s Serial, height uint64) (Move, bool) {
	for _, value := range v.keys(Range{1, height}, key(keyWithdrawal, s.Epoch), key(keyWithdrawal, s.Epoch, uint64(s.Number)+1), newestFirst) {
		at := wire.NewReader(value)
		return v.moveFrom(readNumber(at), readNumber(at), func(m Move) bool { return m.Kind == chain.KindWithdraw && m.Serial == s })
	}
	return Move{}, false
}
