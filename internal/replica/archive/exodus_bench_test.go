//go:build linux

package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

var (
	exodusMillions = flag.Int("millions", 3, "how many withdrawals BenchmarkExodus stores")
	exodusKept     = flag.Uint64("kept", highest, "how many blocks it keeps")
	exodusPause    = flag.Duration("pause", 200*time.Millisecond, "the time from one of its blocks to the next")
)

const exodusMoves, exodusEpochBlocks = 20_000, 50

// exodus makes blocks of withdrawals on 3 million accounts. Half of the senders are Zipf and half uniform, a quarter pay
// another account, and a tenth have a reference. An epoch has a million, and is paid in the first blocks of the next.
type exodus struct {
	random       *rand.Rand
	zipf         *rand.Zipf
	head         chain.Header
	open, unpaid []chain.Payout
}

func keyOf(a chain.Account) chain.Key {
	var seed [4]byte
	binary.BigEndian.PutUint32(seed[:], uint32(a))
	return sha256.Sum256(seed[:])
}

func (x *exodus) next() *chain.Block {
	b := &chain.Block{Header: chain.Header{Height: x.head.Height + 1, Parent: x.head.Hash()}, Entries: make([]chain.Entry, exodusMoves)}
	if x.head.Height%exodusEpochBlocks == 0 {
		x.open, x.unpaid = make([]chain.Payout, 0, exodusMoves*exodusEpochBlocks), x.open
	}
	paid := min(len(x.unpaid), 196_608)
	b.Outcome = chain.Outcome{
		Epoch: x.head.Height/exodusEpochBlocks + 1, FirstWithdrawal: uint32(len(x.open)), FirstMessage: uint32(len(x.open)),
		Messages: make([]chain.Message, exodusMoves), Charges: make([]chain.Charge, exodusMoves), Payouts: x.unpaid[:paid],
	}
	for i := range b.Entries {
		from, amount := chain.Account(x.random.Uint32N(3_000_000)), x.random.Uint64N(1000_00)
		to := from
		if i%2 == 0 {
			from = chain.Account(x.zipf.Uint64())
		}
		if i%4 != 0 {
			to = from
		}
		e := chain.Entry{Sender: keyOf(from), Expiry: b.Height + 500, Salt: x.random.Uint64(), Move: chain.Withdraw{To: keyOf(to), Amount: amount}}
		if i%10 == 1 {
			binary.BigEndian.PutUint64(e.Reference[:], e.Salt)
		}
		b.Entries[i], b.Outcome.Messages[i] = e, chain.Message{Kind: abi.Withdraw, From: from, To: to}
		x.open = append(x.open, chain.Payout{Epoch: b.Outcome.Epoch, Number: uint32(len(x.open)), Record: chain.Record{Status: abi.Accepted, To: to, Amount: amount}, Payee: to})
	}
	x.head, x.unpaid = b.Header, x.unpaid[paid:]
	return b
}

// spent is the bytes that the process has written, and the seconds of processor time that it has used.
func spent(b *testing.B) (written, seconds float64) {
	self, err := procfs.Self()
	must(b, err)
	io, err := self.IO()
	must(b, err)
	stat, err := self.Stat()
	must(b, err)
	return float64(io.WChar), stat.CPUTime()
}

func threadTime(b *testing.B) time.Duration {
	var now unix.Timespec
	must(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

// BenchmarkExodus stores and pays withdrawals on a real disk. For each million it prints what one cost, which includes
// making it up. It then times lookups, and checks each answer. Run it with -benchtime 1x.
func BenchmarkExodus(b *testing.B) {
	a, err := Open(vfs.Default, b.TempDir(), testChain, slog.New(slog.DiscardHandler))
	must(b, err)
	defer a.Close()
	x := exodus{random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	x.zipf = rand.NewZipf(x.random, 1.1, 1, 3_000_000-1)
	type sample struct {
		chain.Entry
		from   chain.Account
		height uint64
	}
	var samples []sample
	tick := time.Tick(*exodusPause)
	for million := range *exodusMillions {
		written, seconds := spent(b)
		var waited time.Duration
		for range exodusEpochBlocks {
			block := x.next()
			stored := Positioned{LogPosition{Height: block.Height}, block.Encode()}
			start := time.Now()
			must(b, a.Append(block, stored))
			waited += time.Since(start)
			i := 1 + 10*x.random.IntN(exodusMoves/10)
			samples = append(samples, sample{block.Entries[i], block.Outcome.Messages[i].From, block.Height})
			<-tick
		}
		must(b, a.SaveSnapshot(Positioned{LogPosition: LogPosition{Height: a.Height()}}))
		a.Prune(a.Height() - min(a.Height(), *exodusKept))
		sweepAll(b, a)
		nowWritten, nowSeconds := spent(b)
		fmt.Printf("million %d: %.0f bytes written, %.1f µs of processor, %.2f µs on the commit path\n", million+1, (nowWritten-written)/1e6, nowSeconds-seconds, waited.Seconds())
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	samples = samples[a.Floor()-1:]
	b.ReportMetric(float64(len(a.index.current.Load().contents.Load().runs)), "runs")
	b.ReportMetric(float64(a.index.current.Load().db.Metrics().ReadAmp()), "levels")
	b.ReportMetric(float64(a.index.current.Load().db.Metrics().Total().TablesSize)/float64(len(samples)*exodusMoves), "index-B/move")
	for name, right := range map[string]func(sample) (bool, error){
		"id": func(s sample) (bool, error) {
			m, _, err := a.Move(s.ID(testChain), a.Floor())
			return m.Height == s.height && m.Sender == s.Sender, err
		},
		"reference": func(s sample) (bool, error) {
			m, _, err := a.MoveByReference(s.Sender, s.Reference, a.Floor())
			return m.ID == s.ID(testChain), err
		},
		"new-reference": func(s sample) (bool, error) {
			_, found, err := a.MoveByReference(s.Sender, chain.ReferenceHash{15: 1}, a.Floor())
			return !found, err
		},
		"feed": func(s sample) (bool, error) {
			events, err := a.Feed(FeedQuery{Key: s.Sender, Account: s.from, From: EventID{Height: s.height}, Until: EventID{Height: highest}, Limit: exodusMoves})
			if isPruned(err) && s.height < a.Floor()+2*exodusEpochBlocks { // It has a payout of a pruned withdrawal.
				return true, nil
			}
			return slices.ContainsFunc(events, func(e Event) bool { return e.Kind == Moved && e.Move.ID == s.ID(testChain) }), err
		},
	} {
		start := threadTime(b)
		for _, s := range samples {
			if ok, err := right(s); !ok || err != nil {
				b.Fatalf("the lookup by %s in block %d is wrong, with the error %v", name, s.height, err)
			}
		}
		b.ReportMetric(float64((threadTime(b)-start).Microseconds())/float64(len(samples)), "µs/"+name)
	}
}
