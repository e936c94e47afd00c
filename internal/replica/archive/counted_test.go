package archive

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
)

// An operator learns from the count that a disk is failing, so it must not depend on who meets the damage first.
func TestADamagedBlockIsCountedThoughANewIndexMeetsItFirst(t *testing.T) {
	h := newHistory()
	disk := h.stored(t, 600)
	a := open(t, disk)
	defer a.Close()
	must(t, storagetest.Flip.Do(disk, "/archive/blocks/000000000000.blocks"))
	must(t, a.discardIndex())
	all := Range{1, historyBlocks}
	if a.Mend(t.Context(), all, []Peer{h.peer(all)}) == nil {
		t.Fatal("it mended the block without a peer that has it")
	}
	must(t, a.Mend(t.Context(), all, []Peer{h.peer(Range{})}))
	if got, want := a.Health(), (Health{Damage: 1, Fetched: 1}); got != want {
		t.Errorf("it says %+v, not %+v", got, want)
	}
}

func TestADamagedSnapshotIsCountedThoughItIsReplacedBeforeTheNextScrub(t *testing.T) {
	h := newHistory()
	disk := h.stored(t, 600)
	a := open(t, disk)
	defer a.Close()
	must(t, storagetest.Flip.Do(disk, "/archive/snapshot-a"))
	must(t, a.SaveSnapshot(Positioned{h.record(historyBlocks).LogPosition, []byte("a ledger")}))
	if wantsSnapshot := a.Scrub(t.Context()); wantsSnapshot || a.Health().Damage != 1 {
		t.Errorf("it says %+v, and wants a snapshot: %v", a.Health(), wantsSnapshot)
	}
}

func TestASnapshotThatWasFoundDamagedIsNotCountedAgainAfterAPowerCut(t *testing.T) {
	h := newHistory()
	disk := h.stored(t, 600)
	a := open(t, disk)
	defer a.Close()
	must(t, storagetest.Flip.Do(disk, "/archive/snapshot-a"))
	if wantsSnapshot := a.Scrub(t.Context()); !wantsSnapshot || a.Health().Damage != 1 {
		t.Fatalf("it says %+v, and wants a snapshot: %v", a.Health(), wantsSnapshot)
	}
	again := open(t, clone(disk))
	defer again.Close()
	if wantsSnapshot := again.Scrub(t.Context()); !wantsSnapshot || again.Health().Damage != 0 {
		t.Errorf("after the power cut it says %+v, and wants a snapshot: %v", again.Health(), wantsSnapshot)
	}
}
