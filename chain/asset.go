package chain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// This file has the list of assets, and the council's moves that change it. docs/assets.md has their rules.

// Limits on assets.
const (
	// MaxSupply is the most units of an asset that a mint may leave. So all balances together fit in 65 bits, and pack as well as dollars alone.
	MaxSupply = 1 << 55
	// MaxDecimals still leaves room for 36,000 whole units.
	MaxDecimals = 12
	// At most DailyListings are taken in any ListingPeriods times EpochBlocks, so that a stolen quorum cannot fill the list.
	DailyListings, ListingPeriods = 16, 24
)

// Listing is what the council says of a new asset.
type Listing struct {
	Symbol   string `json:"symbol"`
	Decimals uint8  `json:"decimals"`
	Issuer   Key    `json:"issuer"` // the first one
}

func isSymbol(text string) bool {
	const capitals = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	return len(text) >= 2 && len(text) <= 12 && strings.Trim(text, capitals+digits) == "" && !isDigits(text[:1])
}

// Validate says why no chain can list the asset.
func (l Listing) Validate() error {
	switch {
	case !isSymbol(l.Symbol):
		return errors.New("a symbol has 2 to 12 capital letters or digits, and starts with a letter")
	case slices.Contains([]string{DollarSymbol, "DOLLAR", "DOLLARS", "CENT", "CENTS"}, l.Symbol):
		return fmt.Errorf("%s would be taken for the chain's own dollars", l.Symbol)
	case l.Decimals > MaxDecimals:
		return fmt.Errorf("an asset has at most %d decimals, so scale one that has more", MaxDecimals)
	case l.Issuer.SmallOrder():
		return fmt.Errorf("anyone can sign for the issuer's key, %s", l.Issuer)
	}
	return nil
}

// ID is the asset's id, on any chain.
func (l Listing) ID() AssetID {
	w := wire.Writer("kestrel asset\x00")
	l.Write(&w)
	return sha256.Sum256(w)
}

// Denomination is how the asset's sums are shown.
func (l Listing) Denomination() Denomination { return Denomination{l.ID(), l.Symbol, l.Decimals} }

// Write encodes the listing.
func (l Listing) Write(w *wire.Writer) {
	w.Bytes([]byte(l.Symbol))
	w.U8(l.Decimals)
	w.B32(l.Issuer)
}

// ReadListing reads what Listing.Write wrote.
func ReadListing(r *wire.Reader) Listing { return Listing{string(r.Bytes()), r.U8(), r.B32()} }

// ListAsset lists an asset at once. Anyone may send it.
type ListAsset struct {
	Serial    uint64 // It is one more than that of the last ListAsset or SetIssuer.
	Listing   Listing
	Approvals []Approval
}

// SetIssuer stops an asset's minting at once. Unless Issuer is zero, that key becomes the
// issuer, and may mint once a notice of UnbondBlocks has passed. Anyone may send it.
type SetIssuer struct {
	Serial    uint64 // as in ListAsset
	Asset     AssetID
	Issuer    Key
	Approvals []Approval
}

// Kind implements Move.
func (ListAsset) Kind() Kind { return KindListAsset }

// Kind implements Move.
func (SetIssuer) Kind() Kind { return KindSetIssuer }

// ToSign is the message that each member of the council signs, with plain Ed25519.
func (m ListAsset) ToSign(chain ID) []byte {
	w := wire.Writer("kestrel listing\x00")
	w.B32(chain)
	m.writeSigned(&w)
	return w
}

// ToSign is the message that each member of the council signs, with plain Ed25519.
func (m SetIssuer) ToSign(chain ID) []byte {
	w := wire.Writer("kestrel issuer\x00")
	w.B32(chain)
	m.writeSigned(&w)
	return w
}

func (m ListAsset) writeSigned(w *wire.Writer) { w.U64(m.Serial); m.Listing.Write(w) }
func (m SetIssuer) writeSigned(w *wire.Writer) { w.U64(m.Serial); w.B32(m.Asset); w.B32(m.Issuer) }
func (m ListAsset) write(w *wire.Writer)       { m.writeSigned(w); writeApprovals(w, m.Approvals) }
func (m SetIssuer) write(w *wire.Writer)       { m.writeSigned(w); writeApprovals(w, m.Approvals) }

// Books are an asset's totals after a block.
type Books struct {
	Asset  AssetNumber `json:"asset"`
	Supply uint64      `json:"supply"` // all that there is, on the ledger and in the escrow
	Escrow uint64      `json:"escrow"`
	Debts  uint64      `json:"debts"` // their sum, which stops at the largest uint64
}

const (
	booksSize    = 4 + 8 + 8 + 8
	booksSection = 40
)

func (o *Outcome) writeBooks(w *wire.Writer) {
	if len(o.Books) > 0 {
		wire.WriteList(w, o.Books, func(b Books, w *wire.Writer) {
			w.U32(uint32(b.Asset))
			w.U64(b.Supply)
			w.U64(b.Escrow)
			w.U64(b.Debts)
		})
	}
}

func (o *Outcome) readBooks(r *wire.Reader) {
	o.Books = wire.ReadList(r, booksSize, func(r *wire.Reader) Books { return Books{ReadAssetNumber(r), r.U64(), r.U64(), r.U64()} })
	if len(o.Books) == 0 {
		r.Fail() // An outcome has only one encoding.
	}
}

// ReadAssetNumber reads one that was written as a uint32.
func ReadAssetNumber(r *wire.Reader) AssetNumber {
	n := r.U32()
	if n >= abi.MaxAssets {
		r.Fail()
	}
	return AssetNumber(n % abi.MaxAssets)
}
