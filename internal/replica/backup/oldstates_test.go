package backup

import (
	"context"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// setAside gives a data directory the states after some epochs, of 40 blocks each.
func (r *backupRig) setAside(dir string, epochs ...uint64) {
	old, err := partstore.OpenOld(r.disk, dir+"/floor")
	must(r.t, err)
	for _, epoch := range epochs {
		_, data := partstoretest.Parts(stateAfter(epoch))
		fetch := func(_ context.Context, id parts.ID) ([]byte, error) { return partclient.Pack(id, data[id]), nil }
		must(r.t, old.Add(r.t.Context(), partstore.OldState{Epoch: epoch, Next: 40 * epoch, Root: stateAfter(epoch).Root()}, fetch))
	}
}

// wantOldStates checks that the backup has just the states after some epochs, and all of each.
func (r *backupRig) wantOldStates(want ...uint64) {
	r.t.Helper()
	old, err := partstore.OpenOld(r.disk, backupDir+"/floor")
	must(r.t, err)
	var epochs []uint64
	for _, s := range old.List() {
		epochs = append(epochs, s.Epoch)
		must(r.t, old.Add(r.t.Context(), s, func(context.Context, parts.ID) ([]byte, error) { return nil, partclient.ErrLacking }))
	}
	if !slices.Equal(epochs, want) {
		r.t.Fatalf("the backup has the states after epochs %v, and not %v", epochs, want)
	}
}

func TestABackupKeepsTheStateFromWhichItsOldestBlocksCanBeChecked(t *testing.T) { // bug 5343
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(300)
	r.refill("/first", s, 80)
	r.setAside("/first", 1, 2, 3, 4)
	r.mustBackUp("/first")

	s.grow(400)
	r.refill("/later", s, 160)
	r.mustBackUp("/later")
	r.wantOldStates(1, 2, 3, 4)
	r.setAside("/later", 4, 5)
	for range 2 {
		r.mustBackUp("/later")
		r.wantOldStates(2, 4, 5)
	}

	ids, _ := partstoretest.Parts(stateAfter(2))
	must(t, r.disk.Remove(backupDir+"/floor/part-"+ids[1].Hash.String()))
	r.refill("/last", s, 200)
	r.setAside("/last", 5)
	_, err := RunOn(t.Context(), r.disk, Config{DataDir: "/last", To: backupDir, Genesis: r.genesisDir, Verify: true})
	must(t, err)
	r.wantOldStates(4, 5)

	r.setAside("/data", 6)
	r.mustBackUp("/data") // The genesis now comes before its oldest block.
	r.wantOldStates(6)
}
