package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// Earlier releases stop at any format but 8. See bug 2070.
func TestTheLabelRisesWithTheFirstBlockThatEarlierReleasesCannotRead(t *testing.T) {
	h := newHistory()[:2]
	h[1].Entries = []chain.Entry{{Move: chain.Hold{Height: 2, Action: chain.PauseNotice}}}
	h[1].Body = chain.BodyDigest(h[1].Entries)
	for way, store := range map[string]func(*Archive) error{
		"appended": func(a *Archive) error { return a.Append(h[1], h.record(2)) },
		"fetched": func(a *Archive) error {
			a.Reach(2)
			return a.Mend(t.Context(), only(2), []Peer{h.peer(Range{})})
		},
	} {
		disk := vfs.NewMem()
		expect := func(dir string, want byte, when string) {
			t.Helper()
			if label, err := storage.Read(disk, dir+"/label"); err != nil || label[0] != want {
				t.Errorf("%s, %s: the label is %x, with error %v", way, when, label, err)
			}
		}
		a := open(t, disk)
		must(t, a.Append(h[0], h.record(1)))
		expect("/archive", 8, "before")
		must(t, store(a))
		expect("/archive", 10, "after")
		must(t, a.SaveSnapshot(Marked{h.record(2).Mark, []byte("a ledger")}))
		must(t, a.Close())

		a = open(t, disk)
		must(t, disk.Remove("/archive/label"))
		a.Scrub(t.Context())
		must(t, a.Close())
		expect("/archive", 10, "once it is mended")

		backup := FilesIn(disk, "/backup", testChain)
		must(t, backup.PutLabel(FilesIn(disk, "/archive", testChain), backup))
		expect("/backup", 10, "in a backup")
	}
}

// reopenWithoutLabel returns an archive with a hold below its snapshots, which lost its label while it was closed.
func reopenWithoutLabel(t *testing.T) *Archive {
	h, disk := newHistory()[:2], vfs.NewMem()
	h[1].Entries = []chain.Entry{{Move: chain.Hold{Height: 2, Action: chain.PauseNotice}}}
	h[1].Body = chain.BodyDigest(h[1].Entries)
	a := open(t, disk)
	must(t, a.Append(h[0], h.record(1)))
	must(t, a.Append(h[1], h.record(2)))
	must(t, a.SaveSnapshot(Marked{h.record(2).Mark, []byte("a ledger")}))
	must(t, a.Close())
	must(t, disk.Remove("/archive/label"))
	return open(t, disk)
}

func TestScrubbingFindsTheHoldThatALostLabelNamed(t *testing.T) { // bug 2704
	a := reopenWithoutLabel(t)
	for range 2 { // The first round begins at a random block.
		a.Scrub(t.Context())
	}
	must(t, a.Close())
	if _, encoding, err := readLabel(a.fs, a.dir); err != nil || encoding != chain.HoldsEncoding {
		t.Errorf("the label names encoding %d, with error %v", encoding, err)
	}
}

func TestALostLabelNamesItsHoldAsSoonAsTheArchiveIsOpen(t *testing.T) {
	bug, a := known.Bug(t, 2704), reopenWithoutLabel(t)
	must(t, a.Close())
	_, encoding, err := readLabel(a.fs, a.dir)
	must(t, err)
	if encoding != chain.HoldsEncoding {
		bug.Errorf("the label names encoding %d", encoding)
	}
}
