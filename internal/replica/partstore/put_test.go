package partstore_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// A replica tells its leader which states it holds, and a state that a majority holds is recorded.
func TestAPartIsServedAtOnceButUnsavedUntilItsWriteHasSucceeded(t *testing.T) {
	state := partstoretest.Noise(1, 1)
	ids, data := partstoretest.Parts(state)
	write := func() error { return nil }
	s := partstoretest.Open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return write()
		}
		return nil
	})))
	s.Keep(recorded(state))
	for _, id := range ids {
		must(t, s.Put(id, data[id]))
		for _, failure := range []error{syscall.EIO, nil} {
			write = func() error {
				if _, served := s.Get(id); !served || !slices.Contains(s.Unsaved(), id) {
					t.Errorf("while it is being written, %s counts as saved or is not served", id)
				}
				return failure
			}
			err := s.Save(t.Context())
			if unsaved := slices.Contains(s.Unsaved(), id); (err != nil) != (failure != nil) || unsaved != (failure != nil) {
				t.Fatalf("the disk gave %v and Save gave %v, and it is %t that %s is unsaved", failure, err, unsaved, id)
			}
		}
	}
}

// A replica that calls itself whole counts as a copy. See bugs 475 and 573.
func TestAPartIsServedButUnsavedForAsLongAsItCannotBeRead(t *testing.T) {
	state := partstoretest.Noise(1, 1)
	ids, _ := partstoretest.Parts(state)
	var failure error
	s := partstoretest.Open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			return failure
		}
		return nil
	})))
	s.Keep(recorded(state))
	partstoretest.Fill(t, s, state)
	failure = syscall.EACCES
	s.Scrub(t.Context())
	if _, served := s.Get(ids[1]); !served || s.Whole() || s.Save(t.Context()) == nil || s.Whole() {
		t.Fatalf("it can read no part, and it is %t that it serves one and %t that it is whole", served, s.Whole())
	}
	failure = nil
	if must(t, s.Save(t.Context())); !s.Whole() || s.Damaged() > 0 {
		t.Fatalf("its disk lacks %v, and it has counted damage %d times", s.Unsaved(), s.Damaged())
	}
}

// A head may be a thief's, and a ledger may stop for good while the heads go on.
func TestTheStatesThatAHeadNamesStayOffTheDiskAndOnlyWhileItNamesThem(t *testing.T) {
	disk, own := vfs.NewMem(), partstoretest.Noise(1, 2)
	s := partstoretest.Open(t, disk)
	s.Keep(recorded(own))
	partstoretest.Fill(t, s, own)
	holds := func(state *machine.State) bool {
		ids, _ := partstoretest.Parts(state)
		_, ok := s.Get(ids[1])
		return ok
	}
	last := partstoretest.Noise(2, 2)
	for _, text := range []string{"one", "two", "three"} {
		named := next(last, text)
		s.Name(recorded(named))
		must(t, s.Put(parts.IndexOf(named.Root()), named.Index().Encode()))
		if lacking := s.Lacking(); text != "one" && len(lacking) != 1 {
			t.Errorf("one part has changed, but it lacks %v", lacking)
		}
		partstoretest.Fill(t, s, named)
		if !holds(named) || holds(last) || !holds(own) || !s.Whole() || countFiles(t, disk) != 3 {
			t.Fatalf("at %q it holds the named state %t, the last %t and its own %t, in %d files", text, holds(named), holds(last), holds(own), countFiles(t, disk))
		}
		last = named
	}
}
