package market

import (
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Offer is an operator's consent to buy withdrawals of another asset than dollars. It names the asset by its id,
// since a restore can give a symbol to another. Its sums stay text until the ledger has said how many decimals they have.
type Offer struct {
	Asset                  chain.AssetID
	flatFee, maxWithdrawal string
}

// ParseOffer reads ID, ID:FLAT_FEE or ID:FLAT_FEE:MAX_WITHDRAWAL. A sum that is left out is 0.
func ParseOffer(text string) (o Offer, _ error) {
	fields := strings.Split(text, ":")
	if len(fields) > 3 || o.Asset.UnmarshalText([]byte(fields[0])) != nil || o.Asset.IsZero() {
		return o, errors.New("write an asset's id, which kestrel asset show prints, and then perhaps :FLAT_FEE and :MAX_WITHDRAWAL")
	}
	fields = append(fields, "0", "0")
	o.flatFee, o.maxWithdrawal = fields[1], fields[2]
	for _, sum := range fields[1:] {
		if whole, fraction, _ := strings.Cut(sum, "."); whole == "" || strings.Trim(whole+fraction, "0123456789") != "" {
			return o, fmt.Errorf("%q is not an amount, such as 25 or 25.50", sum)
		}
	}
	return o, nil
}

// Under is the policy for the offer's asset. It has the shares of the policy for dollars.
func (o Offer) Under(p Policy, asset chain.Denomination) (_ Policy, err error) {
	p.Asset = asset
	if p.Fees.Flat, err = asset.Parse(o.flatFee); err == nil {
		p.MaxWithdrawal, err = asset.Parse(o.maxWithdrawal)
	}
	return p, err
}
