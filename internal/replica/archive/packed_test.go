package archive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// variedBlock has moves with no message, one or several, with and without a charge, a sale and options. It also says how each is to be described.
func variedBlock(random *rand.Rand, entries int) (b *chain.Block, want []Move) {
	b = &chain.Block{Header: chain.Header{Height: 1}, Outcome: chain.Outcome{Epoch: 3, FirstMessage: 70, FirstWithdrawal: 9}}
	out := &b.Outcome
	out.Payouts = []chain.Payout{{Record: chain.Record{Status: abi.Accepted}}, {Number: 1, Record: chain.Record{Status: abi.Overdraft}}}
	event, number := uint64(1), out.FirstWithdrawal
	for range entries {
		e := chain.Entry{Sender: chain.Key{byte(random.Uint32()), 1}, Salt: random.Uint64(), Tip: random.Uint64N(3)}
		m := Move{Height: 1, Sender: e.Sender, Tip: e.Tip, Event: event, Serial: Serial{3, number}, Charge: chain.Charge{Fee: random.Uint64(), Debit: 5}}
		var messages []chain.Message
		switch m.To, m.Sum.Units = (chain.Key{2}), random.Uint64(); random.IntN(5) {
		case 0:
			e.Move, e.Reference, m.Tag = chain.Pay{To: m.To, Amount: m.Sum.Units, Tag: "rent"}, chain.ReferenceHash{1}, "rent"
			m.Named = Named{e.Reference, e.Intent(), e.Salt, 0}
		case 1:
			e.Move, messages = chain.Withdraw{To: m.To, Amount: m.Sum.Units, Quotes: make([]chain.Quote, 2)}, []chain.Message{{Kind: abi.Withdraw}}
			out.Sales, m.Sale = append(out.Sales, chain.Sale{Buyer: 4, Price: m.Fee}), Sale{Buyer: 4, Price: m.Fee}
			event, number = event+1, number+1
		case 2:
			call := chain.Call{Allowance: 9000, Data: strings.Repeat("x", random.IntN(100))}
			e.Move, messages, m.To, m.Sum.Units = call, call.Messages(1), chain.Key{}, 0
		case 3:
			e.Move, messages = chain.Transfer{To: m.To, Amount: m.Sum.Units}, []chain.Message{{Kind: abi.Transfer, To: 2}}
		default:
			e.Move, m = chain.Prove{Witness: make([]byte, random.IntN(300))}, Move{Height: 1, Sender: e.Sender, Tip: e.Tip, Serial: m.Serial}
		}
		if m.ID, m.Kind = e.ID(testChain), e.Move.Kind(); !m.Kind.Game() {
			out.Charges, event = append(out.Charges, m.Charge), event+1
		}
		m.Message = out.FirstMessage + uint32(len(out.Messages)+max(len(messages)-1, 0))
		b.Entries, out.Messages, want = append(b.Entries, e), append(out.Messages, messages...), append(want, m)
	}
	b.Body, b.Results = chain.BodyDigest(b.Entries), out.Digest()
	return b, want
}

// putUnpacked stores a block as earlier releases did.
func putUnpacked(t *testing.T, a *Archive, r Positioned) {
	t.Helper()
	path, at := a.blocks.locate(r.Height)
	must(t, a.blocks.writeAt(path, at, r, a.blocks.digest(r)))
}

func TestEachMoveIsReadFromItsGroupAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for entries := range 4 * groupMoves {
		b, want := variedBlock(random, entries)
		a, r := open(t, vfs.NewMem()), Positioned{LogPosition{Height: 1}, b.Encode()}
		if entries%3 == 2 {
			putUnpacked(t, a, r)
			a.extend(b, r.LogPosition)
		} else {
			must(t, a.Append(b, r))
		}
		if again, err := a.Read(1); err != nil || !bytes.Equal(again.Encoded, r.Encoded) {
			t.Fatalf("a block of %d entries is not read as it was written: %v", entries, err)
		}
		reader := moveReader{a: a}
		for place, m := range want {
			got, _, err := reader.move(1, uint64(place))
			found, _, _ := a.Move(m.ID, 1)
			if err != nil || got != m || found != m || reader.whole != nil {
				t.Fatalf("move %d of %d is\n%+v, and not\n%+v; the error is %v, and it read the whole block: %v", place, entries, got, m, err, reader.whole != nil)
			}
		}
		reader.close()
		must(t, a.Close())
	}
}

func TestNoFlippedBitOfAPackedBlockGivesAWrongMove(t *testing.T) {
	b, want := variedBlock(rand.New(rand.NewPCG(1, 2)), 2*groupMoves+3)
	disk := vfs.NewMem()
	a, r := open(t, disk), Positioned{LogPosition{Height: 1}, b.Encode()}
	defer a.Close()
	must(t, a.Append(b, r))
	settle(t, a)
	path, slot := a.blocks.locate(1)
	f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()
	flip := func(at int64) {
		one := make([]byte, 1)
		_, err := f.ReadAt(one, at)
		must(t, err)
		_, err = f.WriteAt([]byte{one[0] ^ 1<<(at%8)}, at)
		must(t, err)
	}
	withheld := 0
	for at := slot; at < sizeOf(t, disk, path); at++ {
		if at == slot+slotSize {
			at = segmentBlocks * slotSize
		}
		flip(at)
		for place := int(at % 4); place < len(want); place += 4 {
			got, _, err := a.Move(want[place].ID, 1)
			if errors.Is(err, ErrIncomplete) && a.Health().Lacking == 1 {
				withheld++
			} else if err != nil || got != want[place] {
				t.Fatalf("with byte %d flipped, move %d is %+v, with the error %v", at, place, got, err)
			}
		}
		if _, err := a.Read(1); !errors.Is(err, ErrIncomplete) {
			t.Fatalf("with byte %d flipped, reading the block gave %v", at, err)
		}
		flip(at)
		must(t, a.Mend(t.Context(), only(1), nil))
	}
	if withheld == 0 || a.Health().Damage == 0 {
		t.Errorf("%d moves were withheld, and it says %+v", withheld, a.Health())
	}
}

// An old disk may bring back a file whose blocks an accepted loss has given up. They are whole, and have other moves in the same places.
func TestAMoveOfAnotherChainsBlockIsNotDescribed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	b, want := variedBlock(random, groupMoves)
	other, _ := variedBlock(random, groupMoves)
	a := open(t, vfs.NewMem())
	defer a.Close()
	must(t, a.Append(b, Positioned{LogPosition{Height: 1}, b.Encode()}))
	settle(t, a)
	must(t, a.blocks.write(other, Positioned{LogPosition{Height: 1}, other.Encode()}))
	if m, _, err := a.Move(want[0].ID, 1); !errors.Is(err, ErrIncomplete) {
		t.Errorf("the move is %+v, with the error %v", m, err)
	}
	if events, err := a.Feed(FeedQuery{Account: 2, From: EventID{Height: 1}, Until: EventID{Height: 2}, Limit: 99}); !errors.Is(err, ErrIncomplete) {
		t.Errorf("the feed is %+v, with the error %v", events, err)
	}
}

// A restored backup may have a block in either form, whichever the index was made from.
func TestABlockMayChangeItsFormUnderTheIndex(t *testing.T) {
	h := newHistory()[:10*busyEvery]
	a := open(t, vfs.NewMem())
	defer a.Close()
	for _, b := range h {
		if r := h.record(b.Height); b.Height%(2*busyEvery) == 0 {
			putUnpacked(t, a, r)
			a.extend(b, r.LogPosition)
			settle(t, a)
			must(t, a.blocks.write(b, r))
		} else {
			must(t, a.Append(b, r))
			settle(t, a)
			putUnpacked(t, a, r)
		}
	}
	if unanswered := h.question(t, a); unanswered > 0 || a.Health().Damage > 0 {
		t.Errorf("%d questions go unanswered: %+v", unanswered, a.Health())
	}
}

func TestAPowerCutAnywhereInAnUpgradeLosesNoBlockAndDeniesNoMove(t *testing.T) {
	h, disk := newHistory()[:5*busyEvery], vfs.NewCrashableMem()
	a := open(t, disk)
	for _, b := range h {
		putUnpacked(t, a, h.record(b.Height))
	}
	var old wire.Writer
	old.U32(indexVersion - 1)
	must(t, a.index.current.Load().db.Set(key(keyContents), old, pebble.NoSync))
	must(t, errors.Join(a.Sync(), a.Close()))

	cuts, wrote := make(chan *vfs.MemFS, 1000), new(atomic.Bool)
	a = open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(cuts) % 3), RNG: rand.New(rand.NewPCG(1, uint64(len(cuts))))})
		}
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, segmentSuffix) {
			wrote.Store(true)
		}
		return nil
	})))
	if must(t, a.Close()); wrote.Load() || len(cuts) < 10 {
		t.Errorf("the upgrade took %d writes, and changed a file of blocks: %v", len(cuts), wrote.Load())
	}
	for len(cuts) > 0 {
		b := open(t, <-cuts)
		if unanswered := h.question(t, b); unanswered > 0 || b.Height() != uint64(len(h)) {
			t.Errorf("after the cut, %d questions go unanswered at height %d", unanswered, b.Height())
		}
		must(t, b.Close())
	}
}

// FuzzUnpack takes any bytes for a packed block or a group that has passed its digest.
func FuzzUnpack(f *testing.F) {
	b, _ := variedBlock(rand.New(rand.NewPCG(1, 2)), groupMoves+1)
	f.Add(pack(b, b.Encode()))
	f.Add([]byte{packedForm})
	f.Fuzz(func(t *testing.T, data []byte) {
		if encoded, err := unpack(data); err != nil && encoded != nil {
			t.Errorf("it gave bytes, and the error %v", err)
		}
	})
}
