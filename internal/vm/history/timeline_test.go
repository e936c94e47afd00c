package history

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Short histories never fill the logs of the longest, so the timeline is also tested alone.
func TestTimelineShowsATileOfAnyTierAtEveryCheckpoint(t *testing.T) {
	const id = machine.TileID(77)
	const bottom, upper = machine.Tiles + machine.Node(id), (machine.Tiles + machine.Node(id)) / machine.TileChunks
	random, start := rand.New(rand.NewPCG(1, 0)), new(machine.State)
	start.Write(id.Address(), []byte{1, 2, 3})
	var words, roots machine.Tile
	readStateTile(start, bottom, &words)
	readStateTile(start, upper, &roots)
	tl, want := newTimeline(&epoch{start: start, layout: layoutOf(Options{Bits: 32})}), [][2]machine.Tile{{words, roots}}
	for range 300 {
		var s segment
		for _, place := range random.Perm(tileWords)[:random.IntN(3)*random.IntN(tileWords/2)] {
			value := random.Uint64()
			binary.LittleEndian.PutUint64(words[8*place:], value)
			s.words = append(s.words, entry[trace.Word, uint64]{trace.Word(int(id)*tileWords + place), value})
			if place < machine.TileChunks {
				root := merkle.Hash{byte(value), 31: byte(value >> 8)}
				copy(roots[32*place:], root[:])
				s.roots = append(s.roots, entry[machine.Node, merkle.Hash]{upper*machine.TileChunks + machine.Node(place), root})
			}
		}
		tl.add(&s)
		want = append(want, [2]machine.Tile{words, roots})
	}
	if len(tl.roots[upper].copies) < 3 {
		t.Fatal("the test is too short to make copies")
	}
	for checkpoint := range want {
		tl.readTile(checkpoint, bottom, &words)
		tl.readTile(checkpoint, upper, &roots)
		if want[checkpoint] != [2]machine.Tile{words, roots} {
			t.Fatalf("wrong tile at checkpoint %d", checkpoint)
		}
	}
}
