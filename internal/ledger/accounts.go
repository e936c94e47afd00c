package ledger

import (
	"hash/maphash"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// accounts holds the ledger's balances, and finds an account by its key. The
// index is a table of four bytes a slot, where a map would repeat each key.
type accounts struct {
	keys     []chain.Key
	balances []uint64
	founders int // how many came with the genesis

	seed  maphash.Seed
	slots []uint32 // an account plus one, or zero; probed linearly, at most half full
}

func newAccounts(founders int) *accounts {
	return &accounts{
		keys: make([]chain.Key, 0, founders), balances: make([]uint64, 0, founders), founders: founders,
		seed: maphash.MakeSeed(), slots: make([]uint32, 2<<bits.Len(uint(founders))),
	}
}

// slot is where key is, or else where it would go.
func (a *accounts) slot(key chain.Key) *uint32 {
	for i := maphash.Comparable(a.seed, key); ; i++ {
		s := &a.slots[i&uint64(len(a.slots)-1)]
		if *s == 0 || a.keys[*s-1] == key {
			return s
		}
	}
}

func (a *accounts) find(key chain.Key) (chain.Account, bool) {
	s := *a.slot(key)
	return chain.Account(s - 1), s != 0
}

func (a *accounts) open(key chain.Key, balance uint64) chain.Account {
	if 2*(len(a.keys)+1) > len(a.slots) {
		a.slots = make([]uint32, 2*len(a.slots))
		for i, k := range a.keys {
			*a.slot(k) = uint32(i + 1)
		}
	}
	a.keys, a.balances = append(a.keys, key), append(a.balances, balance)
	*a.slot(key) = uint32(len(a.keys))
	return chain.Account(len(a.keys) - 1)
}

// truncate forgets the newest accounts. Keys enter the table in order, so no
// older key's probe passes through a slot that this empties.
func (a *accounts) truncate(n int) {
	for i := len(a.keys) - 1; i >= n; i-- {
		*a.slot(a.keys[i]) = 0
	}
	a.keys, a.balances = a.keys[:n], a.balances[:n]
}

// Account is an account as the ledger knows it. Only the guest knows its
// balance in Kestrel.
type Account struct {
	Index   chain.Account
	Key     chain.Key
	Balance uint64
	// Withdrew says that it has used the open epoch's free withdrawal.
	Withdrew bool
}

// Account finds an account by its key.
func (l *Ledger) Account(key chain.Key) (Account, bool) {
	index, ok := l.accounts.find(key)
	if !ok {
		return Account{}, false
	}
	return l.AccountAt(index), true
}

// AccountAt finds an account by an index less than Accounts.
func (l *Ledger) AccountAt(index chain.Account) Account {
	return Account{index, l.accounts.keys[index], l.accounts.balances[index], l.withdrew[index]}
}

// Accounts is how many accounts there are.
func (l *Ledger) Accounts() int { return len(l.accounts.keys) }

// credit cannot overflow, because all the money there is fits in a uint64.
func (d *Draft) credit(a chain.Account, amount uint64) {
	d.setBalance(a, d.l.accounts.balances[a]+amount)
}

func (d *Draft) setBalance(a chain.Account, balance uint64) {
	if d.keepsBalances {
		return
	}
	accounts, old := d.l.accounts, d.l.accounts.balances[a]
	accounts.balances[a] = balance
	d.onUndo(func() { accounts.balances[a] = old })
}

// charge takes an amount and a fee from an account, if it holds both. The
// caller puts the amount somewhere, and may refuse nothing afterwards.
func (d *Draft) charge(a chain.Account, amount, fee uint64) chain.Reason {
	balance := d.l.accounts.balances[a]
	if amount > balance || fee > balance-amount {
		return chain.NoFunds
	}
	d.setBalance(a, balance-amount-fee)
	d.l.totals.Fees += fee
	return chain.OK
}

func (d *Draft) pay(sender chain.Account, m chain.Pay) chain.Reason {
	l := d.l
	fee := l.constants.MoveFee
	to, exists := l.accounts.find(m.To)
	switch {
	case m.Amount == 0:
		return chain.Malformed
	case m.To.SmallOrder():
		return chain.UnsafeKey
	case !exists && l.Accounts() == abi.MaxAccounts:
		return chain.AccountsFull
	case !exists:
		fee += l.constants.AccountFee
	}
	if reason := d.charge(sender, m.Amount, fee); reason != chain.OK {
		return reason
	}
	if !exists {
		to = l.accounts.open(m.To, 0)
		d.onUndo(func() { l.accounts.truncate(int(to)) })
	}
	d.credit(to, m.Amount)
	return chain.OK
}
