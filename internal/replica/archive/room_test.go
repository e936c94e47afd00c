package archive

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
)

// The accounts are random, so that the keys of the index share as little as they can.
func TestFullBlocksTakeNoMoreRoomThanIsAllowedForThem(t *testing.T) {
	const blocks = 20
	c, disk, random := chain.Reference(), vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	a, err := Open(disk, "/archive", testChain, slog.New(slog.DiscardHandler))
	must(t, err)
	someone := func() chain.Account { return chain.Account(random.Uint32N(1 << 23)) }
	parent, allowed := chain.Hash(testChain), float64(segmentBlocks*slotSize)
	for height := uint64(1); height <= blocks; height++ {
		b := blockOfSales(int(c.BlockMoves), chain.Extras{})
		out := &b.Outcome
		out.Epoch = height
		for i := range b.Entries {
			b.Entries[i].Salt = random.Uint64()
			out.Messages[i].From, out.Messages[i].To, out.Sales[i].Buyer, out.Sales[i].To = someone(), someone(), someone(), someone()
			out.Payouts[i].Epoch, out.Payouts[i].Payee = height, someone()
		}
		b.Header = chain.Header{Height: height, Parent: parent, Body: chain.BodyDigest(b.Entries), Results: out.Digest()}
		must(t, a.Append(b, Positioned{LogPosition: LogPosition{Height: height}, Encoded: b.Encode()}))
		parent, allowed = b.Hash(), allowed+storedBytes(b)
	}
	// One wait is as short as a replica needs it to be. This test is of room, and a busy machine may take longer.
	for waits := 1; !a.flushIndex()(t.Context()); waits++ {
		if waits == 40 {
			t.Fatal("the index was not written")
		}
	}
	held := float64(a.HeldBytes())
	must(t, a.Close())
	var taken float64
	for _, path := range storagetest.Files(disk, "/archive") {
		info, err := disk.Stat(path)
		must(t, err)
		taken += float64(info.Size())
	}
	if held < 0.9*taken || held > 1.5*taken { // A compaction may have been under way.
		t.Errorf("it says that it holds %.0f bytes, and its files take %.0f", held, taken)
	}
	t.Logf("a full block takes %.0f bytes, and is allowed %.0f", taken/blocks, allowed/blocks)
	if taken > allowed || MostBytes(c, blocks)-MostBytes(c, 0) < allowed {
		t.Errorf("the blocks take %.0f bytes, where %.0f are allowed for them", taken, allowed)
	}
}

// The pool counts a sale twice against the ration, a call once more for each message of data, and any other move once.
func TestNoMoveTakesMoreRoomThanItsShareOfTheRation(t *testing.T) {
	r, extras, to := RationsOf(chain.ReferenceContinuous()), longestExtras(), chain.Key{1}
	if sale, _ := moveBytes(extras); sale > 2*r.Bytes {
		t.Errorf("a sale takes %.0f bytes, and a withdrawal %.0f", sale, r.Bytes)
	}
	for _, move := range []chain.Move{extras.On(chain.Pay{To: to}), extras.On(chain.Deposit{To: to}), extras.On(chain.Transfer{To: to}), chain.Call{}, chain.Rekey{}} {
		b := blockOfSales(128, extras)
		for i := range b.Entries {
			b.Entries[i].Move = move
		}
		if move.Kind() != chain.KindDeposit { // A deposit may be refunded.
			b.Outcome.Payouts = nil
		}
		if b.Outcome.Sales = nil; storedBytes(b) > 128*r.Bytes {
			t.Errorf("a %v takes %.0f bytes, and a withdrawal %.0f", move.Kind(), storedBytes(b)/128, r.Bytes)
		}
	}
}
