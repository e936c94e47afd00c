package watcher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// recordEpoch has alice deposit, and the ledger record the epoch's end, which is false if it lies.
func (w *world) recordEpoch(start *machine.State, lies bool) *machine.State {
	number := w.ledger.OpenEpoch()
	inbox := []chain.Hash{w.block(alice, chain.Deposit{To: bob, Amount: 5}).Outcome.Messages[0].Chunk()}
	for w.ledger.OpenEpoch() == number {
		w.block(alice)
	}
	end, _, err := machine.Epoch{Start: start, Program: w.genesis.Program, Inbox: inbox, Bits: 16}.Execute(w.Context())
	w.must(err)
	if lies { // It moves a cent, so that the escrow still covers all.
		end = end.Clone()
		end.Write(abi.Balances, []byte{99, 0, 0, 0, 0, 0, 0, 0, byte(machine.Balance(end, 1) + 1)})
	}
	w.block(seated, overlay.BlankClaim(w.genesis.Constants, number, end.Root()))
	w.confirm()
	w.payPages(number, end)
	w.record = number
	w.block(alice)
	return end
}

func (w *world) payPages(epoch uint64, end *machine.State) {
	for _, number := range w.ledger.UnpaidPages(epoch) {
		page, path := end.Page(number)
		w.block(seated, chain.PayPage{Epoch: epoch, Number: number, Page: &page, Path: path})
	}
}

// watch runs a watcher for a minute, as one that has just started from the recorded state, and returns its alarm.
// It checks histories only if it is given a task for that.
func (w *world) watch(dir string, recorded *machine.State, checks ...func(*process, context.Context, *client.Client)) error {
	ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: servedWorld{world: w}}))
	w.must(err)
	p := &process{
		genesis: w.genesis, ledger: ledger, log: slog.New(slog.DiscardHandler), unwritten: wait.Backlog{Limit: unwrittenEpochs},
		alarmPath: filepath.Join(dir, alarmFile), verdicts: verdictFilesIn(env.Env{}, dir, chain.ID{}, w.genesis),
	}
	p.checkpoint.path = filepath.Join(dir, checkpointName)
	p.firstState = func() (*machine.State, error) {
		if !w.replays {
			return nil, os.ErrNotExist
		}
		return w.start, nil
	}
	if len(checks) > 0 {
		p.histories.Set(historyCheck{next: 1}) // So does open.
	}
	ctx, stop := context.WithCancel(w.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { p.keepAuditing(ctx, ledger) })
	for _, task := range checks {
		tasks.Go(func() { task(p, ctx, ledger.Fork(0)) })
	}
	tasks.Go(func() { p.keepCheckpoint(ctx) })
	tasks.Go(func() { p.keepEnds(ctx, ledger.Fork(0)) })
	s := started(&session{process: p, book: market.NewBook(0), from: w.ledger.RecordedEpoch(), executor: w.executor(w.block(alice), recorded)})
	for range 60 {
		w.must(s.conclude(ctx))
		time.Sleep(time.Second)
	}
	stop()
	tasks.Wait()
	if v, _ := p.view.Get(); errors.Is(v.unready, errUnchecked) {
		w.Errorf("after a minute, %v", v.unready)
	}
	w.trusted = p.auditProgress().trustedEpoch(p.current())
	return s.alarm
}

// The watcher is down for three epochs, in any one of which a lie may win (bug 26).
func TestAWatcherRaisesTheAlarmForALieThatWonWhileItWasDown(t *testing.T) {
	for name, lieIn := range map[string]int{"no lie": 0, "the first": 1, "the second": 2, "the last": 3} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // The client's probes end.
				w := newWorld(t)
				state := w.start
				w.must(w.watch(dir, state))
				for epoch := 1; epoch <= 3; epoch++ {
					state = w.recordEpoch(state, epoch == lieIn)
				}
				if alarm := w.watch(dir, state); errors.Is(alarm, errFalseConfirmed) != (lieIn > 0) {
					t.Fatalf("its alarm is: %v", alarm)
				}
				if lieIn > 0 {
					w.must(os.Remove(filepath.Join(dir, alarmFile)))
				}
				if alarm := w.watch(dir, state); alarm != nil {
					t.Errorf("once its operator has cleared any alarm, it says: %v", alarm)
				}
			})
		})
	}
}

func TestACheckpointThatIsDamagedOrOfAnotherHistoryRaisesNoAlarm(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			undone, w := newWorld(t), newWorld(t)
			undone.must(undone.watch(dir, undone.recordEpoch(undone.start, true)))
			if damaged {
				w.must(os.Truncate(filepath.Join(dir, checkpointName), 100))
			}
			w.must(w.watch(dir, w.recordEpoch(w.recordEpoch(w.recordEpoch(w.start, false), false), false)))
		})
	}
}

// It is not ready until it has checked what it missed, but must not wait for blocks that nobody keeps (bug 205).
func TestAWatcherGoesOnIfTheEpochsThatItMissedArePruned(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		w.must(w.watch(dir, w.start))
		state := w.recordEpoch(w.start, false)
		w.floor = w.ledger.Height()
		w.must(w.watch(dir, w.recordEpoch(state, false)))
	})
}

// replay is watch for a watcher that can also make the first state. It returns the epoch that it is left taking on trust, too.
func (w *world) replay(dir string, recorded *machine.State) (trusted uint64, alarm error) {
	w.replays = true
	alarm = w.watch(dir, recorded)
	return w.trusted, alarm
}

// The watcher has no checked state that leads to the recorded one (bug 26).
func TestAWatcherWithNothingToGoOnFromChecksTheChainFromItsGenesis(t *testing.T) {
	seen := func(epochs int) func(*testing.T, string) {
		return func(t *testing.T, dir string) {
			undone := newWorld(t)
			state := undone.start
			for range epochs {
				state = undone.recordEpoch(state, true) // Any other state will do for one that a restore has undone.
			}
			undone.must(undone.watch(dir, state))
			undone.must(undone.trustAll(dir))
		}
	}
	for name, before := range map[string]func(t *testing.T, dir string){
		"its disk is empty": func(*testing.T, string) {},
		"its file is damaged": func(t *testing.T, dir string) {
			seen(0)(t, dir)
			newWorld(t).must(os.Truncate(filepath.Join(dir, checkpointName), 100))
		},
		"a restore has undone an older epoch": seen(1),
		"a restore has undone the same epoch": seen(3),
		"a restore has undone a later epoch":  seen(4),
	} {
		for _, lieIn := range []int{0, 2, 3} {
			t.Run(fmt.Sprint(name, ", lie in ", lieIn), func(t *testing.T) {
				dir := t.TempDir()
				synctest.Test(t, func(t *testing.T) {
					defer time.Sleep(time.Minute)
					before(t, dir)
					w := newWorld(t)
					state := w.start
					for epoch := 1; epoch <= 3; epoch++ {
						state = w.recordEpoch(state, epoch == lieIn)
					}
					trusted, alarm := w.replay(dir, state)
					if errors.Is(alarm, errFalseConfirmed) != (lieIn > 0) || (trusted == 0) != (lieIn == 0) {
						t.Fatalf("it takes epoch %d on trust, and its alarm is: %v", trusted, alarm)
					}
					if lieIn > 0 {
						w.must(os.Remove(filepath.Join(dir, alarmFile)))
					} else {
						w.floor = 3 // It must not need the first block again.
					}
					if again, alarm := w.replay(dir, state); alarm != nil || again != trusted {
						t.Errorf("after a restart it takes epoch %d on trust, and its alarm is: %v", again, alarm)
					}
				})
			})
		}
	}
}

// trustAll rewrites a checkpoint as one of a watcher that had executed every epoch.
func (w *world) trustAll(dir string) error {
	file := checkpointFile{path: filepath.Join(dir, checkpointName)}
	data, err := storage.Read(vfs.Default, file.path)
	w.must(err)
	e, err := file.decode(data)
	w.must(err)
	e.trusted = 0
	return file.write(e, 0)
}

func TestAWatcherSaysWhichEpochItTookOnTrustOnceThatIsPruned(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		w.must(w.watch(dir, w.start))
		state := w.recordEpoch(w.recordEpoch(w.start, true), false)
		w.floor = w.ledger.Height() - 1
		for range 2 {
			if trusted, alarm := w.replay(dir, state); trusted != 2 || alarm != nil {
				t.Errorf("it takes epoch %d on trust, and its alarm is: %v", trusted, alarm)
			}
		}
	})
}

func FuzzACheckpoint(f *testing.F) {
	file := checkpointFile{path: filepath.Join(f.TempDir(), checkpointName)}
	state := new(machine.State)
	state.Write(abi.Balances, []byte{1, 2, 3})
	if err := file.write(progress{cursor: audit.Cursor{Epoch: 3, End: state}, trusted: 2}, 0); err != nil {
		f.Fatal(err)
	}
	good, err := storage.Read(vfs.Default, file.path)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(good)
	f.Fuzz(func(t *testing.T, data []byte) {
		if e, err := file.decode(data); err == nil && e.cursor.End.Root() != state.Root() && bytes.Contains(data, good[49:81]) {
			t.Errorf("it read the state %s", e.cursor.End.Root())
		}
	})
}

// The file is of a replay that a restart has cut short, so the watcher was serving on the ledger's word already.
func TestAReplayGoesOnFromWhereItWasAndKeepsNoWatcherUnready(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		first := w.recordEpoch(w.start, false)
		w.must(checkpointFile{path: filepath.Join(dir, checkpointName)}.write(progress{phase: replaying, cursor: audit.Cursor{Epoch: 1, End: first}}, 0))
		second, _ := w.ledger.Epoch(2)
		w.floor = second.OpenedAt
		s, stop := w.startWatching(dir, w.recordEpoch(w.recordEpoch(first, false), false), slowWorld{servedWorld{world: w}}, nil)
		defer stop()
		for _, trusted := range []uint64{3, 0} {
			time.Sleep(time.Second)
			w.must(s.conclude(t.Context()))
			if v := s.current(); v.unready != nil || s.auditProgress().trustedEpoch(v) != trusted {
				t.Errorf("it takes epoch %d on trust, and says %v", s.auditProgress().trustedEpoch(v), v.unready)
			}
			if status, _ := newWatcher(s.process).Status(t.Context(), nil); status.Checking != (trusted > 0) { // Bug 2501.
				t.Errorf("its status is %v", status)
			}
			time.Sleep(time.Minute)
		}
	})
}
