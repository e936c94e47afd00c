package ledger_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// ending is a state whose outbox holds some withdrawals' records, and either refunds or accepts every deposit.
func (w *world) ending(epoch uint64, refunds bool, records ...chain.Record) *machine.State {
	e, _ := w.Epoch(epoch)
	var withdrawals, deposits []byte
	for _, r := range records {
		withdrawals = r.Append(withdrawals, e.Stamp())
	}
	for i := uint32(0); i < e.Deposits && !refunds; i++ {
		deposits = accepted(0, 0).Append(deposits, e.Stamp())
	}
	state := new(machine.State)
	state.Write(abi.Outbox, withdrawals)
	state.Write(abi.Outbox+abi.RecordSize*abi.FirstDepositRecord, deposits)
	return state
}

// settleAs has both seats vote for an end of the oldest pending epoch, and takes its pages. It returns the outcome of that block.
func (w *world) settleAs(refunds bool, records ...chain.Record) chain.Outcome {
	w.t.Helper()
	epoch := w.ConfirmedEpoch() + 1
	state := w.ending(epoch, refunds, records...)
	end := story{w.Constants().TraceBits, state.Root()}
	e, _ := w.Epoch(epoch)
	entries := []chain.Entry{w.votes(end, 3, 4), settles(epoch, end)}
	for _, number := range chain.PagesOf(e.Withdrawals, e.Deposits) {
		page, path := state.Page(number)
		entries = append(entries, w.entry(honest, chain.PayPage{Epoch: epoch, Number: number, Page: &page, Path: path}))
	}
	b, reasons := w.try(entries...)
	if w.PaidEpoch() != epoch {
		w.t.Fatalf("epoch %d is held up: %v", epoch, reasons)
	}
	w.reload()
	return b.Outcome
}

// settleAll settles every epoch that has messages, and rejects its withdrawals.
func (w *world) settleAll() {
	w.t.Helper()
	for {
		switch open, _ := w.Epoch(w.OpenEpoch()); {
		case w.PaidEpoch()+1 < open.Number:
			w.settleAs(false)
		case open.Messages > 0:
			w.try()
		default:
			return
		}
	}
}

// paysPage saves a withdrawal for each record, and has them settled with those records.
func (w *world) paysPage(records ...chain.Record) chain.Outcome {
	w.t.Helper()
	w.settleAll()
	var entries []chain.Entry
	for range records {
		entries = append(entries, w.entry(alice, chain.Withdraw{To: alice, Amount: 1}))
	}
	if b, _ := w.try(entries...); !closed(&b.Outcome) {
		w.until(closed)
	}
	return w.settleAs(false, records...)
}

func statusesOf(payouts []chain.Payout) (statuses []uint32) {
	for _, p := range payouts {
		statuses = append(statuses, p.Status)
	}
	return statuses
}

func TestAShortfallInOneAssetDelaysNoOtherEvenOnItsPage(t *testing.T) {
	for _, short := range []chain.AssetID{eur, usd} {
		w := withAssets(t, kernelConstants())
		other := map[chain.AssetID]chain.AssetID{eur: usd, usd: eur}[short]
		victim, _ := w.purse(pauper, short)
		spared, _ := w.purse(pauper, other)
		golden, _ := w.purse(pauper, xau)
		thief, _ := w.purse(alice, short)
		asset, _ := w.Asset(short)
		escrow := w.Books(asset.Number).Escrow

		page := w.paysPage(accepted(golden, 1000), accepted(thief, escrow), accepted(spared, 30), accepted(victim, 7))
		if !slices.Equal(statusesOf(page.Payouts), []uint32{abi.Accepted, chain.Owed, abi.Accepted, chain.Owed}) || w.LackingOf(asset.Number) != 7 ||
			w.has(pauper, xau) != 1000 || w.has(pauper, other) != 30 || w.has(pauper, short) != 0 || w.Books(asset.Number).Escrow != escrow {
			t.Fatalf("%s is short, and the page gives %+v", asset.Name(), page.Payouts)
		}
		if page.Debts.Oldest == 0 || (page.Debts.Sum > 0) != asset.IsDollars() {
			t.Errorf("%s is short, and the block tells of the debts %+v", asset.Name(), page.Debts)
		}
		w.expect(chain.EscrowShort, alice, in(short, 7, chain.Deposit{To: alice}))
		w.expect(chain.OK, alice, in(other, 7, chain.Deposit{To: alice}))
		w.expect(chain.OK, alice, in(other, 7, chain.Pay{To: chain.Escrow}))
		if w.paysPage(accepted(spared, 1)); w.has(pauper, other) != 31 || w.LackingOf(asset.Number) != 7 {
			t.Fatalf("%s lacks %d, and the other asset has paid %d", asset.Name(), w.LackingOf(asset.Number), w.has(pauper, other))
		}
		if paid := w.expect(chain.OK, alice, in(short, 7, chain.Pay{To: chain.Escrow})).Outcome.Debts.Paid; len(paid) != 2 || w.has(pauper, short) != 7 || w.InDebt() {
			t.Errorf("the top-up of %s pays %+v", asset.Name(), paid)
		}
	}
}

func TestADepositOfAnAssetIsKeptForItsRefund(t *testing.T) {
	w := withAssets(t, kernelConstants())
	w.settleAll()
	thief, _ := w.purse(pauper, eur)
	w.expect(chain.OK, alice, chain.Withdraw{To: alice, Amount: 1})
	w.expect(chain.OK, alice, in(eur, 500, chain.Deposit{To: alice}))
	w.reload()
	if page := w.settleAs(false, accepted(thief, 1001)); page.Payouts[0].Status != chain.Owed {
		t.Fatalf("a later deposit pays %+v", page.Payouts)
	}
	if refunds := w.settleAs(true).Refunds; len(refunds) != 1 || w.has(alice, eur) != 4000 || w.LackingOf(1) != 1 {
		t.Errorf("the refunds are %+v, and alice holds %d", refunds, w.has(alice, eur))
	}
}

func TestARepairWritesOffAKeysDebtsInAnyAsset(t *testing.T) {
	c := kernelConstants()
	c.UnbondBlocks = 3
	w := withAssets(t, c)
	thief, _ := w.purse(alice, eur)
	victim, _ := w.purse(pauper, eur)
	w.paysPage(accepted(thief, 1<<63), accepted(thief, 1<<63), accepted(victim, 7))
	if w.enact(func(t *chain.Terms) { t.WriteOff = []chain.Key{alice} }); w.InDebt() {
		w.try()
		w.try()
	}
	if w.InDebt() || w.has(pauper, eur) != 7 || w.has(alice, eur) != 4000 {
		t.Errorf("the debts are %+v, and the victim holds %d", w.DebtsOf(1), w.has(pauper, eur))
	}
}

func TestAChainOfEdition4GetsAssetsByItsAmendment(t *testing.T) {
	c := small()
	c.Rules = chain.ProgressRules
	w := newWorld(t, c)
	w.expect(chain.NotEnabled, stranger, w.listing(euros))
	w.expect(chain.NotEnabled, stranger, w.issuer(usd, alice))
	for _, m := range []chain.Move{in(eur, 1, chain.Pay{To: bob}), in(usd, 1, chain.Mint{To: bob}), in(usd, 1, chain.Burn{}), in(eur, 1, chain.Withdraw{To: bob})} {
		w.expect(chain.NotEnabled, alice, m)
	}
	w.enact(func(t *chain.Terms) { t.Constants.Rules = chain.KnownRules })
	w.expect(chain.NoKernel, stranger, w.listing(euros))
	w.expect(chain.OK, stranger, w.issuer(usd, alice))
	for range c.UnbondBlocks {
		w.try()
	}
	w.reload()
	if w.expect(chain.OK, alice, in(usd, 5, chain.Mint{To: pauper})); w.balance(pauper) != 5 {
		t.Errorf("the pauper holds %d", w.balance(pauper))
	}
}

func TestASaleOfAnAssetCostsItsProviderNoDollarsAndIsRepaidInThatAsset(t *testing.T) {
	w := withAssets(t, kernelConstants())
	w.settleAll()
	seller, _ := w.purse(pauper, eur)
	sale := func(provider chain.Key, account chain.Account, price, cover uint64) chain.Move {
		q := w.quote(provider, price, cover)
		q.Seller = account
		return in(eur, 500, chain.Withdraw{To: pauper, Quotes: []chain.Quote{q}})
	}
	w.expect(chain.NoFunds, pauper, sale(alice, seller, 490, 1000))
	w.expect(chain.OK, bob, chain.Pay{To: pauper, Amount: 10})
	w.expect(chain.BadQuote, pauper, sale(alice, 2, 490, 1000)) // That is the pauper's dollar account.
	w.expect(chain.BadQuote, pauper, sale(alice, seller, 0, 1000))
	w.expect(chain.ProviderDry, pauper, sale(bob, seller, 490, 1000))

	dollars, sold := w.balance(alice), w.entry(pauper, sale(alice, seller, 490, 999))
	sold.Tip = 3
	b, reasons := w.try(sold, w.entry(pauper, sale(alice, seller, 490, 999)))
	buyer, left := w.purse(alice, eur)
	if reasons[1] != chain.Uncovered || left != 4000-490 || w.has(pauper, eur) != 490 || w.balance(alice) != dollars ||
		w.balance(pauper) != 10-3-w.Constants().MoveFee || w.Exposure(buyer) != 490 {
		t.Fatalf("two sales are answered %v, and give %+v and %+v", reasons, b.Outcome.Sales, b.Outcome.Charges)
	}
	if w.settleAs(false, accepted(seller, 500)); w.has(alice, eur) != 4010 || w.has(pauper, eur) != 490 {
		t.Errorf("the provider ends with %d, and the seller with %d", w.has(alice, eur), w.has(pauper, eur))
	}
}

func TestAChainOfEdition4ListsAssetsOnceItHasMovedToTheKernel(t *testing.T) {
	c := beforeVotes()
	c.TraceBits, c.UnbondBlocks = kernelConstants().TraceBits, 3
	w := newWorld(t, c)
	w.genesis.GuestDigest, w.genesis.Program.Contract = sha256.Sum256(guest.ELF()), abi.RefundContract
	w.Ledger = w.fresh()
	w.expect(chain.OK, stranger, w.amendment(w.proposal(func(t *chain.Terms) {
		withImage(t, []byte{1})
		t.Constants, t.Program.Contract = c.WithKernel(), abi.KernelContract
		t.Guest = chain.GuestHash(t.Program, t.Image)
	}), authority))
	w.expect(chain.OK, stranger, chain.Piece{Data: []byte{1}})
	w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	w.expect(chain.NotEnabled, stranger, w.listing(euros))
	w.closeOne()
	w.expect(chain.OK, stranger, w.listing(euros))
	w.expect(chain.OK, alice, in(eur, 50, chain.Mint{To: alice, MaxAccountFee: anyFee}))
	w.expect(chain.OK, alice, in(eur, 20, chain.Deposit{To: alice}))
	if w.reload(); w.Books(1) != (chain.Books{Asset: 1, Supply: 50, Escrow: 20}) {
		t.Errorf("the books are %+v", w.Books(1))
	}
}
