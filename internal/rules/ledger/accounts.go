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
	// lastFree is the epoch of each account's last free withdrawal. A new account
	// starts at the epoch before its own, so that it jumps no queue by being new.
	lastFree []uint32
	founders int // how many came with the genesis

	seed  maphash.Seed
	slots []uint32 // an account plus one, or zero; probed linearly, at most half full
}

func newAccounts(founders int) *accounts {
	return &accounts{
		keys: make([]chain.Key, 0, founders), balances: make([]uint64, 0, founders), lastFree: make([]uint32, 0, founders),
		founders: founders,
		seed:     maphash.MakeSeed(), slots: make([]uint32, 2<<bits.Len(uint(founders))),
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

func (a *accounts) open(key chain.Key, balance uint64, lastFree uint32) chain.Account {
	if 2*(len(a.keys)+1) > len(a.slots) {
		a.slots = make([]uint32, 2*len(a.slots))
		for i, k := range a.keys {
			*a.slot(k) = uint32(i + 1)
		}
	}
	a.keys, a.balances, a.lastFree = append(a.keys, key), append(a.balances, balance), append(a.lastFree, lastFree)
	*a.slot(key) = uint32(len(a.keys))
	return chain.Account(len(a.keys) - 1)
}

// truncate forgets the newest accounts. Keys enter the table in order, so no
// older key's probe passes through a slot that this empties.
func (a *accounts) truncate(n int) {
	for i := len(a.keys) - 1; i >= n; i-- {
		*a.slot(a.keys[i]) = 0
	}
	a.keys, a.balances, a.lastFree = a.keys[:n], a.balances[:n], a.lastFree[:n]
}

// Account is an account as the ledger knows it. Only the guest knows its
// balance in Kestrel.
type Account struct {
	Index   chain.Account
	Key     chain.Key
	Balance uint64
	// Withdrew says that it has used the open epoch's free withdrawal.
	Withdrew bool
	// LastFree is the epoch since which it has had no free withdrawal.
	LastFree uint64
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
	lastFree := uint64(l.accounts.lastFree[index])
	return Account{index, l.accounts.keys[index], l.accounts.balances[index], lastFree == l.OpenEpoch(), lastFree}
}

// Accounts is how many accounts there are.
func (l *Ledger) Accounts() int { return len(l.accounts.keys) }

// credit cannot overflow, because all the money there is fits in a uint64.
func (d *Draft) credit(a chain.Account, amount uint64) {
	d.setBalance(a, d.l.accounts.balances[a]+amount)
}

func (d *Draft) setBalance(a chain.Account, balance uint64) {
	accounts, old := d.l.accounts, d.l.accounts.balances[a]
	accounts.balances[a] = balance
	d.onUndo(func() { accounts.balances[a] = old })
}

func checkPay(v view, t *terms, m chain.Pay) chain.Reason {
	_, exists := v.Account(m.To)
	switch {
	case m.Amount == 0:
		return chain.Malformed
	case m.To.SmallOrder():
		return chain.UnsafeKey
	case !exists && v.Accounts() == abi.MaxAccounts:
		return chain.AccountsFull
	case !exists:
		t.fee += v.Constants().AccountFee
	}
	t.amount = m.Amount
	return chain.OK
}

func (d *Draft) pay(m chain.Pay) {
	l := d.l
	to, exists := l.accounts.find(m.To)
	if !exists {
		to = l.accounts.open(m.To, 0, uint32(l.OpenEpoch()-1))
		d.onUndo(func() { l.accounts.truncate(int(to)) })
	}
	d.credit(to, m.Amount)
}
