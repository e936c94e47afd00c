package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// withAssets is a devnet's plan. The treasury holds a million of each of three assets on both sides, as it does of dollars.
func withAssets(t *testing.T) func(*setup.Plan) {
	return func(p *setup.Plan) {
		devnet, err := new(devnetCmd).planNew()
		must(t, err)
		p.Constants, p.Guest = devnet.Constants, devnet.Guest
		p.Assets = []chain.Listing{{Symbol: "EUR", Decimals: 2}, {Symbol: "JPY"}, {Symbol: "ETH", Decimals: 8}}
	}
}

func startWithAssets(t *testing.T) *terminal { return startChainWith(t, withAssets(t)) }

// newKey writes NAME.key, and returns its address, which has no account.
func (term *terminal) newKey(name string) string {
	return term.run(fmt.Sprintf("kestrel key new %[1]s.key >/dev/null; kestrel key show %[1]s.key", name))
}

// deployChanger deploys testdata/change.c.
func (term *terminal) deployChanger() string { return term.deployTestdata("change") }

// deployTestdata builds and deploys testdata/NAME.c, and returns the application's id.
func (term *terminal) deployTestdata(name string) string {
	source, err := filepath.Abs("testdata/" + name + ".c")
	must(term.t, err)
	return term.run(fmt.Sprintf("cp %s .; kestrel app build %[2]s.c >/dev/null; kestrel app deploy %[2]s.app --json | jq -r .id", source, name))
}

func TestEachCommandMovesAndShowsAnotherAsset(t *testing.T) {
	term := startWithAssets(t)
	ann := term.newKey("ann")
	term.run("kestrel balance "+ann+" --asset EUR", "Ledger   0.00 EUR", "Kestrel  0.00 EUR")
	term.run("kestrel pay "+ann+" 12.50 --asset eur", "a payment of 12.50 EUR")
	term.run("kestrel deposit 20 --asset EUR --to "+ann, "a deposit of 20.00 EUR", "accepted")
	term.run("kestrel transfer "+ann+" 1500 --asset JPY --tag order-7", "no account in JPY. Opening one costs $1.00", "a transfer of 1,500 JPY", "accepted")
	paid := term.run("kestrel withdraw 0.00000123 --asset ETH --to " + ann + " --wait --json | jq -rs '.[0].id'")
	term.run("kestrel status "+paid, "a withdrawal of 0.00000123 ETH", "paid")
	term.run("kestrel status --mine --asset ETH", "0.00000123 ETH  paid")
	term.run("kestrel status --mine", "has sent no withdrawals")
	term.run("kestrel balance "+ann, "Ledger   $0.00", "12.50 EUR on the ledger, and 20.00 EUR in Kestrel", "0 JPY on the ledger, and 1,500 JPY in Kestrel")
	term.run("kestrel balance "+ann+" --asset EUR --json | jq -c '[.ledger, .kestrel, .asset.symbol, .ledger_units, .unconfirmed_units]'", `[null,null,"EUR","1250","2000"]`)

	term.run("kestrel feed "+ann+" --asset EUR", "payment    +12.50 EUR [ledger +12.50 EUR]", "deposit    +20.00 EUR")
	term.run("kestrel feed "+ann+" --asset JPY --csv | cut -d, -f3,7-12,15,17-", "kind,amount,received,", "transfer,,,,,,accepted,order-7,JPY,1500,1500,0,0,0")
	term.run("kestrel feed "+ann, "nothing to list")
	term.run("kestrel feed", "asset_pay  (12.50 EUR) fee $2.01 [ledger -$2.01]")
	term.run("kestrel feed --csv | grep asset_pay | cut -d, -f7-11", "0.00,0.00,0.00,0.00,2.01")

	term.run("kestrel receipt "+paid+" --asset ETH --out paid.json", "0.00000123 ETH was paid")
	term.run("kestrel verify paid.json --chain $(jq -r .statement.chain paid.json)", "0.00000123 ETH was paid")
	term.fail("kestrel receipt "+paid+" --asset EUR", "is in ETH, and not in EUR")
	term.run("kestrel receipt $(kestrel key show $KESTREL_KEY) --asset JPY; ls", " JPY in Kestrel after epoch", ".JPY.receipt.json")

	// She has no dollars at all, and each asset has a free withdrawal.
	term.run("kestrel withdraw all --asset EUR --key ann.key --wait", "a withdrawal of 20.00 EUR", "The money is in")
	term.run("kestrel withdraw all --asset EUR --key ann.key --wait", "holds nothing", "Its last withdrawal is")
	term.run("kestrel withdraw all --asset JPY --key ann.key --wait --reference out", "a withdrawal of 1,500 JPY", "The money is in")
	term.run("kestrel withdraw all --asset JPY --key ann.key --wait --reference out", "already made this move")
	term.run("kestrel balance --key ann.key", "32.50 EUR on the ledger, and 0.00 EUR in", "1,500 JPY on the ledger")
	term.fail("kestrel deposit 1 --asset EUR --key ann.key", "no_funds", "dollars there for its fee")
}

func TestASlipAboutTheAssetSendsNothing(t *testing.T) {
	term := startWithAssets(t)
	for command, complaint := range map[string]string{
		"withdraw 5 --asset ''":        "it is empty",
		"withdraw 5 --asset EURO":      `no asset "EURO" is listed`,
		"withdraw '$5' --asset EUR":    "write a number of EUR",
		"withdraw 5.5 --asset JPY":     "a whole number of JPY",
		"withdraw 0 --asset ETH":       "the least amount is 0.00000001",
		"withdraw 1000001 --asset EUR": "holds 1,000,000.00 EUR in Kestrel, so Kestrel will reject 1,000,001.00 EUR",
		"asset mint 5":                 "--asset",
	} {
		term.fail("kestrel "+command, complaint)
	}
	term.run("kestrel feed", "nothing to list")
	term.run("KESTREL_ASSET=EUR kestrel withdraw 5", "a withdrawal of $5.00")
}

func TestARetryInAnotherAssetIsNeverTakenForTheSamePayment(t *testing.T) {
	term := startWithAssets(t)
	ann := term.newKey("ann")
	pay := "kestrel pay " + ann + " 5"
	for _, asset := range []string{"", " --asset EUR"} { // Both are 500 units.
		term.run(pay + asset)
		term.exits(3, pay+asset, "An equal move is saved already")
	}
	term.run(pay + " --asset EUR --reference invoice")
	term.run(pay+" --asset EUR --reference invoice --orders-dir elsewhere", "already made this move")
	for _, other := range []string{pay, pay + "00 --asset JPY"} {
		term.fail(other+" --reference invoice", "already that of another move")
		term.fail(other+" --reference invoice --orders-dir empty", "already that of another move")
	}
	term.run("kestrel withdraw 5 --asset EUR --reference some")
	term.fail("kestrel withdraw all --reference some", "already that of another move")
	term.fail("kestrel withdraw all --asset JPY --reference some", "already that of another move")
	term.run("kestrel balance "+ann, "Ledger   $5.00", "10.00 EUR on the ledger")
	term.run("cat treasury.key.orders/references/*/*.json | jq -c '.move | [.amount, .units]' | sort -u", `[null,"500"]`)
}

func TestAPayoutNeverPaysOneCurrencyAsAnother(t *testing.T) {
	term := startWithAssets(t)
	ann, bob := term.newKey("ann"), term.newKey("bob")
	term.run("kestrel pay " + ann + " 1")
	write := func(name, rows string) {
		must(t, os.WriteFile(filepath.Join(term.dir, name), []byte(strings.NewReplacer("ANN", ann, "BOB", bob).Replace(rows)), 0o600))
	}
	write("marked.csv", "reference,to,amount,currency\na,ANN,1.00,EUR\n")
	term.fail("kestrel payout marked.csv", `its currency is "EUR"`, "--asset")
	term.fail("kestrel payout marked.csv --asset JPY", "only JPY can be paid")
	write("signed.csv", "reference,to,amount\na,ANN,$1.00\n")
	term.fail("kestrel payout signed.csv --asset EUR", "is not an amount in EUR", "--asset")
	write("titled.csv", "PAYROLL for May, in EUR\r\n\r\nreference,to,amount\r\nJPY-1,ANN,1.00\r\n")
	term.fail("kestrel payout titled.csv", `the title "PAYROLL for May in EUR"`, "would pay them in US dollars")
	term.fail("kestrel payout titled.csv --asset EUR", "would pay them in EUR")
	term.fail(`eval kestrel payout titled.csv --asset EUR $(kestrel payout titled.csv 2>&1 | grep -e --ignore-title)`, "the recipient has no account in EUR")

	write("rows.csv", "reference,to,amount\na,ANN,10.50\nb,BOB,3\n")
	term.fail("kestrel payout rows.csv --asset EUR", "the recipient has no account in EUR")
	term.fail("kestrel payout rows.csv --max-account-fee 2", `the earlier results have row 3 in "EUR", and this run would pay it in USD`)
	term.fail("kestrel payout rows.csv --asset EUR --max-account-fee 1.50", "a recipient needs up to $2.00")
	term.run("kestrel payout rows.csv --asset EUR --max-account-fee 2 --wait", "It opens 3 accounts", "paid     2 rows, 13.50 EUR")
	term.run("cut -d, -f2,4,5,10- rows.results.csv", "reference,amount,result,asset,asset_amount\na,,paid,EUR,10.50\nb,,paid,EUR,3.00")
	term.run("kestrel payout rows.csv --asset EUR --json | jq -c '[.amount, .asset.symbol, .units, .result]'", `[0,"EUR","1050","paid"]`)
	term.fail("kestrel payout rows.csv --out other.csv --orders-dir elsewhere", "its reference is that of another move, a withdrawal of 10.50 EUR")
	term.run("kestrel balance "+ann, "Ledger   $1.00", "10.50 EUR on the ledger")
	term.run("kestrel balance "+bob, "Ledger   $0.00", "3.00 EUR on the ledger")
}

func TestAFastExitOfAnotherAssetPaysItsFeeInDollars(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) {
		withAssets(t)(p)
		p.Capital = 100_000_00
	})
	ann := term.newKey("ann")
	term.run("kestrel transfer " + ann + " 30000 --asset JPY")
	fast := "kestrel withdraw 10000 --asset JPY --fast --key ann.key"
	term.fail(fast, "has a fee of $0.01, and the ledger balance is $0.00", "signed nothing")
	term.run("kestrel pay " + ann + " 0.01") // That leaves nothing for a tip.
	term.fail(fast+" --max-cost 1", "JPY, and the limit is 1 JPY")
	sold := term.run("KESTREL_MAX_COST=0.50 "+fast+" --reference soon", "a tip of $0.00", "JPY has arrived", "JPY less than the amount")
	arrived := regexp.MustCompile(`([\d,]+ JPY) has arrived`).FindStringSubmatch(sold)[1]
	term.run(fast+" --reference soon", "already made this move", arrived)
	term.run("kestrel balance --key ann.key", "Ledger   $0.00", arrived+" on the ledger, and 20,000 JPY in Kestrel")
	term.run("kestrel status --mine --asset JPY --key ann.key", "10,000 JPY  bought for "+arrived)
	term.run("kestrel feed --asset JPY --key ann.key", "sale       +"+arrived)
	term.run("kestrel feed --key ann.key --json | jq -s 'map(.received | tonumber) | add | [.]' -c", "[1]")
	term.run("kestrel withdraw 1 --asset ETH --fast --to "+ann, "no account in ETH", "ETH has arrived")
}

func TestTheCouncilListsAnAssetWhoseIssuerMintsUntilItIsStopped(t *testing.T) {
	term := startWithAssets(t)
	issuer, heir, ann := term.newKey("issuer"), term.newKey("heir"), term.newKey("ann")
	term.run("kestrel pay " + issuer + " 10; kestrel pay " + heir + " 10")
	pass := func(file, flags string, described ...string) {
		term.run("kestrel asset propose "+file+" "+flags, described...)
		term.fail("kestrel asset announce "+file, "needs 1")
		term.run("KESTREL_REPLICAS=127.0.0.1:1 kestrel asset sign "+file+" --key authority.key", "Signed   by 1")
		term.run("kestrel asset announce "+file+"; kestrel asset announce "+file, "is in force")
	}
	term.fail("kestrel asset propose x.json --list EUR:2 --issuer "+issuer, "listed already")
	term.fail("kestrel asset propose x.json --list USD:2 --issuer "+issuer, "taken for the chain's own dollars")
	term.fail("kestrel asset propose x.json --list WETH:18 --issuer "+issuer, "scale one that has more")
	term.run("kestrel asset propose late.json --list LATE:0 --issuer " + issuer + "; kestrel asset sign late.json --key authority.key")
	pass("gold.json", "--list GOLD:3 --issuer "+issuer, "It lists GOLD, with 3 decimals", issuer)
	term.fail("kestrel asset announce late.json", "propose it again")
	term.run("jq '.asset.decimals = 0' gold.json >altered.json; kestrel asset show altered.json", "Signed   by 0")
	term.fail("kestrel asset sign gold.json --key issuer.key", "not in the council")

	mint := "kestrel asset mint 2.5 --asset GOLD --to " + ann + " --reference bar-1 --key issuer.key"
	term.run(mint+"; "+mint, "a mint of 2.500 GOLD", "already made this move")
	term.fail("kestrel asset mint 1 --asset GOLD", "not_issuer")
	term.run("kestrel asset mint 4 --asset GOLD --key issuer.key; kestrel asset burn 1 --asset GOLD --tag redeemed-1 --key issuer.key")
	term.run("kestrel asset show GOLD", "Supply   5.500 GOLD", "Minting  allowed", issuer)
	term.run("kestrel feed --asset GOLD --key issuer.key", "mint       +4.000 GOLD", "burn       -1.000 GOLD", "tag redeemed-1")

	pass("stop.json", "--stop GOLD", "It stops the minting of GOLD")
	term.fail("kestrel asset mint 1 --asset GOLD --key issuer.key", "minting_stopped")
	term.run("kestrel asset burn 3 --asset GOLD --key issuer.key; kestrel asset show | tr -s ' '", "GOLD 3 2.500 GOLD 0.000 GOLD stopped", "USD 2 $")
	pass("heir.json", "--change USD --issuer "+heir, "gives it a new issuer")
	term.run("kestrel asset show USD", heir, "allowed from block")
	term.run("kestrel status", "Issuer   "+heir+" may mint USD after")
	term.fail("kestrel asset mint 1 --asset USD --key heir.key", "minting_stopped")
}

func TestACallPaysInOneAssetAndIsPaidInAnother(t *testing.T) {
	needs.Program(t, appbuild.Compiler)
	term := startWithAssets(t)
	call, ann := "kestrel call --app "+term.deployChanger(), term.newKey("ann")
	term.run(call+" --asset JPY --limit 900 900 0", "may take up to 900 JPY", "accepted")
	term.run("kestrel pay " + ann + " 5; kestrel transfer " + ann + " 3 --asset EUR")
	change := call + " --key ann.key --asset EUR --payee-asset JPY 200 320"
	term.run(change+" --limit 2 --dry-run", "would pay 2.00 EUR", "would get 320 JPY")
	term.run(change+" --limit 2 --reference trip", "no account in JPY", "is to pay JPY to "+ann, "accepted")
	term.run(change+" --limit 2 --reference trip", "already made this move")
	term.fail(change+" --limit 1.99", "over_limit")
	term.run("kestrel balance "+ann, "1.00 EUR in Kestrel", "320 JPY in Kestrel")
	term.run("kestrel feed "+ann+" --asset EUR", "-2.00 EUR")
	term.run("kestrel feed "+ann+" --asset JPY", "+320 JPY")
	term.run("kestrel feed "+ann+" --json | jq -s 'map(.received, .sent | tonumber) | add'", "500")
}

func TestADevnetListsAnAssetAndItsTreasuryIssuesIt(t *testing.T) {
	needs.Time(t)
	t.Parallel()
	term := withKestrelInstalled(t)
	term.fail("kestrel devnet --asset EUR", "as in EUR:2")
	term.fail("kestrel devnet --asset EUR:2 --preset hourly", "needs the kernel")
	term.run(fmt.Sprintf(inAnotherTerminal, "kestrel devnet --dir devnet$port --asset EUR:2 --asset FINE:12")+`
		eval "$(grep -e --asset devnet.out)"
		kestrel asset mint 5 --asset FINE
		kestrel balance
		kestrel devnet --dir devnet$port --asset GBP:2 2>&1 || true`,
		"100,000,010.00 EUR on the ledger, and 99,999,990.00 EUR in Kestrel", "4,005.000000000000 FINE on the ledger", "--asset asks for another")
}

func TestAKeyWithNoAccountIsToldToGetOne(t *testing.T) { // bug 3981
	term := startWithAssets(t)
	ann, me := term.newKey("ann"), term.run("kestrel key show $KESTREL_KEY")
	for _, command := range []string{"bond", "asset mint 5 --asset EUR --to " + me} {
		term.fail("kestrel "+command+" --key ann.key", "your own key has none in dollars", "kestrel pay "+ann)
	}
	term.fail("kestrel transfer "+ann+" 5 --asset EUR --max-account-fee 0", "the recipient have none in EUR")
}
