package watcher

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
	"github.com/kestrel-bridge/kestrel/internal/watcher/rawguest"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

// Alice deposits 7 before the call, and 30 after it.
func TestAWatcherKnowsWhatBecameOfEachDeposit(t *testing.T) {
	const refunded, lost = api.StatusRefunded, api.StatusLost
	for name, c := range map[string]struct {
		contract  uint32
		op        guesttest.Op
		verdicts  []byte
		alarm     string
		refunds   uint64
		uncovered uint64
	}{
		"all is well":             {abi.RefundContract, guesttest.Lock, []byte{1, 1, 1}, "", 0, 0},
		"it faults":               {abi.RefundContract, guesttest.Fault, []byte{1, rawguest.StoppedFirst, refunded}, "", 30, 0},
		"it spins":                {abi.RefundContract, guesttest.Spin, []byte{1, rawguest.StoppedFirst, refunded}, "", 30, 0},
		"it rejects":              {abi.RefundContract, guesttest.RejectDeposit, []byte{1, 1, refunded + abi.Invalid}, "", 30, 0},
		"it faults after record":  {abi.RefundContract, guesttest.FaultBeforeCredit, []byte{1, 1, lost}, "will not be refunded", 0, 0},
		"it writes no record":     {abi.RefundContract, guesttest.ForgetRecord, []byte{1, 1, refunded}, "will be refunded, and yet", 30, 30},
		"it changes a record":     {abi.RefundContract, guesttest.RevokeRecord, []byte{1, 1, 1}, "its record was changed", 7, 7},
		"an old guest is well":    {abi.FirstContract, guesttest.Lock, []byte{1, 1, 1}, "", 0, 0},
		"an old guest faults":     {abi.FirstContract, guesttest.Fault, []byte{1, rawguest.StoppedFirst, lost}, "was not credited", 0, 0},
		"an old guest rejects it": {abi.FirstContract, guesttest.RejectDeposit, []byte{1, 1, lost + abi.Invalid}, "was not credited", 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorldOf(t, guesttest.Faulty(t, c.contract))
			e := w.executor(w.block(alice), w.start)
			w.block(alice, chain.Deposit{To: bob, Amount: 7}, c.op.Call(0, 0), chain.Deposit{To: bob, Amount: 30})
			w.block(alice)
			w.must(w.feed(e, w.blocks[1:]...))
			var alarm string
			if err := e.closed().depositAlarm(); err != nil {
				alarm = err.Error()
			}
			if !bytes.Equal(e.closed().verdicts, c.verdicts) || !strings.Contains(alarm, c.alarm) || (alarm == "") != (c.alarm == "") {
				t.Errorf("the verdicts are %x, and the alarm is %q", e.closed().verdicts, alarm)
			}
			w.claim(e.closed().end.Root())
			w.confirm()
			w.payPages(1, e.closed().end)
			var refunds uint64
			for _, b := range w.blocks[3:] {
				if w.must(w.feed(e, b)); e.uncovered() != c.uncovered {
					t.Fatalf("after block %d it finds %d uncovered", b.Height, e.uncovered())
				}
				for _, r := range b.Outcome.Refunds {
					refunds += r.Amount
				}
			}
			if refunds != c.refunds {
				t.Errorf("the ledger refunds %d", refunds)
			}
		})
	}
}

func TestAFileOfChangesGivesEachAccountItsOwn(t *testing.T) {
	random, files := rand.New(rand.NewPCG(1, 2)), verdictFiles{dir: t.TempDir()}
	for number, count := range []uint32{0, 1, 31, 32, 1000} {
		var kept epochVerdicts
		for turn := range count {
			kept.changes = append(kept.changes, change{
				chain.Account(random.IntN(20)), turn, random.IntN(2) == 0, uint16(random.Uint32()), tracer.Between(random.Uint64(), random.Uint64()),
				random.Uint64N(1 << heightBits), random.Int64(),
			})
		}
		epoch := uint64(number)
		if err := files.write(epoch, encodeChanges(chain.Hash{1}, kept.changes)); err != nil {
			t.Fatal(err)
		}
		for account := range chain.Account(21) {
			want := kept.changesOf(account)
			if got, err := files.readChanges(epoch, chain.Hash{1}, account); err != nil || !slices.Equal(got, want) {
				t.Fatalf("of %d changes account %d gets %v, and not %v: %v", count, account, got, want, err)
			}
		}
	}
	if _, err := files.endingIn(chain.StateRoot{1}).readChanges(4, chain.Hash{}, 0); !lostForGood(err) {
		t.Errorf("a file of another history gives %v", err)
	}
	written := files.write(9, []byte{0xff, 0xff, 0xff, 0xff})
	if _, err := files.readChanges(9, chain.Hash{}, 0); written != nil || !lostForGood(err) {
		t.Errorf("an earlier release's file of too many gives %v, %v", written, err)
	}
}

// Alice's calls pay Bob in more epochs than one answer spans, and the ledger's feed has no event of his.
func TestAFeedListsEveryAdjustmentOnceAndPassesNoEpochThatItLacks(t *testing.T) {
	const epochs, bobIndex = feedEpochs + 10, 1
	dir, elf := t.TempDir(), guesttest.Faulty(t, abi.RefundContract)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The client's probes end.
		w := newWorldOf(t, elf)
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: servedWorld{world: w}}))
		w.must(err)
		p := &process{genesis: w.genesis, ledger: ledger, log: slog.New(slog.DiscardHandler), unwritten: wait.Backlog{Limit: unwrittenEpochs}}
		p.verdicts.dir = filepath.Join(dir, verdictsDir)
		s := started(&session{process: p, book: market.NewBook(0), executor: w.executor(w.block(alice), w.start)})
		catchUp := func() {
			for _, b := range w.blocks[s.executor.height:] {
				w.must(s.take(t.Context(), b))
			}
		}
		for number := uint64(1); number <= epochs; number++ {
			w.block(alice, guesttest.Give.Call(1, bobIndex))
			catchUp()
			w.block(seated, overlay.BlankClaim(w.genesis.Constants, number, s.executor.closed().end.Root()))
			w.confirm()
			w.record = number
			w.block(alice)
		}
		catchUp()
		p.unwritten.Flush(time.Hour)
		read := func(r *api.FeedRequest) (sum uint64, pages int, err error) {
			for more := true; more; pages++ {
				height := w.ledger.Height()
				page := &api.FeedResponse{Height: height, Floor: 1, Cursor: api.Position{Height: height, Index: api.EndOfBlock}.Cursor()}
				if r.NewestFirst {
					page.Cursor = "0"
				}
				if err := (watcher{process: p, feeds: ledger}).addChanges(t.Context(), p.current(), r, bobIndex, page); err != nil {
					return sum, pages, err
				}
				for _, e := range page.Events {
					sum += e.Received
				}
				r.Cursor, more = page.Cursor, page.More
			}
			return sum, pages, nil
		}
		for _, r := range []*api.FeedRequest{{}, {Limit: 7}, {NewestFirst: true}, {NewestFirst: true, Limit: 7}} {
			if sum, pages, err := read(r); sum != epochs || pages < 2 || err != nil {
				t.Errorf("%v adds up to %d in %d pages: %v", r, sum, pages, err)
			}
		}
		w.must(os.Remove(p.verdicts.ofChanges().path(5)))
		p.mending.giveUp(1)
		if sum, _, err := read(&api.FeedRequest{}); sum != 4 || connect.CodeOf(err) != connect.CodeDataLoss {
			t.Errorf("without epoch 5 it adds up to %d, and says %v", sum, err)
		}
	})
}

// The two records are changed in opposite ways, so the sum of the refunds stays as it was (bug 762).
func TestAWatcherNoticesChangedRecordsThatCancelOut(t *testing.T) {
	w := newWorldOf(t, guesttest.Faulty(t, abi.RefundContract))
	e, deposit := w.executor(w.block(alice), w.start), chain.Deposit{To: bob, Amount: 7}
	w.block(alice, deposit, guesttest.RejectDeposit.Call(0, 0), deposit, guesttest.RevokeRecord.Call(0, 0), guesttest.RevokeRecord.Call(1, 0))
	w.block(alice)
	w.must(w.feed(e, w.blocks[1:]...))
	if len(e.closed().mishandled) != 2 {
		t.Errorf("one deposit is credited and refunded, another is neither, and its alarm is %v", e.closed().depositAlarm())
	}
}

// A payer who is told that no money moved will pay again (bug 763).
func TestATransferThatWasMadeBeforeTheGuestStoppedIsAccepted(t *testing.T) {
	for amount, want := range map[uint64]byte{5: abi.Accepted, 1 << 40: rawguest.StoppedFirst} {
		w := newWorldOf(t, guesttest.Faulty(t, abi.RefundContract))
		e, transfer := w.executor(w.block(alice), w.start), chain.Transfer{To: bob, Amount: amount}
		w.must(w.feed(e, w.block(alice, guesttest.FaultAfterNext.Call(0, 0), transfer, transfer)))
		if !bytes.Equal(e.closed().verdicts, []byte{abi.Accepted, want, rawguest.StoppedFirst}) {
			t.Errorf("for %d the verdicts are %x, and Bob holds %d", amount, e.closed().verdicts, e.balances.of(1))
		}
	}
}
