package replica

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
)

var restoreSeeds = flag.Uint64("restore-seeds", 0, "how many seeds the search of restores tries")

// restoreSearch restores a cluster again and again, told or not, and brings back disks and backups of the histories that it has lost.
// No replica may exit, confirm a payment of a lost history, or end without one of the present.
type restoreSearch struct {
	*cluster
	random *rand.Rand
	// witnessed waits until the witnesses have the newest block. It is nil on a chain that has none.
	witnessed func()

	saved, ever []chain.Receipt // The first are those of the present history.
	images      []restorePoint
	kept        []keptDisk
}

type restorePoint struct {
	disks  []*vfs.MemFS
	backup *vfs.MemFS
	saved  []chain.Receipt
}

// keptDisk is a replica's disk or a backup.
type keptDisk struct {
	disk *vfs.MemFS
	era  uint64
}

func TestSearchOfRestores(t *testing.T) {
	seeds := *restoreSeeds
	if seeds == 0 {
		needs.Time(t)
		seeds = 24
	}
	for seed := range seeds {
		simulateCase(t, fmt.Sprint(seed), func(t *testing.T) {
			s := &restoreSearch{random: rand.New(rand.NewPCG(seed, 0))}
			switch seed % 3 {
			case 0:
				stream := newWitnessedStream(t)
				s.cluster, s.witnessed = stream.cluster, stream.awaitWitnessed
			case 1:
				s.cluster = startCluster(t, 5, testConstants())
			case 2:
				s.cluster = startAgedKeeping(t, brief, brief, brief, brief, applied.Forever)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10_000*time.Duration(s.genesis.Constants.BlockTime))
			defer cancel()
			s.ctx = ctx
			for range 3 {
				s.loseSomeBlocks()
				s.restore()
				s.bringBack()
			}
		})
	}
}

func (s *restoreSearch) oneIn(n int) bool { return s.random.IntN(n) == 0 }

func (s *restoreSearch) anyMember() *member { return s.members[s.random.IntN(len(s.members))] }

func (s *restoreSearch) lost() []chain.Receipt {
	return slices.DeleteFunc(slices.Clone(s.ever), func(r chain.Receipt) bool {
		return slices.ContainsFunc(s.saved, func(other chain.Receipt) bool { return other.ID == r.ID })
	})
}

// live saves a payment, and lets the ledger run until every replica has it.
func (s *restoreSearch) live() {
	r := s.payment()
	s.saved, s.ever = append(slices.Clip(s.saved), r), append(s.ever, r)
	s.pass(2 + s.random.IntN(12))
	if s.witnessed != nil {
		s.witnessed()
	}
	s.awaitAllWithout(s.lost()...)
}

func (s *restoreSearch) loseSomeBlocks() {
	s.live()
	s.images = append(s.images, restorePoint{s.cluster.images(), s.backUp(), s.saved})
	for range s.random.IntN(3) {
		if s.oneIn(3) {
			leader, _ := s.roles()
			s.restart(leader, leader.disk)
		} else {
			s.cutPower(s.members...)
			s.startAll()
		}
		s.live()
	}
	s.live()
	era := s.status().Era
	s.kept = append(s.kept, keptDisk{copyOf(s.anyMember().disk), era}, keptDisk{s.backUp(), era})
}

// backUp makes a new backup, since the one that a disk has may be of another history.
func (s *restoreSearch) backUp() *vfs.MemFS {
	m := s.anyMember()
	return backUp(s.t, &member{cfg: m.cfg, disk: withoutBackup(s.t, m.disk)})
}

func withoutBackup(t *testing.T, disk *vfs.MemFS) *vfs.MemFS {
	clone := copyOf(disk)
	must(t, clone.RemoveAll(backupDir))
	return clone
}

func (s *restoreSearch) restore() {
	point := s.images[len(s.images)-1]
	if s.oneIn(3) {
		point = s.images[s.random.IntN(len(s.images))]
	}
	way := []string{"untold", "untold", "told", "recover"}[s.random.IntN(4)]
	s.t.Logf("restoring to block %d: %s", point.saved[len(point.saved)-1].Height, way)
	s.cutPower(s.members...)
	for _, m := range s.members {
		m.cfg.Restored = way == "told"
	}
	if way == "recover" {
		s.putBack(point.backup)
		s.acceptLoss(s.members[0])
	} else {
		s.putBack(point.disks[:3+2*s.random.IntN(2)]...)
	}
	for _, m := range s.members {
		m.cfg.Restored = false
	}
	s.saved = point.saved
	s.awaitAllWithout(s.lost()...)
	s.live()
	if s.pass(4); s.status().Era == 0 && (way != "untold" || s.witnessed != nil) {
		s.t.Fatal("the restore was noticed, and no era has begun")
	}
}

// bringBack gives a minority of the replicas disks that were kept, beside running peers or after a power cut.
func (s *restoreSearch) bringBack() {
	era, cold, later := s.status().Era, s.oneIn(2), false
	order := s.random.Perm(len(s.members))
	back := order[:1+s.random.IntN(2)]
	if cold {
		s.cutPower(s.members...)
		for _, i := range order[len(back):] {
			s.start(s.members[i])
		}
	}
	for _, i := range back {
		kept := s.kept[len(s.kept)-1-s.random.IntN(min(len(s.kept), 2+2*s.random.IntN(3)))]
		s.t.Logf("%s gets a disk of era %d in era %d; cold: %v", s.members[i].name, kept.era, era, cold)
		later = later || kept.era > era
		s.restart(s.members[i], copyOf(kept.disk))
	}
	// An era outweighs any disk of an earlier one, and a majority any disk of its own. If the two disagree, the operator must choose.
	if time.Sleep(5 * time.Second); cold && later {
		status, _ := once(s.members[order[len(back)]]).Replica(s.ctx, &api.ReplicaRequest{})
		if strings.Contains(status.GetWhy(), "the disks are of different histories") {
			for _, i := range back {
				s.restart(s.members[i], vfs.NewCrashableMem())
			}
		}
	}
	s.awaitAllWithout(s.lost()...)
	s.checkOneHistory()
}

func (s *restoreSearch) checkOneHistory() {
	var first *chain.Block
	height := s.status().Height
	for _, m := range s.members {
		if newest := s.saved[len(s.saved)-1]; !s.confirms(m, newest) {
			s.t.Fatalf("%s does not confirm the payment of block %d", m.name, newest.Height)
		}
		for b, err := range s.dial(m).Follow(s.ctx, height) {
			if must(s.t, err); first == nil {
				first = b
			} else if b.Header != first.Header {
				s.t.Fatalf("%s has another block %d", m.name, height)
			}
			break
		}
	}
}
