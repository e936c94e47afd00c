package ledger

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// accounts holds the ledger's balances, and finds an account by its key.
type accounts struct {
	founders []chain.Key // those of the genesis; it never changes
	opened   table[chain.Key]
	balances table[uint64]
	// lastFree is the period of each account's last free withdrawal. A new account
	// starts at the period before its own, so that it jumps no queue by being new.
	lastFree table[uint32]

	// The index takes four bytes a slot, where a map would repeat each key. It is in
	// shards, each of which grows by itself, so that no block has to hash every key again.
	seed   maphash.Seed
	shards []shard
}

const indexShards = 1 << 10

type shard struct {
	slots []uint32 // an account plus one, or zero; probed linearly, at most half full
	used  int
}

// index builds the index, and fails if two accounts have one key.
func (a *accounts) index() error {
	a.seed, a.shards = maphash.MakeSeed(), make([]shard, indexShards)
	size := 2 << bits.Len(uint(a.len()/indexShards))
	slots := make([]uint32, indexShards*size)
	for i := range a.shards {
		a.shards[i].slots = slots[i*size:][:size]
	}
	for i := range chain.Account(a.len()) {
		if !a.insert(i) {
			return fmt.Errorf("the account %s is listed twice", a.key(i))
		}
	}
	return nil
}

func (a *accounts) len() int { return len(a.founders) + a.opened.len }

func (a *accounts) key(i chain.Account) chain.Key {
	if int(i) < len(a.founders) {
		return a.founders[i]
	}
	return a.opened.at(int(i) - len(a.founders))
}

// start is where the search for a key begins.
func (a *accounts) start(key chain.Key) (*shard, uint64) {
	hash := maphash.Comparable(a.seed, key)
	return &a.shards[hash%indexShards], hash / indexShards
}

func (s *shard) at(i uint64) *uint32 { return &s.slots[i&uint64(len(s.slots)-1)] }

// home is the first slot that the search for a key reads.
func (a *accounts) home(key chain.Key) *uint32 {
	s, i := a.start(key)
	return s.at(i)
}

// slot is where key is, or else where it would go.
func (a *accounts) slot(key chain.Key) (*shard, *uint32) {
	for s, i := a.start(key); ; i++ {
		if slot := s.at(i); *slot == 0 || a.key(chain.Account(*slot-1)) == key {
			return s, slot
		}
	}
}

func (a *accounts) find(key chain.Key) (chain.Account, bool) {
	_, slot := a.slot(key)
	return chain.Account(*slot - 1), *slot != 0
}

// insert adds an account to the index, unless its key is there already.
func (a *accounts) insert(i chain.Account) bool {
	s, slot := a.slot(a.key(i))
	if *slot != 0 {
		return false
	}
	*slot = uint32(i + 1)
	s.used++
	if 2*s.used > len(s.slots) {
		old := s.slots
		*s = shard{slots: make([]uint32, 2*len(old))}
		slices.Sort(old) // closeNewest relies on the order
		for _, slot := range old {
			if slot != 0 {
				a.insert(chain.Account(slot - 1))
			}
		}
	}
	return true
}

// open adds an empty account for a key that has none.
func (a *accounts) open(key chain.Key, lastFree uint32) {
	i := chain.Account(a.len())
	a.opened.push(key)
	a.balances.push(0)
	a.lastFree.push(lastFree)
	a.insert(i)
}

// closeNewest undoes an open. Keys enter a shard in order, so no older key's probe
// passes through the slot that this empties.
func (a *accounts) closeNewest() {
	s, slot := a.slot(a.key(chain.Account(a.len() - 1)))
	*slot = 0
	s.used--
	a.opened.pop()
	a.balances.pop()
	a.lastFree.pop()
}

// freeze returns a copy without an index, which later changes do not reach.
func (a *accounts) freeze() *accounts {
	return &accounts{founders: a.founders, opened: a.opened.freeze(), balances: a.balances.freeze(), lastFree: a.lastFree.freeze()}
}

// Account is an account as the ledger knows it. Only the guest knows its
// balance in Kestrel.
type Account struct {
	Index   chain.Account
	Key     chain.Key
	Balance uint64
	// Withdrew says that it has used this period's free withdrawal.
	Withdrew bool
	// LastFree is the period since which it has had no free withdrawal.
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
	lastFree := uint64(l.accounts.lastFree.at(int(index)))
	return Account{index, l.accounts.key(index), l.accounts.balances.at(int(index)), lastFree == l.period, lastFree}
}

// Accounts is how many accounts there are.
func (l *Ledger) Accounts() int { return l.accounts.len() }

// credit cannot overflow, because all the money there is fits in a uint64.
func (d *Draft) credit(a chain.Account, amount uint64) {
	d.setBalance(a, d.l.accounts.balances.at(int(a))+amount)
}

func (d *Draft) setBalance(a chain.Account, balance uint64) {
	accounts, old := d.l.accounts, d.l.accounts.balances.at(int(a))
	accounts.balances.set(int(a), balance)
	d.onUndo(func() { accounts.balances.set(int(a), old) })
}

func checkPay(v view, t *terms, m chain.Pay) chain.Reason {
	t.amount = m.Amount
	switch _, exists := v.Account(m.To); {
	case m.Amount == 0:
		return chain.Malformed
	case isTopUp(v, m) && v.repairUnderWay():
		return chain.RepairDue
	case isTopUp(v, m): // It opens no account.
	case m.To.SmallOrder():
		return chain.UnsafeKey
	case !exists:
		return checkOpening(v, t, m.To, m.MaxAccountFee)
	}
	return chain.OK
}

// checkOpening adds to a move's fee the price of an account for a key that has none.
func checkOpening(v view, t *terms, key chain.Key, limit uint64) chain.Reason {
	price := v.Constants().AccountPrice(v.Accounts())
	switch {
	case key.SmallOrder():
		return chain.UnsafeKey
	case v.Accounts() == abi.MaxAccounts:
		return chain.AccountsFull
	case price > limit:
		return chain.AccountTooDear
	}
	t.fee, t.opens = t.fee+price, true
	return chain.OK
}

func (d *Draft) pay(m chain.Pay) {
	if isTopUp(d.l, m) {
		d.l.totals.Escrow += m.Amount
		return
	}
	to, _ := d.l.accounts.find(m.To)
	d.credit(to, m.Amount)
}
