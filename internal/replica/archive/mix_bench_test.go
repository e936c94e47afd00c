//go:build linux

package archive

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

var (
	mixNamed     = flag.Bool("named", false, "every move of BenchmarkMix has a reference")
	mixIndexOnly = flag.Bool("index-only", false, "BenchmarkMix deletes full files of blocks to spare the disk, and looks only for later moves")
)

const mixAccounts, mixMoves = 3_000_000, 20_000

// mix makes blocks of 60% transfers, 25% withdrawals, 10% deposits and 5% calls. Half of the senders, and all
// recipients of transfers, are Zipf. Each block is an epoch, and pays the withdrawals of the one before.
type mix struct {
	random *rand.Rand
	zipf   *rand.Zipf
	named  bool
	head   chain.Header
	unpaid []chain.Payout
}

func newMix(named bool) *mix {
	x := &mix{random: rand.New(rand.NewPCG(rand.Uint64(), 0)), named: named}
	x.zipf = rand.NewZipf(x.random, 1.1, 1, mixAccounts-1)
	return x
}

func accountOfRank(rank uint64) chain.Account { return chain.Account(rank * 2654435761 % mixAccounts) }

func (x *mix) next() *chain.Block {
	height := x.head.Height + 1
	b := &chain.Block{Header: chain.Header{Height: height, Parent: x.head.Hash()}, Outcome: chain.Outcome{Epoch: height, Payouts: x.unpaid}}
	out := &b.Outcome
	x.unpaid = nil
	for i := range mixMoves {
		from, amount := chain.Account(x.random.Uint32N(mixAccounts)), 1+uint64(x.random.ExpFloat64()*500)
		if i%2 == 0 {
			from = accountOfRank(x.zipf.Uint64())
		}
		e := chain.Entry{Sender: keyOf(from), Expiry: height + 500, Salt: x.random.Uint64()}
		m, charge := chain.Message{Allowance: abi.BasicAllowance, From: from, To: from, Amount: amount}, chain.Charge{Fee: 1, Debit: 1}
		switch share := x.random.IntN(100); {
		case share < 60:
			m.Kind, m.To = abi.Transfer, accountOfRank(x.zipf.Uint64())
			e.Move = chain.Transfer{To: keyOf(m.To), Amount: amount}
		case share < 85:
			e.Move, m.Kind, m.Seed, charge = chain.Withdraw{To: e.Sender, Amount: amount}, abi.Withdraw, height, chain.Charge{}
			x.unpaid = append(x.unpaid, chain.Payout{Epoch: height, Number: uint32(len(x.unpaid)), Record: chain.Record{Status: abi.Accepted, To: from, Amount: amount}, Payee: from})
		case share < 95:
			e.Move, m.Kind, m.Seed, charge.Debit = chain.Deposit{To: e.Sender, Amount: amount}, abi.Deposit, height, amount+1
		default:
			m.Kind, m.Allowance, m.Seed = abi.Call, 1000, x.random.Uint64()
			e.Move = chain.Call{Allowance: m.Allowance, Argument: amount, Seed: m.Seed}
		}
		if x.named {
			e.Reference = x.reference()
		}
		b.Entries, out.Messages, out.Charges = append(b.Entries, e), append(out.Messages, m), append(out.Charges, charge)
	}
	x.head = b.Header
	return b
}

func (x *mix) reference() (r chain.ReferenceHash) {
	binary.BigEndian.PutUint64(r[:], x.random.Uint64())
	binary.BigEndian.PutUint64(r[8:], x.random.Uint64())
	return r
}

// The blocks are too few to be merged, so no room waits to be freed.
func TestAnOrdinaryMoveTakesUnder140Bytes(t *testing.T) {
	const blocks = 4
	a, x := open(t, vfs.NewMem()), newMix(false)
	for range blocks {
		b := x.next()
		must(t, a.Append(b, Positioned{LogPosition{Height: b.Height}, b.Encode()}))
	}
	a.index.catchUp()
	must(t, errors.Join(a.index.current.Load().db.Flush(), a.Close()))
	if each := a.HeldBytes() / (blocks * mixMoves); each < 100 || each >= 140 {
		t.Errorf("a move takes %d bytes", each)
	}
}

// BenchmarkLargeMerge merges -millions of postings at once, and reports what Pebble writes for each byte of the result. Run it with -benchtime 1x.
func BenchmarkLargeMerge(b *testing.B) {
	a, err := Open(vfs.Default, b.TempDir(), testChain, slog.New(slog.DiscardHandler))
	must(b, err)
	defer a.Close()
	d := a.index.current.Load()
	d.merger.working.Lock()
	for height := range uint64(mergeWidth) {
		plantReferences(b, a, height+1, *exodusMillions*1e6/mergeWidth)
	}
	must(b, d.db.Flush())
	size := float64(d.db.Metrics().Total().TablesSize)
	written, _ := spent(b)
	d.merger.working.Unlock()
	settle(b, a)
	must(b, d.db.Flush())
	time.Sleep(10 * time.Second) // Compactions end, and old tables are deleted.
	nowWritten, _ := spent(b)
	b.ReportMetric(size/1e6, "MB")
	b.ReportMetric((nowWritten-written)/size, "written/B")
	b.ReportMetric(float64(d.db.Metrics().Total().TablesSize)/size, "kept/B")
}

// BenchmarkNewReference looks for new references among -millions. It makes only their postings: 16 full runs, and 9 small lists as an open run has.
func BenchmarkNewReference(b *testing.B) {
	a, err := Open(vfs.Default, b.TempDir(), testChain, slog.New(slog.DiscardHandler))
	must(b, err)
	defer a.Close()
	x, heapBefore := newMix(true), liveHeap()
	for i := range uint64(16 + 9) {
		postings := make([]posting, map[bool]int{true: *exodusMillions * 1e6 / 16, false: mixMoves}[i < 16])
		at, gap := 0.0, float64(1<<termBits)/float64(len(postings))/1.05
		for j := range postings { // The gaps are those of sorted hashes.
			at += gap * x.random.ExpFloat64()
			postings[j] = posting{term: termReference + term(at) + term(x.random.Uint32N(16)), height: 1 + 2*leastRunBlocks*i}
		}
		plant(b, a, postings...)
	}
	settle(b, a)
	must(b, a.index.current.Load().db.Flush())
	heap := liveHeap() - heapBefore
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := threadTime(b)
	for b.Loop() {
		if _, found, err := a.MoveByReference(chain.Key{}, x.reference(), 1); found || err != nil {
			b.Fatal(found, err)
		}
	}
	b.ReportMetric(float64((threadTime(b)-start).Nanoseconds())/1e3/float64(b.N), "processor-µs/op")
	b.ReportMetric(heap/1e6, "heap-MB")
}

// savedMove is a withdrawal that a benchmark looks for.
type savedMove struct {
	chain.Entry
	from   chain.Account
	height uint64
}

// BenchmarkMix stores -millions of ordinary moves on a real disk, and flushes the index as often as a scrubber would. It reports
// what one move costs, apart from making it up. It then times lookups, and checks each answer. Run it with -benchtime 1x.
func BenchmarkMix(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, err := Open(vfs.Default, b.TempDir(), testChain, slog.New(slog.DiscardHandler))
	must(b, err)
	defer a.Close()
	x, moves := newMix(*mixNamed), float64(*exodusMillions)*1e6
	var samples []savedMove
	var making time.Duration
	heapBefore := liveHeap()
	written, seconds := spent(b)
	for tick := time.Tick(*exodusPause); a.Height() < uint64(moves)/mixMoves; <-tick {
		start := threadTime(b)
		block := x.next()
		stored := Positioned{LogPosition{Height: block.Height}, block.Encode()}
		making += threadTime(b) - start
		must(b, a.Append(block, stored))
		for i := x.random.IntN(mixMoves / 2); i < mixMoves; i += mixMoves / 20 {
			i += slices.IndexFunc(append(block.Outcome.Messages[i:], chain.Message{Kind: abi.Withdraw}), func(m chain.Message) bool { return m.Kind == abi.Withdraw })
			if i < mixMoves {
				samples = append(samples, savedMove{block.Entries[i], block.Outcome.Messages[i].From, block.Height})
			}
		}
		if block.Height%30 == 0 {
			a.flushIndex()(b.Context())
		}
		if *mixIndexOnly && block.Height%segmentBlocks == 1 && block.Height > 1 {
			must(b, a.blocks.removeBefore(block.Height-1))
			samples = nil
		}
	}
	a.flushIndex()(b.Context())
	time.Sleep(5 * time.Second) // Compactions end, and old tables are deleted.
	nowWritten, nowSeconds := spent(b)
	index := float64(a.index.current.Load().db.Metrics().Total().TablesSize)
	b.ReportMetric((nowWritten-written)/moves, "written-B/move")
	b.ReportMetric(float64(a.HeldBytes())/moves, "kept-B/move")
	b.ReportMetric(index/moves, "index-B/move")
	b.ReportMetric((nowSeconds-seconds-making.Seconds())*1e6/moves, "µs/move")
	b.ReportMetric(float64(len(a.index.current.Load().contents.Load().runs)), "runs")
	x.random.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
	samples = slices.Clone(samples[:min(len(samples), 1000)])
	b.ReportMetric((liveHeap()-heapBefore)/1e6, "heap-MB")
	timeLookups(b, a, x, samples)
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first only moves what the pools hold.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func timeLookups(b *testing.B, a *Archive, x *mix, samples []savedMove) {
	end := EventID{Height: a.Height() + 1}
	lookups := []struct {
		name  string
		right func(savedMove) (bool, error)
	}{
		{"withdrawal", func(s savedMove) (bool, error) {
			m, _, err := a.Move(s.ID(testChain), 1)
			must(b, err)
			paid, err := a.Settlement(m, highest)
			return m.Height == s.height && m.Sender == s.Sender && (paid.Amount == m.Sum.Units || s.height == a.Height()), err
		}},
		{"unknown-id", func(s savedMove) (bool, error) {
			s.Salt++
			_, found, err := a.Move(s.ID(testChain), 1)
			return !found, err
		}},
		{"reference", func(s savedMove) (bool, error) {
			m, _, err := a.MoveByReference(s.Sender, s.Reference, 1)
			return m.ID == s.ID(testChain) || !x.named, err
		}},
		{"new-reference", func(s savedMove) (bool, error) {
			_, found, err := a.MoveByReference(s.Sender, x.reference(), 1)
			return !found, err
		}},
		{"feed-of-10", func(s savedMove) (bool, error) {
			events, err := a.Feed(FeedQuery{Key: s.Sender, Account: s.from, From: EventID{Height: s.height}, Until: end, Limit: 10})
			return len(events) > 0 && events[0].Height == s.height, err
		}},
		{"hottest-100", func(s savedMove) (bool, error) {
			events, err := a.Feed(FeedQuery{Key: keyOf(0), Until: EventID{Height: s.height + 1}, NewestFirst: true, Limit: 100})
			return len(events) == 100 && events[99].Height == s.height, err
		}},
		{"block", func(s savedMove) (bool, error) {
			r, err := a.Read(s.height)
			return chain.EncodedHeader(r.Encoded).Height == s.height, err
		}},
	}
	for _, lookup := range lookups {
		start, done := threadTime(b), 0
		for ; done < len(samples) && threadTime(b)-start < time.Second; done++ {
			if ok, err := lookup.right(samples[done]); !ok || err != nil {
				b.Fatalf("the lookup %s in block %d is wrong, with the error %v", lookup.name, samples[done].height, err)
			}
		}
		b.ReportMetric(float64((threadTime(b)-start).Nanoseconds())/1e3/float64(done), fmt.Sprint("µs/", lookup.name))
	}
}
