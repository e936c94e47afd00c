package chain

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Account is an account's index, on the ledger and in Kestrel alike.
type Account uint32

// Message is what the guest sees of a move, or of a part of one. Package abi says what the fields hold for each type.
type Message struct {
	Kind      uint32 // Ask Type and App, and do not compare this.
	Allowance uint32
	From, To  Account
	Amount    uint64
	Seed      uint64 // of a call; a withdrawal and a refundable deposit have their epoch here
}

// Chunk is the message as it lies in the inbox.
func (m Message) Chunk() (h Hash) {
	binary.LittleEndian.PutUint32(h[0:], m.Kind)
	binary.LittleEndian.PutUint32(h[4:], m.Allowance)
	binary.LittleEndian.PutUint32(h[8:], uint32(m.From))
	binary.LittleEndian.PutUint32(h[12:], uint32(m.To))
	binary.LittleEndian.PutUint64(h[16:], m.Amount)
	binary.LittleEndian.PutUint64(h[24:], m.Seed)
	return h
}

// ParseMessage is the inverse of Chunk.
func ParseMessage(h Hash) Message {
	le := binary.LittleEndian
	return Message{
		Kind: le.Uint32(h[0:]), Allowance: le.Uint32(h[4:]),
		From: Account(le.Uint32(h[8:])), To: Account(le.Uint32(h[12:])),
		Amount: le.Uint64(h[16:]), Seed: le.Uint64(h[24:]),
	}
}

// DataMessages is how many messages carry a call's data.
func DataMessages(m Move) uint64 {
	call, _ := m.(Call)
	return ceilDiv(uint64(len(call.Data)), abi.DataSize)
}

// Messages is what a raw guest sees of a call: its data, and then the call itself with the rest of the allowance.
func (c Call) Messages(from Account) []Message {
	pieces := c.pieces()
	allowance := c.Allowance - uint32(len(pieces))*abi.BasicAllowance
	return append(pieces, Message{Kind: abi.Call, Allowance: allowance, From: from, To: from, Amount: c.Argument, Seed: c.Seed})
}

func (c Call) pieces() (messages []Message) {
	for piece := range slices.Chunk([]byte(c.Data), abi.DataSize) {
		chunk := Message{Kind: abi.Data | uint32(len(piece))<<abi.KindBits, Allowance: abi.BasicAllowance}.Chunk()
		copy(chunk[abi.MessageSize-abi.DataSize:], piece)
		messages = append(messages, ParseMessage(chunk))
	}
	return messages
}

// OwnMessage is given a block's messages after the last move's own, and returns the index of the next move's own,
// which is its last. That one bears its verdict. The move's kind must be a message.
func OwnMessage(messages []Message, move Move) int {
	added := 0 // by the ledger, and so no part of any move's slots
	for messages[added].Type() == abi.Open || messages[added].Type() == abi.Block {
		added++
	}
	return added + int(Slots(move)) - 1
}

// Type is abi.Deposit, abi.Call or the like. The rest of Kind is the length of a piece, or the number of an application.
func (m Message) Type() uint32 { return m.Kind % (1 << abi.KindBits) }

// App is the number of the application that a call names. It is 0 for a call to a raw guest, and for any other message.
func (m Message) App() uint32 {
	if m.Type() != abi.Call {
		return 0
	}
	return m.Kind >> abi.KindBits
}

// IsData reports whether a message is a piece of a call's data.
func (m Message) IsData() bool { return m.Type() == abi.Data }

// Fuelled reports whether a message is part of a move whose kind is Fuelled.
func (m Message) Fuelled() bool {
	switch m.Type() {
	case abi.Call, abi.Data, abi.Code, abi.Constants, abi.Deploy, abi.Room, abi.Payee:
		return true
	}
	return false
}

// NamesAccounts reports whether From and To are accounts. In any other message they, and Amount, are bytes or counts that its sender chose.
func (m Message) NamesAccounts() bool {
	switch m.Type() {
	case abi.Deposit, abi.Transfer, abi.Withdraw, abi.Call:
		return true
	}
	return false
}

// Payer is the account in Kestrel from which MaxDebit is taken.
func (m Message) Payer() Account {
	if m.App() > 0 {
		return m.To
	}
	return m.From
}

// MaxDebit is the most that a message can take from Payer. A call to an application has a limit, and one to a raw guest has none.
func (m Message) MaxDebit() uint64 {
	switch t := m.Type(); {
	case t == abi.Transfer, t == abi.Withdraw, m.App() > 0:
		return m.Amount
	case t == abi.Call:
		return math.MaxUint64
	}
	return 0
}

// Record is the guest's answer to one withdrawal or deposit.
type Record struct {
	Status uint32 // abi.Accepted and so on
	To     Account
	Amount uint64
}

// RecordAt reads the i'th record of a page of an epoch's outbox. One that names
// another epoch is left over from it, and reads as the zero Record, which is unanswered.
// An epoch is named by its stamp, the seed of its withdrawals, which is its number for the first 2^24.
func RecordAt(page *Page, i int, epoch uint64) Record {
	b, le := page[i*abi.RecordSize:], binary.LittleEndian
	status := uint32(b[0])
	if le.Uint32(b) != epochAndStatus(epoch, status) {
		return Record{}
	}
	return Record{Status: status, To: Account(le.Uint32(b[4:])), Amount: le.Uint64(b[8:])}
}

// Append appends the record as it lies in an epoch's outbox.
func (r Record) Append(b []byte, epoch uint64) []byte {
	le := binary.LittleEndian
	return le.AppendUint64(le.AppendUint32(le.AppendUint32(b, epochAndStatus(epoch, r.Status)), uint32(r.To)), r.Amount)
}

func epochAndStatus(epoch uint64, status uint32) uint32 {
	return uint32(epoch)<<abi.StatusBits | status
}

// Pages is how many pages hold this many records.
func Pages(records uint32) uint32 {
	return uint32(ceilDiv(uint64(records), abi.PageRecords))
}
