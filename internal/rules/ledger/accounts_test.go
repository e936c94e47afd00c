package ledger

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheIndexOfAccountsAgreesWithAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	a, list := newAccounts(3), []chain.Key(nil)
	for range 2000 {
		key := chain.Key{byte(random.IntN(200))}
		want := slices.Index(list, key)
		switch got, ok := a.find(key); {
		case ok != (want >= 0) || ok && int(got) != want:
			t.Fatalf("account %d is found as %d, %v", want, got, ok)
		case random.IntN(20) == 0:
			list = list[:max(0, len(list)-random.IntN(5))]
			a.truncate(len(list))
		case !ok:
			list = append(list, key)
			a.open(key, 0, 0)
		}
		used := len(slices.DeleteFunc(slices.Clone(a.slots), func(s uint32) bool { return s == 0 }))
		if used != len(list) || 2*used > len(a.slots) || bits.OnesCount(uint(len(a.slots))) != 1 {
			t.Fatalf("%d accounts take %d of %d slots", len(list), used, len(a.slots))
		}
	}
}

// Whoever could tell where a key lands could open accounts that all collide, and slow every lookup.
func TestEachIndexOfAccountsHashesInItsOwnWay(t *testing.T) {
	a, b := newAccounts(50), newAccounts(50)
	for i := range byte(50) {
		a.open(chain.Key{i}, 0, 0)
		b.open(chain.Key{i}, 0, 0)
	}
	if slices.Equal(a.slots, b.slots) {
		t.Fatal("two indexes put 50 keys in the same slots")
	}
}
