package validator_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

// expectAlarm gives a validator a moment, and then wants an alarm about an epoch, or none if that is empty.
func (w *world) expectAlarm(p *sparring.Player, epoch, when string) {
	w.Helper()
	time.Sleep(10 * time.Second)
	if s := p.Status(); (s.Alarm == "") != (epoch == "") || !strings.Contains(s.Alarm, epoch) {
		w.Fatalf("%s it says %v", when, s)
	}
}

// falseEnd is a head in which the old holder of replica 3 says that an epoch of one message has been confirmed with a false end.
func (w *world) falseEnd(epoch uint64) seatwire.Head {
	s := chain.Standing{State: w.state.Root(), Stage: chain.Paying, End: chain.StateRoot{1}, Closed: falseInbox(epoch), Open: chain.Inbox{Epoch: epoch + 1}}
	return seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: s}
}

// meetOldHolder starts a validator that at first hears only the old holder, and perhaps replica 4. That
// one is honest, but has lost its disk: it does not serve yet, and knows of no new key. Then the others are let through.
func (w *world) meetOldHolder(o validator.Options, stolen place.Credentials, head seatwire.Head, wipedToo bool, meanwhile func(*sparring.Player)) *sparring.Player {
	w.oldHolder(&o, stolen, new(atomic.Bool), head)
	dial, callWiped := o.Seat.Dial, w.thief(w.Credentials(4), seatwire.Head{Replica: 4, BlockTime: w.timing.Block}, new(atomic.Int32))
	o.Seat.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if wipedToo && address == "4" {
			return callWiped(), nil
		}
		return dial(ctx, address)
	}
	release := w.holdHeads()
	p := w.start(o)
	meanwhile(p)
	release()
	return p
}

func TestAnOldKeyCannotClearATrueAlarmByRaisingAFalseOne(t *testing.T) {
	play(t, func(w *world) {
		stolen, err := w.Rekey(3)
		w.must(err)
		o, _ := w.options()
		p := w.start(o)
		w.letALieWin()
		w.expectAlarm(p, "epoch 1 ", "after the lie")
		truth := p.Status().Alarm
		w.must(p.Stop())

		p = w.meetOldHolder(o, stolen, w.falseEnd(1), false, func(p *sparring.Player) {
			w.expectAlarm(p, chain.StateRoot{1}.String(), "while it hears only the old holder")
		})
		w.expectAlarm(p, truth, "once it knows of the new key")
		w.must(p.Stop())
		w.expectAlarm(w.start(o), truth, "after one more restart")
	})
}

func TestAReplicaThatDoesNotServeTakesUpNoOldKeysWord(t *testing.T) {
	for name, wipedToo := range map[string]bool{"control": false, "a wiped replica is heard too": true} {
		t.Run("he raises a false alarm, "+name, func(t *testing.T) {
			play(t, func(w *world) {
				stolen, err := w.Rekey(3)
				w.must(err)
				w.passEpochs(2)
				w.until(chain.Resting)
				o, _ := w.options()
				p := w.meetOldHolder(o, stolen, w.falseEnd(1), wipedToo, func(p *sparring.Player) {
					w.expectAlarm(p, "epoch 1 ", "while it hears no replica that serves")
				})
				w.expectAlarm(p, "", "once it knows of the new key")
			})
		})
		t.Run("he denies a true alarm, "+name, func(t *testing.T) {
			play(t, func(w *world) {
				stolen, err := w.Rekey(3)
				w.must(err)
				denial := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: w.Standing()}
				o, _ := w.options()
				p := w.start(o)
				w.letALieWin()
				w.until(chain.Resting)
				w.expectAlarm(p, "epoch 1 ", "after the lie")
				w.must(p.Stop())
				p = w.meetOldHolder(o, stolen, denial, wipedToo, func(*sparring.Player) { time.Sleep(2 * time.Second) })
				w.expectAlarm(p, "epoch 1 ", "once it knows of the new key")
			})
		})
	}
}

// forgetful is a disk that has lost every write which was not synced by the time that it is read.
type forgetful struct{ cache.Dir }

func (forgetful) Write(string, int64, []byte) error { return nil }

// stuck is a disk on which no write returns that is not synced.
type stuck struct {
	cache.Dir
	until <-chan struct{}
}

func (s stuck) Write(string, int64, []byte) error {
	<-s.until
	return nil
}

func TestTheAlarmOutlastsFaultsOfTheDisk(t *testing.T) {
	nothing := func() {}
	for name, fault := range map[string]func(w *world, dir string) (_ cache.Disk, mend func()){
		"the power is cut": func(_ *world, dir string) (cache.Disk, func()) { return forgetful{cache.Dir(dir)}, nothing },
		"another file's write hangs": func(w *world, dir string) (cache.Disk, func()) {
			return stuck{cache.Dir(dir), w.over}, nothing
		},
		"writes fail for a while": func(w *world, dir string) (cache.Disk, func()) {
			w.must(os.WriteFile(dir, nil, 0o600)) // No directory can be made in its place.
			return cache.Dir(dir), func() { w.must(os.Remove(dir)) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				o, dir := w.options()
				disk, mend := fault(w, filepath.Join(dir, "data"))
				o.Disk = disk
				p := w.start(o)
				w.letALieWin()
				mend()
				w.expectAlarm(p, "epoch 1 ", "after the lie")
				w.must(p.Stop())
				w.expectAlarm(w.start(o), "epoch 1 ", "after a restart")
			})
		})
	}
}

func TestItDefendsLaterEpochsWhileTheWriteOfItsAlarmHangs(t *testing.T) {
	play(t, func(w *world) {
		var felt atomic.Bool
		o, _ := w.options()
		o.Disk = hookedDisk{o.Disk, func(kind string, _ int) {
			if strings.HasPrefix(kind, "disk Replace") {
				felt.Store(true)
				<-w.over
			}
		}}
		p := w.start(o)
		w.letALieWin()
		w.closeEpoch()
		w.lieEverywhere()
		w.win()
		w.expectAlarm(p, "epoch 1 ", "after the lie")
		w.must(p.Stop())
		if !felt.Load() {
			w.Error("nothing hung")
		}
	})
}

// It has the epoch's start on its disk, and is away from before the epoch's first message until the lie is recorded.
func TestSaysSoHoweverLateItReturnsAfterAFalseStateWasRecorded(t *testing.T) {
	for name, restarted := range map[string]bool{"it is started after the record": true, "it is cut off until the next epoch has closed": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				var board switchboard
				board.connect(w)
				o, _ := w.options()
				o.Seat.Dial = board.dial
				p := w.start(o)
				w.block()
				w.must(p.Ready())
				board.connect(nil)
				if restarted {
					w.must(p.Stop())
				}

				w.closeEpoch()
				w.state = w.state.Clone()
				w.state.Write(abi.Balances, []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
				w.offer(firstLiar, overlay.BlankClaim(w.genesis.Constants, 1, w.state.Root()))
				if c := w.decide(); c.End != w.state.Root() {
					w.Fatal("the lie did not win")
				}
				w.payAsAStranger()
				w.Supply(w.state)
				w.until(chain.Resting)
				if restarted {
					p = w.start(o)
				} else {
					w.closeEpoch()
				}
				board.connect(w)
				time.Sleep(time.Minute)
				if s := p.Status(); s.Alarm == "" {
					w.Errorf("a false state was confirmed, and it says: %v", s)
				}
			})
		})
	}
}

// As above, but the lie is in epoch 1, and it returns only once epoch 2 is recorded too.
func TestSaysSoThoughAnotherEpochWasRecordedSinceTheFalseOne(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		p := w.start(o)
		w.block()
		w.must(p.Ready())
		w.must(p.Stop())
		for epoch := uint64(1); epoch <= 2; epoch++ {
			w.closeEpoch()
			if epoch == 1 {
				w.state = w.state.Clone()
				w.state.Write(abi.Balances, []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
			}
			w.offer(firstLiar, overlay.BlankClaim(w.genesis.Constants, epoch, w.state.Root()))
			w.decide()
			w.payAsAStranger()
			w.Supply(w.state)
			w.until(chain.Resting)
		}
		p = w.start(o)
		time.Sleep(time.Minute)
		if s := p.Status(); s.Alarm == "" {
			w.Errorf("a false state was confirmed, and it says: %v", s)
		}
	})
}

// It is stopped again while it checks, by which time it has saved the false state as the recorded one.
func TestARestartDoesNotEndTheCheckOfARecordedState(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		p := w.start(o)
		w.block()
		w.must(p.Ready())
		w.must(p.Stop())
		w.closeEpoch()
		w.state = w.state.Clone()
		w.state.Write(abi.Balances, []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
		w.offer(firstLiar, overlay.BlankClaim(w.genesis.Constants, 1, w.state.Root()))
		w.decide()
		w.payAsAStranger()
		w.Supply(w.state)
		w.until(chain.Resting)

		w.WithholdInbox(1)
		p = w.start(o)
		time.Sleep(time.Minute)
		w.must(p.Ready()) // The check holds up no defence.
		w.must(p.Stop())
		w.WithholdInbox(0)
		p = w.start(o)
		time.Sleep(time.Minute)
		w.expectAlarm(p, "epoch 1 ", "after the second start")
	})
}

// sluggish is a disk whose first listing and first read of the alarm each suffer a fault.
type sluggish struct {
	cache.Dir
	list, read func() error
}

func (s sluggish) List() ([]string, error) {
	if err := s.list(); err != nil {
		return nil, err
	}
	return s.Dir.List()
}

func (s sluggish) Read(name string, offset int64, buf []byte) (int, error) {
	if name == "alarm" {
		if err := s.read(); err != nil {
			return 0, err
		}
	}
	return s.Dir.Read(name, offset, buf)
}

func firstTime(fault func() error) func() error {
	var done atomic.Bool
	return func() error {
		if done.Swap(true) {
			return nil
		}
		return fault()
	}
}

func TestTheAlarmOutlastsAFaultOfTheDiskAtTheStart(t *testing.T) {
	needs.TimeOrCores(t)
	sound := func() error { return nil }
	slow := func() error { time.Sleep(3 * time.Second); return nil }
	broken := func() error { return os.ErrPermission }
	for name, faults := range map[string][2]func() error{
		"the listing is slow": {slow, sound}, "the listing fails": {broken, sound},
		"the read is slow": {sound, slow}, "the read fails": {sound, broken},
	} {
		for company, thief := range map[string]bool{"alone": false, "and an old key raises a false alarm": true} {
			t.Run(name+", "+company, func(t *testing.T) {
				play(t, func(w *world) {
					stolen, err := w.Rekey(3)
					w.must(err)
					o, dir := w.options()
					p := w.start(o)
					w.letALieWin()
					w.expectAlarm(p, "epoch 1 ", "after the lie")
					truth := p.Status().Alarm
					w.must(p.Stop())

					faulty := o
					faulty.Disk = sluggish{cache.Dir(dir), firstTime(faults[0]), firstTime(faults[1])}
					if thief {
						p = w.meetOldHolder(faulty, stolen, w.falseEnd(1), false, func(*sparring.Player) { time.Sleep(10 * time.Second) })
						time.Sleep(10 * time.Second)
					} else {
						p = w.start(faulty)
						w.expectAlarm(p, truth, "once the disk is sound again")
					}
					w.must(p.Stop())
					w.expectAlarm(w.start(o), truth, "after a restart on a sound disk")
				})
			})
		}
	}
}
