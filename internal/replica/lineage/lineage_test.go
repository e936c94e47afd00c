package lineage

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
)

type block struct{ time, term uint64 }

// history has its blocks by their heights, from the genesis on. They come once a second.
type history []block

func (h history) head() uint64 { return uint64(len(h) - 1) }

func (h history) from(floor uint64) blocks {
	return blocks{
		floor: floor, head: h.head(), blockTime: time.Second,
		timeOf: func(height uint64) (uint64, error) { return h[floor:][height-floor].time, nil },
		positionOf: func(height uint64) (consensus.Position, error) {
			return consensus.Position{Term: h[floor:][height-floor].term}, nil
		},
	}
}

func (h history) name(height uint64) api.BlockName {
	return api.BlockName{Height: height, BlockTag: api.BlockTag{Time: h[height].time, Era: consensus.Position{Term: h[height].term}.Era()}}
}

func (h history) has(other history, height uint64) bool {
	return height <= h.head() && h[height] == other[height]
}

// family has some histories, of which each goes on from any block of any earlier one: after a restore with a
// flag, after one with none, or from images with memory, which keep their term.
func family(random *rand.Rand) (all []history) {
	now := uint64(1_000_000)
	for h, term := (history{{}}), uint64(1); len(all) < 5; {
		for range 1 + random.IntN(30) {
			if now += 1000; random.IntN(10) == 0 {
				now, term = now+random.Uint64N(3000), term+1 // It is an election.
			}
			h = append(h, block{now, term})
		}
		all = append(all, h)
		h = all[random.IntN(len(all))]
		h = slices.Clone(h[:2+random.Uint64N(h.head())])
		switch term = h[h.head()].term; random.IntN(3) {
		case 0:
			term = now << 24
		case 1:
			term = (term>>10 + 1) << 10
		default:
			now += uint64(LeastOutage.Milliseconds()) + 1
		}
	}
	return all
}

// caughtUp takes a record to a history's head, a few blocks at a time.
func caughtUp(t *testing.T, b blocks, l api.Lineage, most uint64) api.Lineage {
	t.Helper()
	l, err := b.confirmed(l)
	for err == nil && last(l).Last < b.head {
		l, err = b.extended(l, most)
	}
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// Bugs 2020, 2203 and 2682. The lineage alone answers, as it must once the blocks are pruned.
func TestALineageHasJustTheBlocksOfItsHistory(t *testing.T) {
	for seed := range uint64(2000) {
		all := family(rand.New(rand.NewPCG(seed, 0)))
		for _, ours := range all {
			l := caughtUp(t, ours.from(1), nil, 1+seed%40)
			for _, theirs := range all {
				for height := uint64(1); height <= theirs.head(); height++ {
					if got := l.Has(theirs.name(height)); got == api.Unknown || got == api.Stands != ours.has(theirs, height) {
						t.Fatalf("seed %d: %v says %d of %+v", seed, l, got, theirs.name(height))
					}
				}
			}
		}
	}
}

// Receipts need every replica to sign the same, whatever it has pruned, and whichever history its file was written in.
func TestAnyRecordThatReachesTheKeptBlocksLeadsToTheSameLineage(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		all := family(random)
		ours, theirs := all[random.IntN(len(all))], all[random.IntN(len(all))]
		floor := 1 + random.Uint64N(ours.head())
		got, want := caughtUp(t, ours.from(floor), caughtUp(t, theirs.from(1), nil, step), 7), caughtUp(t, ours.from(1), nil, step)
		if !theirs.has(ours, floor) {
			want = caughtUp(t, ours.from(floor), nil, step)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: from block %d it has %v, and should have %v", seed, floor, got, want)
		}
		older := caughtUp(t, ours[:floor+1].from(1), nil, step)
		if got, want := joined(older, caughtUp(t, ours.from(floor), nil, step)), caughtUp(t, ours.from(1), nil, step); !slices.Equal(got, want) {
			t.Fatalf("seed %d: a backup up to block %d has %v, and should have %v", seed, floor, got, want)
		}
	}
}

func TestAClockThatGoesBackCallsNoBlockLost(t *testing.T) {
	h := history{{}, {50_000, 1}, {51_000, 1}, {20_000, 2}, {21_000, 2}, {53_000, 3}}
	l := caughtUp(t, h.from(1), nil, step)
	for height := range h.head() + 1 {
		if l.Has(h.name(height)) != api.Stands {
			t.Errorf("%v lacks block %d", l, height)
		}
	}
}

func TestARecordWithAHoleIsNotRead(t *testing.T) {
	whole := api.Lineage{{First: 1, Last: 5}, {First: 6, Last: 9}}
	if !slices.Equal(decode(encode(whole)), whole) || decode(encode(append(whole, api.Run{First: 11, Last: 12}))) != nil {
		t.Error("it must read just what is whole")
	}
}
