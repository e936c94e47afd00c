package check

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// This file has rules 6 to 15 of docs/assets.md: purses, and what assets add to the users' moves.

// The kinds of message that assets add.
const (
	openMessage  = 11
	payeeMessage = 12
)

// purse names an account by its key's dollar account, and its asset.
type purse struct {
	owner chain.Account
	asset chain.AssetNumber
}

func (l *assetList) assetOf(a chain.Account) chain.AssetNumber { return l.purseOf[a].asset }

// ownerOf is the dollar account of an account's key.
func (l *assetList) ownerOf(a chain.Account) chain.Account {
	if p, ok := l.purseOf[a]; ok {
		return p.owner
	}
	return a
}

func (m *model) accountOf(h chain.Holder) (chain.Account, bool) {
	owner, ok := m.accounts[h.Key]
	if !ok || h.Asset.IsZero() {
		return owner, ok
	}
	account, ok := m.purses[purse{owner, m.assetNumbers[h.Asset]}] // None has the number 0.
	return account, ok
}

// addAccount opens the next account. A purse's key must have its dollar account.
func (m *model) addAccount(key chain.Key, asset chain.AssetNumber, balance uint64) {
	account := chain.Account(len(m.balances))
	if m.balances = append(m.balances, balance); asset == 0 {
		m.accounts[key] = account
		return
	}
	p := purse{m.accounts[key], asset}
	m.purses[p], m.purseOf[account] = account, p
}

// dropAccounts undoes addAccount for one key, down to so many accounts.
func (m *model) dropAccounts(key chain.Key, count int) {
	for account := chain.Account(count); int(account) < len(m.balances); account++ {
		if p, ok := m.purseOf[account]; ok {
			delete(m.purses, p)
			delete(m.purseOf, account)
		} else {
			delete(m.accounts, key)
		}
	}
	m.balances = m.balances[:count]
}

// sourceOf is rule 10. For a mint it is the sender's dollar account.
func (m *model) sourceOf(e chain.Entry) (chain.Account, *breach) {
	kind, id := e.Move.Kind(), chain.SumOf(e.Move).Asset
	call, _ := e.Move.(chain.Call)
	if id.IsZero() && call.Payee == (chain.Holder{}) && kind != chain.KindMint && kind != chain.KindBurn {
		return m.accounts[e.Sender], nil
	}
	_, listed := m.assetNumbers[id]
	_, payeeListed := m.assetNumbers[call.Payee.Asset]
	source, exists := m.accountOf(chain.Holder{Key: e.Sender, Asset: id})
	switch {
	case m.Rules < fifthEdition:
		return 0, broke(IllegalMove, "the edition has no assets")
	case chain.CheckFields(e.Move) != nil:
		return 0, broke(IllegalMove, "it names two sums, or is a call to no application")
	case !listed || !payeeListed:
		return 0, broke(IllegalMove, "it names an asset that is not listed")
	case kind == chain.KindMint:
		return m.accounts[e.Sender], nil
	case !exists:
		return 0, broke(IllegalMove, "its sender has no purse of that asset")
	}
	return source, nil
}

// openPurse opens the purse that a move pays, and its key's dollar account if that is missing too. The caller drops them after a breach.
func (m *model) openPurse(move chain.Move) (price uint64, _ *breach) {
	to, limit := chain.Recipient(move), chain.ExtrasOf(move).MaxAccountFee
	pay, pays := move.(chain.Pay)
	if pays {
		limit = pay.MaxAccountFee
	}
	if _, exists := m.accountOf(to); exists || pays && to.Key == chain.Escrow {
		return 0, nil
	}
	if _, exists := m.accounts[to.Key]; !exists {
		m.addAccount(to.Key, 0, 0)
		price = m.priceOfAccount(uint64(len(m.balances)))
	}
	m.addAccount(to.Key, m.assetNumbers[to.Asset], 0)
	price += m.priceOfAccount(uint64(len(m.balances)))
	if limit == 0 && !pays || price > limit || to.Key.SmallOrder() || len(m.balances) > abi.MaxAccounts {
		return 0, broke(IllegalMove, "it may not open that purse for %d", price)
	}
	return price, nil
}

// openingOf is the message that tells the kernel of the newest account.
func (m *model) openingOf() chain.Message {
	newest := chain.Account(len(m.balances) - 1)
	return chain.Message{Kind: openMessage, Allowance: abi.BasicAllowance, To: newest, Amount: uint64(m.assetOf(newest))}
}

// announcePurse admits the open message of a move that is no call. The caller takes it back after a breach.
func (m *model) announcePurse(move chain.Move, source chain.Account) *breach {
	opening := m.openingOf()
	if b := m.roomFor(opening); b != nil {
		return b
	}
	if m.append(opening); move.Kind() != chain.KindWithdraw {
		return nil
	}
	return m.roomFor(chain.Message{Kind: abi.Transfer, Allowance: abi.BasicAllowance, From: source, To: opening.To, Amount: chain.SumOf(move).Units})
}

// payAsset is a pay of another asset than dollars, whose recipient is open by now.
func (m *model) payAsset(source chain.Account, move chain.Pay, fee uint64) *breach {
	to, _ := m.accountOf(chain.Recipient(move))
	credited := &m.balances[to]
	if move.To == chain.Escrow {
		credited = m.escrowOf(m.assetOf(source))
	}
	switch {
	case move.InAsset.Units == 0:
		return noAmount
	case move.To == chain.Escrow && m.repairIsDue():
		return broke(IllegalMove, "it tops up the escrow while a repair is due")
	}
	b := m.charge(source, fee, move.InAsset.Units)
	if b == nil {
		*credited += move.InAsset.Units
	}
	return b
}

func (m *model) mint(sender chain.Key, move chain.Mint, fee uint64) *breach {
	a := m.assets[m.assetNumbers[move.Sum.Asset]]
	to, exists := m.accountOf(chain.Recipient(move))
	switch {
	case move.Sum.Units == 0:
		return noAmount
	case sender != a.issuer || a.stopped || m.height < a.mintsFrom:
		return broke(WrongSupply, "its sender is not the issuer, or may not mint now")
	case !within(mostSupply, a.supply, move.Sum.Units):
		return broke(WrongSupply, "it adds %d to a supply of %d", move.Sum.Units, a.supply)
	case !exists:
		return broke(IllegalMove, "its recipient has no account")
	}
	b := m.charge(m.accounts[sender], fee, 0)
	if b == nil {
		a.supply, m.balances[to] = a.supply+move.Sum.Units, m.balances[to]+move.Sum.Units
	}
	return b
}

func (m *model) burn(sender chain.Key, source chain.Account, units, fee uint64) *breach {
	a := m.assets[m.assetOf(source)]
	switch {
	case units == 0:
		return noAmount
	case sender != a.issuer:
		return broke(WrongSupply, "its sender is not the issuer")
	}
	b := m.charge(source, fee, units)
	if b == nil {
		a.supply -= units
	}
	return b
}
