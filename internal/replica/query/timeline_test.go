package query

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
)

// history is the stamps of a chain's blocks, by their heights.
type history []api.Stamp

func (h history) timeline(floor uint64) timeline {
	t := timeline{floor: floor, head: uint64(len(h) - 1), blockTime: time.Second, timeOf: func(height uint64) (uint64, error) {
		if height < floor {
			return 0, archive.Pruned{Floor: floor}
		}
		return h[height].Time, nil
	}}
	for height := floor; height <= t.head; height++ {
		if height == floor || h[height].Era != h[height-1].Era {
			t.eras = append(t.eras, era{height, h[height].Era})
		}
	}
	return t
}

func (h history) shares(other history) (height uint64) {
	for int(height)+1 < min(len(h), len(other)) && h[height+1] == other[height+1] {
		height++
	}
	return height
}

// restores makes histories, each from a part of an earlier one. Only if the replicas are told may that be other than the last.
func restores(random *rand.Rand, told bool) (all []history) {
	now, next := api.Stamp{Time: 1}, history{{}}
	for range 1 + random.IntN(5) {
		for range 1 + random.IntN(40) {
			now.Time += 1000 * uint64(1+random.IntN(12)/11)
			next = append(next, now)
		}
		all = append(all, next)
		if told {
			now.Era, next = now.Era+2, all[random.IntN(len(all))]
		}
		now.Time, next = now.Time+random.Uint64N(5000), slices.Clone(next[:2+random.IntN(len(next)-1)])
	}
	return all
}

func TestNoCursorLeadsPastWhereItsHistoryPartsFromTheLedgers(t *testing.T) {
	for seed := range uint64(3000) {
		random, told := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		all := restores(random, told)
		ours, floor := all[len(all)-1], uint64(1)
		if seed%3 == 0 {
			floor += random.Uint64N(uint64(len(ours) - 1))
		}
		blocks := ours.timeline(floor)
		for _, theirs := range all {
			shared := ours.shares(theirs)
			for height := floor; height < uint64(len(theirs)); height++ {
				undone, err := blocks.check(height, theirs[height])
				exact := len(all) == 2 && shared >= floor && height > shared
				if err != nil || (undone != nil) != (height > shared) || undone.GetHeight() > shared || exact && undone.Height != shared {
					t.Fatalf("seed %d: block %d of a history that shares %d gives %v, %v", seed, height, shared, undone, err)
				}
				undone, err = blocks.check(height, api.Stamp{})
				if told && height > shared && (undone == nil || err != nil) || len(all) == 1 && (undone != nil || err != nil) {
					if blocks.eraOf(height) == 0 && height > shared {
						continue // The ledger has gone back to a history that it had lost, which shows nothing of the other.
					}
					t.Fatalf("seed %d: the bare height %d of a history that shares %d gives %v, %v", seed, height, shared, undone, err)
				}
			}
		}
	}
}

func TestABareHeightThatNoLostHistoryCanHaveReachedIsGood(t *testing.T) {
	ours := history{{}, {Time: 1000}, {Time: 2000}}
	for second := range uint64(20) {
		ours = append(ours, api.Stamp{Time: 12_000 + 1000*second, Era: 2})
	}
	for height, refused := range map[uint64]bool{0: false, 2: false, 3: true, 12: true, 15: false} {
		undone, err := ours.timeline(1).check(height, api.Stamp{})
		if err != nil || (undone != nil) != refused || refused && (undone.Height != 2 || !undone.Doubtful) {
			t.Errorf("%d gives %v, %v", height, undone, err)
		}
	}
}
