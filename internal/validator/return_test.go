package validator_test

import (
	"cmp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// These tests have seat 0 return after it has been passed over. Seat 1 is prompt, and the other seats echo it.

func (w *world) awaited() (awaited bool) {
	w.Look(func(l *ledger.Ledger) { awaited = l.Awaited()(l.Seats()[0]) })
	return awaited
}

// passOver starts seat 1, and plays until the chain has gone on without seat 0.
func (w *world) passOver(block func()) {
	w.Helper()
	w.Echo(w.secrets[firstLiar:firstUser]...)
	o, _ := w.options()
	o.Seat = w.Seat(w.secrets[1])
	w.start(o)
	for blocks := uint64(0); w.awaited() || w.progress().open > w.progress().confirmed+2; blocks++ {
		if block(); blocks > 4*w.genesis.Constants.Window {
			w.Fatal("seat 0 is still awaited")
		}
	}
}

// slowDownloads delays each request of seat 0 for a part, until the returned function is called.
func (w *world) slowDownloads(delay func(parts.ID) time.Duration) (mend func()) {
	mended := make(chan struct{})
	w.intercept(func(s sparring.Step) {
		if want, ok := s.Message.(seatwire.Want); ok && s.Seat == w.key(0) {
			select {
			case <-time.After(delay(parts.ID(want))):
			case <-mended:
			case <-w.over:
			}
		}
	})
	return func() { close(mended) }
}

// Bug 5002.
func TestAValidatorThatStaysBehindIsAwaitedAgainBeforeTheNextRecord(t *testing.T) {
	play(t, func(w *world) {
		ends := map[uint64]chain.StateRoot{}
		w.passOver(func() { w.votingBlock(ends) })
		for range 10 {
			w.votingBlock(ends)
		}
		w.slowDownloads(func(id parts.ID) time.Duration {
			if id.Kind != parts.OfInbox {
				return 0
			}
			return (time.Duration(id.Epoch+8) - time.Duration(w.progress().open)) * w.timing.Block
		})
		w.startAfresh()
		for range 30 {
			w.votingBlock(ends)
		}
		if now := w.progress(); !w.awaited() || now.recorded > 0 {
			w.Errorf("it is %t that it is awaited, at %+v", w.awaited(), now)
		}
	}, voting)
}

// Otherwise a validator that is stuck would cost users a window after each record.
func TestAStateThatWasOnlyFetchedEarnsNoVoteOnABusyChain(t *testing.T) {
	play(t, func(w *world) {
		ends := map[uint64]chain.StateRoot{}
		w.passOver(func() { w.votingBlock(ends) })
		for w.progress().recorded == 0 {
			w.votingBlock(ends)
		}
		w.slowDownloads(func(id parts.ID) time.Duration {
			if id.Kind == parts.OfInbox {
				return time.Hour
			}
			return 0
		})
		w.startAfresh()
		for range 20 {
			if w.votingBlock(ends); w.awaited() {
				w.Fatal("it is awaited, and has executed nothing")
			}
		}
		if len(w.wanted(parts.OfIndex)) == 0 {
			w.Error("it has not fetched the state")
		}
	}, voting)
}

// Bug 5200.
func TestAValidatorThatCannotKeepUpIsPassedOverOnceAndIsAwaitedWhenItCan(t *testing.T) {
	needs.Time(t)
	play(t, func(w *world) {
		// From each state that it fetches, it gets through one block's messages in the time of two.
		var mu sync.Mutex
		var from uint64
		began := time.Now()
		mend := w.slowDownloads(func(id parts.ID) (delay time.Duration) {
			mu.Lock()
			defer mu.Unlock()
			w.Look(func(l *ledger.Ledger) {
				if recorded, _ := l.Epoch(l.RecordedEpoch()); id == parts.IndexOf(recorded.End) {
					from, began = recorded.ClosedAt, time.Now()
				} else if e, kept := l.Epoch(id.Epoch); kept && id.Kind == parts.OfInbox {
					delay = 2*(time.Duration(cmp.Or(e.ClosedAt, l.Height()))-time.Duration(from))*w.timing.Block - time.Since(began)
				}
			})
			return delay
		})
		ends, window := map[uint64]chain.StateRoot{}, w.genesis.Constants.Window
		block := func() { // The calls' steps bring records less than a window apart.
			w.offer(firstUser+1, chain.Call{Allowance: 25_000, Seed: w.closed.Epoch})
			w.votingBlock(ends)
		}
		w.startAfresh()
		w.passOver(block)
		for range 3 * window {
			if block(); w.awaited() {
				w.Fatalf("it is awaited again at %+v", w.progress())
			}
		}
		mend()
		for blocks := uint64(0); !w.awaited(); blocks++ {
			if block(); blocks == window {
				w.Fatal("it keeps up, and is not awaited")
			}
		}
	}, voting)
}

// Bug 5450. It hears every block meanwhile, and has skipped to a record, but has not shown that it is slow.
func TestAValidatorThatCouldDownloadNothingIsAwaitedAgainThoughItStaysBehind(t *testing.T) {
	play(t, func(w *world) {
		var stalled atomic.Bool
		w.intercept(func(s sparring.Step) {
			want, ok := s.Message.(seatwire.Want)
			for ok && s.Seat == w.key(0) && (stalled.Load() || want.Kind == parts.OfInbox && w.progress().open < want.Epoch+4) {
				select {
				case <-time.After(w.timing.Block / 4):
				case <-w.over:
					return
				}
			}
		})
		ends, window := map[uint64]chain.StateRoot{}, w.genesis.Constants.Window
		w.startAfresh()
		time.Sleep(w.timing.Block)
		stalled.Store(true)
		w.passOver(func() { w.votingBlock(ends) })
		for w.progress().recorded == 0 {
			w.votingBlock(ends)
		}
		for range window + 2 {
			w.votingBlock(ends)
		}
		stalled.Store(false)
		for blocks := uint64(0); !w.awaited(); blocks++ {
			if w.votingBlock(ends); blocks == window*2/3 {
				w.Fatalf("it is not awaited at %+v", w.progress())
			}
		}
	}, voting)
}
