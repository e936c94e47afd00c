package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/receipt"
)

// issuing is a chain whose treasury issues euros, and has paid a shop in them in every way that there is.
// It signs plain envelopes and calls the schema, so that it shows what the daemons say to any program.
type issuing struct {
	*terminal
	replica      api.LedgerClient
	watcher      api.WatcherClient
	id           chain.ID
	secret       ed25519.PrivateKey
	issuer, shop chain.Key
	euro         chain.Denomination
	moves        map[string]*api.Move
	app          chain.AppID
}

// changer takes all of a call's limit, and pays its argument to its payee.
func changer() string {
	var code []appabi.Instruction
	load := func(to uint32, op uint8, offset int32) {
		code = append(code, appbuild.Make(appabi.Load+op, to, 0, 0, appabi.InputStart+offset))
	}
	system := func(number int32) {
		code = append(code, appbuild.Make(appabi.Add, 17, 0, 0, number), appbuild.Make(appabi.Sys, 0, 0, 0, 0))
	}
	const word, half = 3, 6
	for number, at := range [][3]int32{appabi.SysTake: {44, 40, 16}, appabi.SysPay: {300, 296, 8}} {
		if number > 0 {
			load(10, half, at[0])
			load(11, half, at[1])
			load(12, word, at[2])
			system(int32(number))
		}
	}
	code = append(code, appbuild.Make(appabi.Add, 10, 0, 0, abi.Accepted), appbuild.Make(appabi.Add, 12, 0, 0, 0))
	system(appabi.SysExit)
	return string(appfile.Image{Code: appbuild.Encode(append(code, appabi.Instruction{Op: appabi.Trap})...)}.File())
}

func startIssuing(t *testing.T, capital uint64) *issuing {
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.TraceBits, p.Capital = 26, capital })
	x := &issuing{terminal: term, shop: chain.KeyOf(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), moves: map[string]*api.Move{}}
	x.replica = api.NewLedgerClient(http.DefaultClient, "http://"+term.chain.Replicas[0].API)
	x.watcher = api.NewWatcherClient(http.DefaultClient, "http://"+term.chain.Watchers[0].API)
	x.secret = term.secret(setup.TreasuryKey)
	x.id, x.issuer = answerOf(x, x.replica.Status, &api.StatusRequest{}).ChainID(), chain.KeyOf(x.secret)
	x.euro = x.list("EUR", 3)
	must(t, x.app.UnmarshalText([]byte(x.send("deploy", chain.Deploy{Image: changer(), Room: chain.Room{MaxFee: 100}}).Id)))
	call := chain.Call{App: x.app, Allowance: 20_000, Argument: 6, Payee: chain.Holder{Key: x.shop, Asset: x.euro.ID}}
	for i, m := range []chain.Move{
		chain.Mint{To: x.issuer, MaxAccountFee: 100}, chain.Deposit{To: x.issuer}, chain.Pay{To: x.shop, MaxAccountFee: 200, Tag: "order-1"},
		chain.Transfer{To: x.shop}, call, chain.Burn{}, chain.Withdraw{To: x.shop},
	} {
		x.send(m.Kind().String(), chain.WithSum(m, x.euro.Of([]uint64{1_000_000, 500_000, 40_000, 3_000, 90, 11, 200}[i]).Sum()))
	}
	_, err := term.ledger().AwaitWithdrawal(term.ctx, x.idOf("withdraw"), func(*api.Withdrawal) {})
	must(t, err)
	return x
}

func (x *issuing) list(symbol string, decimals uint8) chain.Denomination {
	authority, serial := x.terminal.secret(setup.AuthorityKey), answerOf(x, x.replica.Assets, &api.AssetsRequest{}).Serial
	m := chain.ListAsset{Serial: serial + 1, Listing: chain.Listing{Symbol: symbol, Decimals: decimals, Issuer: x.issuer}}
	m.Approvals = []chain.Approval{{Key: chain.KeyOf(authority), Signature: chain.Signature(ed25519.Sign(authority, m.ToSign(x.id)))}}
	x.send("listing", m)
	return m.Listing.Denomination()
}

// answerOf asks again for as long as a daemon says that it is not ready.
func answerOf[Request, Answer any](x *issuing, call func(context.Context, *Request) (*Answer, error), request *Request) *Answer {
	x.t.Helper()
	for {
		answer, err := call(x.ctx, request)
		if connect.CodeOf(err) != connect.CodeUnavailable || x.ctx.Err() != nil {
			must(x.t, err)
			return answer
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (x *issuing) send(name string, move chain.Move) *api.Move {
	x.t.Helper()
	expiry := answerOf(x, x.replica.Status, &api.StatusRequest{}).Height + 200
	saved, err := x.ledger().Deliver(x.ctx, chain.Envelope{Chain: x.id, Expiry: expiry, Moves: []chain.Move{move}}.Sign(x.secret))
	if err != nil || !saved.Saved() {
		x.t.Fatalf("the %s is answered %v, %v", name, saved.Reason, err)
	}
	x.moves[name] = answerOf(x, x.replica.Move, &api.MoveRequest{Id: saved.ID.String()}).Move
	return x.moves[name]
}

func (x *issuing) idOf(name string) (id chain.MoveID) {
	must(x.t, id.UnmarshalText([]byte(x.moves[name].Id)))
	return id
}

func (x *issuing) account(key chain.Key, asset string) *api.Account {
	return answerOf(x, x.replica.Account, &api.AccountRequest{By: &api.AccountRequest_Key{Key: key.String()}, Asset: asset}).Account
}

// feedOf has a line for each event of a watcher's feed. It fails the test unless they add up to the ledger's balance.
func (x *issuing) feedOf(key chain.Key, asset string, start uint64) (lines []string) {
	x.t.Helper()
	for _, e := range answerOf(x, x.watcher.Feed, &api.FeedRequest{Key: key.String(), Asset: asset}).Events {
		lines = append(lines, fmt.Sprintf("%s +%s -%s", e.Kind.Word(), e.ReceivedValue().Plain(), e.SentValue().Plain()))
		if start += e.LedgerInValue().Units - e.LedgerOutValue().Units; e.Move.GetAmount()+e.Move.GetLimit()+e.Move.GetWithdrawal().GetAmount() > 0 ||
			asset != "" && e.Received+e.Sent+e.LedgerIn+e.LedgerOut+e.Credit(key) > 0 {
			x.t.Errorf("euros show as cents in %v", e)
		}
	}
	if account := x.account(key, asset); account.Value().Units != start || asset != "" && account.Balance > 0 {
		x.t.Errorf("the feed adds up to %d, and the account is %v", start, account)
	}
	return lines
}

func (x *issuing) receiptOf(request *api.AttestRequest) *api.SignedReceipt {
	x.t.Helper()
	request.Majority = true
	signed := answerOf(x, x.replica.Attest, request).Receipt
	must(x.t, receipt.Verify(signed, x.id))
	return signed
}

// balanceReceipt waits until the recorded state has all that the shop was sent in Kestrel.
func (x *issuing) balanceReceipt() *api.SignedReceipt {
	for {
		signed := x.receiptOf(&api.AttestRequest{About: &api.AttestRequest_Account{Account: x.shop.String()}, Asset: "EUR"})
		if held, _ := receipt.AmountOf(signed.Statement, receipt.Asked); held == x.euro.Of(3_006) {
			return signed
		}
		x.send("filler", chain.Transfer{To: x.issuer, Amount: 1})
	}
}

func TestTheDaemonsShowAnAssetOnlyInItsOwnFields(t *testing.T) {
	x := startIssuing(t, 0)
	for _, c := range []struct {
		key   chain.Key
		asset string
		start uint64
		want  string
	}{
		{x.shop, "EUR", 0, "payment +40.000 -0.000, transfer +3.000 -0.000, adjustment +0.006 -0.000, withdrawal +0.000 -0.000, payout +0.200 -0.000"},
		{x.shop, "", 0, ""},
		{x.issuer, x.euro.ID.String(), 0, "mint +1000.000 -0.000, deposit +500.000 -500.000, payment +0.000 -40.000, transfer +0.000 -3.000, " +
			"other +0.000 -0.090, burn +0.000 -0.011, withdrawal +0.000 -0.200"},
		{x.issuer, "", treasury, strings.Join(slices.Repeat([]string{"other +0.00 -0.00"}, 7), ", ")},
	} {
		if got := strings.Join(x.feedOf(c.key, c.asset, c.start), ", "); got != c.want {
			t.Errorf("the feed of %s in %q is %s", c.key, c.asset, got)
		}
	}
	listed := answerOf(x, x.replica.Assets, &api.AssetsRequest{}).Assets[1]
	if listed.Denomination.Chain() != x.euro || listed.Supply != 999_989 || listed.Escrow != 499_800 || !listed.Minting || listed.Alarm != "" {
		t.Errorf("the list has %v", listed)
	}
	balance := answerOf(x, x.watcher.Balance, &api.BalanceRequest{Chain: x.id.String(), Account: x.account(x.shop, "EUR").Index, Unconfirmed: true})
	if balance.Balance+balance.Unconfirmed.GetBalance() > 0 || balance.Units != 3_006 {
		t.Errorf("the shop's balance in Kestrel is %v", balance)
	}
	if status := answerOf(x, x.watcher.Status, &api.WatcherStatusRequest{}); status.Alarm != "" || len(status.AssetAlarms) > 0 {
		t.Errorf("the watcher says %v", status)
	}
	x.checkReceipts(t)
	x.checkApplication(t)
	x.checkNotice(t)
	if _, err := x.replica.Feed(x.ctx, &api.FeedRequest{Key: x.shop.String(), Asset: "GBP"}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("the feed of an asset that is not listed gives %v", err)
	}
}

func (x *issuing) checkNotice(t *testing.T) {
	authority, m := x.terminal.secret(setup.AuthorityKey), chain.SetIssuer{Serial: 2, Issuer: x.shop}
	m.Approvals = []chain.Approval{{Key: chain.KeyOf(authority), Signature: chain.Signature(ed25519.Sign(authority, m.ToSign(x.id)))}}
	x.send("issuer", m)
	if notices := answerOf(x, x.replica.Status, &api.StatusRequest{}).IssuerNotices; len(notices) != 1 || !strings.Contains(notices[0], x.shop.String()+" may mint USD") {
		t.Errorf("an issuer of dollars has been named, and the status says %q", notices)
	}
}

func (x *issuing) checkReceipts(t *testing.T) {
	for name, want := range map[string]string{"pay": "asset_paid 40.000", "withdraw": "asset_paid 0.200", "mint": "asset_paid 1000.000", "transfer": "asset_saved "} {
		s := x.receiptOf(&api.AttestRequest{About: &api.AttestRequest_Id{Id: x.moves[name].Id}}).Statement
		if s["fact"]+" "+s["paid_amount"] != want || receipt.AssetOf(s) != x.euro || strings.Contains(fmt.Sprint(s), "dollars") {
			t.Errorf("the receipt of the %s says %v", name, s)
		}
	}
	if s := x.balanceReceipt().Statement; s["fact"] != "asset_balance" || strings.Contains(fmt.Sprint(s), "dollars") {
		t.Errorf("the receipt of the balance says %v", s)
	}
}

func (x *issuing) checkApplication(t *testing.T) {
	read := answerOf(x, x.watcher.Read, &api.ReadRequest{Chain: x.id.String(), App: x.app.String(), Length: 1})
	if read.Holds != 0 || len(read.Holdings) != 1 || read.Holdings[0].Value() != x.euro.Of(84) {
		t.Errorf("the application holds %v", read)
	}
	trial := answerOf(x, x.watcher.Try, &api.TryRequest{
		Chain: x.id.String(), App: x.app.String(), From: x.account(x.issuer, "").Index, Limit: 25, Argument: 80, Payee: chain.Key{7}.String(), PayeeAsset: "EUR",
	})
	if p := trial.Payments; len(p) != 2 || p[0].SentValue() != (chain.Amount{Units: 25}) || p[1].ReceivedValue() != x.euro.Of(80) || p[1].Received != 0 {
		t.Errorf("a purchase for a new purse is tried as %v", trial)
	}
}

func TestTheLastReleaseTakesNoAssetForDollars(t *testing.T) {
	old := needs.Release(t, needs.BeforeAssets)
	x := startIssuing(t, 0)
	text, err := protojson.Marshal(x.balanceReceipt())
	must(t, err)
	must(t, os.WriteFile(filepath.Join(x.dir, "balance.json"), text, 0o600))
	x.fail(fmt.Sprintf("%s verify balance.json --chain %s", old, x.id), "does not give its balance")
	for command, want := range map[string]string{
		"balance " + x.shop.String(): "$0.00", "feed " + x.shop.String(): "nothing to list", "feed " + x.issuer.String(): "asset_pay  fee $2.01",
		"status " + x.moves["withdraw"].Id: x.moves["withdraw"].Id, "receipt " + x.moves["pay"].Id: "asset_paid", "receipt " + x.moves["withdraw"].Id: "asset_paid",
	} {
		printed := x.run(old+" "+command, want)
		for _, units := range []uint64{1_000_000, 500_000, 40_000, 3_000, 90, 6, 11, 200, 3_006, 40_200} {
			if cents := (chain.Amount{Units: units}); strings.Contains(printed, cents.String()) || strings.Contains(printed, "dollars") {
				t.Errorf("its %s shows %s, or names dollars:\n%s", command, cents, printed)
			}
		}
	}
}

func TestAProviderBuysOnlyAnAssetThatItsOperatorHasNamed(t *testing.T) {
	x := startIssuing(t, capital)
	daemon, seller := x.chain.Providers[0], x.account(x.issuer, "EUR").Index
	provider := api.NewProviderClient(http.DefaultClient, "http://"+daemon.API)
	request := &api.QuoteRequest{Chain: x.id.String(), Seller: seller, Asset: x.euro.ID.String(), Units: 10_000}
	var key chain.Key
	must(t, key.UnmarshalText([]byte(x.awaitBook(daemon, "bought", (*api.BookResponse).GetBuying).Key)))
	x.send("capital", chain.WithSum(chain.Pay{To: key, MaxAccountFee: 100}, x.euro.Of(400_000).Sum()))
	if answer := answerOf(x, provider.Quote, request); answer.Quote != nil || !strings.Contains(answer.Why, "has not named") {
		t.Fatalf("it answers %v", answer)
	}
	x.restart(daemon, fmt.Sprintf(`assets = ["%s:0.5"]\n`, x.euro.ID))
	x.awaitBook(daemon, "bought euros", func(b *api.BookResponse) bool { return b.Buying && len(b.Assets) == 1 && b.Assets[0].Why == "" })
	if answer := answerOf(x, provider.Quote, &api.QuoteRequest{Chain: x.id.String(), Seller: seller, Amount: 1000}); answer.Quote != nil {
		t.Errorf("it takes a purse for dollars: %v", answer)
	}
	said := answerOf(x, provider.Quote, request)
	quote, err := said.Quote.Chain()
	if err != nil || said.Quote.Price+said.Quote.Cover+said.Quote.Floor > 0 || quote.Price != 10_000-500-10 || quote.Verify(x.id, 10_000) {
		t.Fatalf("it answers %v", said)
	}
	sale := x.send("sale", chain.WithSum(chain.Withdraw{To: x.shop, Quotes: []chain.Quote{quote}}, x.euro.Of(10_000).Sum())).Withdrawal.Sale
	_, err = x.ledger().AwaitWithdrawal(x.ctx, x.idOf("sale"), func(*api.Withdrawal) {})
	must(t, err)
	x.awaitBook(daemon, "was repaid", func(b *api.BookResponse) bool { return b.Assets[0].Balance == 400_510 && b.Balance == capital })
	if got := strings.Join(x.feedOf(key, "EUR", 0), ", "); got != "payment +400.000 -0.000, sale +0.000 -9.490, payout +10.000 -0.000" || sale.Price+sale.Arrived > 0 {
		t.Errorf("the sale is %v, and the provider's feed %s", sale, got)
	}
	x.feedOf(x.issuer, "", treasury)
	x.feedOf(x.shop, "EUR", 0)
	if s := x.receiptOf(&api.AttestRequest{About: &api.AttestRequest_Id{Id: x.moves["sale"].Id}}).Statement; s["paid_amount"] != "9.490" {
		t.Errorf("its receipt says %v", s)
	}
}

// The restore loses an asset, and another then gets its number and the indexes of its purses.
func TestARestoreTurnsNoAssetIntoAnother(t *testing.T) {
	x := startIssuing(t, 0)
	restore := x.backUp()
	trade := func(symbol string) (asset chain.Denomination, purse uint32) {
		asset = x.list(symbol, 0)
		call := chain.Call{App: x.app, Allowance: 20_000, Argument: 6, Payee: chain.Holder{Key: x.shop, Asset: asset.ID}, MaxAccountFee: 100, Room: chain.Room{Cells: 4, MaxFee: 100}}
		for _, m := range []chain.Move{chain.Mint{To: x.issuer, MaxAccountFee: 100}, chain.Deposit{To: x.issuer}, call} {
			x.send(m.Kind().String(), chain.WithSum(m, asset.Of(50).Sum()))
		}
		read := answerOf(x, x.watcher.Read, &api.ReadRequest{Chain: x.id.String(), App: x.app.String(), Length: 1})
		if feed := x.feedOf(x.shop, symbol, 0); len(read.Holdings) != 2 || read.Holdings[1].Value() != asset.Of(44) || !slices.Equal(feed, []string{"adjustment +6 -0"}) {
			t.Errorf("the application holds %v, and the shop's feed of %s is %q", read.Holdings, symbol, feed)
		}
		return asset, x.account(x.shop, symbol).Index
	}
	lost, index := trade("GBP")
	restore()
	if _, again := trade("JPY"); again != index {
		t.Fatalf("the shop's purse is account %d, where the lost one was %d", again, index)
	}
	expiry := answerOf(x, x.replica.Status, &api.StatusRequest{}).Height + 100
	late := chain.Envelope{Chain: x.id, Expiry: expiry, Moves: []chain.Move{chain.WithSum(chain.Transfer{To: x.shop}, lost.Of(1).Sum())}}.Sign(x.secret)
	if answer, err := x.ledger().Deliver(x.ctx, late); answer.Reason != chain.UnknownAsset && !errors.Is(err, chain.UnknownAsset) {
		t.Errorf("a transfer of the lost asset is answered %v, %v", answer.Reason, err)
	}
	if status := answerOf(x, x.watcher.Status, &api.WatcherStatusRequest{}); status.Alarm != "" || len(status.AssetAlarms) > 0 {
		t.Errorf("the watcher says %v", status)
	}
}
