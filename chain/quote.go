package chain

import (
	"crypto/ed25519"

	"github.com/hdevalence/ed25519consensus"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// MaxQuotes is how many quotes a withdrawal may carry. With several, a provider
// that backs out of its quote delays nobody.
const MaxQuotes = 4

// QuoteBlocks is how many of the newest blocks a quote may rest on. It bounds what
// the ledger must remember of each account's spending.
const QuoteBlocks = 30

// MaxBlockSales is how many quoted withdrawals a block may hold. They then take about
// 3 MB at most, so a chain with a large block_moves need not allow for a block of nothing else.
const MaxBlockSales = 4096

// Quote is a provider's signed order to buy a withdrawal in the block that saves it.
// The provider pays at once, and takes the recipient's place when the escrow pays.
// The signature also covers the chain's id and the withdrawal's amount and asset. Its own sums are of that asset.
type Quote struct {
	Provider Key
	// Seller is the only account that may use the quote. It is named by its index,
	// as the guest names it, so a provider need trust nobody to tell it whose a key is.
	Seller Account
	// Price is what the provider pays. The move's fee and tip come out of it, and
	// the recipient gets the rest. In another asset than dollars the seller pays those, and the recipient gets all.
	Price uint64
	// Height and Block name the last block that the provider had executed. The
	// ledger refuses any but its own, so false blocks cannot sell a provider an overdraft.
	Height uint64
	Block  Hash
	// Expiry is the last height at which the quote may be used.
	Expiry uint64
	// Cover is the least that the seller held in Kestrel after that block.
	Cover uint64
	// Floor is the least that the provider must have left on the ledger after paying.
	// It lets a price rise as the money runs out, however many quotes are about.
	Floor uint64

	Signature [ed25519.SignatureSize]byte
}

// Sign is SignSum for a withdrawal of cents.
func (q Quote) Sign(chain ID, amount uint64, secret ed25519.PrivateKey) Quote {
	return q.SignSum(chain, Cents(amount), secret)
}

// SignSum returns the quote with its provider and signature filled in.
func (q Quote) SignSum(chain ID, sum Sum, secret ed25519.PrivateKey) Quote {
	q.Provider = KeyOf(secret)
	copy(q.Signature[:], ed25519.Sign(secret, q.signed(chain, sum)))
	return q
}

// Verify is VerifySum for a withdrawal of cents.
func (q Quote) Verify(chain ID, amount uint64) bool { return q.VerifySum(chain, Cents(amount)) }

// VerifySum reports whether the provider signed the quote for a withdrawal of this sum on this chain.
func (q Quote) VerifySum(chain ID, sum Sum) bool {
	return ed25519consensus.Verify(q.Provider[:], q.signed(chain, sum), q.Signature[:])
}

func (q Quote) signed(chain ID, sum Sum) []byte {
	w := wire.Writer("kestrel quote\x00")
	if !sum.Asset.IsZero() {
		w = wire.Writer("kestrel asset quote\x00")
	}
	if w.B32(chain); !sum.Asset.IsZero() {
		w.B32(sum.Asset)
	}
	w.U64(sum.Units)
	q.writeTerms(&w)
	return w
}

func (q Quote) writeTerms(w *wire.Writer) {
	w.B32(q.Provider)
	w.U32(uint32(q.Seller))
	w.U64(q.Price)
	w.U64(q.Height)
	w.B32(q.Block)
	w.U64(q.Expiry)
	w.U64(q.Cover)
	w.U64(q.Floor)
}

const quoteSize = 32 + 4 + 8 + 8 + 32 + 8 + 8 + 8 + ed25519.SignatureSize

func (q Quote) write(w *wire.Writer) {
	q.writeTerms(w)
	w.Raw(q.Signature[:])
}

func readQuote(r *wire.Reader) Quote {
	q := Quote{
		Provider: r.B32(), Seller: Account(r.U32()), Price: r.U64(), Height: r.U64(), Block: r.B32(),
		Expiry: r.U64(), Cover: r.U64(), Floor: r.U64(),
	}
	r.Raw(q.Signature[:])
	return q
}

// Quoted reports whether a move is a withdrawal that must be sold or else refused.
func Quoted(move Move) bool {
	m, ok := move.(Withdraw)
	return ok && len(m.Quotes) > 0
}

// Sale is a withdrawal that was bought, in the block that saved it. Its sums are of its accounts' asset.
type Sale struct {
	Epoch   uint64
	Number  uint32
	Buyer   Account
	To      Account
	Amount  uint64 // which the buyer gets when the page is paid, if the withdrawal is accepted
	Price   uint64 // which the buyer has paid
	Arrived uint64 // which To has been paid: the price, less the move's fee and tip
}

// RepaidBy reports whether the guest's record is of the withdrawal that was sold, so that the escrow pays the buyer.
func (s Sale) RepaidBy(r Record) bool { return r == Record{abi.Accepted, s.To, s.Amount} }

// SaleSize is the length of a sale's encoding.
const SaleSize = 8 + 4 + 4 + 4 + 8 + 8 + 8

// WriteSale writes a sale's encoding.
func WriteSale(s Sale, w *wire.Writer) {
	w.U64(s.Epoch)
	w.U32(s.Number)
	w.U32(uint32(s.Buyer))
	w.U32(uint32(s.To))
	w.U64(s.Amount)
	w.U64(s.Price)
	w.U64(s.Arrived)
}

// ReadSale reads what WriteSale wrote.
func ReadSale(r *wire.Reader) Sale {
	return Sale{r.U64(), r.U32(), Account(r.U32()), Account(r.U32()), r.U64(), r.U64(), r.U64()}
}
