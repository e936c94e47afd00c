package sheet

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func asset(symbol string, decimals uint8) chain.Denomination {
	return chain.Listing{Symbol: symbol, Decimals: decimals}.Denomination()
}

var euros, yen, dinars, ether = asset("EUR", 2), asset("JPY", 0), asset("KWD", 3), asset("ETH", 8)

func readIn(d chain.Denomination, amount, currency string) ([]Row, error) {
	return ReadPayouts([]byte("reference;to;amount;currency\na;"+payee.String()+";"+amount+";"+currency+"\n"), d, Ignored{})
}

func TestAnAmountIsReadWithItsAssetsDecimals(t *testing.T) {
	for d, cases := range map[chain.Denomination]map[string]uint64{
		euros:  {"1.234,50": 1234_50, "1\u202f234,5 €": 1234_50, "€1,234.50": 1234_50, "EUR 3": 3_00, "3EUR": 3_00},
		yen:    {"1500": 1500, "1500.00": 1500, "1,500,000": 1_500_000, "1 500 JPY": 1500},
		dinars: {"0.125": 125, "1.2340": 1234, "1,234.567": 1234_567, "2": 2000},
		ether:  {"0,00000001": 1, "1.5": 15e7},
	} {
		for cell, want := range cases {
			rows, err := readIn(d, cell, strings.ToLower(d.Symbol))
			if err != nil || rows[0].Sum() != d.Of(want).Sum() || rows[0].Amount != 0 {
				t.Errorf("%q of %s is read as %v, %v", cell, d.Symbol, rows, err)
			}
		}
	}
}

func TestADoubtfulAmountOfAnotherAssetIsRefused(t *testing.T) {
	for d, cells := range map[chain.Denomination][]string{
		yen: {"1,500", "1.500", "0.5", "¥1500"}, dinars: {"1.234", "1,234", "0.0001"}, ether: {"1E-08", "0.000000001", "1,500"}, asset("E5", 0): {"1E5"},
	} {
		for _, cell := range cells {
			if rows, err := readIn(d, cell, ""); err == nil {
				t.Errorf("%q of %s is read as %v", cell, d.Symbol, rows)
			}
		}
	}
	// With a comma for its point, this would be 1.2345 ETH and no tag.
	if rows, err := ReadPayouts([]byte("reference,to,amount,tag\na,"+payee.String()+",1,2345\n"), ether, Ignored{}); err == nil {
		t.Errorf("it is read as %v", rows)
	}
}

func TestARowThatNamesOneCurrencyIsReadInNoOther(t *testing.T) {
	names := map[chain.Denomination][]string{{}: {"$", "USD", "US$"}, euros: {"EUR", "€"}, yen: {"JPY"}, asset("EURC", 6): {"EURC"}, asset("USDC", 6): {"USDC"}}
	for owner, signs := range names {
		for _, sign := range signs {
			for d := range names {
				for _, row := range [][2]string{{sign + "5", ""}, {"5 " + sign, ""}, {"5", sign}} {
					if _, err := readIn(d, row[0], row[1]); (err == nil) != (d == owner) {
						t.Errorf("%q in %s gives %v", row, d.Name(), err)
					}
				}
			}
		}
	}
}
