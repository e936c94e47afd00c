package sheet

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// currency is the one asset in which a file is paid. A row may name that, in its amount or in the column currency, and no other.
type currency struct {
	chain.Denomination
	signed *regexp.Regexp // It matches a number that has the currency's sign before or after it, and has a group for each case.
	named  *regexp.Regexp // It matches what the column currency may hold.
}

var dollars = currency{
	signed: regexp.MustCompile(`^(?:US\$|\$|USD)\p{Zs}*(.*)$|^(.*?)\p{Zs}*(?:US\$|\$\p{Zs}?US|\$|USD)$`),
	named:  regexp.MustCompile(`(?i)^(|usd|(us)?\$|(us )?dollars?|840)$`),
}

// symbols has the signs that spreadsheets write for one asset alone. The yen shares its sign with the yuan.
var symbols = map[string]string{"€": "EUR", "£": "GBP"}

// anotherSign matches a number with what may be a currency's sign or symbol.
var anotherSign = regexp.MustCompile(`\p{Sc}|^[A-Z]{2,12}\p{Zs}*\d|\d\p{Zs}*[A-Z]{2,12}$`)

func currencyOf(asset chain.Denomination) currency {
	if asset.IsDollars() {
		return dollars
	}
	names, gap := regexp.QuoteMeta(asset.Symbol), `\p{Zs}*`
	for sign, symbol := range symbols {
		if symbol == asset.Symbol {
			names += "|" + sign
		}
	}
	if digit.MatchString(asset.Symbol) { // Otherwise 1E5 would be one of an asset called E5.
		gap = `\p{Zs}+`
	}
	return currency{
		Denomination: asset,
		signed:       regexp.MustCompile(fmt.Sprintf(`^(?:%s)%s(.*)$|^(.*?)%[2]s(?:%[1]s)$`, names, gap)),
		named:        regexp.MustCompile(`(?i)^(|` + names + `)$`),
	}
}

// check takes a row's cell in the column currency, which may be empty.
func (c currency) check(cell string) error {
	if !c.named.MatchString(cell) {
		return fmt.Errorf("its currency is %.80q, and only %s can be paid; a run pays one asset, which --asset names", cell, c.fullName())
	}
	return nil
}

func (c currency) plural() string {
	if c.IsDollars() {
		return "dollars"
	}
	return c.Symbol
}

func (c currency) fullName() string { return strings.Replace(c.plural(), "dollars", "US dollars", 1) }

func (c currency) howToWrite() string {
	switch {
	case c.IsDollars():
		return "write dollars, with no sign and at most two places for cents, such as 25.50"
	case c.Decimals == 0:
		return fmt.Sprintf("write a whole number of %s, with no sign, such as 25", c.Symbol)
	}
	return fmt.Sprintf("write %s, with no sign and at most %d places after the point, such as 25.5", c.Symbol, c.Decimals)
}

func (c currency) howToBeClear() string {
	switch {
	case c.IsDollars():
		return "write it with two places for cents"
	case c.Decimals < 3:
		return "write it with no mark between the thousands"
	}
	return "add a zero to a fraction, as in 1.2340, and write no mark between the thousands"
}
