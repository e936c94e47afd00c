package chain

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// FirstDepositPage is the page of the outbox at which the records of deposits begin.
const FirstDepositPage = abi.FirstDepositRecord / abi.PageRecords

// Each half of the outbox must hold a whole epoch's records, or this does not compile.
const _ = uint(abi.FirstDepositRecord - MaxEpochMessages)

// OutboxPages is how many pages the outbox has.
const OutboxPages = abi.MaxMessages / abi.PageRecords

// PagesOf lists in rising order the pages that hold the records of so many withdrawals and deposits.
func PagesOf(withdrawals, deposits uint32) (pages []uint32) {
	for n := range Pages(withdrawals) {
		pages = append(pages, n)
	}
	for n := range Pages(deposits) {
		pages = append(pages, FirstDepositPage+n)
	}
	return pages
}

// Escrow is the escrow's address. A Pay to it is a top-up, which is credited to nobody and is
// never refunded. It is a point of small order, so no account on any chain can have it.
var Escrow = Key([]byte("\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05"))

// Refundable reports whether a message is a deposit that goes back unless the guest accepts it.
// The ledger says so by putting the epoch in its seed, as it does for a withdrawal.
func (m Message) Refundable() bool { return m.Type() == abi.Deposit && m.Seed != 0 }

// Refund returns a deposit from the escrow to its sender's ledger balance.
type Refund struct {
	Epoch   uint64  `json:"epoch"`
	Message uint32  `json:"message"` // the deposit's place in the inbox
	Status  uint32  `json:"status"`  // of its record, which is never abi.Accepted
	Payee   Account `json:"payee"`
	Amount  uint64  `json:"amount"`
}

const (
	refundSize     = 8 + 4 + 4 + 4 + 8
	refundsSection = 2
)

func (o *Outcome) writeRefunds(w *wire.Writer) {
	if len(o.Refunds) == 0 {
		return
	}
	wire.WriteList(w, o.Refunds, func(r Refund, w *wire.Writer) {
		w.U64(r.Epoch)
		w.U32(r.Message)
		w.U32(r.Status)
		w.U32(uint32(r.Payee))
		w.U64(r.Amount)
	})
}

func (o *Outcome) readRefunds(r *wire.Reader) {
	o.Refunds = wire.ReadList(r, refundSize, func(r *wire.Reader) Refund { return Refund{r.U64(), r.U32(), r.U32(), Account(r.U32()), r.U64()} })
	if len(o.Refunds) == 0 {
		r.Fail() // An outcome has only one encoding.
	}
}
