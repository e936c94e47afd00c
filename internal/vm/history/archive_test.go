package history

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Short histories never fill a volume of roots, or write a tile often enough
// to have it copied, so the archive is also tested alone.

func TestArchiveShowsATileAtEveryCheckpoint(t *testing.T) {
	const id = machine.TileID(77)
	random := rand.New(rand.NewPCG(1, 0))
	tile, start := machine.Tile{1, 2, 3}, new(machine.State)
	start.Write(id.Address(), tile[:])
	a, want := newArchive(&epoch{start: start}), []machine.Tile{tile}
	for range 200 {
		var s segment
		for _, word := range random.Perm(tileWords)[:random.IntN(3)*random.IntN(tileWords/2)] {
			value := random.Uint64()
			binary.LittleEndian.PutUint64(tile[8*word:], value)
			s.words = append(s.words, entry[trace.Word, uint64]{trace.Word(int(id)*tileWords + word), value})
		}
		a.add(&s)
		want = append(want, tile)
	}
	if len(a.logs[id].copies) < 3 {
		t.Fatal("the test is too short to make copies")
	}
	for checkpoint := range want {
		if a.readTile(checkpoint, id, &tile); tile != want[checkpoint] {
			t.Fatalf("wrong tile at checkpoint %d", checkpoint)
		}
	}
}

func TestRootLogShowsEveryRootAtAnyVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var log rootLog
	current := map[machine.TileID]merkle.Hash{}
	want := map[version]map[machine.TileID]merkle.Hash{0: {}}
	for log.last < 2*rootsPerVolume+10 {
		id := machine.TileID(random.IntN(1 + random.IntN(machine.Tiles)))
		var root trace.StateRoot
		binary.LittleEndian.PutUint64(root[:], random.Uint64())
		log.append(id, merkle.Hash(root))
		if current[id] = merkle.Hash(root); (log.last+1)%rootsPerVolume < 3 || log.last%40_000 == 0 {
			want[log.last] = maps.Clone(current)
		}
	}
	var got versions
	for last, roots := range want {
		log.at(last, &got)
		for id, v := range &got {
			root, ok := roots[machine.TileID(id)]
			if !ok {
				root = merkle.Zero(machine.TileHeight)
			}
			if log.root(v) != root {
				t.Fatalf("wrong root for tile %d after version %d", id, last)
			}
		}
	}
}
