package receipt

import (
	"strconv"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// A statement about another asset shares neither its fact nor the names of its sums with one about dollars.
// So a program that knows only dollars finds nothing in it that it could credit.

// A sum's name in a statement starts with one of these.
const (
	Asked    = ""       // the move's amount, or an account's balance
	PaidOut  = "paid_"  // what the recipient got
	CallMost = "limit_" // a call's limit
)

func sumName(which string, asset chain.Denomination) string {
	if asset.IsDollars() {
		return which + "dollars"
	}
	return which + "amount"
}

// StateSum adds a sum to a statement. All of a statement's sums must be of one asset.
func StateSum(statement map[string]string, which string, a chain.Amount) {
	statement[sumName(which, a.Asset)] = a.Plain()
}

// StateAsset follows the statement's fact, and does nothing for dollars.
func StateAsset(statement map[string]string, asset chain.Denomination) {
	if !asset.IsDollars() {
		statement["fact"] = api.AssetPrefix + statement["fact"]
		statement["asset"], statement["symbol"], statement["decimals"] = asset.ID.String(), asset.Symbol, strconv.Itoa(asset.Places())
	}
}

// AssetOf is the asset that a statement is about.
func AssetOf(statement map[string]string) chain.Denomination {
	if Fact(statement) == statement["fact"] {
		return chain.Denomination{}
	}
	return (&api.Denomination{Id: statement["asset"], Symbol: statement["symbol"], Decimals: uint32(number(statement["decimals"]))}).Chain()
}

// AmountOf reads one of a statement's sums. It reports false if there is none such.
func AmountOf(statement map[string]string, which string) (chain.Amount, bool) {
	asset := AssetOf(statement)
	units, err := asset.Parse(statement[sumName(which, asset)])
	return asset.Of(units), err == nil
}
