package chain

import (
	"fmt"
	"strconv"
	"strings"
)

// A plain number that stands for money is always cents, in every type of this package. Money that may be of another
// asset is a Sum where it is signed, and an Amount where it is shown. So code that knows only dollars sees none.

// AssetID names an asset, and is zero for dollars. It is the hash of the asset's Listing, so a restore cannot give it to another.
type AssetID [32]byte

// IsZero reports whether the asset is dollars.
func (id AssetID) IsZero() bool { return id == AssetID{} }

func (id AssetID) String() string { return Hash(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id AssetID) MarshalText() ([]byte, error) { return Hash(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *AssetID) UnmarshalText(text []byte) error { return (*Hash)(id).UnmarshalText(text) }

// AssetNumber is an asset's place in the ledger's list, by which the kernel knows it. Dollars are 0.
type AssetNumber uint16

// Sum is so many of an asset's smallest units.
type Sum struct {
	Asset AssetID `json:"asset"`
	Units uint64  `json:"units,string"`
}

// Cents is a sum of dollars.
func Cents(cents uint64) Sum { return Sum{Units: cents} }

// Cents is the sum if it is of dollars, and otherwise 0.
func (s Sum) Cents() uint64 {
	if s.Asset.IsZero() {
		return s.Units
	}
	return 0
}

// Holder names an account: a key's dollar account, or its purse of another asset.
type Holder struct {
	Key   Key     `json:"key"`
	Asset AssetID `json:"asset"`
}

// Denomination is what it takes to show an asset's sums to people. The zero value is dollars.
type Denomination struct {
	ID       AssetID
	Symbol   string
	Decimals uint8
}

// DollarSymbol is the name of dollars where other assets have their symbols.
const DollarSymbol = "USD"

// IsDollars reports whether the asset is dollars.
func (d Denomination) IsDollars() bool { return d.ID.IsZero() }

// Name is the asset's symbol.
func (d Denomination) Name() string {
	if d.IsDollars() {
		return DollarSymbol
	}
	return d.Symbol
}

// Places is how many digits follow the point.
func (d Denomination) Places() int {
	if d.IsDollars() {
		return 2
	}
	return int(d.Decimals)
}

// Plain writes "2400.05", which people, programs and spreadsheets all read as a number.
func (d Denomination) Plain(units uint64) string {
	text := fmt.Sprintf("%0*d", d.Places()+1, units)
	point := len(text) - d.Places()
	return strings.TrimSuffix(text[:point]+"."+text[point:], ".")
}

// Format writes "$2,400.05" or "2,400.05 EUR".
func (d Denomination) Format(units uint64) string {
	text := d.Plain(units)
	whole, _, _ := strings.Cut(text, ".")
	for comma := len(whole) - 3; comma > 0; comma -= 3 {
		text = text[:comma] + "," + text[comma:]
	}
	if d.IsDollars() {
		return "$" + text
	}
	return text + " " + d.Symbol
}

const digits = "0123456789"

func isDigits(text string) bool { return text != "" && strings.Trim(text, digits) == "" }

// isNumber wants a digit before the point, because a shell turns an unquoted $5.00 into .00. It takes commas
// only as Format writes them, with a point and every place, because in much of the world 1,000 means one.
func (d Denomination) isNumber(text string) bool {
	whole, fraction, hasPoint := strings.Cut(text, ".")
	groups := strings.Split(whole, ",")
	for i, group := range groups {
		if !isDigits(group) || i > 0 && len(group) != 3 {
			return false
		}
	}
	if len(groups) > 1 && (len(groups[0]) > 3 || !hasPoint || len(fraction) != d.Places()) {
		return false
	}
	return !hasPoint || isDigits(fraction) && len(fraction) <= d.Places()
}

// Parse reads a decimal number, such as 25 or 25.50, and returns units. It never rounds. Only dollars may have a dollar sign.
func (d Denomination) Parse(text string) (uint64, error) {
	number := text
	if d.IsDollars() {
		number = strings.TrimPrefix(text, "$")
	}
	whole, fraction, _ := strings.Cut(number, ".")
	if !d.isNumber(number) {
		return 0, fmt.Errorf("%q is not an amount; write %s", text, d.howToWrite())
	}
	units, err := strconv.ParseUint(strings.ReplaceAll(whole, ",", "")+fraction+strings.Repeat("0", d.Places()-len(fraction)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is more money than an account can hold", text)
	}
	return units, nil
}

func (d Denomination) howToWrite() string {
	switch {
	case d.IsDollars():
		return "dollars, with at most two places for cents, such as 25 or 25.50"
	case d.Decimals == 0:
		return fmt.Sprintf("a whole number of %s, such as 25", d.Symbol)
	}
	return fmt.Sprintf("a number of %s with at most %d places after the point, such as 25 or 25.5", d.Symbol, d.Decimals)
}

// Of is so many units of the asset.
func (d Denomination) Of(units uint64) Amount { return Amount{d, units} }

// Amount is a sum of money that can be shown.
type Amount struct {
	Asset Denomination
	Units uint64
}

func (a Amount) String() string { return a.Asset.Format(a.Units) }

// Plain is the number alone.
func (a Amount) Plain() string { return a.Asset.Plain(a.Units) }

// Sum is the amount as a move names it.
func (a Amount) Sum() Sum { return Sum{a.Asset.ID, a.Units} }
