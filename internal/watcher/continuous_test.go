package watcher

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

func pipelined(c *chain.Constants) {
	c.TraceBits, c.Window = 22, 20
	c.CloseBlocks, c.DormantTicks, c.BlockSteps, c.CarrySteps, c.RecordEpochs, c.PipelineTicks = 2, c.Window, 1<<15, 1<<15, 40, 4
}

// pipeline closes six epochs, each with a withdrawal of 5, and claims them. It pays none before the third is confirmed.
func (w *world) pipeline(falseEpoch uint64) {
	e := w.executor(w.block(alice), w.start)
	block := func(sender chain.Key, moves ...chain.Move) { w.must(w.feed(e, w.block(sender, moves...))) }
	var pages []chain.Move
	for number := uint64(1); number <= 6; number++ {
		for block(alice, selling(5)); e.closed().number < number; {
			block(alice)
		}
		end := e.closed().end.Root()
		if number == falseEpoch {
			end[0]++
		}
		page, path := e.closed().end.Page(0)
		pages = append(pages, chain.PayPage{Epoch: number, Page: &page, Path: path})
		block(seated, overlay.BlankClaim(w.genesis.Constants, number, end))
	}
	for w.ledger.ConfirmedEpoch() < 6 {
		if paid := w.ledger.PaidEpoch(); paid < 3 && w.ledger.ConfirmedEpoch() >= 3 {
			block(alice, pages[paid])
		} else {
			block(alice)
		}
	}
}

func TestCatchesUpAmongManyUnpaidEpochsAndOwesExactlyTheEscrow(t *testing.T) {
	w := newWorldOf(t, guest.ELF(), pipelined)
	w.pipeline(0)
	var mostPending, mostUnpaid int
	for i, at := range w.blocks {
		e := w.executor(at, w.start)
		for _, b := range w.blocks[i+1:] {
			w.must(w.feed(e, b))
			if e.owed != e.escrow || e.alarm != nil || e.confirmed.number != b.Outcome.Progress.Confirmed {
				t.Fatalf("from block %d, it finds %d owed after block %d, and %d in escrow: %v", at.Height, e.owed, e.height, e.escrow, e.alarm)
			}
			mostPending, mostUnpaid = max(mostPending, len(e.pending)), max(mostUnpaid, len(e.unpaid))
		}
	}
	if mostPending < 5 || mostUnpaid < 2 {
		t.Errorf("it held only %d pending epochs, and %d older unpaid ones", mostPending, mostUnpaid)
	}
}

func TestFindsALieInALaterEpochWheneverItStarted(t *testing.T) {
	w := newWorldOf(t, guest.ELF(), pipelined)
	w.pipeline(4)
	for i, at := range w.blocks {
		e := w.executor(at, w.start)
		w.must(w.feed(e, w.blocks[i+1:]...))
		if lie, _ := errors.AsType[audit.Lie](e.alarm); lie.Epoch != 4 || e.confirmed.number != 3 {
			t.Errorf("from block %d the alarm is %v", at.Height, e.alarm)
		}
	}
}

var council = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// The new guest gives alice a dollar for each message, and the old one takes a cent.
func TestExecutesEachEpochByItsOwnTermsWheneverItStarted(t *testing.T) {
	w := newWorldOf(t, guest.ELF(), pipelined, func(c *chain.Constants) { c.UnbondBlocks = 6 })
	next := w.genesis.Terms()
	pieces, err := image.Install(next, guesttest.Minting())
	w.must(err)
	amend := chain.Amend{Serial: 1, Terms: next.Encode()}
	amend.Approvals = []chain.Approval{{Key: chain.KeyOf(council), Signature: chain.Signature(ed25519.Sign(council, amend.ToSign(w.genesis.ID())))}}
	w.block(alice, amend)
	w.block(alice, chain.Piece{Data: pieces[0].Data})
	want := uint64(100)
	for want < 300 {
		if out := w.block(alice, selling(1)).Outcome; w.ledger.EnactmentOf(out.Epoch).Since > 0 {
			want += 100
		} else {
			want--
		}
	}
	for i, at := range w.blocks {
		e := w.executor(at, w.start)
		if w.must(w.feed(e, w.blocks[i+1:]...)); e.balances.of(0) != want {
			t.Errorf("from block %d alice has %d, and not %d", at.Height, e.balances.of(0), want)
		}
	}
}

func TestABundleKeepsManyEpochsInOneFileAndLosesOnlyWhatIsDamaged(t *testing.T) {
	w, files := &world{T: t}, verdictFiles{dir: t.TempDir()}
	statuses := func(epoch uint64) []byte { return bytes.Repeat([]byte{byte(epoch)}, int(epoch)*512) }
	var size int
	for _, epoch := range []uint64{3, 1, 5, 2, 3, 1} {
		w.must(files.addToBundle(env.Env{}.Disk(), epoch, statuses(epoch)))
	}
	for _, epoch := range []uint64{1, 2, 3, 5} {
		last := uint32(len(statuses(epoch)) - 1)
		size += int(last+1) + 32*int(last/sectionStatuses+1)
		if got, err := files.read(epoch, last); got != byte(epoch) {
			t.Errorf("epoch %d ends with %d: %v", epoch, got, err)
		}
	}
	data, err := os.ReadFile(files.bundlePath(1))
	w.must(err)
	if names, _ := os.ReadDir(files.dir); len(names) != 1 || len(data) != bundleEpochs*slotSize+size {
		t.Errorf("it has %d files, and the bundle takes %d bytes", len(names), len(data))
	}
	data[len(data)-1]++
	copy(data[slotOf(1):], slices.Repeat([]byte{0xff}, slotSize))
	w.must(os.WriteFile(files.bundlePath(1), data, 0o600))
	for epoch, lost := range map[uint64]bool{1: true, 2: true, 3: false, 4: true, bundleEpochs + 3: true} {
		if _, err := files.read(epoch, 0); lostForGood(err) != lost || !lost && err != nil {
			t.Errorf("epoch %d: %v", epoch, err)
		}
	}
	if _, err := files.endingIn(chain.StateRoot{1}).read(3, 0); !lostForGood(err) {
		t.Errorf("an epoch with another end: %v", err)
	}
}

func TestTheCheckedStateIsWrittenOnlyAtRecords(t *testing.T) {
	w := newWorldOf(t, guest.ELF(), pipelined)
	p, k := &process{genesis: w.genesis}, w.executor(w.block(alice), w.start).kestrel
	var writes []uint64
	written := audit.Cursor{End: w.start}
	for epoch := uint64(1); epoch <= 100; epoch++ {
		k.recorded = less(epoch, 3) / 40 * 40
		p.view.Set(view{kestrel: k})
		if now := (audit.Cursor{Epoch: epoch, End: w.start}); p.isDue(now, written) {
			written, writes = now, append(writes, epoch)
		}
	}
	if !slices.Equal(writes, []uint64{43, 83}) {
		t.Errorf("it is written after the epochs %v", writes)
	}
}

func TestDoubtsOnceEveryTrustedSeatMayHaveOverspentItsBudgets(t *testing.T) {
	const stall = 222
	seats := &api.SeatsResponse{Height: 1000, Seats: []*api.Seat{{Key: "liar"}, {Key: "dead", SilentTicks: 900}, {Key: "away", SilentTicks: 220}, {Key: "drained", SpentTokens: 270}}}
	for _, c := range []struct {
		trusted []string
		height  uint64
		doubts  bool
	}{
		{nil, 1003, false}, {[]string{"dead", "away"}, 1002, false}, {[]string{"dead", "away"}, 1003, true},
		{[]string{"dead"}, 1000, true}, {[]string{"unseated"}, 1000, true}, {[]string{"drained"}, 1000, true},
	} {
		if err := silenceOf(seats, c.trusted).doubt(kestrel{height: c.height}, stall); (err != nil) != c.doubts {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
