package check

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// holders are twins on a chain with the kernel and other assets, whose small escrows the made-up outboxes soon empty.
type holders struct {
	*voters
	listed []chain.Listing
}

func newHolders(t *testing.T, seed uint64) *holders {
	w := &holders{newVoters(t, seed, true), []chain.Listing{euro, yen}}
	g := w.Genesis
	g.Program.Contract, g.Assets, g.Issuer = abi.KernelContract, slices.Clone(w.listed), key(alice)
	g.Constants.TraceBits, g.Constants.EpochBlocks, g.Constants.UnbondBlocks = 24, 3+seed%4, 2+seed%5
	g.Constants.BlockSteps, g.Constants.CarrySteps = 1<<16, 1<<18
	g.Constants = g.Constants.WithKernel()
	g.Accounts[alice].Ledger, g.Accounts[bob].Ledger = 1<<30, 1<<20
	for _, purse := range [][2]int{{alice, 1}, {bob, 1}, {honest, 1}, {bob, 2}, {liar, 2}} {
		g.Accounts = append(g.Accounts, genesis.Account{Key: key(purse[0]), Ledger: 300, Kestrel: seed % 3, Asset: chain.AssetNumber(purse[1])})
	}
	w.twins = newTwins(w.stage, seed)
	w.sound, w.appends = true, seed%2 == 0
	return w
}

func (w *holders) drawAsset() chain.AssetID {
	return pick(w.twins, euro.ID(), euro.ID(), yen.ID(), yen.ID(), pick(w.twins, w.listed...).ID(), pick(w.twins, chain.AssetID{}, chain.AssetID{}, chain.AssetID{1}))
}

func (w *holders) drawListMove() chain.Entry {
	m, serial := w.model, w.near(w.model.listSerial+1)
	approve := func(statement []byte) []chain.Approval {
		return []chain.Approval{{Key: key(alice), Signature: chain.Signature(ed25519.Sign(secret(alice+w.random.IntN(12)/11), statement))}}
	}
	issuer := pick(w.twins, key(alice), key(alice), key(bob), key(bob), chain.Key{}, chain.Key{1})
	if w.random.IntN(4) == 0 {
		move := chain.SetIssuer{Serial: serial, Asset: w.drawAsset(), Issuer: issuer}
		move.Approvals = approve(move.ToSign(m.id))
		return w.entry(key(29), move)
	}
	fresh := fmt.Sprint("A", w.salt)
	symbol := pick(w.twins, fresh, fresh, fresh, fresh, pick(w.twins, "EUR", "USD", "CENTS", "E", "1A", "Ab", "A-B", "ABCDEFGHIJKL", "ABCDEFGHIJKLM"))
	move := chain.ListAsset{Serial: serial, Listing: chain.Listing{Symbol: symbol, Decimals: pick[uint8](w.twins, 0, 2, 12, 12, 13), Issuer: issuer}}
	move.Approvals, w.listed = approve(move.ToSign(m.id)), append(w.listed, move.Listing)
	return w.entry(key(29), move)
}

// drawHolding puts each limit of a move of any asset at its edge now and then.
func (w *holders) drawHolding() chain.Entry {
	m, asset := w.model, w.drawAsset()
	sender, to := key(w.random.IntN(pick(w.twins, 2, people))), pick(w.twins, key(bob), key(w.random.IntN(people)), key(w.random.IntN(30)), chain.Escrow)
	source, _ := m.accountOf(chain.Holder{Key: sender, Asset: asset})
	number := m.assetNumbers[asset]
	units := w.near(1, 3, 7, 7, m.balances[source], m.sumOfDebts(number)+m.depositedAfter(m.paid(), number)-*m.escrowOf(number))
	quotes := w.drawQuotes(sender, units)
	for i := range quotes {
		provider, _ := m.accountOf(chain.Holder{Key: quotes[i].Provider, Asset: asset})
		quotes[i].Seller, quotes[i].Floor = pick(w.twins, source, source, quotes[i].Seller), pick(w.twins, 0, w.near(m.balances[provider]-quotes[i].Price))
		needed := units
		for _, debit := range m.debits(source, quotes[i].Height) {
			needed += debit
		}
		quotes[i].Cover = pick(w.twins, 1<<40, w.near(needed))
	}
	limit := pick(w.twins, 0, 9*m.AccountFee, w.near(m.AccountFee, 2*m.AccountFee))
	move := pick[chain.Move](w.twins,
		chain.Pay{To: to, MaxAccountFee: limit}, chain.Pay{To: chain.Escrow}, chain.Deposit{To: to, MaxAccountFee: limit}, chain.Transfer{To: to, MaxAccountFee: limit},
		chain.Withdraw{To: to, MaxAccountFee: limit}, chain.Withdraw{To: sender}, chain.Withdraw{To: to, MaxAccountFee: limit, Quotes: quotes},
		chain.Mint{To: to, MaxAccountFee: limit}, chain.Burn{}, w.drawKernelMove(), w.drawKernelMove())
	switch call, _ := move.(chain.Call); {
	case move.Kind() == chain.KindDeposit, chain.Recipient(move).Key == chain.Escrow && len(m.debtsIn(number)) < 3:
		units = w.near(1) // so that the escrows run short
	case move.Kind() == chain.KindMint && w.random.IntN(10) == 0 && !asset.IsZero():
		units = w.near(mostSupply - m.assets[number].supply)
	case move.Kind() == chain.KindCall && call.App.IsZero():
		return w.entry(sender, move)
	case move.Kind() == chain.KindCall && w.random.IntN(2) == 0:
		call.Payee, call.MaxAccountFee, call.Room = chain.Holder{Key: key(w.random.IntN(30)), Asset: w.drawAsset()}, limit, chain.Room{}
		move = call
	}
	e := w.entry(sender, chain.WithSum(move, chain.Sum{Asset: asset, Units: units}))
	e.Tip = pick[uint64](w.twins, 0, 0, 0, 1)
	return e
}

func (w *holders) step() *chain.Outcome {
	entries := []chain.Entry{w.drawListMove()}
	for range w.random.IntN(25) {
		entries = append(entries, w.drawHolding())
	}
	for range 30 * (w.random.IntN(4) / 3) { // so that more of a made-up page counts
		entries = append(entries, w.entry(key(alice), chain.Withdraw{To: key(bob), Amount: 3}))
	}
	if m := w.model; m.announced == nil && len(m.debts) > 0 && w.random.IntN(5) == 0 {
		entries = slices.Insert(entries, 0, w.drawWriteOff())
	}
	return w.offer(append(entries, w.drawBlock(false)...))
}

func (w *holders) drawWriteOff() chain.Entry {
	m := w.model
	t := *m.inForce().Terms
	t.Follows, t.WriteOff = m.inForce().Enactment, []chain.Key{key(pick(w.twins, alice, bob, liar))}
	move := chain.Amend{Serial: m.serial + 1, Terms: t.Encode()}
	move.Approvals = []chain.Approval{{Key: key(alice), Signature: chain.Signature(ed25519.Sign(secret(alice), move.ToSign(m.id)))}}
	return w.entry(key(29), move)
}

func TestTheModelAndTheLedgerKeepTheSameAssets(t *testing.T) {
	seen, seeds := sightings{}, uint64(8)
	if needs.Long() {
		seeds = 120
	}
	for seed := range seeds {
		w := newHolders(t, seed)
		for m := w.model; m.height < 150; {
			o := w.step()
			other := func(d chain.Debt) bool { return m.assetOf(d.Payee) > 0 }
			paid := func(status uint32) bool {
				return slices.ContainsFunc(o.Payouts, func(p chain.Payout) bool { return p.Status == status && m.assetOf(p.Payee) > 0 })
			}
			for _, message := range o.Messages {
				seen.add("a purse is opened", message.Type() == openMessage)
				seen.add("a call has a payee", message.Type() == payeeMessage)
				seen.add("a call may take another asset", message.Type() == abi.Call && message.From != message.To)
			}
			for _, e := range w.built[len(w.built)-1].Entries {
				seen.add("a mint", e.Move.Kind() == chain.KindMint)
				seen.add("a burn", e.Move.Kind() == chain.KindBurn)
				seen.add("a new issuer", e.Move.Kind() == chain.KindSetIssuer)
			}
			seen.add("as many listings as a day allows", len(m.assets) > 2+dailyListings)
			seen.add("one asset is paid while another is owed", paid(abi.Accepted) && paid(statusOwed))
			seen.add("a debt of another asset is paid", slices.ContainsFunc(o.Debts.Paid, other))
			seen.add("a debt of another asset is written off", slices.ContainsFunc(o.Debts.WrittenOff, other))
			seen.add("another asset is sold", slices.ContainsFunc(o.Sales, func(s chain.Sale) bool { return m.assetOf(s.To) > 0 }))
			seen.add("another asset is refunded", slices.ContainsFunc(o.Refunds, func(r chain.Refund) bool { return m.assetOf(r.Payee) > 0 }))
		}
	}
	seen.want(t, 3)
}

func TestTheModelFindsPlantedErrorsInAssets(t *testing.T) {
	w := newHolders(t, 1)
	for range 150 {
		w.step()
	}
	if found := w.replayVotes(func(*model, []*chain.Block) {}); slices.ContainsFunc(found, func(v Violation) bool { return v.Rule != SlowSettlement }) {
		t.Fatal(found)
	}
	edit := func(kind chain.Kind, change func(*chain.Entry)) func(*model, []*chain.Block) {
		return func(_ *model, blocks []*chain.Block) {
			for _, b := range blocks {
				for i, e := range b.Entries {
					if e.Move.Kind() == kind {
						change(&b.Entries[i])
					}
				}
			}
		}
	}
	for name, planted := range map[string]struct {
		rule  Rule
		plant func(*model, []*chain.Block)
	}{
		"a stranger mints": {WrongSupply, edit(chain.KindMint, func(e *chain.Entry) { e.Sender = key(honest) })},
		"a mint passes the cap": {WrongSupply, edit(chain.KindMint, func(e *chain.Entry) {
			e.Move = chain.WithSum(e.Move, chain.Sum{Asset: chain.SumOf(e.Move).Asset, Units: mostSupply + 1})
		})},
		"the council signed another listing": {IllegalMove, edit(chain.KindListAsset, func(e *chain.Entry) {
			move := e.Move.(chain.ListAsset)
			move.Listing.Issuer = key(liar)
			e.Move = move
		})},
		"an issuer that was stopped mints": {WrongSupply, func(m *model, _ []*chain.Block) {
			for _, a := range m.assets {
				a.stopped = true
			}
		}},
		"an escrow has a unit more":    {WrongOutcome, func(m *model, _ []*chain.Block) { m.assets[2].escrow++ }},
		"a block leaves out its books": {WrongOutcome, func(_ *model, blocks []*chain.Block) { blocks[9].Outcome.Books = nil }},
	} {
		if found := w.replayVotes(planted.plant); !hasRule(found, planted.rule) {
			t.Errorf("when %s, it finds %v", name, found)
		}
	}
}
