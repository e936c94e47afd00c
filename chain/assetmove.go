package chain

import (
	"errors"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// This file has what assets add to the users' moves.

// Mint makes money in To's ledger balance. Only the asset's issuer may send it.
type Mint struct {
	To            Key
	Sum           Sum
	MaxAccountFee uint64 // Unless it is 0, the move opens To's account as a Pay does.
	Tag           Tag
}

// Burn destroys money from the ledger balance of its sender, who must be the asset's issuer.
type Burn struct {
	Sum Sum
	Tag Tag
}

// Kind implements Move.
func (Mint) Kind() Kind { return KindMint }

// Kind implements Move.
func (Burn) Kind() Kind { return KindBurn }

// moneyFields are the two places in which a move can name money.
func moneyFields(move Move) (cents uint64, other Sum) {
	switch m := move.(type) {
	case Pay:
		return m.Amount, m.InAsset
	case Deposit:
		return m.Amount, m.InAsset
	case Transfer:
		return m.Amount, m.InAsset
	case Withdraw:
		return m.Amount, m.InAsset
	case Call:
		return m.Limit, m.InAsset
	case Stake:
		return m.Amount, Sum{}
	case Unstake:
		return m.Amount, Sum{}
	}
	return 0, Sum{}
}

func either(cents uint64, other Sum) Sum {
	if other.Asset.IsZero() {
		return Cents(cents)
	}
	return other
}

// SumOf is the money that a move names, in any asset. For a call that is its limit.
func SumOf(move Move) Sum {
	switch m := move.(type) {
	case Mint:
		return m.Sum
	case Burn:
		return m.Sum
	}
	return either(moneyFields(move))
}

// WithSum returns a move that names other money, if its kind can be of any asset. For a call that is its limit.
func WithSum(move Move, sum Sum) Move {
	cents, other := sum.Cents(), sum
	if sum.Asset.IsZero() {
		other = Sum{}
	}
	switch m := move.(type) {
	case Pay:
		m.Amount, m.InAsset = cents, other
		return m
	case Deposit:
		m.Amount, m.InAsset = cents, other
		return m
	case Transfer:
		m.Amount, m.InAsset = cents, other
		return m
	case Withdraw:
		m.Amount, m.InAsset = cents, other
		return m
	case Call:
		m.Limit, m.InAsset = cents, other
		return m
	case Mint:
		m.Sum = sum
		return m
	case Burn:
		m.Sum = sum
		return m
	}
	return move
}

// Recipient is the account that a move pays, and so may have to open. For a call that is its payee. It is zero if there is none.
func Recipient(move Move) Holder {
	switch m := move.(type) {
	case Pay:
		return Holder{m.To, m.InAsset.Asset}
	case Deposit:
		return Holder{m.To, m.InAsset.Asset}
	case Transfer:
		return Holder{m.To, m.InAsset.Asset}
	case Withdraw:
		return Holder{m.To, m.InAsset.Asset}
	case Mint:
		return Holder{m.To, m.Sum.Asset}
	case Call:
		return m.Payee
	}
	return Holder{}
}

// NeedsAssets reports whether only an edition with Assets takes a user's move.
func NeedsAssets(move Move) bool {
	if call, ok := move.(Call); ok && call.HasPayee() {
		return true
	}
	_, other := moneyFields(move)
	return other != Sum{} || move.Kind() == KindMint || move.Kind() == KindBurn
}

// HasPayee reports whether the call names an account for the application to pay.
func (c Call) HasPayee() bool { return c.Payee != Holder{} }

// checkAssetFields is the part of CheckFields that is about assets.
func checkAssetFields(move Move) error {
	cents, other := moneyFields(move)
	call, isCall := move.(Call)
	switch {
	case other != Sum{} && (other.Asset.IsZero() || cents != 0):
		return errors.New("a move names either cents or a sum of another asset; use WithSum")
	case isCall && call.App.IsZero() && NeedsAssets(move):
		return errors.New("only a call that names an application has an asset or a payee")
	case isCall && !call.HasPayee() && call.MaxAccountFee != 0:
		return errors.New("only a call that names a payee can open an account")
	}
	return nil
}

// OpenMessage tells the kernel that a new account is a purse, and of which asset.
func OpenMessage(purse Account, asset AssetNumber) Message {
	return Message{Kind: abi.Open, Allowance: abi.BasicAllowance, To: purse, Amount: uint64(asset)}
}

// The first byte of a payment, a deposit, a transfer or a withdrawal of another asset has the bit inAsset, and the
// asset's id follows it. The first byte of a call to an application is assetCallByte if it has an asset or a payee.
const (
	inAsset       = 0x40
	assetCallByte = appCallByte + 1
)

// writeKind writes what comes before the fields of any move but a call to an application.
func writeKind(m Move, w *wire.Writer) {
	if _, other := moneyFields(m); !other.Asset.IsZero() && m.Kind() != KindCall {
		w.U8(uint8(inAsset | m.Kind()))
		w.B32(other.Asset)
		return
	}
	w.U8(uint8(m.Kind()))
}

// assetSize is what writeKind adds for a sum.
func assetSize(other Sum) int {
	if other.Asset.IsZero() {
		return 0
	}
	return len(other.Asset)
}

func readInAsset(r *wire.Reader, kind Kind) Move {
	asset := AssetID(r.B32())
	if asset.IsZero() {
		r.Fail() // A move has only one encoding.
	}
	move := readFields(r, kind)
	return WithSum(move, Sum{asset, SumOf(move).Units})
}

func (c Call) writeAssetCall(w *wire.Writer) {
	w.U8(uint8(assetCallByte))
	c.writeAppFields(w)
	w.B32(c.InAsset.Asset)
	w.B32(c.Payee.Key)
	w.B32(c.Payee.Asset)
}

func readAssetCall(r *wire.Reader) Move {
	c := readAppCall(r)
	limit := Sum{r.B32(), c.Limit}
	if c.Payee = (Holder{r.B32(), r.B32()}); limit.Asset.IsZero() && !c.HasPayee() {
		r.Fail() // A move has only one encoding.
	}
	return WithSum(c, limit)
}

func (m Mint) write(w *wire.Writer) { w.B32(m.Sum.Asset); w.U64(m.Sum.Units); w.B32(m.To) }
func (m Burn) write(w *wire.Writer) { w.B32(m.Sum.Asset); w.U64(m.Sum.Units) }
