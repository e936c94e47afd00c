package api

import (
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A sum has two fields in the schema: one for cents, and one for the units of any other asset. This
// file is the one place that chooses between them, so that no other asset ever lands in a field of cents.

// NewDenomination is d in the schema's form, which for dollars is nil.
func NewDenomination(d chain.Denomination) *Denomination {
	if d.IsDollars() {
		return nil
	}
	return &Denomination{Id: d.ID.String(), Symbol: d.Symbol, Decimals: uint32(d.Decimals)}
}

// Chain is the inverse of NewDenomination. One with a malformed id is never taken for dollars, nor for any listed asset.
func (d *Denomination) Chain() (c chain.Denomination) {
	if d == nil || d.Id == "" && d.Symbol == chain.DollarSymbol {
		return c
	}
	if c.ID.UnmarshalText([]byte(d.Id)) != nil || c.ID.IsZero() {
		return chain.Denomination{ID: chain.AssetID{0: 1}, Symbol: "UNKNOWN"}
	}
	c.Symbol, c.Decimals = d.Symbol, uint8(min(d.Decimals, chain.MaxDecimals))
	return c
}

// Split returns a sum for its two fields. One of the two is 0.
func (d *Denomination) Split(sum uint64) (cents, units uint64) {
	if d == nil {
		return sum, 0
	}
	return 0, sum
}

func (d *Denomination) value(cents, units uint64) chain.Amount {
	if d == nil {
		return chain.Amount{Units: cents}
	}
	return d.Chain().Of(units)
}

// AssetPrefix starts the kind of a move, and the fact of a receipt, that is of another asset than dollars.
const AssetPrefix = "asset_"

// PlainKind is the move's kind, whatever its asset.
func (m *Move) PlainKind() string { return strings.TrimPrefix(m.GetKind(), AssetPrefix) }

// Value is the money that the move names, in any asset.
func (m *Move) Value() chain.Amount { return m.GetAsset().value(m.Sum(), m.GetUnits()) }

// LimitValue is a call's limit, in any asset.
func (m *Move) LimitValue() chain.Amount { return m.GetAsset().value(m.GetLimit(), m.GetLimitUnits()) }

// SetKindAndValue says what the move is, and what money it names. For a call that is its limit.
func (m *Move) SetKindAndValue(kind chain.Kind, a chain.Amount) {
	if m.Kind, m.Asset = kind.String(), NewDenomination(a.Asset); m.Asset != nil {
		m.Kind = AssetPrefix + m.Kind
	}
	if kind == chain.KindCall {
		m.Limit, m.LimitUnits = m.Asset.Split(a.Units)
	} else {
		m.Amount, m.Units = m.Asset.Split(a.Units)
	}
}

// Value is the withdrawal's amount, in any asset.
func (w *Withdrawal) Value() chain.Amount { return w.GetAsset().value(w.GetAmount(), w.GetUnits()) }

// SetValue is the inverse of Value.
func (w *Withdrawal) SetValue(a chain.Amount) {
	w.Asset = NewDenomination(a.Asset)
	w.Amount, w.Units = w.Asset.Split(a.Units)
}

// NewPayout describes money for a key.
func NewPayout(to chain.Key, a chain.Amount) *Payout {
	p := &Payout{To: to.String(), Asset: NewDenomination(a.Asset)}
	p.Amount, p.Units = p.Asset.Split(a.Units)
	return p
}

// Value is the payout's amount, in any asset.
func (p *Payout) Value() chain.Amount { return p.GetAsset().value(p.GetAmount(), p.GetUnits()) }

// Value is the account's ledger balance, in any asset.
func (a *Account) Value() chain.Amount { return a.GetAsset().value(a.GetBalance(), a.GetUnits()) }

// ReceivedValue is what the event gave the account, in the feed's asset.
func (e *Event) ReceivedValue() chain.Amount {
	return e.GetAsset().value(e.GetReceived(), e.GetReceivedUnits())
}

// SentValue is what the event took from the account, in the feed's asset.
func (e *Event) SentValue() chain.Amount { return e.GetAsset().value(e.GetSent(), e.GetSentUnits()) }

// LedgerInValue is what the event added to the ledger balance, in the feed's asset.
func (e *Event) LedgerInValue() chain.Amount {
	return e.GetAsset().value(e.GetLedgerIn(), e.GetLedgerInUnits())
}

// LedgerOutValue is what the event took from the ledger balance, in the feed's asset.
func (e *Event) LedgerOutValue() chain.Amount {
	return e.GetAsset().value(e.GetLedgerOut(), e.GetLedgerOutUnits())
}

// SetReceived takes a sum of the event's asset, which must be set first.
func (e *Event) SetReceived(sum uint64) { e.Received, e.ReceivedUnits = e.Asset.Split(sum) }

// SetSent takes a sum of the event's asset, which must be set first.
func (e *Event) SetSent(sum uint64) { e.Sent, e.SentUnits = e.Asset.Split(sum) }

// SetLedger takes sums of the event's asset, which must be set first.
func (e *Event) SetLedger(in, out uint64) {
	e.LedgerIn, e.LedgerInUnits = e.Asset.Split(in)
	e.LedgerOut, e.LedgerOutUnits = e.Asset.Split(out)
}

// SumValue is what the debts add up to, in the asset that was asked for.
func (r *DebtsResponse) SumValue() chain.Amount {
	return r.GetAsset().value(r.GetSum(), r.GetSumUnits())
}

// LackingValue is the least top-up after which they are all paid.
func (r *DebtsResponse) LackingValue() chain.Amount {
	return r.GetAsset().value(r.GetLacking(), r.GetLackingUnits())
}

// OwedTo is what one of the answer's creditors is owed.
func (r *DebtsResponse) OwedTo(c *Creditor) chain.Amount {
	return r.GetAsset().value(c.GetSum(), c.GetUnits())
}

// Held is the balance in the account's own asset.
func (b *BalanceResponse) Held() uint64 { return b.GetBalance() + b.GetUnits() }

// Held is the balance in the account's own asset.
func (b *UnconfirmedBalance) Held() uint64 { return b.GetBalance() + b.GetUnits() }

// ReceivedValue is what the call would give the account, in its asset.
func (p *Payment) ReceivedValue() chain.Amount {
	return p.GetAsset().value(p.GetReceived(), p.GetReceivedUnits())
}

// SentValue is what the call would take from the account, in its asset.
func (p *Payment) SentValue() chain.Amount { return p.GetAsset().value(p.GetSent(), p.GetSentUnits()) }

// Value is what the application holds.
func (h *Holding) Value() chain.Amount { return h.GetAsset().value(0, h.GetUnits()) }

// NewQuoteIn is NewQuote for a withdrawal of any asset.
func NewQuoteIn(asset chain.AssetID, c chain.Quote) *Quote {
	q := NewQuote(c)
	if !asset.IsZero() {
		q.AssetId, q.PriceUnits, q.CoverUnits, q.FloorUnits = asset.String(), c.Price, c.Cover, c.Floor
		q.Price, q.Cover, q.Floor = 0, 0, 0
	}
	return q
}

// NewSale describes a purchase.
func NewSale(buyer string, asset chain.Denomination, price, arrived uint64) *Sale {
	s := &Sale{Buyer: buyer, Asset: NewDenomination(asset)}
	s.Price, s.PriceUnits = s.Asset.Split(price)
	s.Arrived, s.ArrivedUnits = s.Asset.Split(arrived)
	return s
}

// PriceValue is what the buyer paid, in any asset.
func (s *Sale) PriceValue() chain.Amount { return s.GetAsset().value(s.GetPrice(), s.GetPriceUnits()) }

// ArrivedValue is what the recipient got, in any asset.
func (s *Sale) ArrivedValue() chain.Amount {
	return s.GetAsset().value(s.GetArrived(), s.GetArrivedUnits())
}
