package chain

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Block is a committed block. Heights count from 1.
type Block struct {
	Header
	Entries []Entry // only moves that were applied
	Outcome Outcome
}

// Header commits to a block and to all blocks before it.
type Header struct {
	Height  uint64 `json:"height"`
	Time    int64  `json:"time"`    // the leader's clock in Unix milliseconds, which only applications are told
	Parent  Hash   `json:"parent"`  // the last header's hash, or the chain's id
	Body    Hash   `json:"body"`    // BodyDigest of the entries
	Results Hash   `json:"results"` // the outcome's Digest

	// Recorded is the newest epoch whose end state a majority of the replicas
	// has held on disk, on the leader's word. It is 0 for the genesis.
	Recorded uint64 `json:"recorded"`

	// Tick says that the game's clock moves on. It is the leader's word that every
	// connected seat has had the time to make its moves, and a full lane vetoes it.
	Tick bool `json:"tick"`
}

// Outcome is what a block did, besides applying its entries. After the entries debts may be paid, then
// the game's clock ticks, then a claim may be confirmed, then unbonded money is returned,
// then a state may be recorded, and then an epoch may close.
type Outcome struct {
	Epoch           uint64    // whose inbox was open; epochs count from 1
	FirstMessage    uint32    // how many messages it held before this block
	FirstWithdrawal uint32    // and how many of those were withdrawals
	Messages        []Message // those of each entry whose kind is a message, in order; see OwnMessage

	Charges []Charge // one for each entry of the users' lane, in order
	Sales   []Sale   // one for each entry that carries quotes, in order

	Game      GameChanges
	Payouts   []Payout
	Refunds   []Refund
	Confirmed *Confirmation
	Returns   []Return // in the order of their accounts
	Closed    *Close

	// Totals after the block, in cents. Balances, stakes, what is unbonding and these three
	// add up to the supply of dollars.
	Escrow, Fees, Burnt uint64

	// Standing is here so that a block's hash vouches for the state and the inboxes
	// from which a daemon catches up, as well as for the messages that follow them.
	Standing Standing
	Progress Progress

	// On a pipelined chain Game and Confirmed are about the oldest pending epoch, and these are about the later ones.
	LaterGames    []LaterGame
	AlsoConfirmed []Confirmation
	Conclusions   []Conclusion // With RecordEpochs there is one for each confirmation.

	Amended  Amended   // after the block, so after a close its terms in force are those of the next epoch
	Stipends []Stipend // in the order of the defenders

	Debts DebtChanges

	// Books has those of each other asset than dollars that the block has changed, and of one more in turn, by their numbers.
	// It has those of dollars only if their supply has changed. A payout, a refund or a debt is of its payee's asset.
	Books []Books
}

// Charge is what a user's move cost. That depends on the ledger as the move found it,
// so without this no reader of a block could tell how it changed a balance.
type Charge struct {
	// Fee has left circulation. It includes the tip, and the price of an account that was opened or of cells that were bought.
	Fee uint64
	// Debit is all the cents that left the ledger balance of the sender, or of the buyer if the move was sold.
	Debit uint64
}

const chargeSize = 8 + 8

// Payout settles an epoch's Number'th withdrawal, counting from 0.
type Payout struct {
	Epoch  uint64
	Number uint32
	Record
	// Payee is who got the money, if any moved: the record's To, or else the
	// buyer who had paid To already.
	Payee Account
}

const payoutSize = 8 + 4 + abi.RecordSize + 4

// Paid reports whether money moved. Otherwise the status says why not, and unless it is Owed none ever will.
func (p Payout) Paid() bool { return p.Status == abi.Accepted }

// Return is money that has left a seat, has waited, and is now in its owner's ledger balance.
type Return struct {
	Account Account `json:"account"`
	Amount  uint64  `json:"amount"`
}

const returnSize = 4 + 8

// Confirmation decides an epoch.
type Confirmation struct {
	Epoch    uint64    `json:"epoch"`
	Span     Span      `json:"span"`
	End      StateRoot `json:"end"`
	Claimant Key       `json:"claimant"`
}

// Close fixes an epoch's inbox. Its game starts with the next block.
type Close struct {
	Epoch       uint64    `json:"epoch"`
	Start       StateRoot `json:"start"` // the state before the epoch, or zero if that is not yet confirmed
	Inbox       Hash      `json:"inbox"`
	Messages    uint32    `json:"messages"`
	Withdrawals uint32    `json:"withdrawals"`
}

// Hash names the header.
func (h Header) Hash() Hash {
	w := make(wire.Writer, 0, 128)
	h.write(&w)
	return sha256.Sum256(w)
}

// BodyDigest commits to a block's entries.
func BodyDigest(entries []Entry) Hash {
	const piece = 8 << 10 // It is hashed while it is still in the processor's cache.
	digest, w := sha256.New(), make(wire.Writer, 0, min(128*len(entries)+4, 2*piece))
	wire.WriteList(&w, entries, func(e Entry, w *wire.Writer) {
		if e.write(w); len(*w) >= piece {
			digest.Write(*w)
			*w = (*w)[:0]
		}
	})
	digest.Write(w)
	return Hash(digest.Sum(nil))
}

// Digest commits to the outcome.
func (o *Outcome) Digest() Hash {
	w := make(wire.Writer, 0, o.size())
	o.write(&w)
	return sha256.Sum256(w)
}

// Verify checks that the header commits to the block's contents.
func (b *Block) Verify() error {
	if b.Body != BodyDigest(b.Entries) || b.Results != b.Outcome.Digest() {
		return errors.New("block does not match its header")
	}
	return nil
}

// blockVersion is the first byte of an encoded block. No hash covers it.
const blockVersion = 5

// Encode is the block as it is stored and served.
func (b *Block) Encode() []byte {
	w := make(wire.Writer, 0, bodySize(b.Entries)+b.Outcome.size())
	w.U8(blockVersion)
	b.write(&w)
	wire.WriteList(&w, b.Entries, Entry.write)
	b.Outcome.write(&w)
	return w
}

// DecodeBlock is the inverse of Encode. It does not call Verify.
func DecodeBlock(data []byte) (*Block, error) {
	if err := wire.CheckFirstByte("the block", data, blockVersion); err != nil {
		return nil, err
	}
	r := wire.NewReader(data)
	r.U8()
	b := &Block{
		Header:  readHeader(r),
		Entries: wire.ReadList(r, minEntrySize, readEntry),
		Outcome: readOutcome(r),
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a block: %w", err)
	}
	return b, nil
}

// EncodedHeader is the header of a block that Encode wrote. It reads no further, and checks nothing.
func EncodedHeader(data []byte) Header {
	r := wire.NewReader(data)
	r.U8()
	return readHeader(r)
}

func readHeader(r *wire.Reader) Header {
	return Header{r.U64(), int64(r.U64()), r.B32(), r.B32(), r.B32(), r.U64(), r.Bool()}
}

// bodySize and size are enough room to encode in, header and all, so that a
// block of megabytes is not copied again and again as its buffer grows.
func bodySize(entries []Entry) int {
	size := 4
	for _, e := range entries {
		size += e.Size()
	}
	return size
}

func (o *Outcome) size() int {
	return 768 + o.Game.size() + abi.MessageSize*len(o.Messages) + chargeSize*len(o.Charges) +
		payoutSize*len(o.Payouts) + SaleSize*len(o.Sales) + returnSize*len(o.Returns) + refundSize*len(o.Refunds) +
		DebtSize*(len(o.Debts.Paid)+len(o.Debts.WrittenOff)) + booksSize*len(o.Books)
}

func (h Header) write(w *wire.Writer) {
	w.U64(h.Height)
	w.U64(uint64(h.Time))
	w.B32(h.Parent)
	w.B32(h.Body)
	w.B32(h.Results)
	w.U64(h.Recorded)
	w.Bool(h.Tick)
}

func (o *Outcome) write(w *wire.Writer) {
	w.U64(o.Epoch)
	w.U32(o.FirstMessage)
	w.U32(o.FirstWithdrawal)
	wire.WriteList(w, o.Messages, func(m Message, w *wire.Writer) { w.B32(m.Chunk()) })
	wire.WriteList(w, o.Charges, func(c Charge, w *wire.Writer) { w.U64(c.Fee); w.U64(c.Debit) })
	wire.WriteList(w, o.Sales, WriteSale)
	o.Game.write(w)
	wire.WriteList(w, o.Payouts, func(p Payout, w *wire.Writer) {
		w.U64(p.Epoch)
		w.U32(p.Number)
		w.U32(p.Status)
		w.U32(uint32(p.To))
		w.U64(p.Amount)
		w.U32(uint32(p.Payee))
	})
	w.Bool(o.Confirmed != nil)
	if o.Confirmed != nil {
		o.Confirmed.write(w)
	}
	wire.WriteList(w, o.Returns, func(r Return, w *wire.Writer) { w.U32(uint32(r.Account)); w.U64(r.Amount) })
	w.Bool(o.Closed != nil)
	if c := o.Closed; c != nil {
		w.U64(c.Epoch)
		w.B32(c.Start)
		w.B32(c.Inbox)
		w.U32(c.Messages)
		w.U32(c.Withdrawals)
	}
	w.U64(o.Escrow)
	w.U64(o.Fees)
	w.U64(o.Burnt)
	o.Standing.Write(w)
	w.Section(refundsSection, o.writeRefunds)
	w.Section(progressSection, o.Progress.write)
	w.Section(pipelineSection, o.writePipeline)
	w.Section(amendedSection, o.Amended.Write)
	w.Section(stipendsSection, o.writeStipends)
	w.Section(conclusionsSection, o.writeConclusions)
	w.Section(debtsSection, o.Debts.write)
	w.Section(booksSection, o.writeBooks)
}

func readOutcome(r *wire.Reader) Outcome {
	o := Outcome{Epoch: r.U64(), FirstMessage: r.U32(), FirstWithdrawal: r.U32()}
	o.Messages = wire.ReadList(r, abi.MessageSize, func(r *wire.Reader) Message { return ParseMessage(r.B32()) })
	o.Charges = wire.ReadList(r, chargeSize, func(r *wire.Reader) Charge { return Charge{r.U64(), r.U64()} })
	o.Sales = wire.ReadList(r, SaleSize, ReadSale)
	o.Game = readGameChanges(r)
	o.Payouts = wire.ReadList(r, payoutSize, func(r *wire.Reader) Payout {
		return Payout{r.U64(), r.U32(), Record{r.U32(), Account(r.U32()), r.U64()}, Account(r.U32())}
	})
	if r.Bool() {
		o.Confirmed = new(readConfirmation(r))
	}
	o.Returns = wire.ReadList(r, returnSize, func(r *wire.Reader) Return { return Return{Account(r.U32()), r.U64()} })
	if r.Bool() {
		o.Closed = &Close{r.U64(), r.B32(), r.B32(), r.U32(), r.U32()}
	}
	o.Escrow, o.Fees, o.Burnt = r.U64(), r.U64(), r.U64()
	o.Standing = ReadStanding(r)
	r.Sections(wire.Sections{
		refundsSection: o.readRefunds, progressSection: o.Progress.read, pipelineSection: o.readPipeline,
		conclusionsSection: o.readConclusions, debtsSection: o.Debts.read, booksSection: o.readBooks,
		amendedSection: o.Amended.Read, stipendsSection: o.readStipends,
	})
	return o
}
