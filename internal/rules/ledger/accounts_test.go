package ledger

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func indexed(t *testing.T, founders ...chain.Key) *accounts {
	a := &accounts{founders: founders}
	if err := a.index(); err != nil {
		t.Fatal(err)
	}
	return a
}

// There are enough keys for each shard to grow several times, and for many to be closed just after it has.
func TestTheIndexOfAccountsAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	list := []chain.Key{{1}, {2}}
	a, numbers := indexed(t, slices.Clone(list)...), map[chain.Key]int{{1}: 0, {2}: 1}
	for range 300_000 {
		key := chain.Key{byte(random.IntN(256)), byte(random.IntN(256))}
		want, exists := numbers[key]
		switch got, ok := a.find(key); {
		case ok != exists || ok && (int(got) != want || a.key(got) != key):
			t.Fatalf("account %d is found as %d, %v", want, got, ok)
		case random.IntN(2000) == 0:
			for range min(random.IntN(1500), a.opened.len) {
				delete(numbers, list[len(list)-1])
				list = list[:len(list)-1]
				a.closeNewest()
			}
		case !ok:
			numbers[key], list = len(list), append(list, key)
			a.open(key, 0, 0)
		}
	}
	for _, s := range a.shards {
		used := len(slices.DeleteFunc(slices.Clone(s.slots), func(slot uint32) bool { return slot == 0 }))
		if used != s.used || 2*used > len(s.slots) || bits.OnesCount(uint(len(s.slots))) != 1 {
			t.Fatalf("%d accounts take %d of %d slots", s.used, used, len(s.slots))
		}
	}
}

// A lookup probes to the end of a run of slots that are taken. The test also fails if building the index
// gave it much more room than it needs, or so little that its shards had to grow.
func TestAnIndexOfAccountsHasShortRunsAndLittleRoomToSpare(t *testing.T) {
	keys := make([]chain.Key, 40*indexShards)
	for i := range keys {
		binary.LittleEndian.PutUint32(keys[i][:], uint32(i))
	}
	var a *accounts
	allocations := testing.AllocsPerRun(1, func() { a = indexed(t, keys...) })
	var slots, runs int
	for _, s := range a.shards {
		slots += len(s.slots)
		for i := 1; i < len(s.slots); i++ {
			if s.slots[i] != 0 && s.slots[i-1] == 0 {
				runs++
			}
		}
	}
	if runs < len(keys)/3 || slots > 4*len(keys) || allocations > 50 {
		t.Fatalf("%d keys lie in %d runs among %d slots, which took %v allocations", len(keys), runs, slots, allocations)
	}
}

// Whoever could tell where a key lands could open accounts that all collide, and slow every lookup.
func TestEachIndexOfAccountsHashesInItsOwnWay(t *testing.T) {
	var keys []chain.Key
	for i := range byte(50) {
		keys = append(keys, chain.Key{i})
	}
	if slices.EqualFunc(indexed(t, keys...).shards, indexed(t, keys...).shards, func(a, b shard) bool { return a.used == b.used }) {
		t.Fatal("two indexes put 50 keys in the same shards")
	}
}

func TestAFrozenTableKeepsItsItems(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var live table[int]
	var list []int
	var frozen []table[int]
	var lists [][]int
	for step := range 20_000 {
		switch choice := random.IntN(100); {
		case choice == 0:
			frozen, lists = append(frozen, live.freeze()), append(lists, slices.Clone(list))
		case choice < 40 || len(list) == 0:
			live.push(step)
			list = append(list, step)
		case choice < 70:
			live.pop()
			list = list[:len(list)-1]
		default:
			i := random.IntN(len(list))
			live.set(i, step)
			list[i] = step
		}
	}
	frozen, lists = append(frozen, live), append(lists, list)
	for n, f := range frozen {
		for i, want := range lists[n] {
			if f.len != len(lists[n]) || f.at(i) != want {
				t.Fatalf("copy %d has %d items, and item %d is %d, want %d", n, f.len, i, f.at(i), want)
			}
		}
	}
}

func TestATableCopiesAChunkOnlyWhileAFrozenCopySharesIt(t *testing.T) {
	var live table[int]
	live.push(0)
	live.freeze()
	live.set(0, 1)
	own := live.chunks[0]
	for range chunkItems - 1 {
		live.push(2)
	}
	if live.chunks[0] != own || len(live.chunks) != 1 {
		t.Fatal("it copied the chunk again, or began another too soon")
	}
}
