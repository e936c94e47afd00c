package watcher

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// twoReplicas stands in for one replica that has pruned, and a keeper that refuses connections until it is back.
type twoReplicas struct {
	pruner, keeper servedWorld
	back           time.Time
}

func (two twoReplicas) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case r.URL.Hostname() != "keeper":
		return two.pruner.RoundTrip(r)
	case time.Now().Before(two.back):
		return nil, syscall.ECONNREFUSED
	}
	return two.keeper.RoundTrip(r)
}

// A watcher has checked epoch 1 and missed 2 and 3. It starts while the only replica that may keep those is away (bug 560).
func TestAWatcherChecksTheEpochsThatItMissedOnceTheirKeeperIsBack(t *testing.T) {
	const forGood = time.Hour
	for name, c := range map[string]struct {
		away    time.Duration
		pruned  int // The keeper has pruned this many epochs.
		lie     bool
		trusted uint64
		mayYet  bool
	}{
		"a restart":                              {away: 3 * time.Second},
		"a restart, and it lacks the first":      {away: 3 * time.Second, pruned: 1},
		"a restart, and a lie has won":           {away: 3 * time.Second, pruned: 1, lie: true},
		"a long outage":                          {away: 2 * time.Minute},
		"a long outage, and a lie has won":       {away: 2 * time.Minute, lie: true},
		"a long outage, and it has pruned these": {away: 2 * time.Minute, pruned: 2, trusted: 3},
		"a long outage, and it lacks the first":  {away: 2 * time.Minute, pruned: 1}, // bug 563
		"the same, and a lie has won":            {away: 2 * time.Minute, pruned: 1, lie: true},
		"it is gone for good":                    {away: forGood, trusted: 3, mayYet: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // The client's probes end.
				w := newWorld(t)
				state := w.recordEpoch(w.start, false)
				_, alarm := w.replay(dir, state)
				w.must(alarm)
				state = w.recordEpoch(w.recordEpoch(state, c.lie), false)
				head := w.block(alice)

				pruner, keeper := *w, *w
				pruner.floor = w.ledger.Height()
				oldest, _ := w.ledger.Epoch(uint64(c.pruned) + 1)
				keeper.floor = oldest.OpenedAt
				replicas := twoReplicas{servedWorld{world: &pruner}, servedWorld{world: &keeper}, time.Now().Add(c.away)}
				ctx := t.Context()
				w.allowAbsence(240 * time.Second)
				p, stop := w.auditFrom(dir, replicas)
				defer stop()

				s := started(&session{process: p, book: market.NewBook(0), from: 3, executor: w.executor(head, state)})
				for second := range 180 {
					w.must(s.conclude(ctx))
					time.Sleep(time.Second)
					if v := p.current(); second >= 40 && errors.Is(v.unready, errUnchecked) {
						t.Fatalf("after %d s, %v", second, v.unready)
					}
				}
				if errors.Is(s.alarm, errFalseConfirmed) != c.lie {
					t.Fatalf("its alarm is: %v", s.alarm)
				}
				trusted, mayYet := p.auditProgress().trustedEpoch(p.current()), p.auditProgress().mayYetExecute(p.current(), 2)
				if !c.lie && (trusted != c.trusted || mayYet != c.mayYet) {
					t.Errorf("it takes epoch %d on trust; that it may yet judge epoch 2 is %t", trusted, mayYet)
				}
			})
		})
	}
}

// The auditor may find a lie just after the session has looked for its alarm (bug 1160).
func TestAViewThatIsPublishedOnceTheAuditHasFoundALieSaysSo(t *testing.T) {
	w := newWorld(t)
	state := w.recordEpoch(w.start, true)
	p := &process{genesis: w.genesis, log: slog.New(slog.DiscardHandler)}
	s := started(&session{process: p, book: market.NewBook(0), from: 1, executor: w.executor(w.block(alice), state)})
	p.audited.Set(progress{phase: alarmed, alarm: errFalseConfirmed})
	s.publish()
	if v, _ := p.view.Get(); !errors.Is(v.unready, errFalseConfirmed) {
		t.Errorf("it says: %v", v.unready)
	}
}

// auditFrom starts the auditor of a watcher whose files are in dir, and whose replicas are called pruner and keeper.
func (w *world) auditFrom(dir string, replicas http.RoundTripper) (_ *process, stop func()) {
	ledger, err := client.Dial([]string{"pruner", "keeper"}, client.WithHTTPClient(&http.Client{Transport: replicas}))
	w.must(err)
	p := &process{
		genesis: w.genesis, ledger: ledger, log: slog.New(slog.DiscardHandler), unwritten: wait.Backlog{Limit: unwrittenEpochs},
		alarmPath: filepath.Join(dir, alarmFile), verdicts: verdictFiles{dir: filepath.Join(dir, verdictsDir)},
		firstState: func() (*machine.State, error) { return w.start, nil },
	}
	p.checkpoint.path, p.parts = filepath.Join(dir, checkpointName), partclient.Over(ledger.Parts())
	ctx, cancel := context.WithCancel(w.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { p.keepAuditing(ctx, ledger.Fork(0)) })
	tasks.Go(func() { p.keepCheckpoint(ctx) })
	tasks.Go(func() { p.keepEnds(ctx, ledger.Fork(0)) })
	return p, func() { cancel(); tasks.Wait() }
}

// fitfulKeeper is away for some time whenever the auditor comes to another epoch.
type fitfulKeeper struct {
	away    time.Duration
	checked func() uint64

	mu    sync.Mutex
	two   twoReplicas
	epoch uint64
}

func (f *fitfulKeeper) RoundTrip(r *http.Request) (*http.Response, error) {
	f.mu.Lock()
	if epoch := f.checked(); epoch != f.epoch {
		f.epoch, f.two.back = epoch, time.Now().Add(f.away)
	}
	two := f.two
	f.mu.Unlock()
	return two.RoundTrip(r)
}

// A watcher has missed eleven epochs, and the only replica that keeps them fails before each, though never for 30 s (bug 900).
func TestAKeeperThatKeepsFailingCannotHoldAWatcherBeyondTheAbsenceBudget(t *testing.T) {
	const epochs = 12
	for budget, away := range map[time.Duration]time.Duration{20 * time.Second: 12 * time.Second, 240 * time.Second: 25 * time.Second} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // The client's probes end.
			w := newWorld(t)
			state := w.recordEpoch(w.start, false)
			_, alarm := w.replay(dir, state)
			w.must(alarm)
			for range epochs - 1 {
				state = w.recordEpoch(state, false)
			}
			head := w.block(alice)
			pruner, keeper := *w, *w
			pruner.floor = w.ledger.Height()
			w.allowAbsence(budget)

			var p *process
			replicas := &fitfulKeeper{away: away, two: twoReplicas{pruner: servedWorld{world: &pruner}, keeper: servedWorld{world: &keeper}}}
			replicas.checked = func() uint64 { return p.auditProgress().cursor.Epoch }
			p, stop := w.auditFrom(dir, replicas)
			defer stop()
			s := started(&session{process: p, book: market.NewBook(0), from: epochs, executor: w.executor(head, state)})
			for began := time.Now(); time.Since(began) < 2*epochs*away; time.Sleep(time.Second) {
				w.must(s.conclude(t.Context()))
				unchecked, waited := errors.Is(p.current().unready, errUnchecked), time.Since(began)
				if unchecked && waited >= budget || !unchecked && waited < 5*time.Second {
					t.Fatalf("after %v of a budget of %v, what keeps it unready is %v", waited, budget, p.current().unready)
				}
			}
			if trusted := p.auditProgress().trustedEpoch(p.current()); trusted != 0 {
				t.Errorf("it takes epoch %d on trust", trusted)
			}
		})
	}
}

// allowAbsence changes the budget that a watcher goes by.
func (w *world) allowAbsence(budget time.Duration) {
	c := &w.genesis.Constants
	c.AbsenceBudget = uint64(budget / time.Duration(c.BlockTime))
}
