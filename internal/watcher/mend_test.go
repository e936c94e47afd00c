package watcher

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// startWatching starts a watcher's tasks, and a session from the recorded state. They run until the function is called.
func (w *world) startWatching(dir string, recorded *machine.State, replica http.RoundTripper, firstState func() (*machine.State, error)) (_ *session, stop func()) {
	ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: replica}))
	w.must(err)
	p := &process{
		genesis: w.genesis, ledger: ledger, log: slog.New(slog.DiscardHandler), unwritten: wait.Backlog{Limit: unwrittenEpochs}, firstState: firstState,
		alarmPath: filepath.Join(dir, alarmFile), verdicts: verdictFilesIn(env.Env{}, dir, chain.ID{}, w.genesis),
	}
	p.checkpoint.path = filepath.Join(dir, checkpointName)
	s := started(&session{process: p, book: market.NewBook(0), from: w.ledger.RecordedEpoch(), executor: w.executor(w.block(alice), recorded)})
	ctx, cancel := context.WithCancel(w.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { p.keepAuditing(ctx, ledger.Fork(0)) })
	tasks.Go(func() { p.keepCheckpoint(ctx) })
	tasks.Go(func() { p.keepMending(ctx, ledger.Fork(0)) })
	w.must(s.conclude(ctx))
	return s, func() {
		cancel()
		tasks.Wait()
		time.Sleep(time.Minute) // The client's probes end.
	}
}

// The watcher has checked every epoch, so nothing else would have it execute one again (bug 546).
func TestAWatcherWorksOutAgainTheVerdictsOfAFileThatIsDamaged(t *testing.T) {
	const never = connect.CodeNotFound
	flip := func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[1] ^= 2
		return os.WriteFile(path, data, 0o600)
	}
	for name, c := range map[string]struct {
		harm    func(path string) error
		message uint32
		pruned  bool
		want    connect.Code // It is 0 if a verdict is wanted.
		replays int32
	}{
		"a bit is flipped":         {harm: flip, replays: 1},
		"it is cut":                {harm: func(path string) error { return os.Truncate(path, 0) }, replays: 1},
		"it is gone":               {harm: os.Remove, replays: 1},
		"the blocks are pruned":    {harm: flip, pruned: true, want: never},
		"there is no such message": {harm: func(string) error { return nil }, message: 5000, want: never},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				state := w.start
				w.must(w.watch(dir, state))
				for range 3 {
					state = w.recordEpoch(state, false)
				}
				w.must(w.watch(dir, state))
				if c.pruned {
					w.floor = w.ledger.Height()
				}
				var replays atomic.Int32
				s, stop := w.startWatching(dir, state, servedWorld{world: w}, func() (*machine.State, error) {
					replays.Add(1)
					return w.start, nil
				})
				defer stop()
				ask := func(message uint32) (*api.VerdictResponse, error) {
					v, _ := s.view.Get()
					return watcher{process: s.process, feeds: s.ledger}.verdict(t.Context(), v, &api.MessageID{Epoch: 2, Number: message})
				}
				time.Sleep(time.Second)
				before, err := ask(0)
				w.must(err)

				w.must(c.harm(s.verdicts.path(2)))
				after, err := ask(c.message)
				for tries := 0; connect.CodeOf(err) == connect.CodeUnavailable && tries < 60; tries++ {
					time.Sleep(time.Second)
					after, err = ask(c.message)
				}
				if c.want == 0 && (err != nil || after.String() != before.String()) || c.want != 0 && connect.CodeOf(err) != c.want {
					t.Fatalf("it answered %v, and now %v, %v", before, after, err)
				}
				time.Sleep(time.Minute)
				if replays.Load() != c.replays {
					t.Errorf("it executed the chain %d times, and not %d", replays.Load(), c.replays)
				}
				if c.want == 0 {
					end, _ := w.ledger.Epoch(2)
					_, err = s.verdicts.endingIn(end.End).read(2, 0)
					w.must(err)
				}
			})
		})
	}
}

// A feed stops at the first verdict that is unavailable, so it asks for one lost epoch after another.
func TestOneReplayMendsEveryFileOfVerdicts(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const epochs = 5
		w := newWorld(t)
		state := w.start
		w.must(w.watch(dir, state))
		for range epochs {
			state = w.recordEpoch(state, false)
		}
		w.must(w.watch(dir, state))
		var replays atomic.Int32
		s, stop := w.startWatching(dir, state, servedWorld{world: w}, func() (*machine.State, error) {
			replays.Add(1)
			return w.start, nil
		})
		defer stop()
		time.Sleep(time.Second)
		w.must(os.RemoveAll(s.verdicts.dir))
		for epoch, tries := uint64(1), 0; epoch < epochs; tries++ {
			v, _ := s.view.Get()
			_, err := watcher{process: s.process, feeds: s.ledger}.verdict(t.Context(), v, &api.MessageID{Epoch: epoch})
			if err == nil {
				epoch++
			} else if tries > 100 {
				t.Fatal(err)
			}
			time.Sleep(time.Minute)
		}
		if replays.Load() != 1 {
			t.Errorf("it executed the chain %d times", replays.Load())
		}
	})
}
