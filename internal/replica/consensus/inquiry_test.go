package consensus

import (
	"fmt"
	"slices"
	"testing"
)

// withoutComparing has some replicas report as 727021fe does, which answers no compare.
func (w *world) withoutComparing(ids ...ID) {
	w.bend = func(p *packet) {
		if r, ok := p.m.(report); ok && slices.Contains(ids, p.from) {
			r.Compares, r.Marks = false, marks{}
			p.m = r
		}
	}
}

// startFrom starts every replica cold on a copy of its image, and commits so many entries. It returns the disks as they then are.
func (w *world) startFrom(images []simDisk, entries int) (disks []simDisk) {
	for i, r := range w.replicas {
		w.swapDisk(r, images[i])
	}
	w.committed, w.shown = w.committed[:images[0].log.last().Index], Position{}
	clear(w.leaders)
	w.recover()
	w.grow(entries)
	return w.disks()
}

// grow has whoever leads commit so many entries.
func (w *world) grow(entries int) {
	for range entries {
		for _, r := range w.replicas {
			if r.core != nil {
				w.propose(r, 8)
			}
		}
		w.pass(1, everything)
	}
}

func (w *world) disks() (disks []simDisk) {
	for _, r := range w.replicas {
		disks = append(disks, r.afterCrash())
	}
	return disks
}

// twoHistories starts twice from the same images, in the same term, and returns replica 5's disk of the first history.
func (w *world) twoHistories(t *testing.T, lost, kept int) simDisk {
	w.found()
	images := w.disks()
	w.restored = true
	disk := w.startFrom(images, lost)[4]
	if now := w.startFrom(images, kept)[4]; now.log.last().Term != disk.log.last().Term {
		t.Fatal("the histories have different terms, so the test shows nothing")
	}
	return disk
}

func TestALostDiskIsReplacedBesideReplicasThatCannotCompare(t *testing.T) { // bug 5430
	for _, lost := range []int{6, 30} {
		t.Run(fmt.Sprint(lost, " lost entries"), func(t *testing.T) {
			must(t, play(t, 5, 1, func(w *world) {
				disk := w.twoHistories(t, lost, 18)
				w.withoutComparing(1, 2, 3, 4)
				w.swapDisk(w.at(5), disk)
				w.boot(w.at(5))
				if w.settle(recovering(5, 1, 2, 3, 4)); w.at(5).core.gate == nil && w.at(5).archive.imported == 0 {
					t.Fatal("the cold exit opened on the lost history")
				}
				w.at(5).machineHangs = true // No state can be copied until the new history is the longer.
				w.grow(lost)
				w.at(5).machineHangs = false
				w.recover()
			}))
		})
	}
}

func TestNoEntryIsTakenFromALostDiskThatCannotCompare(t *testing.T) { // bug 5430
	must(t, play(t, 5, 1, func(w *world) {
		disk := w.twoHistories(t, 30, 6)
		w.withoutComparing(5)
		before := w.disks()
		w.swapDisk(w.at(5), disk)
		for _, r := range w.replicas {
			w.crash(r, 0)
			w.boot(r)
		}
		w.pass(3, func(p packet) bool { // Replica 5 only answers.
			_, isProbe := p.m.(probe)
			return p.from != 5 || !isProbe
		})
		for i, r := range w.replicas[:4] {
			if r.log.last() != before[i].log.last() || r.core.gate == nil || r.core.gate.rivals == nil {
				t.Errorf("the log of replica %d went from %v to %v, and it says %+v", r.id, before[i].log.last(), r.log.last(), r.core.status())
			}
		}
		w.wipe(5)
		w.recover()
	}))
}

func TestASoundDiskIsKeptBesideReplicasThatCannotCompare(t *testing.T) {
	for behind := range 12 { // The peers' logs begin below its last entry, at it, and above it.
		must(t, play(t, 5, 1, func(w *world) {
			w.retain = 3
			w.found()
			w.restored = true // A state that is copied from such a peer is not known to extend the replica's own.
			w.startFrom(w.disks(), 6)
			w.withoutComparing(1, 2, 3, 4)
			w.crash(w.at(5), 0)
			w.grow(behind)
			w.watch = func(*replica) {
				if c := w.at(5).core; c != nil && c.stranger {
					t.Fatalf("%d entries behind, it takes its disk for a lost one", behind)
				}
			}
			w.recover()
		}))
	}
}
