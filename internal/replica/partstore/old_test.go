package partstore_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// oldNoise is a state of three parts, and a peer that has them.
func oldNoise(epoch byte) (partstore.OldState, func(context.Context, parts.ID) ([]byte, error)) {
	state := partstoretest.Noise(epoch, 3)
	_, data := partstoretest.Parts(state)
	fetch := func(_ context.Context, id parts.ID) ([]byte, error) { return partclient.Pack(id, data[id]), nil }
	return partstore.OldState{Epoch: uint64(epoch), Next: 10 * uint64(epoch), Root: state.Root()}, fetch
}

// expectOld opens a directory as a start with no peers does, and checks that it serves just the states after some epochs.
func expectOld(t *testing.T, disk vfs.FS, dir string, epochs ...byte) {
	t.Helper()
	old, err := partstore.OpenOld(disk, dir)
	if files, _ := disk.List(dir); err != nil || len(old.List()) != len(epochs) || len(files) != 5*len(epochs) {
		t.Fatalf("%s holds %v in the files %v: %v", dir, old.List(), files, err)
	}
	for i, epoch := range epochs {
		noPeer := func(context.Context, parts.ID) ([]byte, error) { return nil, partclient.ErrLacking }
		if s, _ := oldNoise(epoch); old.List()[i] != s || old.Add(t.Context(), s, noPeer) != nil {
			t.Fatalf("%s lacks the state after epoch %d", dir, epoch)
		}
		_, data := partstoretest.Parts(partstoretest.Noise(epoch, 3))
		for id, want := range data {
			packed, _ := old.Get(id)
			if got, err := partclient.Unpack(id, packed); err != nil || !bytes.Equal(got, want) {
				t.Errorf("it does not serve %s: %v", id, err)
			}
		}
	}
}

func TestOldStatesOutlastAPowerCutAreMendedAndAreBackedUp(t *testing.T) {
	disk := vfs.NewCrashableMem()
	old, err := partstore.OpenOld(disk, "/floor")
	for _, epoch := range []byte{2, 1} {
		s, fetch := oldNoise(epoch)
		err = errors.Join(err, old.Add(t.Context(), s, fetch))
	}
	backUp := func() {
		b := partstore.NewBackup(disk, "/floor", "/backup", "/backup")
		if err = errors.Join(err, b.AddOld(t.Context(), false), b.Prune()); err != nil {
			t.Fatal(err)
		}
	}
	backUp()
	expectOld(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/floor", 1, 2)
	expectOld(t, disk, "/backup", 1, 2)

	s, fetch := oldNoise(2)
	ids, _ := partstoretest.Parts(partstoretest.Noise(2, 3))
	err = disk.Remove("/floor/part-" + ids[1].Hash.String())
	if _, ok := old.Get(ids[1]); ok || old.Serves(s) {
		t.Error("it goes on serving a state that has lost a part")
	}
	err = errors.Join(err, old.Add(t.Context(), s, fetch))

	third, _ := oldNoise(3)
	if old.Add(t.Context(), third, fetch) == nil || slices.Contains(old.List(), third) {
		t.Error("it takes another state's parts")
	}
	err = errors.Join(err, old.Remove(func(s partstore.OldState) bool { return s.Epoch == 1 }))
	backUp()
	expectOld(t, disk, "/floor", 2)
	expectOld(t, disk, "/backup", 2)
}
