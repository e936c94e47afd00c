package replica

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// These play the dispute of hearing_test.go while replicas, links and twins fail. See journal/stealing-hearing.md.

// again runs a fault after each pause, until the dispute is over. It returns a function that waits for the last.
func (d *duel) again(pause time.Duration, fault func()) (finish func()) {
	var running sync.WaitGroup
	over := make(chan struct{})
	running.Go(func() {
		for {
			select {
			case <-over:
				return
			case <-time.After(pause):
				fault()
			}
		}
	})
	return func() { close(over); running.Wait() }
}

// reboot leaves a host dark for a while, so that calls to it hang.
func (d *duel) reboot(dark time.Duration, members ...*member) {
	d.silence(members...)
	for _, m := range members {
		m.stop()
	}
	wait.For(d.t.Context(), dark)
	for _, m := range members {
		d.cluster.start(m)
	}
	d.heal()
}

func TestWhenEveryReplicaHearsRestartsCostNoTick(t *testing.T) {
	needs.Time(t)
	for name, prepare := range map[string]func(d *duel) (fault func()){
		"the leader, whom the seat cannot reach": func(d *duel) func() {
			d.link("seat", severed, d.allBut(d.followers[0])...)
			return func() { d.reboot(time.Second, d.leader) }
		},
		"one of three replicas that the seat reaches is wiped": func(d *duel) func() {
			d.link("seat", severed, d.leader, d.followers[3])
			return func() {
				d.followers[0].stop()
				d.followers[0].disk = vfs.NewCrashableMem()
				d.cluster.start(d.followers[0])
			}
		},
		"one of two peers of the replica that the seat reaches": func(d *duel) func() {
			d.link("seat", severed, d.allBut(d.followers[0])...)
			d.link(d.followers[0].name, severed, d.leader, d.followers[3])
			return func() { d.reboot(0, d.followers[1]) }
		},
		"all five": func(d *duel) func() { return func() { d.reboot(2500*time.Millisecond, d.members...) } },
		"the three that the seat reaches": func(d *duel) func() {
			d.link("seat", severed, d.leader, d.followers[3])
			return func() { d.reboot(2500*time.Millisecond, d.followers[:3]...) }
		},
		"the three that the seat reaches, at once": func(d *duel) func() {
			d.link("seat", severed, d.leader, d.followers[3])
			return func() { d.reboot(0, d.followers[:3]...) }
		},
	} {
		simulateCase(t, name, func(t *testing.T) {
			d := newDuel(t)
			defer d.again(9*time.Second+300*time.Millisecond, prepare(d))()
			d.play()
		})
	}
}

// twin plays the honest seat's key from a near host. It backs the true claim again and again, and passes each question once answer returns.
func (d *duel) twin(answer func()) {
	ctx, cl := d.ctx, d.dial(d.leader)
	twin := d.seatOf(0, "twin", func(chain.Name) chain.Move { answer(); return nil })
	var backing sync.WaitGroup
	d.t.Cleanup(backing.Wait)
	backing.Go(func() {
		for b, err := range cl.Follow(ctx, 1) {
			if err != nil {
				return
			}
			if claims := b.Outcome.Game.Claims; len(claims) > 0 {
				for ok := true; ok; ok = wait.For(ctx, 700*time.Millisecond) {
					twin.Back(seatwire.BackClaim(b.Outcome.Standing, d.genesis.Constants.TraceBits, claims[0]))
				}
				return
			}
		}
	})
}

func TestWhenEveryReplicaHearsNoTwinOrLateLeaderCostsATick(t *testing.T) {
	needs.Time(t)
	for name, harm := range map[string]func(d *duel){
		"a twin hangs": func(d *duel) { ctx := d.ctx; d.twin(func() { wait.For(ctx, 20*time.Second) }) },
		"a twin passes, and the seat has one path": func(d *duel) {
			d.link("seat", severed, d.allBut(d.followers[0])...)
			d.twin(func() {})
		},
		"the leader applies late, and the seat has one path": func(d *duel) {
			d.spreadOut()
			d.link("seat", severed, d.allBut(d.followers[0])...)
			d.repeat(d.leader.hung.Lock, 900*time.Millisecond, d.leader.hung.Unlock, 100*time.Millisecond)
		},
		"the leader keeps losing the three that the seat reaches": func(d *duel) {
			d.link("seat", severed, d.leader, d.followers[3])
			flap := func(cut bool) func() {
				return func() {
					for _, m := range d.followers[:3] {
						l := distant
						l.Cut = cut
						d.link(m.name, l, d.leader)
					}
				}
			}
			d.repeat(flap(true), 2300*time.Millisecond, flap(false), 2900*time.Millisecond)
		},
	} {
		simulateCase(t, name, func(t *testing.T) {
			d := newDuel(t)
			ctx, cancel := context.WithCancel(d.ctx)
			d.ctx = ctx
			defer cancel()
			harm(d)
			d.play()
		})
	}
}

// Two followers lose the leader in turn while the seat plays through them, and are mended. A third then dies (bug 670).
func TestFailuresThatHaveEndedStopNoTickWhenAThirdFollowerDies(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newDuel(t)
		d.link("seat", severed, d.leader)
		d.link("liars", severed, d.leader)
		faults := 0
		finish := d.again(6*time.Second, func() {
			switch faults++; faults {
			case 1, 2:
				d.link(d.leader.name, severed, d.followers[faults])
				time.Sleep(3 * time.Second)
				d.link(d.leader.name, simnet.LAN(), d.followers[faults])
			case 3:
				d.followers[3].stop()
			}
		})
		d.playUndisturbed()
		if finish(); faults < 4 {
			t.Errorf("the dispute ended after %d faults, too soon to show anything", faults)
		}
	})
}
