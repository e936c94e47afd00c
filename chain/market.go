package chain

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// OfferBlocks is how many blocks after its own a withdrawal's offer can be
// bought in. It bounds the open offers, and nobody earns a fee for saving two seconds.
const OfferBlocks = 30

// MaxBuy is how many offers one Buy may name.
const MaxBuy = 256

// MaxBlockBuys is how many buys a block may hold. They then take about 2 MB at most,
// so a chain with a large block_moves need not allow for a block of nothing else.
const MaxBlockBuys = 2048

// Buy pays the recipients of some withdrawals at once, out of the sender's ledger
// balance, and takes their place when the escrow pays. The first buyer of an offer
// wins. Offers that are taken, have lapsed or are unaffordable are passed over, and
// a buy that wins nothing still pays its fee.
type Buy struct {
	// Height and Block name the last block that the sender has executed, which
	// must be one of the newest OfferBlocks. Later offers are passed over.
	Height uint64
	Block  Hash

	Epoch   uint64
	Numbers []uint32 // of withdrawals in that epoch, counting from 0
}

// Kind implements Move.
func (Buy) Kind() Kind { return KindBuy }

// Offer puts a withdrawal of the open epoch up for sale.
type Offer struct {
	Number uint32
	Price  uint64 // what a buyer pays the recipient: the amount, less the offer
}

// Sale is an offer that was bought.
type Sale struct {
	Epoch  uint64
	Number uint32
	Buyer  Account
	To     Account
	Amount uint64 // which the buyer gets when the page is paid, if the withdrawal is accepted
	Price  uint64 // which To has been paid
}

const (
	offerSize = 4 + 8
	// SaleSize is the length of a sale's encoding.
	SaleSize = 8 + 4 + 4 + 4 + 8 + 8
)

func (m Buy) write(w *wire.Writer) {
	w.U64(m.Height)
	w.B32(m.Block)
	w.U64(m.Epoch)
	wire.WriteList(w, m.Numbers, func(number uint32, w *wire.Writer) { w.U32(number) })
}

func readBuy(r *wire.Reader) Buy {
	return Buy{r.U64(), r.B32(), r.U64(), wire.ReadList(r, 4, (*wire.Reader).U32)}
}

func (o Offer) write(w *wire.Writer) { w.U32(o.Number); w.U64(o.Price) }

func readOffer(r *wire.Reader) Offer { return Offer{r.U32(), r.U64()} }

// WriteSale writes a sale's encoding.
func WriteSale(s Sale, w *wire.Writer) {
	w.U64(s.Epoch)
	w.U32(s.Number)
	w.U32(uint32(s.Buyer))
	w.U32(uint32(s.To))
	w.U64(s.Amount)
	w.U64(s.Price)
}

// ReadSale reads what WriteSale wrote.
func ReadSale(r *wire.Reader) Sale {
	return Sale{r.U64(), r.U32(), Account(r.U32()), Account(r.U32()), r.U64(), r.U64()}
}
