package partstore_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func recorded(states ...*machine.State) (kept []partstore.State) {
	for i, s := range states {
		kept = append(kept, partstore.State{Epoch: uint64(i + 1), Root: s.Root(), Recorded: true})
	}
	return kept
}

// next differs from a state in its first part alone.
func next(s *machine.State, text string) *machine.State {
	s = s.Clone()
	s.Write(abi.Balances, []byte(text))
	return s
}

func countFiles(t *testing.T, disk vfs.FS) int {
	names, err := disk.List(partstoretest.Dir)
	must(t, err)
	return len(names)
}

func TestTakesOnlyTruePartsThatItLacksAndKeepsThemThroughAPowerCut(t *testing.T) {
	disk, state := vfs.NewCrashableMem(), partstoretest.Noise(1, 3)
	ids, data := partstoretest.Parts(state)
	s := partstoretest.Open(t, disk)
	put := func(id parts.ID, data []byte, want error) {
		t.Helper()
		if err := s.Put(id, data); !errors.Is(err, want) {
			t.Fatalf("%s: got %v, want %v", id, err, want)
		}
	}
	put(ids[0], data[ids[0]], partstore.ErrNotLacking) // of no confirmed state
	s.Keep(recorded(state))
	put(ids[1], data[ids[1]], partstore.ErrNotLacking) // before its index
	put(ids[0], next(state, "all mine").Index().Encode(), parts.ErrFalse)
	put(ids[0], data[ids[0]], nil)
	put(ids[1], data[ids[2]], parts.ErrFalse)
	for _, id := range ids[1:] {
		if s.Whole() {
			t.Fatalf("it is whole without %s", id)
		}
		put(id, data[id], nil)
		put(id, data[id], partstore.ErrNotLacking)
		must(t, s.Save(t.Context()))
	}

	s = partstoretest.Open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	if s.Keep(recorded(state)); !s.Whole() {
		t.Fatalf("after a power cut it lacks %v", s.Unsaved())
	}
}

func TestKeepsWhatStatesShareAndDeletesTheRest(t *testing.T) {
	disk, first := vfs.NewMem(), partstoretest.Noise(1, 4)
	second := next(first, "second")
	s := partstoretest.Open(t, disk)
	s.Keep(recorded(first))
	partstoretest.Fill(t, s, first)

	// As on a replica that slept through some epochs.
	s.Keep(recorded(second))
	if done, err := s.Prune(t.Context()); done || err != nil || countFiles(t, disk) != 5 {
		t.Fatalf("it pruned before it knew which parts a recorded state has: %v", err)
	}
	must(t, s.Put(parts.IndexOf(second.Root()), second.Index().Encode()))
	if lacking := s.Lacking(); len(lacking) != 1 {
		t.Fatalf("one part has changed, but it lacks %v", lacking)
	}
	partstoretest.Fill(t, s, second)
	if done, err := s.Prune(t.Context()); !done || err != nil || countFiles(t, disk) != 5 || !s.Whole() {
		t.Fatalf("after pruning it has %d files: %v", countFiles(t, disk), err)
	}
	if s.Keep(recorded(first)); s.Whole() || s.Damaged() > 0 {
		t.Fatal("it still counts on the files that it deleted")
	}
}

func TestFindsEveryKindOfDamageAndTakesThePartAgain(t *testing.T) {
	state := partstoretest.Noise(1, 2)
	ids, data := partstoretest.Parts(state)
	var other []byte // the whole file of another part
	kinds := map[string]func([]byte) []byte{
		"flipped": func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
		"cut":     func(b []byte) []byte { return b[:len(b)/2] },
		"longer":  func(b []byte) []byte { return append(b, 1) },
		"another": func([]byte) []byte { return other },
		"gone":    func([]byte) []byte { return nil },
	}
	finders := map[string]func(*testing.T, *partstore.Store, vfs.FS, parts.ID) *partstore.Store{
		"the scrubber": func(t *testing.T, s *partstore.Store, _ vfs.FS, _ parts.ID) *partstore.Store {
			s.Scrub(t.Context())
			return s
		},
		"a restart": func(t *testing.T, _ *partstore.Store, disk vfs.FS, _ parts.ID) *partstore.Store {
			s := partstoretest.Open(t, disk)
			s.Keep(recorded(state))
			return s
		},
	}
	for kind, spoil := range kinds {
		for finder, find := range finders {
			for id, name := range map[parts.ID]string{ids[0]: "/index-", ids[1]: "/part-"} {
				synctest.Test(t, func(t *testing.T) {
					disk := vfs.NewMem()
					s := partstoretest.Open(t, disk)
					s.Keep(recorded(state))
					partstoretest.Fill(t, s, state)
					other = contents(t, disk, partstoretest.Dir+"/part-"+ids[2].Hash.String())
					replace(t, disk, partstoretest.Dir+name+id.Hash.String(), spoil(contents(t, disk, partstoretest.Dir+name+id.Hash.String())))
					if s = find(t, s, disk, id); !slices.Equal(s.Unsaved(), []parts.ID{id}) {
						t.Fatalf("%s is %s, and after %s it lacks %v", id, kind, finder, s.Unsaved())
					}
					if packed, ok := s.Get(id); ok && !bytes.Equal(packed, partclient.Pack(id, data[id])) {
						t.Errorf("%s is %s, and after %s it gave out the damage", id, kind, finder)
					}
					partstoretest.Fill(t, s, state)
					reopened := partstoretest.Open(t, disk)
					reopened.Keep(recorded(state))
					if _, ok := s.Get(id); !ok || !s.Whole() || !reopened.Whole() {
						t.Fatalf("%s was %s, and is not mended", id, kind)
					}
				})
			}
		}
	}
}

func TestTakesThePartsAgainIfItsDirectoryIsDeleted(t *testing.T) {
	state, disk := partstoretest.Noise(1, 2), vfs.NewMem()
	s := partstoretest.Open(t, disk)
	s.Keep(recorded(state))
	must(t, disk.RemoveAll(partstoretest.Dir))
	if partstoretest.Fill(t, s, state); !s.Whole() {
		t.Errorf("it lacks %v", s.Unsaved())
	}
}

func TestSaysSoAndChangesNothingIfAFileIsOfALaterRelease(t *testing.T) {
	disk := vfs.NewMem()
	partstoretest.Open(t, disk)
	must(t, storage.Write(disk, partstoretest.Dir+"/part-"+strings.Repeat("0", 64), []byte{3}))
	if _, err := partstore.Open(disk, partstoretest.Dir, slog.Default()); !errors.Is(err, wire.ErrVersion) || countFiles(t, disk) != 1 {
		t.Errorf("got %v", err)
	}
}

func TestAnotherFileInAPartsPlaceIsDamageAndNoNewerFormat(t *testing.T) {
	disk := vfs.NewMem()
	partstoretest.Open(t, disk)
	must(t, storage.Write(disk, "/label", []byte{3}))
	must(t, disk.Rename("/label", partstoretest.Dir+"/part-"+strings.Repeat("0", 64)))
	if damaged := partstoretest.Open(t, disk).Damaged(); damaged != 1 {
		t.Errorf("it found %d damaged files", damaged)
	}
}

func contents(t *testing.T, disk vfs.FS, path string) []byte {
	f, err := disk.Open(path)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	return data
}

func replace(t *testing.T, disk vfs.FS, path string, data []byte) {
	must(t, disk.Remove(path))
	if data != nil {
		f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write(data)
		must(t, errors.Join(err, f.Close()))
	}
}
