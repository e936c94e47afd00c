package sheet

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// expect reads a file in which @ stands for an address. With no complaints, it must be read.
func expect(t *testing.T, d chain.Denomination, text string, titles []string, complaints ...string) {
	t.Helper()
	_, err := ReadPayouts([]byte(strings.ReplaceAll(text, "@", payee.String())), d, Ignored{Titles: titles})
	if (err != nil) != (complaints != nil) {
		t.Errorf("%q in %s gives %v", text, d.Name(), err)
		return
	}
	for _, complaint := range complaints {
		if !strings.Contains(err.Error(), complaint) {
			t.Errorf("%q in %s gives %v, without %q", text, d.Name(), err, complaint)
		}
	}
}

const withCurrency = "reference,to,amount,currency\n"

var inDollars chain.Denomination

func TestEveryRowNamesItsCurrencyOrNoneDoes(t *testing.T) { // bug 5024
	const complaint = "row 2: it names no currency, though row 3 does"
	expect(t, ether, withCurrency+"a,@,500.00,\nb,@,0.25,ETH\n", nil, complaint)
	expect(t, ether, withCurrency+"a,@,500.00\nb,@,0.25,ETH\n", nil, complaint)
	expect(t, euros, "reference,to,amount\na,@,5.00\nb,@,€6.00\n", nil, complaint)
	expect(t, inDollars, withCurrency+"a,@,5.00,\nb,@,6.00,USD\n", nil, complaint)
	expect(t, inDollars, "reference,to,amount\na,@,5.00\nb,@,$6.00\n", nil, complaint)
	expect(t, euros, withCurrency+"a,@,5.00 €,\nb,@,6.00,eur\n", nil)
	expect(t, euros, withCurrency+"a,@,5.00,\nb,@,6.00,\n", nil)
}

func TestATitleMustBeAcknowledgedUnlessEveryRowNamesItsCurrency(t *testing.T) { // bug 5025
	for title, text := range map[string]string{
		"Amounts in yen": "Amounts in yen", "円建て,,,": "円建て", "PAYOUTS_EUR_2027": "PAYOUTS_EUR_2027", "¥": "¥",
		"\"Payroll, May\"\r\n\r\nin \"francs\x1b": "Payroll May in francs", "sep=,\nin yen": "in yen",
	} {
		for _, d := range []chain.Denomination{inDollars, ether} {
			file := title + "\n" + withCurrency + "a,@,150.00,"
			expect(t, d, file+"\n", nil, text, "pay them in "+currencyOf(d).fullName(), "--ignore-title="+forShell(text))
			expect(t, d, file+"\n", []string{"last month's title"}, text)
			expect(t, d, file+"\n", []string{text})
			expect(t, d, file+d.Name()+"\n", nil)
		}
	}
	expect(t, inDollars, "In Canadian dollars\n"+withCurrency+"a,@,$5.00,dollars\n", nil, "--ignore-title")
	expect(t, inDollars, "Payroll\n"+withCurrency+"a,@,US$5.00,\n", nil)
	expect(t, inDollars, "sep=,\n\n,,,\n"+withCurrency+"a,@,5.00,\n", nil)
}

// Excel saves plain CSV in a code page, and a flag can hold only UTF-8.
func TestATitleThatIsNotUTF8CanBeAcknowledged(t *testing.T) { // bug 5444
	const rows, shown = "\nreference;to;amount\na;@;5,00\n", "M<e4>rz in <80>"
	expect(t, euros, "M\xe4rz in \x80"+rows, nil, "--ignore-title='"+shown+"'")
	expect(t, euros, "M\xe4rz in \x80"+rows, []string{shown})
	expect(t, euros, "M\xe4rz in \xa3"+rows, []string{shown, "M\ufffdrz in \ufffd"}, "<a3>")
}

func TestATotalInAnotherCurrencyIsRefused(t *testing.T) { // bug 5025
	const rows = "reference,to,amount,currency,tag\na,@,100.00,,\nb,@,50.00,,\n"
	for total, complaint := range map[string]string{
		"Total,,150,EUR,": `its currency is "EUR"`, ",,150,EUR,": `its currency is "EUR"`, "Total,,€150,,": "is not an amount in US dollars",
		"Total EUR,,150,,": "--ignore-title='Total EUR'", "Total (in yen),,150,,": "--ignore-title", "Total,,150.00,,EUR": "--ignore-title='Total EUR'",
		"Total,,151,,": "which is $150.00",
	} {
		expect(t, inDollars, rows+total+"\n", nil, "row 4", complaint)
	}
	expect(t, inDollars, "a,@,100.00\nTotal,,100.00,EUR\n", nil, "Total EUR")
	for _, total := range []string{"Total,,150,,", ",,$150,,", "Grand Total:,,150,USD,", "TOTAL (USD),,150,,", "Total in US dollars,,150,,"} {
		expect(t, inDollars, rows+total+"\n", nil)
	}
	expect(t, inDollars, rows+"Total for May,,150,,\n", []string{"Total for May"})
}
