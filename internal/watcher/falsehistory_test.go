package watcher

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// recordTrueHistory is recordEpoch with the true claim. That one's has the true end, and is otherwise blank.
func (w *world) recordTrueHistory(start *machine.State) *machine.State {
	number, c := w.ledger.OpenEpoch(), w.genesis.Constants
	h, err := history.New(start, w.genesis.Program, history.Options{Bits: c.TraceBits, Streamed: c.Streamed()})
	w.must(err)
	defer h.Close()
	h.Append([]chain.Hash{w.block(alice, chain.Deposit{To: bob, Amount: 5}).Outcome.Messages[0].Chunk()})
	h.CloseInbox()
	for w.ledger.OpenEpoch() == number {
		w.block(alice)
	}
	w.block(seated, strategy.Claim(c, number, h))
	w.confirm()
	w.payPages(number, h.End())
	w.record = number
	w.block(alice)
	return h.End()
}

// Bug 2002.
func TestAWatcherReportsAFalseHistoryThatWinsWithTheTrueEnd(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The client's probes end.
		w := newWorld(t)
		watch := func(recorded *machine.State) error { return w.watch(dir, recorded, (*process).keepCheckingHistories) }
		w.must(watch(w.start))
		state := w.recordTrueHistory(w.start)
		w.must(watch(state))

		state = w.recordTrueHistory(w.recordEpoch(w.recordEpoch(state, false), false))
		if alarm := watch(state); !errors.Is(alarm, errFalseConfirmed) || !strings.Contains(alarm.Error(), "a false history has won epoch 2,") {
			t.Fatalf("its alarm is: %v", alarm)
		}
		w.must(os.Remove(filepath.Join(dir, alarmFile)))
		if alarm := watch(state); alarm != nil {
			t.Fatalf("once its operator has cleared that, it says: %v", alarm)
		}
		if alarm := watch(w.recordEpoch(state, false)); !errors.Is(alarm, errFalseHistory) {
			t.Errorf("after the next such lie, its alarm is: %v", alarm)
		}
	})
}

// Bug 2424.
func TestAWatcherChecksTheHistoriesThatARestoreHasPlayedAgain(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w, restored := newWorld(t), newWorld(t)
		last := w.recordTrueHistory(w.recordTrueHistory(w.start))
		p, stop := w.auditFrom(dir, servedWorld{world: w})
		defer stop()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go p.keepCheckingHistories(ctx, p.ledger.Fork(0))
		w.followFrom(p, last)
		if checked, _ := p.histories.Get(); checked.next != 3 || checked.alarm != nil {
			t.Fatalf("before the restore, the check stands at %+v", checked)
		}

		first := restored.recordTrueHistory(restored.start)
		begun := len(restored.blocks)
		restored.recordEpoch(first, false)
		*w = *restored
		s := started(&session{process: p, book: market.NewBook(0), from: 1, executor: w.executor(w.blocks[begun-1], first)})
		w.must(w.feed(s.executor, w.blocks[begun:]...))
		s.publish()
		time.Sleep(time.Minute)
		if checked, _ := p.histories.Get(); !errors.Is(checked.alarm, errFalseHistory) {
			t.Errorf("the check stands at %+v", checked)
		}
	})
}

// Bug 2424. The epoch has the same end after the restore, and is recorded before the watcher is back.
func TestAWatcherNoticesThatAnEpochWhichItCheckedHasAnotherWinner(t *testing.T) {
	expectAlarmForAnotherWinner(t, (*process).keepCheckingHistories)
}

// Bug 2403.
func TestAnotherWinnerIsNoticedThoughTheSessionBeginsBeforeTheCheck(t *testing.T) {
	expectAlarmForAnotherWinner(t, func(p *process, ctx context.Context, ledger *client.Client) {
		time.Sleep(time.Second)
		p.keepCheckingHistories(ctx, ledger)
	})
}

// No later epoch wakes the check (bug 2403).
func TestAnotherWinnerIsNoticedThoughTheLedgerFailsAtFirst(t *testing.T) {
	expectAlarmForAnotherWinner(t, func(p *process, ctx context.Context, ledger *client.Client) {
		failing, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: &failingAtFirst{ledger: ledger, until: time.Now().Add(10 * time.Second)}}))
		if err != nil {
			t.Error(err)
			return
		}
		p.keepCheckingHistories(ctx, failing)
	})
}

// failingAtFirst passes on look-ups of epochs only after some time.
type failingAtFirst struct {
	api.UnimplementedLedgerHandler
	ledger *client.Client
	until  time.Time
}

func (f *failingAtFirst) Epoch(ctx context.Context, r *api.EpochRequest) (*api.EpochResponse, error) {
	if time.Now().Before(f.until) {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such epoch"))
	}
	return f.ledger.Epoch(ctx, r.Number)
}

func (f *failingAtFirst) RoundTrip(r *http.Request) (*http.Response, error) {
	_, handler := api.NewLedgerHandler(f)
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	return answer.Result(), nil
}

// A kill would leave a checkpoint from which the replayed epochs cannot be hashed (bug 2403).
func TestNoCheckpointPassesHistoriesThatAreToBeCheckedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(process)
		p.histories.Set(historyCheck{next: 6})
		p.audited.Set(progress{cursor: audit.Cursor{Epoch: 4}})
		p.recheckHistories(audit.Cursor{Epoch: 2})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if p.awaitHistories(ctx, 4) == nil {
			t.Error("the checkpoint does not wait")
		}
	})
}

// expectAlarmForAnotherWinner runs a check of histories in a watcher that comes back after a restore.
func expectAlarmForAnotherWinner(t *testing.T, check func(*process, context.Context, *client.Client)) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w, restored := newWorld(t), newWorld(t)
		w.must(w.watch(dir, w.start, (*process).keepCheckingHistories))
		end := w.recordTrueHistory(w.start)
		for range 2 {
			w.must(w.watch(dir, end, (*process).keepCheckingHistories))
		}

		restored.block(alice)
		restored.block(alice, chain.Deposit{To: bob, Amount: 5})
		for restored.ledger.OpenEpoch() == 1 {
			restored.block(alice)
		}
		restored.block(seated, overlay.BlankClaim(w.genesis.Constants, 1, end.Root()))
		restored.confirm()
		restored.payPages(1, end)
		restored.record = 1
		restored.block(alice)
		if alarm := restored.watch(dir, end, check); !errors.Is(alarm, errFalseHistory) {
			t.Fatalf("its alarm is: %v", alarm)
		}
		w.must(os.Remove(filepath.Join(dir, alarmFile)))
		w.must(restored.watch(dir, end, (*process).keepCheckingHistories))
	})
}
