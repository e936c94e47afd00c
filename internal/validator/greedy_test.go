package validator_test

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// shareMiB is what each pending epoch may cost a validator that has the runbook's 4 GiB, and needs a quarter for all else.
const shareMiB = (3 << 10) / chain.MaxUnpaid

// installing returns the genesis's terms with another guest, whose pieces can be fetched.
func (w *world) installing(dataStart uint64, pieces ...trace.Piece) *chain.Terms {
	t := w.genesis.Terms()
	t.Program.Entry, t.Program.DataStart = pieces[0].Address, dataStart
	for _, p := range pieces {
		t.Image = append(t.Image, chain.PieceAt{Address: p.Address, Hash: sha256.Sum256(p.Data)})
		w.SupplyText(p.Data)
	}
	t.Guest = chain.GuestHash(t.Program, t.Image)
	return t
}

// falseTerms gives the terms of an epoch, and the first epoch that has them.
type falseTerms func(w *world, epoch uint64) (_ *chain.Terms, since uint64)

// heapWith is how many MiB are held once an old key has told a new validator of some pending epochs, with no messages.
// It runs beside no other test, so the heap is its own.
func heapWith(t *testing.T, pending uint64, termsOf falseTerms, changes ...func(*chain.Constants)) int64 {
	var m runtime.MemStats
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, guest.ELF(), append([]func(*chain.Constants){continuous}, changes...)...)
		defer w.holdHeads()()
		head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: w.Standing(), Settlement: seatwire.SettlementOf(w.Standing())}
		s, empty := &head.Settlement, merkle.Root(nil, trace.InboxHeight)
		for epoch := uint64(1); epoch <= pending; epoch++ {
			named, since := termsOf(w, epoch)
			w.SupplyText(named.Encode())
			s.OpenTerms = chain.Enactment{Terms: named.Hash(), Since: since}
			s.Pending = append(s.Pending, seatwire.Epoch{Inputs: seatwire.Inputs{Inbox: chain.Inbox{Epoch: epoch, Root: empty}}, Terms: s.OpenTerms})
		}
		s.Pending[0].Start = head.Standing.State
		head.Standing.Stage, head.Standing.Closed, head.Standing.Open = chain.Disputing, s.Pending[0].Inbox, chain.Inbox{Epoch: pending + 1, Root: empty}
		o, _ := w.options()
		o.Memory = 4 << 30
		w.oldHolder(&o, w.Credentials(3), new(atomic.Bool), head)
		p := w.start(o)
		time.Sleep(10 * time.Second)
		runtime.GC()
		runtime.ReadMemStats(&m)
		w.must(p.Stop())
	})
	return int64(m.HeapAlloc >> 20)
}

func costOfAnEpoch(t *testing.T, termsOf falseTerms, changes ...func(*chain.Constants)) int64 {
	one, three := heapWith(t, 1, termsOf, changes...), heapWith(t, 3, termsOf, changes...)
	t.Logf("it holds %d MiB with one pending epoch, and %d with three", one, three)
	return (three - one) / 2
}

// Bug 1051.
func TestAThiefsTermsDoNotCostTheirCodeForEachEpoch(t *testing.T) {
	needs.Time(t)
	distant := func(w *world, last byte) *chain.Terms {
		return w.installing(abi.Balances, trace.Piece{Address: abi.Balances - chain.PieceSize, Data: []byte{0, 0, 0, 0, last}})
	}
	for name, termsOf := range map[string]falseTerms{
		"code among the balances": func(w *world, _ uint64) (*chain.Terms, uint64) {
			t := w.genesis.Terms()
			t.Program.DataStart = abi.MemoryEnd
			return t, 1
		},
		"distant code":             func(w *world, _ uint64) (*chain.Terms, uint64) { return distant(w, 1), 1 },
		"other code in each epoch": func(w *world, epoch uint64) (*chain.Terms, uint64) { return distant(w, byte(epoch)), epoch },
	} {
		t.Run(name, func(t *testing.T) {
			if cost := costOfAnEpoch(t, termsOf); cost > shareMiB/4 {
				t.Errorf("each epoch costs %d MiB", cost)
			}
		})
	}
}

// Bug 1052.
func TestAThiefsGuestCannotFillAValidatorsMemory(t *testing.T) {
	needs.Time(t)
	one, all := heapWith(t, 1, greedy(every4096)), heapWith(t, chain.MaxUnpaid, greedy(every4096))
	t.Logf("it holds %d MiB with one pending epoch, and %d with all that a head can name", one, all)
	if cost := (all - one) / (chain.MaxUnpaid - 1); cost > shareMiB {
		t.Errorf("each epoch costs %d MiB", cost)
	}
}

// These instructions set a greedy guest's stride.
const (
	every4096 = 0x00001137 // lui x2, 1
	every32   = 0x02000113 // li x2, 32
)

// greedy has a guest that changes a word in every stride from the balances on, and then halts.
func greedy(setStride uint32) falseTerms {
	code, _ := binary.Append(nil, binary.LittleEndian, []uint32{
		0x020000b7, // lui x1, 0x2000
		setStride,
		0x0000b183, // ld x3, 0(x1)
		0x00118193, // addi x3, x3, 1
		0x0030b023, // sd x3, 0(x1)
		0x002080b3, // add x1, x1, x2
		0xff9ff06f, // j -8
	})
	return func(w *world, _ uint64) (*chain.Terms, uint64) {
		return w.installing(2*chain.PieceSize, trace.Piece{Address: chain.PieceSize, Data: code}), 1
	}
}

// A chain's own guest may do the same, if its founder was wrong to say that it was timed, and the validator must then hold every pending epoch.
func TestAllPendingEpochsOfAnyGuestFitAValidatorsMemory(t *testing.T) {
	needs.Time(t)
	bug := known.Bug(t, 2064)
	if cost := costOfAnEpoch(t, greedy(every32), func(c *chain.Constants) { c.TraceBits = 25 }); cost > shareMiB {
		bug.Errorf("each epoch costs %d MiB, and may cost %d", cost, shareMiB)
	}
}
