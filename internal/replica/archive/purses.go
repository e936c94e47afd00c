package archive

import (
	"crypto/sha256"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A feed is of one account, and so of one asset. A move of another asset touches its sender's dollar account only by its fee.

// holderTerm is keyTerm for an account of any asset. Each has its own, so no flood of one asset slows the feed of another.
func holderTerm(key chain.Key, asset chain.AssetID) term {
	if asset.IsZero() {
		return keyTerm(key)
	}
	return hashedTerm(termKey, sha256.Sum256(append(key[:], asset[:]...)))
}

// chargesDollarsApart reports whether a move costs its sender cents, and yet names only purses. A call names its sender's dollar account.
func chargesDollarsApart(kind chain.Kind, asset chain.AssetID, charge chain.Charge) bool {
	return !asset.IsZero() && charge.Debit > 0 && kind != chain.KindCall
}

// touchesByKey reports whether a move belongs under an account's holderTerm.
func (m Move) touchesByKey(key chain.Key, asset chain.AssetID) bool {
	if m.Sum.Asset == asset {
		return m.Sender == key || m.To == key
	}
	return asset.IsZero() && m.Sender == key && chargesDollarsApart(m.Kind, m.Sum.Asset, m.Charge)
}
