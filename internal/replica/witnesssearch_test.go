package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

// imageSearch gives replicas and witnesses random faults, and holds the ledger to the promise of docs/witnesses.md.
// No seat plays, so one epoch stays unpaid and every tick counts.
type imageSearch struct {
	*witnessedStream
	random    *rand.Rand
	images    [][]*vfs.MemFS
	down      map[*testWitness]bool
	witnessed []chain.Header // A status has called each of these witnessed.
	restored  bool           // Disks have been put back, or a witness was reseeded.
	losses    int
}

func TestNoMixOfFaultsLosesAWitnessedBlockWithoutAWholeWait(t *testing.T) {
	needs.Time(t)
	for seed := range uint64(12) {
		simulateCase(t, fmt.Sprint(seed), func(t *testing.T) {
			s := &imageSearch{witnessedStream: newWitnessedStream(t), random: rand.New(rand.NewPCG(seed, 0)), down: map[*testWitness]bool{}}
			s.ctx = t.Context()
			s.run(3)
			for range 6 {
				s.episode()
			}
			t.Logf("%d checks found the ledger waiting for a witnessed block that it had lost", s.losses)
		})
	}
}

// episode aims at a restore of which few witnesses know. Faults that are drawn evenly keep the ledger in a firm wait, where nothing can go wrong.
func (s *imageSearch) episode() {
	if s.oneIn(4) {
		s.changeList()
	}
	if s.oneIn(2) {
		s.stopWitness(s.anyWitness())
	}
	s.takeImage()
	if s.oneIn(4) {
		s.changeList()
	}
	s.pass(3)
	for range 1 + s.random.IntN(2) {
		s.cutPower(s.members...)
		s.harmWitnesses()
		if !s.oneIn(4) {
			s.putBack()
		}
		s.restartAll()
		s.blocks(s.dial(), s.status().Height+1) // Until its first block, the ledger is as the image had it.
		if s.oneIn(3) {
			s.changeLeader()
		}
		s.pass(3)
	}
	s.mendWitnesses()
	if s.pass(2); s.status().Witnessing.WaitTicks > 0 && !s.oneIn(5) {
		s.pass(votingWindow + 3)
	}
}

func (s *imageSearch) oneIn(n int) bool { return s.random.IntN(n) == 0 }

func (s *imageSearch) anyWitness() *testWitness {
	return s.witnesses[len(s.witnesses)-1-s.random.IntN(3)]
}

func (s *imageSearch) pass(blocks time.Duration) {
	time.Sleep(blocks * time.Duration(s.genesis.Constants.BlockTime))
	s.check()
}

func (s *imageSearch) takeImage() {
	var disks []*vfs.MemFS
	for _, m := range s.members {
		disks = append(disks, m.disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	s.images = append(s.images, disks)
}

// putBack restores all five, or three beside two empty disks. It keeps the present disks, so that a later restore may go forward.
func (s *imageSearch) putBack() {
	image, count := s.images[len(s.images)-1], 3+2*s.random.IntN(2)
	if s.oneIn(3) {
		image = s.images[s.random.IntN(len(s.images))]
	}
	s.takeImage()
	for i, m := range s.members {
		if m.disk = vfs.NewCrashableMem(); i < count {
			m.disk = image[i].CrashClone(vfs.CrashCloneCfg{})
		}
	}
	s.restored = true
}

func (s *imageSearch) stopWitness(w *testWitness) {
	w.stop()
	s.down[w] = true
}

func (s *imageSearch) startWitness(w *testWitness) {
	if s.down[w] {
		s.startWitnesses(w)
	}
	s.down[w] = false
}

// harmWitnesses leaves each down, empty or as it was. One that is down already has missed the newest blocks, and mostly comes back.
func (s *imageSearch) harmWitnesses() {
	for _, w := range s.witnesses {
		switch {
		case s.down[w] && !s.oneIn(4), s.oneIn(4):
			s.startWitness(w)
		case s.oneIn(2):
			s.stopWitness(w)
		default:
			s.stopWitness(w)
			w.disk = vfs.NewCrashableMem()
			s.startWitness(w)
		}
	}
}

// mendWitnesses starts them all, and reseeds two if that has not helped.
func (s *imageSearch) mendWitnesses() {
	for _, w := range s.witnesses {
		s.startWitness(w)
	}
	if s.pass(3); s.status().Witnessing.Witnessed > 0 {
		return
	}
	for _, w := range s.witnesses[len(s.witnesses)-2:] {
		s.stopWitness(w)
		w.disk, s.restored = vfs.NewCrashableMem(), true
		must(s.t, witness.Reseed(w.disk, "/data", s.genesis.ID(), w.Key, s.list.Signed()))
		s.startWitness(w)
	}
}

// changeLeader leaves the old one its line to the witnesses.
func (s *imageSearch) changeLeader() {
	leader, followers := s.roles()
	s.network.SetRule(func(from, to string) bool {
		return !slices.ContainsFunc(followers, func(m *member) bool {
			return from == m.name && to == leader.name || from == leader.name && to == m.name
		})
	})
	time.Sleep(5 * time.Second)
	s.heal()
}

// changeList signs a list only once the last is in force, as kestrel witnesses name does.
func (s *imageSearch) changeList() {
	if now, n := s.status().Witnessing, len(s.witnesses); now.List == s.list.Serial && !now.Changing {
		s.name(n-1, n, n+1)
	}
}

// check replays the present history.
func (s *imageSearch) check() {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	cl := s.dial()
	defer cl.Close()
	status, err := cl.Status(ctx)
	must(s.t, err)
	rules, err := ledger.New(s.genesis, judge.Check)
	must(s.t, err)
	blocks := s.blocks(cl, status.Height)
	var servedFrom, began int64 // The last wait that ran out began at the first time, and the last of any kind at the second.
	for _, b := range blocks {
		waiting, incarnation := rules.WaryTicks() > 0, rules.Incarnation()
		must(s.t, rules.Apply(b))
		one := []*chain.Block{b}
		if rules.Incarnation() != incarnation && len(restores(one))+len(heightsOf(one, every[chain.Outage])) > 0 {
			began = b.Time
		}
		if waiting && rules.WaryTicks() == 0 && len(heightsOf(one, every[chain.Resume])) == 0 {
			servedFrom = began
		}
	}
	if said := restores(blocks); len(said) > 0 && !s.restored {
		s.t.Fatalf("nothing was put back, and blocks %v say that it was", said)
	}
	for _, h := range slices.Backward(s.witnessed) {
		if h.Height <= status.Height && blocks[h.Height-1].Header == h || servedFrom > h.Time {
			continue
		}
		if s.losses++; rules.WaryTicks() == 0 {
			s.t.Fatalf("block %d was witnessed and is lost, and block %d neither waits nor follows a whole wait", h.Height, status.Height)
		}
		break
	}
	if height := status.Witnessing.Witnessed; height > 0 {
		s.witnessed = append(s.witnessed, blocks[height-1].Header)
	}
}
