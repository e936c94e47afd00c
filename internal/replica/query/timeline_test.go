package query

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
)

// A term rises to the next multiple of one of these after an outage of a majority, or after a restore.
const oneOutage, oneEra = 1 << 10, 1 << 24

type block struct{ time, term uint64 }

// history is a chain's blocks, by their heights.
type history []block

func (h history) timeOf(height uint64) (uint64, error) { return h[height].time, nil }

func (h history) positionOf(height uint64) (consensus.Position, error) {
	return consensus.Position{Term: h[height].term}, nil
}

// timeline is that of a replica which has had every block, and has pruned those below a floor.
func (h history) timeline(floor uint64) timeline {
	t := timeline{floor: 1, head: uint64(len(h) - 1), blockTime: time.Second, timeOf: h.timeOf}
	t.runs, _ = t.completed(h.positionOf)
	t.floor, t.timeOf = floor, func(height uint64) (uint64, error) {
		if height < floor {
			return 0, archive.Pruned{Floor: floor}
		}
		return h.timeOf(height)
	}
	t.runs, _ = t.completed(h.positionOf)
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
	now, next := block{time: 1}, history{{}}
	for range 1 + random.IntN(5) {
		for range 1 + random.IntN(40) {
			now.time += 1000 * uint64(1+random.IntN(12)/11)
			next = append(next, now)
		}
		all = append(all, next)
		if told {
			now.term, next = now.term+2*oneEra, all[random.IntN(len(all))]
		}
		now.time, next = now.time+random.Uint64N(5000), slices.Clone(next[:2+random.IntN(len(next)-1)])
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
				undone, err := blocks.check(height, api.Stamp{Time: theirs[height].time, Era: theirs[height].term / oneEra})
				exact := len(all) == 2 && shared >= floor && height > shared
				if err != nil || (undone != nil) != (height > shared) || undone.GetHeight() > shared || exact && undone.Height != shared {
					t.Fatalf("seed %d: block %d of a history that shares %d gives %v, %v", seed, height, shared, undone, err)
				}
				undone, err = blocks.check(height, api.Stamp{})
				if told && height > shared && (undone == nil || err != nil) || len(all) == 1 && (undone != nil || err != nil) {
					if blocks.runOf(height).Era() == 0 && height > shared {
						continue // The ledger has gone back to a history that it had lost, which shows nothing of the other.
					}
					t.Fatalf("seed %d: the bare height %d of a history that shares %d gives %v, %v", seed, height, shared, undone, err)
				}
			}
		}
	}
}

func TestABareHeightThatNoLostHistoryCanHaveReachedIsGood(t *testing.T) {
	ours := history{{}, {time: 1000}, {time: 2000}}
	for second := range uint64(20) {
		ours = append(ours, block{12_000 + 1000*second, 2 * oneEra})
	}
	for height, refused := range map[uint64]bool{0: false, 2: false, 3: true, 12: true, 15: false} {
		undone, err := ours.timeline(1).check(height, api.Stamp{})
		if err != nil || (undone != nil) != refused || refused && (undone.Height > 2 || undone.NotBefore != 2 || !undone.Doubtful) {
			t.Errorf("%d gives %v, %v", height, undone, err)
		}
	}
}

// While the ledger was down after block 100, another history had time for 12 blocks, and may have begun from any backup.
func TestABareHeightIsSentBackNoFurtherThanALostHistoryCanHaveBegun(t *testing.T) {
	blocks := history{{}}.grown(100, 1, 1).grown(50, 110, 2*oneEra).timeline(1)
	for height, want := range map[uint64]uint64{101: 89, 112: 100} {
		if undone, err := blocks.check(height, api.Stamp{}); err != nil || undone.GetHeight() != want {
			t.Errorf("%d gives %v, %v", height, undone, err)
		}
	}
}
