package archive

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// mixedHistory has withdrawals among payments, in blocks of any size. Each move has an amount and a reference
// of its own. Account 1 sends the withdrawals, and account 2 is paid each of them 40 blocks later.
func mixedHistory(random *rand.Rand, blocks uint64, size func() int) (h history) {
	parent, amount, number := chain.Hash(testChain), uint64(0), uint32(0)
	due := map[uint64][]chain.Payout{}
	for height := uint64(1); height <= blocks; height++ {
		b := &chain.Block{Header: chain.Header{Height: height, Parent: parent}, Outcome: chain.Outcome{Epoch: 1, FirstWithdrawal: number, Payouts: due[height]}}
		for range size() {
			amount++
			e := chain.Entry{Reference: chain.ReferenceHash{byte(amount), byte(amount >> 8), byte(amount >> 16)}, Move: chain.Pay{Amount: amount}}
			if random.IntN(4) <= int(height%4) {
				e.Move, b.Outcome.Messages = chain.Withdraw{Amount: amount}, append(b.Outcome.Messages, chain.Message{Kind: abi.Withdraw, From: 1, To: 1})
				due[height+40] = append(due[height+40], chain.Payout{Epoch: 1, Number: number, Record: chain.Record{Status: abi.Accepted, Amount: amount}, Payee: 2})
				number++
			}
			b.Entries = append(b.Entries, e)
		}
		b.Outcome.Charges = make([]chain.Charge, len(b.Entries))
		b.Body, b.Results = chain.BodyDigest(b.Entries), b.Outcome.Digest()
		h, parent = append(h, b), b.Hash()
	}
	return h
}

// questionMixed fails at any wrong answer. If the archive should be whole, it must also answer for all that it keeps.
func (h history) questionMixed(t *testing.T, a *Archive, whole bool) {
	t.Helper()
	judge := func(right bool, err error, height uint64) {
		t.Helper()
		_, pruned := errors.AsType[Pruned](err)
		if excused := pruned && height < a.Floor() || !whole && errors.Is(err, ErrIncomplete); !excused && (err != nil || !right) {
			t.Fatalf("a wrong answer about block %d, with a floor of %d: %v", height, a.Floor(), err)
		}
	}
	var sent []uint64
	for _, b := range h[:a.Height()] {
		for i, e := range b.Entries {
			_, amount := chain.Money(e.Move)
			if e.Move.Kind() == chain.KindWithdraw && b.Height >= a.Floor() {
				sent = append(sent, amount)
			}
			if (uint64(i)+a.Height())%5 == 0 {
				height, err := a.HeightOf(e.ID(testChain), b.Height)
				judge(height == b.Height, err, b.Height)
				m, _, err := a.MoveByReference(e.Sender, e.Reference, b.Height)
				judge(m.Sum.Units == amount, err, b.Height)
			}
		}
		if paid := b.Outcome.Payouts; len(paid) > 0 {
			events, err := a.Feed(FeedQuery{Key: chain.Key{2}, Account: 2, From: EventID{Height: b.Height}, Until: EventID{Height: b.Height + 1}, Limit: 100})
			judge(slices.EqualFunc(events, paid, func(e Event, p chain.Payout) bool { return e.Move.Sum.Units == p.Amount }), err, b.Height-40)
		}
	}
	slices.Reverse(sent)
	list, err := a.Withdrawals(1, EventID{Height: a.Height() + 1}, len(sent)+1)
	judge(slices.EqualFunc(list, sent, func(m Move, amount uint64) bool { return m.Sum.Units == amount }), err, a.Height())
}

func TestTheIndexAgreesWithTheBlocksThroughPowerCutsPruningAndRefills(t *testing.T) {
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := mixedHistory(random, 3500, func() int { return max(0, random.IntN(1000)-960) })
		disk := vfs.NewCrashableMem()
		a := open(t, disk)
		for a.Height() < 3000 {
			for end := a.Height() + 1 + random.Uint64N(300); a.Height() < end; {
				must(t, a.Append(h[a.Height()], h.record(a.Height()+1)))
			}
			if random.IntN(4) == 0 {
				a.Reach(a.Height() + random.Uint64N(200))
			}
			must(t, a.SaveSnapshot(Positioned{h.record(a.Height()).LogPosition, []byte("a ledger")}))
			if random.IntN(2) == 0 {
				a.Prune(random.Uint64N(a.Height()))
				sweepAll(t, a)
			}
			if height := a.Height(); random.IntN(2) == 0 { // The floor is then 1 again, as if the retention had been made longer.
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(seed, height))})
				if must(t, a.Close()); random.IntN(4) == 0 {
					must(t, disk.RemoveAll("/archive/index"))
				}
				a = open(t, disk)
				a.Reach(height)
			}
			h.questionMixed(t, a, false)
			if a.index.current.Load().damaged.Load() {
				must(t, a.discardIndex())
			}
			first := max(1, random.Uint64N(2)*random.Uint64N(a.Height()))
			must(t, a.Mend(t.Context(), Range{first, a.Height()}, []Peer{h.peer(Range{})}))
			h.questionMixed(t, a, first == 1)
		}
		must(t, a.Close())
	}
}

// Bug 1421. The metrics and the call Replica need the health, and an operator needs those most when a disk is failing.
func TestTheHealthIsKnownWhileTheIndexCannotBeWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healed := make(chan struct{})
		a := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, ".sst") {
				<-healed
			}
			return nil
		})))
		defer a.Close()
		defer close(healed)
		for i := range uint64(9) { // These stand for the keys of many blocks.
			must(t, a.index.current.Load().db.Set(key(0, i), make([]byte, 15<<20), pebble.NoSync))
		}
		h := mixedHistory(rand.New(rand.NewPCG(1, 2)), 16, func() int { return 20_000 })
		for _, b := range h {
			must(t, a.Append(b, h.record(b.Height)))
			synctest.Wait()
			var health *Health
			go func() { health = new(a.Health()) }()
			if synctest.Wait(); health == nil || health.Lacking != 0 {
				t.Fatalf("after block %d the health is %v", b.Height, health)
			}
			if !a.index.current.Load().coverage().covers(only(b.Height)) {
				return
			}
		}
		t.Error("the index never stalled, so the test shows nothing")
	})
}
