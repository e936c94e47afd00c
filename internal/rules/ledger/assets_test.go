package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

var (
	euros, gold = chain.Listing{Symbol: "EUR", Decimals: 2, Issuer: alice}, chain.Listing{Symbol: "XAU", Decimals: 6, Issuer: bob}
	eur, xau    = euros.ID(), gold.ID()
	usd         chain.AssetID
)

const anyFee = math.MaxUint64

// checkBooks holds each asset's supply to what the blocks have minted and burnt, and its books to the balances and to what the blocks have said.
func (w *world) checkBooks(b *chain.Block) {
	w.t.Helper()
	for _, e := range b.Entries {
		switch m := e.Move.(type) {
		case chain.Mint:
			w.minted[m.Sum.Asset] += m.Sum.Units
		case chain.Burn:
			w.minted[m.Sum.Asset] -= m.Sum.Units
		}
	}
	if w.Assets() == 1 {
		return
	}
	for _, books := range b.Outcome.Books {
		w.books[books.Asset] = books
	}
	held := make([]uint64, w.Assets())
	for i := range chain.Account(w.Accounts()) {
		held[w.AccountAt(i).Asset] += w.AccountAt(i).Balance
	}
	for asset := chain.AssetNumber(1); int(asset) < w.Assets(); asset++ {
		books, told := w.Books(asset), w.books[asset]
		if told.Asset = asset; books != told || books.Supply != w.minted[w.AssetAt(asset).ID] || held[asset]+books.Escrow != books.Supply {
			w.t.Fatalf("after block %d the books are %+v, the blocks have said %+v, and the ledger holds %d", b.Height, books, told, held[asset])
		}
	}
	if decoded, err := chain.DecodeBlock(b.Encode()); err != nil || decoded.Verify() != nil || !reflect.DeepEqual(decoded.Outcome.Books, b.Outcome.Books) {
		w.t.Fatalf("block %d does not come back from its encoding: %v", b.Height, err)
	}
}

func approvals(message []byte, signers ...byte) (all []chain.Approval) {
	for _, name := range signers {
		secret := secretOf(name)
		all = append(all, chain.Approval{Key: chain.KeyOf(secret), Signature: chain.Signature(ed25519.Sign(secret, message))})
	}
	return all
}

func (w *world) listing(l chain.Listing) chain.ListAsset {
	m := chain.ListAsset{Serial: w.AssetSerial() + 1, Listing: l}
	m.Approvals = approvals(m.ToSign(w.ID()), authority)
	return m
}

func (w *world) issuer(asset chain.AssetID, key chain.Key) chain.SetIssuer {
	m := chain.SetIssuer{Serial: w.AssetSerial() + 1, Asset: asset, Issuer: key}
	m.Approvals = approvals(m.ToSign(w.ID()), authority)
	return m
}

func in(asset chain.AssetID, units uint64, m chain.Move) chain.Move {
	return chain.WithSum(m, chain.Sum{Asset: asset, Units: units})
}

// withAssets returns a world in which alice and bob have each minted an asset, and have put a thousand of it in the escrow for the pauper.
func withAssets(t *testing.T, c chain.Constants) *world {
	w := newWorld(t, c)
	for _, l := range []chain.Listing{euros, gold} {
		w.expect(chain.OK, stranger, w.listing(l))
		w.expect(chain.OK, l.Issuer, in(l.ID(), 5000, chain.Mint{To: l.Issuer, MaxAccountFee: anyFee}))
	}
	w.try(w.entry(alice, in(eur, 1000, chain.Deposit{To: pauper, MaxAccountFee: anyFee})), w.entry(bob, in(xau, 1000, chain.Deposit{To: pauper, MaxAccountFee: anyFee})))
	return w
}

func (w *world) purse(key chain.Key, id chain.AssetID) (index chain.Account, balance uint64) {
	w.t.Helper()
	asset, _ := w.Asset(id)
	a, ok := w.Purse(key, asset.Number)
	if !ok {
		w.t.Fatalf("%c has no purse of %s", key[0], asset.Name())
	}
	return a.Index, a.Balance
}

func (w *world) has(key chain.Key, id chain.AssetID) uint64 {
	w.t.Helper()
	_, balance := w.purse(key, id)
	return balance
}

func TestOnlyTheCouncilListsAnAssetAndOnlyASoundOne(t *testing.T) {
	w := newWorld(t, kernelConstants())
	forged, skipping := w.listing(euros), w.listing(euros)
	forged.Approvals, skipping.Serial = approvals(forged.ToSign(w.ID()), 'x'), 2
	swapped := w.listing(euros)
	swapped.Listing.Issuer = bob
	w.expect(chain.NoQuorum, stranger, forged)
	w.expect(chain.NoQuorum, stranger, swapped)
	w.expect(chain.WrongSerial, stranger, skipping)
	w.expect(chain.Malformed, stranger, w.listing(chain.Listing{Symbol: "USD", Issuer: alice}))
	w.expect(chain.UnknownAsset, alice, in(eur, 1, chain.Mint{To: alice}))

	listed := w.listing(euros)
	_, reasons := w.try(w.entry(stranger, listed), w.entry(alice, in(eur, 1, chain.Mint{To: alice, MaxAccountFee: anyFee})), w.entry(stranger, listed))
	if !slices.Equal(reasons, []chain.Reason{chain.OK, chain.OK, chain.Busy}) {
		t.Fatalf("a listing, a mint and the listing again are answered %v", reasons)
	}
	w.expect(chain.WrongSerial, stranger, listed)
	w.expect(chain.SymbolTaken, stranger, w.listing(chain.Listing{Symbol: "EUR", Decimals: 6, Issuer: bob}))
}

func TestAStolenQuorumFillsTheListOnlySlowly(t *testing.T) {
	c := kernelConstants()
	c.EpochBlocks = 2
	w := newWorld(t, c)
	for i := range abi.MaxAssets - 2*chain.DailyListings - 2 {
		w.genesis.Assets = append(w.genesis.Assets, chain.Listing{Symbol: fmt.Sprint("G", i), Issuer: alice})
	}
	for w.Ledger = w.fresh(); w.Assets() < abi.MaxAssets; {
		_, reasons := w.try(w.entry(stranger, w.listing(chain.Listing{Symbol: fmt.Sprint("A", w.Assets()), Issuer: alice})))
		if inTime := (w.Height()-1)%48 < chain.DailyListings; inTime != (reasons[0] == chain.OK) || !inTime && reasons[0] != chain.ListingTooSoon {
			t.Fatalf("block %d answers a listing %v", w.Height(), reasons[0])
		}
	}
	w.reload()
	w.expect(chain.AssetsFull, stranger, w.listing(euros))
}

func TestAStopIsAtOnceAndANewIssuerWaitsOutANotice(t *testing.T) {
	c := kernelConstants()
	c.UnbondBlocks = 5
	w := withAssets(t, c)
	w.expect(chain.NotIssuer, bob, in(eur, 1, chain.Mint{To: alice}))
	w.expect(chain.NotIssuer, pauper, in(eur, 1, chain.Burn{}))
	w.expect(chain.OK, stranger, w.issuer(eur, chain.Key{}))
	w.reload()
	w.expect(chain.MintingStopped, alice, in(eur, 1, chain.Mint{To: alice}))
	w.expect(chain.NoFunds, alice, in(eur, 4001, chain.Burn{}))
	w.expect(chain.OK, alice, in(eur, 4000, chain.Burn{}))
	w.expect(chain.OK, bob, in(xau, 1, chain.Mint{To: bob}))

	for _, asset := range []chain.AssetID{eur, usd} {
		w.expect(chain.OK, stranger, w.issuer(asset, bob))
		w.expect(chain.NotIssuer, alice, in(asset, 1, chain.Mint{To: alice}))
		for range c.UnbondBlocks - 2 {
			w.expect(chain.MintingStopped, bob, in(asset, 1, chain.Mint{To: alice}))
		}
		w.expect(chain.OK, bob, in(asset, 70, chain.Mint{To: alice}))
	}
	if charge := w.expect(chain.OK, bob, in(usd, 30, chain.Burn{})).Outcome.Charges[0]; charge.Debit != 30+charge.Fee || w.Books(0).Supply != supply+40 {
		t.Errorf("the burn of dollars has the charge %+v, and leaves %+v", charge, w.Books(0))
	}
}

func TestNoMintOverflowsASupply(t *testing.T) {
	c := kernelConstants()
	c.UnbondBlocks = 1
	w := withAssets(t, c)
	w.expect(chain.OK, stranger, w.issuer(usd, alice))
	for asset, there := range map[chain.AssetID]uint64{eur: 5000, usd: supply} {
		for _, units := range []uint64{math.MaxUint64, math.MaxUint64 - there + 1, chain.MaxSupply - there + 1} {
			w.expect(chain.OverSupply, alice, in(asset, units, chain.Mint{To: alice}))
		}
		w.expect(chain.OK, alice, in(asset, chain.MaxSupply-there, chain.Mint{To: alice}))
		w.expect(chain.OverSupply, alice, in(asset, 1, chain.Mint{To: alice}))
		w.expect(chain.OK, alice, in(asset, 2, chain.Burn{}))
		w.expect(chain.OK, alice, in(asset, 2, chain.Mint{To: alice}))
		w.reload()
	}
}

func TestAPurseIsOpenedWithItsKeysDollarAccountAndTheKernelIsTold(t *testing.T) {
	w := withAssets(t, kernelConstants())
	price, next, dollars := w.Constants().AccountPrice(w.Accounts()), chain.Account(w.Accounts()), w.balance(alice)
	w.expect(chain.UnknownAccount, alice, in(eur, 5, chain.Transfer{To: bob}))
	w.expect(chain.UnknownAccount, bob, in(eur, 5, chain.Transfer{To: alice}))
	w.expect(chain.AccountTooDear, alice, in(eur, 5, chain.Pay{To: stranger, MaxAccountFee: 2*price - 1}))
	w.expect(chain.NoFunds, alice, in(eur, 4001, chain.Pay{To: stranger, MaxAccountFee: anyFee}))
	withdrawal := in(eur, 7, chain.Withdraw{To: bob, MaxAccountFee: price})
	b, _ := w.try(w.entry(alice, in(eur, 5, chain.Pay{To: stranger, MaxAccountFee: 2 * price})), w.entry(alice, withdrawal))
	messages := b.Outcome.Messages
	from, _ := w.purse(alice, eur)
	if own := chain.OwnMessage(messages, withdrawal); own != 2 || messages[own].From != from || messages[own].To != next+2 ||
		messages[0] != chain.OpenMessage(next+1, 1) || messages[1] != chain.OpenMessage(next+2, 1) {
		t.Errorf("the messages are %+v", messages)
	}
	if w.reload(); w.has(stranger, eur) != 5 || w.balance(stranger) != 0 || w.has(alice, eur) != 3995 || w.balance(alice) != dollars-3*price-2*w.Constants().MoveFee {
		t.Errorf("the stranger holds %d, and alice %d and %d cents", w.has(stranger, eur), w.has(alice, eur), w.balance(alice))
	}
}

func TestWhoeverHasNoDollarsWithdrawsEachAssetFree(t *testing.T) {
	w := withAssets(t, kernelConstants())
	for _, asset := range []chain.AssetID{eur, xau, usd} {
		if charge := w.expect(chain.OK, pauper, in(asset, 5, chain.Withdraw{To: pauper})).Outcome.Charges[0]; charge != (chain.Charge{}) {
			t.Errorf("it is charged %+v", charge)
		}
		w.reload()
		w.expect(chain.NoFunds, pauper, in(asset, 5, chain.Withdraw{To: pauper}))
	}
}

func TestACallPaysFromItsPurseAndNamesItsPayeeByKey(t *testing.T) {
	w := withAssets(t, kernelConstants())
	call := chain.Call{App: w.deploy(), Allowance: 9000, Data: "x", Payee: chain.Holder{Key: alice, Asset: xau}}
	w.expect(chain.UnknownAccount, alice, in(eur, 50, call))
	call.MaxAccountFee = anyFee
	w.expect(chain.UnknownAccount, alice, in(xau, 50, call))
	b, _ := w.try(w.entry(bob, chain.Call{App: call.App, Allowance: 9000}), w.entry(alice, in(eur, 50, call)))
	payer, _ := w.purse(alice, eur)
	payee, _ := w.purse(alice, xau)
	messages := b.Outcome.Messages[2:]
	if !slices.Equal(typesOf(messages), []uint32{abi.Open, abi.Block, abi.Payee, abi.Data, abi.Call}) || messages[1].From != payee+1 || messages[2].To != payee {
		t.Fatalf("the messages are %+v", messages)
	}
	if own := messages[chain.OwnMessage(messages, call)]; own.From != 0 || own.Payer() != payer || own.MaxDebit() != 50 || own.Allowance != 9000-2*abi.BasicAllowance {
		t.Errorf("the call is %+v", own)
	}
}

func TestAMoveThatOutlivesARestoreNeverMovesAnotherAsset(t *testing.T) {
	lost, w := withAssets(t, kernelConstants()), newWorld(t, kernelConstants())
	if asset, _ := lost.Asset(eur); asset.Number != 1 {
		t.Fatalf("euros are asset %d", asset.Number)
	}
	// The ledger goes back to its first block. Other euros then get that number, and the same keys get purses at the same indexes.
	if err := lost.Restore(w.Snapshot()); err != nil || lost.Assets() != 1 || lost.Accounts() != w.Accounts() {
		t.Fatalf("the restore leaves %d assets and %d accounts: %v", lost.Assets(), lost.Accounts(), err)
	}
	other := chain.Listing{Symbol: "EUR", Decimals: 6, Issuer: alice}
	w.Ledger = lost.Ledger
	w.expect(chain.OK, stranger, w.listing(other))
	w.expect(chain.OK, alice, in(other.ID(), 5000, chain.Mint{To: alice, MaxAccountFee: anyFee}))
	call := chain.Call{App: w.deploy(), Allowance: 9000}
	for _, m := range []chain.Move{chain.Mint{To: alice}, chain.Burn{}, chain.Pay{To: alice}, chain.Deposit{To: alice}, chain.Withdraw{To: alice}, call} {
		w.expect(chain.UnknownAsset, alice, in(eur, 5, m))
	}
	call.Payee = chain.Holder{Key: alice, Asset: eur}
	w.expect(chain.UnknownAsset, alice, call)
}
