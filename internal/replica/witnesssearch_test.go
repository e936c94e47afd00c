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
	for seed := range uint64(24) {
		simulateCase(t, fmt.Sprint(seed), func(t *testing.T) {
			s := &imageSearch{witnessedStream: newWitnessedStream(t), random: rand.New(rand.NewPCG(seed, 0)), down: map[*testWitness]bool{}}
			s.ctx = t.Context()
			s.run(3)
			s.takeImage()
			for range 30 {
				s.fault()
				time.Sleep([]time.Duration{0, time.Second, 3 * time.Second, 7 * time.Second}[s.random.IntN(4)])
				s.check()
			}
			t.Logf("%d checks found the ledger waiting for a witnessed block that it had lost", s.losses)
		})
	}
}

func (s *imageSearch) fault() {
	w := s.witnesses[s.random.IntN(len(s.witnesses))]
	faults := []struct {
		name string
		do   func()
	}{
		{"an image is taken", s.takeImage},
		{"the power is cut", func() { s.cutPower(s.members...); s.restartAll() }},
		{"all five are put back", func() { s.putBackSome(5) }},
		{"three are put back, and two emptied", func() { s.putBackSome(3) }},
		{w.Name + " stops or starts", func() { s.toggle(w) }},
		{w.Name + " stops or starts", func() { s.toggle(w) }},
		{w.Name + " is emptied", func() { s.replaceDisk(w, false) }},
		{"the leader is cut off", s.changeLeader},
		{"a window passes", func() { time.Sleep((votingWindow + 3) * time.Duration(s.genesis.Constants.BlockTime)) }},
		{"all witnesses start", s.startAllWitnesses},
		{"the list changes, or " + w.Name + " is reseeded", func() { s.changeList(w) }},
	}
	f := faults[s.random.IntN(len(faults))]
	s.t.Log("fault:", f.name)
	f.do()
}

func (s *imageSearch) takeImage() {
	var disks []*vfs.MemFS
	for _, m := range s.members {
		disks = append(disks, m.disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	s.images = append(s.images, disks)
}

// putBackSome keeps the present disks as an image, so that a later restore may go forward.
func (s *imageSearch) putBackSome(count int) {
	image := s.images[s.random.IntN(len(s.images))]
	s.cutPower(s.members...)
	s.takeImage()
	for i, m := range s.members {
		if m.disk = vfs.NewCrashableMem(); i < count {
			m.disk = image[i].CrashClone(vfs.CrashCloneCfg{})
		}
	}
	s.restored = true
	s.restartAll()
	s.blocks(s.dial(), s.status().Height+1) // Until its first block, the ledger is as the image had it.
}

func (s *imageSearch) toggle(w *testWitness) {
	if s.down[w] = !s.down[w]; s.down[w] {
		w.stop()
	} else {
		s.startWitnesses(w)
	}
}

func (s *imageSearch) startAllWitnesses() {
	for _, w := range s.witnesses {
		if s.down[w] {
			s.toggle(w)
		}
	}
}

func (s *imageSearch) replaceDisk(w *testWitness, reseed bool) {
	w.stop()
	w.disk, s.down[w] = vfs.NewCrashableMem(), false
	if reseed {
		s.restored = true
		must(s.t, witness.Reseed(w.disk, "/data", s.genesis.ID(), w.Key, s.list.Signed()))
	}
	s.startWitnesses(w)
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
func (s *imageSearch) changeList(w *testWitness) {
	if now, n := s.status().Witnessing, len(s.witnesses); now.List == s.list.Serial && !now.Changing {
		s.name(n-1, n, n+1)
	} else {
		s.replaceDisk(w, true)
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
