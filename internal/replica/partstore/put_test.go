package partstore_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
)

// A replica tells its leader which states it holds, and a state that a majority holds is recorded.
func TestAPartIsLackingUntilItsWriteHasSucceeded(t *testing.T) {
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
		for _, failure := range []error{syscall.EIO, nil} {
			write = func() error {
				if !slices.Contains(s.Lacking(true), id) {
					t.Errorf("%s counts as held while it is being written", id)
				}
				return failure
			}
			err := s.Put(id, data[id])
			if lacking := slices.Contains(s.Lacking(true), id); (err != nil) != (failure != nil) || lacking != (failure != nil) {
				t.Fatalf("the disk gave %v and Put gave %v, and it is %t that %s is lacking", failure, err, lacking, id)
			}
		}
	}
}

// A replica that calls itself whole borrows nothing for its seats, and counts as a copy. See bug 475.
func TestAPartIsLackingForAsLongAsItCannotBeRead(t *testing.T) {
	state := partstoretest.Noise(1, 1)
	ids, data := partstoretest.Parts(state)
	var failure error
	s := partstoretest.Open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return failure })))
	s.Keep(recorded(state))
	partstoretest.Fill(t, s, state)
	for name, mend := range map[string]func(){
		"a read":  func() { s.Get(ids[1]) },
		"a scrub": func() { s.Scrub(t.Context()) },
		"a peer":  func() { must(t, s.Put(ids[1], data[ids[1]])) },
	} {
		failure = syscall.EACCES
		if _, ok := s.Get(ids[1]); ok || s.Whole() {
			t.Fatal("the store is whole, though it cannot read a part")
		}
		failure = nil
		if mend(); !s.Whole() || s.Damaged() > 0 {
			t.Fatalf("after %s it lacks %v, and has counted damage %d times", name, s.Lacking(true), s.Damaged())
		}
	}
}

// A leader whose store is stuck hands over, so no liar may bring that about. See bug 567.
func TestOnlyATruePartThatTheDiskRefusesMakesAStoreStuck(t *testing.T) {
	state, other := partstoretest.Noise(1, 1), partstoretest.Noise(2, 1)
	ids, data := partstoretest.Parts(state)
	otherIDs, otherData := partstoretest.Parts(other)
	var failure error
	s := partstoretest.Open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return failure })))
	s.Keep(recorded(state))
	failure = syscall.EACCES
	_, found := s.Get(otherIDs[0])
	if found || s.Put(ids[0], otherData[otherIDs[0]]) == nil || s.Put(otherIDs[0], otherData[otherIDs[0]]) == nil || s.Stuck() {
		t.Fatal("a false or needless part was taken, or has made the store stuck")
	}
	if s.Put(ids[0], data[ids[0]]) == nil || !s.Stuck() {
		t.Fatal("the disk has refused a true part, and the store is not stuck")
	}
	s.Keep(recorded(other))
	if s.Stuck() {
		t.Fatal("it is stuck on a part that it no longer wants")
	}
	s.Keep(recorded(state))
	failure = nil
	must(t, s.Put(ids[0], data[ids[0]]))
	if s.Stuck() {
		t.Fatal("it is stuck on a part that it holds")
	}
}
