package ledger

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// accounts holds the ledger's balances, and finds an account by its key and its asset.
type accounts struct {
	founders []chain.Key // those of the genesis; it never changes
	opened   table[chain.Key]
	balances table[uint64]
	// lastFree is the period of each account's last free withdrawal. A new account
	// starts at the period before its own, so that it jumps no queue by being new.
	lastFree table[uint32]
	assets   table[chain.AssetNumber] // It may end early, and the accounts after that hold dollars.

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

// index builds the index, and fails if two accounts have one key and one asset.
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

func (a *accounts) asset(i chain.Account) chain.AssetNumber {
	if int(i) < a.assets.len {
		return a.assets.at(int(i))
	}
	return 0
}

// setAsset takes the newest account that has one.
func (a *accounts) setAsset(i chain.Account, asset chain.AssetNumber) {
	if asset == 0 {
		return
	}
	for a.assets.len < int(i) {
		a.assets.push(0)
	}
	a.assets.push(asset)
}

// is reports whether an account is a key's of an asset.
func (a *accounts) is(i chain.Account, key chain.Key, asset chain.AssetNumber) bool {
	return a.key(i) == key && a.asset(i) == asset
}

// start is where the search for a key's account begins.
func (a *accounts) start(key chain.Key, asset chain.AssetNumber) (*shard, uint64) {
	const oddMixer = 0x9e37_79b9_7f4a_7c15 // It spreads one key's purses over the shards and their slots.
	hash := maphash.Comparable(a.seed, key) + uint64(asset)*oddMixer
	return &a.shards[hash%indexShards], hash / indexShards
}

func (s *shard) at(i uint64) *uint32 { return &s.slots[i&uint64(len(s.slots)-1)] }

// home is the first slot that the search for a key reads.
func (a *accounts) home(key chain.Key) *uint32 {
	s, i := a.start(key, 0)
	return s.at(i)
}

// slot is where key is, or else where it would go.
func (a *accounts) slot(key chain.Key, asset chain.AssetNumber) (*shard, *uint32) {
	for s, i := a.start(key, asset); ; i++ {
		if slot := s.at(i); *slot == 0 || a.is(chain.Account(*slot-1), key, asset) {
			return s, slot
		}
	}
}

// find finds a key's dollar account.
func (a *accounts) find(key chain.Key) (chain.Account, bool) { return a.findPurse(key, 0) }

func (a *accounts) findPurse(key chain.Key, asset chain.AssetNumber) (chain.Account, bool) {
	_, slot := a.slot(key, asset)
	return chain.Account(*slot - 1), *slot != 0
}

// insert adds an account to the index, unless its key is there already.
func (a *accounts) insert(i chain.Account) bool {
	s, slot := a.slot(a.key(i), a.asset(i))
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

// open adds an empty account for a key that has none of an asset.
func (a *accounts) open(key chain.Key, asset chain.AssetNumber, lastFree uint32) {
	i := chain.Account(a.len())
	a.opened.push(key)
	a.balances.push(0)
	a.lastFree.push(lastFree)
	a.setAsset(i, asset)
	a.insert(i)
}

// closeNewest undoes an open. Keys enter a shard in order, so no older key's probe
// passes through the slot that this empties.
func (a *accounts) closeNewest() {
	i := chain.Account(a.len() - 1)
	s, slot := a.slot(a.key(i), a.asset(i))
	*slot = 0
	s.used--
	a.opened.pop()
	a.balances.pop()
	a.lastFree.pop()
	if a.assets.len > int(i) {
		a.assets.pop()
	}
}

// freeze returns a copy without an index, which later changes do not reach.
func (a *accounts) freeze() *accounts {
	return &accounts{founders: a.founders, opened: a.opened.freeze(), balances: a.balances.freeze(), lastFree: a.lastFree.freeze(), assets: a.assets.freeze()}
}

// Account is an account as the ledger knows it. Only the guest knows its
// balance in Kestrel.
type Account struct {
	Index   chain.Account
	Asset   chain.AssetNumber // It is 0 unless the account is a purse.
	Key     chain.Key
	Balance uint64 // in its asset
	// Withdrew says that it has used this period's free withdrawal.
	Withdrew bool
	// LastFree is the period since which it has had no free withdrawal.
	LastFree uint64
}

// Account finds a key's dollar account.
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
	return Account{index, l.accounts.asset(index), l.accounts.key(index), l.accounts.balances.at(int(index)), lastFree == l.period, lastFree}
}

// Accounts is how many accounts there are.
func (l *Ledger) Accounts() int { return l.accounts.len() }

// credit cannot overflow, because all that there is of an asset fits in a uint64.
func (d *Draft) credit(a chain.Account, amount uint64) {
	d.setBalance(a, d.l.accounts.balances.at(int(a))+amount)
}

func (d *Draft) setBalance(a chain.Account, balance uint64) {
	accounts, old := d.l.accounts, d.l.accounts.balances.at(int(a))
	accounts.balances.set(int(a), balance)
	d.onUndo(func() { accounts.balances.set(int(a), old) })
}

func checkPay(v view, t *terms, m chain.Pay, amount uint64) chain.Reason {
	t.spend(amount)
	switch _, exists := accountOf(v, m.To, t.asset); {
	case amount == 0:
		return chain.Malformed
	case isTopUp(v, m) && v.repairUnderWay():
		return chain.RepairDue
	case isTopUp(v, m): // It opens no account.
	case m.To.SmallOrder():
		return chain.UnsafeKey
	case !exists:
		return checkOpening(v, t, m.To, t.asset, m.MaxAccountFee)
	}
	return chain.OK
}

func (d *Draft) pay(asset chain.AssetNumber, m chain.Pay, amount uint64) {
	if isTopUp(d.l, m) {
		*d.escrow(asset) += amount
		return
	}
	to, _ := d.l.accounts.findPurse(m.To, asset)
	d.credit(to, amount)
}
