package replica

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

// witnessedStream is a stream with votes, and real witnesses whose disks lose what was not flushed.
type witnessedStream struct {
	votingStream
	list      witness.List
	witnesses []*testWitness // All that were ever named are here.
}

type testWitness struct {
	witness.Member
	disk *vfs.MemFS
	stop func()
}

func newWitnessedStream(t *testing.T) *witnessedStream {
	s := &witnessedStream{votingStream: newVotingStream(t)}
	s.onBlock = func(b *chain.Block) { must(t, s.rules.Apply(b)) }
	s.name(1, 2, 3)
	s.awaitList(1)
	return s
}

// name signs the next list, starts its new witnesses, and gives it to the replicas.
func (s *witnessedStream) name(numbers ...int) {
	var addresses []string
	for _, n := range numbers {
		addresses = append(addresses, s.network.address(fmt.Sprint("witness", n), 7702))
	}
	next, err := s.list.Next(authorityOf(s.genesis), s.genesis.ID(), addresses)
	must(s.t, err)
	s.list = next
	for _, m := range s.list.Witnesses {
		if !slices.Contains(s.list.Previous, m) {
			w := &testWitness{Member: m, disk: vfs.NewCrashableMem()}
			s.witnesses = append(s.witnesses, w)
			s.startWitnesses(w)
			s.t.Cleanup(func() { w.stop() })
		}
	}
	for _, m := range s.members {
		must(s.t, os.WriteFile(filepath.Join(m.cfg.Credentials, witness.ListFile), s.list.Text(), 0o644))
	}
}

func (s *witnessedStream) startWitnesses(some ...*testWitness) {
	for _, w := range some {
		cfg := witness.Config{
			Chain: chain.Hash(s.genesis.ID()), Authority: s.genesis.Authority, Key: filepath.Join(s.t.TempDir(), "key"), DataDir: "/data", Listen: w.Address,
		}
		secret, err := witness.Secret(authorityOf(s.genesis), s.genesis.ID(), w.Name)
		must(s.t, err)
		must(s.t, client.WriteKey(cfg.Key, secret))
		machine, exit := s.network.process(w.Name)
		cfg.Env, cfg.Env.FS = machine, w.disk
		ctx, cancel := context.WithCancel(context.Background())
		ended := make(chan error, 1)
		go func() {
			ended <- witness.Run(ctx, cfg, slog.New(slog.NewTextHandler(s.t.Output(), nil)).With("host", w.Name))
		}()
		w.stop = sync.OnceFunc(func() {
			w.disk = w.disk.CrashClone(vfs.CrashCloneCfg{})
			cancel()
			must(s.t, <-ended)
			exit()
		})
	}
}

func stopWitnesses(some ...*testWitness) {
	for _, w := range some {
		w.stop()
	}
}

func (s *witnessedStream) status() *api.StatusResponse {
	status, err := s.dial().Status(s.ctx)
	must(s.t, err)
	return status
}

func (s *witnessedStream) awaitList(serial uint64) {
	cl := s.dial()
	s.await("the list of witnesses", func() bool {
		status, err := cl.Status(s.ctx)
		must(s.t, err)
		return status.Witnessing.List == serial && !status.Witnessing.Changing
	})
	s.awaitWitnessed()
}

func (s *witnessedStream) awaitWitnessed() { must(s.t, s.dial().AwaitWitnessed(s.ctx, s.status())) }

func (s *witnessedStream) restartAll() {
	s.startAll()
	s.leader, s.followers = s.roles()
}

// image copies the replicas' disks as they run, and returns a function that cuts their power and puts the copies back.
func (s *witnessedStream) image() (putBack func()) {
	var images []*vfs.MemFS
	for _, m := range s.members {
		images = append(images, m.disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	return func() {
		s.cutPower(s.members...)
		for i, m := range s.members {
			m.disk = images[i].CrashClone(vfs.CrashCloneCfg{})
		}
		s.restartAll()
	}
}

// catchUp follows the blocks that have been made, and the next few.
func (s *witnessedStream) catchUp(more int) []*chain.Block {
	return s.run(int(s.status().Height-s.height) + more)
}

func every[M chain.Move](M) bool { return true }

func restores(blocks []*chain.Block) []uint64 {
	return heightsOf(blocks, func(r chain.Roll) bool { return r.Restored })
}

// requireResume cuts the replicas' power, and wants a settlement within a few blocks of their return.
func (s *witnessedStream) requireResume() {
	s.t.Helper()
	s.cutPower(s.members...)
	s.restartAll()
	blocks := s.catchUp(6)
	outages, resumes := heightsOf(blocks, every[chain.Outage]), heightsOf(blocks, every[chain.Resume])
	if len(outages) != 1 || len(resumes) != 1 || resumes[0] != outages[0]+1 || len(restores(blocks)) > 0 {
		s.t.Fatalf("the outage is in %v, its end in %v, and a restore in %v", outages, resumes, restores(blocks))
	}
	settled := heightsOf(blocks, every[chain.Settlement])
	if !slices.ContainsFunc(settled, func(height uint64) bool { return height > outages[0] && height <= outages[0]+4 }) {
		s.t.Fatalf("the outage is in block %d, and the settlements are in %v", outages[0], settled)
	}
}

func TestPayoutsResumeAtOnceAfterAPowerCut(t *testing.T) { // bug 2560
	for name, meanwhile := range map[string]func(*witnessedStream){
		"all witnesses are up": func(*witnessedStream) {},
		"one is down":          func(s *witnessedStream) { stopWitnesses(s.witnesses[0]) },
		"all have lost power too": func(s *witnessedStream) {
			stopWitnesses(s.witnesses...)
			s.startWitnesses(s.witnesses...)
		},
		"one was refilled, and another is down": func(s *witnessedStream) {
			stopWitnesses(s.witnesses[0])
			s.witnesses[0].disk = vfs.NewCrashableMem()
			s.startWitnesses(s.witnesses[0])
			s.run(4)
			stopWitnesses(s.witnesses[1])
		},
		"all have been replaced": func(s *witnessedStream) {
			s.name(4, 5, 6)
			s.awaitList(2)
			stopWitnesses(s.witnesses[:3]...)
		},
	} {
		simulateCase(t, name, func(t *testing.T) {
			s := newWitnessedStream(t)
			s.connect(streamSeats)
			s.catchUp(4)
			meanwhile(s)
			s.requireResume()
		})
	}
}

func TestAPowerCutGivesALongDeadSeatNoVetoBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newWitnessedStream(t)
		s.connect(streamSeats - 1)
		s.catchUp(votingWindow + 10)
		s.requireResume()
		s.waits = nil
		s.run(10)
		s.requirePaid(9, 1)
	})
}

func TestWithTooFewWitnessesBlocksGoOnAndAnOutageCostsAWaitUntilSomeoneVouches(t *testing.T) {
	for name, vouch := range map[string]func(*witnessedStream){
		"a witness returns": func(s *witnessedStream) { s.startWitnesses(s.witnesses[0]) },
		"the authority": func(s *witnessedStream) {
			voucher := s.rules.Incarnation().Vouch(authorityOf(s.genesis), s.genesis.ID())
			for _, gate := range s.dial().Gates() {
				if _, err := gate.Vouch(s.ctx, &api.VouchRequest{Signature: make([]byte, len(voucher.Signature))}); err == nil {
					s.t.Error("a replica takes a forged voucher")
				}
				_, err := gate.Vouch(s.ctx, &api.VouchRequest{Signature: voucher.Signature[:]})
				must(s.t, err)
			}
		},
	} {
		simulateCase(t, name, func(t *testing.T) {
			s := newWitnessedStream(t)
			s.connect(streamSeats)
			stopWitnesses(s.witnesses[:2]...)
			s.followers[0].stop()
			s.followers[1].stop()
			stopped := s.status().Height
			s.catchUp(10)
			if s.requirePaid(7, 3); s.status().Witnessing.Witnessed > stopped {
				t.Errorf("with one witness of three, %s", s.status().Witnessing.Describe(s.height))
			}
			s.cutPower(s.members...)
			s.restartAll()
			s.catchUp(1)
			if settled := heightsOf(s.run(8), every[chain.Settlement]); len(settled) > 0 {
				t.Fatalf("one witness has vouched, and blocks %v settle", settled)
			}
			if vouch(s); len(heightsOf(s.run(4), every[chain.Settlement])) == 0 {
				t.Error("nothing is settled")
			}
		})
	}
}

// robbed returns a stream whose honest seat has replaced a stolen key, and whose replicas are then put back to before that.
func robbed(t *testing.T, meanwhile func(s *witnessedStream) (atTheRestore func())) *witnessedStream {
	s := newWitnessedStream(t)
	putBack := s.image()
	atTheRestore := meanwhile(s)
	s.rekey()
	s.awaitWitnessed()
	atTheRestore()
	putBack()
	s.steal()
	return s
}

// steal has the thief and all the other seats sign a theft in every epoch.
func (s *witnessedStream) steal() {
	s.trusting, s.votes = true, func(int) chain.Vote {
		v := s.trueVote()
		for i := range v.Epochs {
			v.Epochs[i].End = chain.StateRoot{'x'}
		}
		return v
	}
	for i := range streamSeats {
		s.seats = append(s.seats, s.seatOf(i, "liars", func(chain.Name) chain.Move { return nil }))
	}
}

func (s *witnessedStream) rekey() {
	_, err := s.dial().Deliver(s.ctx, s.sign(0, chain.Rekey{Key: account(stranger)}))
	must(s.t, err)
}

func TestOldImagesWithNoFlagGiveAThiefWithAReplacedKeyNothing(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(*witnessedStream) func()
		found     bool
	}{
		"all witnesses are up": {func(*witnessedStream) func() { return func() {} }, true},
		"one missed the rekey, and one that saw it is down": {func(s *witnessedStream) func() {
			stopWitnesses(s.witnesses[0])
			return func() { stopWitnesses(s.witnesses[1]); s.startWitnesses(s.witnesses[0]) }
		}, true},
		"one missed it, one is down, and one is empty": {func(s *witnessedStream) func() {
			stopWitnesses(s.witnesses[0])
			return func() {
				stopWitnesses(s.witnesses[1:]...)
				s.witnesses[2].disk = vfs.NewCrashableMem()
				s.startWitnesses(s.witnesses[0], s.witnesses[2])
			}
		}, false},
		"the witnesses were changed in the lost blocks": {func(s *witnessedStream) func() {
			s.name(4, 5, 6)
			s.awaitList(2)
			return func() { stopWitnesses(s.witnesses[:3]...) }
		}, true},
	} {
		simulateCase(t, name, func(t *testing.T) {
			s := robbed(t, test.meanwhile)
			blocks := s.catchUp(votingWindow - 5)
			if found := len(restores(blocks)) > 0; found != test.found || len(restores(blocks)) > 2 {
				t.Errorf("blocks %v say that the ledger was restored", restores(blocks))
			}
			s.rekey()
			for i := 0; s.rules.WaryTicks() > 0 && i < votingWindow; i++ {
				s.run(1)
			}
			if s.run(2); s.confirmed > 0 || s.rules.WaryTicks() > 0 {
				t.Errorf("epoch %d is confirmed, and the wait has %d ticks left", s.confirmed, s.rules.WaryTicks())
			}
			if test.found {
				s.awaitWitnessed() // The firm wait has brought the witnesses into line.
			}
		})
	}
}

// This shows that the thief of the last test is real, and why the runbook forbids what it does.
func TestWitnessesThatAreRestoredWithTheReplicasVouchForAThief(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := robbed(t, func(s *witnessedStream) func() {
			stopWitnesses(s.witnesses...)
			var images []*vfs.MemFS
			for _, w := range s.witnesses {
				images = append(images, w.disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			s.startWitnesses(s.witnesses...)
			return func() {
				stopWitnesses(s.witnesses...)
				for i, w := range s.witnesses {
					w.disk = images[i]
				}
				s.silence(s.members...)
				s.startWitnesses(s.witnesses...)
			}
		})
		if s.catchUp(10); s.rules.ConfirmedState() != (chain.StateRoot{'x'}) {
			t.Errorf("epoch %d is confirmed, and no theft is", s.confirmed)
		}
	})
}

func TestReseededWitnessesCostOneWaitAndThenServeAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newWitnessedStream(t)
		s.connect(streamSeats)
		stopWitnesses(s.witnesses...)
		for _, w := range s.witnesses {
			w.disk = vfs.NewCrashableMem()
		}
		s.startWitnesses(s.witnesses...)
		emptied := s.status().Height
		if s.catchUp(5); s.status().Witnessing.Witnessed > emptied {
			t.Fatal("empty witnesses were filled with no quorum")
		}
		stopWitnesses(s.witnesses[:2]...)
		for _, w := range s.witnesses[:2] {
			must(t, witness.Reseed(w.disk, "/data", s.genesis.ID(), w.Key, s.list.Signed()))
		}
		s.startWitnesses(s.witnesses[:2]...)
		if said := restores(s.run(votingWindow + 10)); len(said) != 1 {
			t.Fatalf("blocks %v say that the ledger was restored", said)
		}
		stopWitnesses(s.witnesses[0])
		s.requireResume()
	})
}

// Images that include memory pass no gate, and leave only a gap in time.
func TestALongGapBetweenBlocksIsAnOutageThatTheWitnessesEnd(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newWitnessedStream(t)
		s.silence(s.members...)
		time.Sleep(20 * time.Second)
		s.heal()
		s.leader, s.followers = s.roles()
		blocks := s.catchUp(4)
		if outages, resumes := heightsOf(blocks, every[chain.Outage]), heightsOf(blocks, every[chain.Resume]); len(outages) != 1 || len(resumes) != 1 {
			t.Errorf("the outage is in %v, and its end in %v", outages, resumes)
		}
	})
}
