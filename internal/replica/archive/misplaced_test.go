package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
)

// A file that stands in another's place is whole, and passes every checksum of its own.
func TestEveryFileReplacedByAnother(t *testing.T) {
	h := newHistory()
	whole := h.stored(t, 10*busyEvery)
	files := slices.DeleteFunc(storagetest.Files(whole, "/archive"), func(path string) bool { return sizeOf(t, whole, path) == 0 })
	cases := 0
	for _, path := range files {
		for _, other := range slices.DeleteFunc(slices.Clone(files), func(other string) bool { return other == path }) {
			cases++ // By its last digit, .ci/race shares them among processes.
			t.Run(fmt.Sprintf("%d %s by %s", cases%10, path, other), func(t *testing.T) {
				t.Parallel()
				disk := clone(whole)
				must(t, vfs.Copy(disk, other, path))
				a := open(t, disk)
				defer a.Close()
				h.question(t, a)
				defer keep(t, a, h.peer(Range{}))()
				a.Reach(historyBlocks)
				for a.Health().Scrubs == 0 {
					a.Scrub(t.Context())
				}
				if awaitLacking(t, a, 0); h.question(t, a) > 0 {
					t.Error("it was not mended")
				}
			})
		}
	}
}

func sizeOf(t *testing.T, disk vfs.FS, path string) int64 {
	info, err := disk.Stat(path)
	must(t, err)
	return info.Size()
}

// Pebble knows a table only by its size, and the sizes of a large index's tables
// lie within a few bytes of each other. A second, small index supplies such a table here.
func TestATableOfTheSameSizeHidesNoWithdrawal(t *testing.T) {
	onlyTable := func(h history, restarts int) (disk *vfs.MemFS, path string) {
		disk = vfs.NewCrashableMem()
		for range restarts { // each uses up some numbers of files
			must(t, open(t, disk).Close())
		}
		a := open(t, disk)
		for _, b := range h {
			must(t, a.Append(b, h.record(b.Height)))
			settle(t, a)
		}
		must(t, a.Close())
		files := storagetest.Files(disk, "/archive/index")
		return disk, files[slices.IndexFunc(files, func(path string) bool { return strings.HasSuffix(path, ".sst") })]
	}
	h, other := newHistory(), newHistory()
	disk, table := onlyTable(h, 0)
	for {
		other[busyEvery-1].Entries[0].Salt++
		if from, path := onlyTable(other, 1); sizeOf(t, from, path) == sizeOf(t, disk, table) {
			must(t, vfs.CopyAcrossFS(from, path, disk, table))
			break
		}
	}
	a := open(t, disk)
	defer a.Close()
	if _, found, err := a.Move(h[busyEvery-1].Entries[0].ID(testChain), 1); !found && err == nil {
		t.Error("it denies that a saved withdrawal exists")
	}
}

// An operator replaces the next replica once this one says that it lacks nothing.
// On an old chain the scrubber needs hours to read every block.
func TestAMissingFileOfBlocksCountsAsLackingFromTheStart(t *testing.T) {
	disk := newHistory().stored(t, historyBlocks)
	must(t, disk.Remove("/archive/blocks/000000000000.blocks"))
	a := open(t, disk)
	defer a.Close()
	if got, want := a.Health(), (Health{Lacking: segmentBlocks - 1, Damage: 1}); got != want {
		t.Errorf("it says %+v, not %+v", got, want)
	}
}
