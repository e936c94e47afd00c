package history

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// validatorCores is what the runbook asks for.
const validatorCores = 8

func heapMiB() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc >> 20)
}

// dispute executes so many epochs in a row, and proves so many leaves of each on every core, as liars could ask.
func dispute(t testing.TB, e machine.Epoch, shared *Cache, epochs, proofs int) (pending []*History, proving time.Duration) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(validatorCores))
	for range epochs {
		h := whole(t, e, Options{Cache: shared}, layoutOf(Options{Bits: 32}))
		pending, e.Start = append(pending, h), h.End()
		var provers sync.WaitGroup
		began := time.Now()
		for core := range validatorCores {
			provers.Go(func() {
				for i := core; i < proofs; i += validatorCores {
					at := rand.New(rand.NewPCG(uint64(i), 0)).Uint64N(1 << e.Bits)
					if err := h.Prove(t.Context(), at, at+1); err != nil {
						t.Error(err)
					}
				}
			})
		}
		provers.Wait()
		proving += time.Since(began)
	}
	return pending, proving
}

// Bug 2064.
func TestReplaysCostNoMemoryForEachPendingEpoch(t *testing.T) {
	const more = 4
	e, shared := scatterer(20, 400, 20), NewCache(validatorCores)
	shared.recent.Resize(1 << 10)
	first, _ := dispute(t, e, shared, 8, 256) // These fill the cache.
	before := heapMiB()
	later, _ := dispute(t, e, shared, more, 256)
	if cost := (heapMiB() - before) / more; cost > 8 {
		t.Errorf("each epoch costs %d MiB", cost)
	}
	runtime.KeepAlive(append(first, later...))
}

// Bug 2064. This has an eighth of the table and of the stores of BenchmarkAllPendingEpochs.
func TestScatteredStoresLeaveRoomForAllPendingEpochs(t *testing.T) {
	const bits, epochs, stores = 19, 16, 1 << 32 / 400 / chain.MaxUnpaid / 8
	const mostMiB = 6 + 48/8 // At full size that makes 54 an epoch, and under half of a validator's memory for all.
	e, shared, before := scatterer(bits, 1<<bits/stores, 21), NewCache(1), heapMiB()
	var pending []*History
	for range epochs {
		h := whole(t, e, Options{Cache: shared}, layoutOf(Options{Bits: 32}))
		pending, e.Start = append(pending, h), h.End()
	}
	if held := heapMiB() - before; held > mostMiB*len(pending) {
		t.Errorf("%d epochs take %d MiB", epochs, held)
	}
	runtime.KeepAlive(pending)
}

func TestHistoriesOfOtherGuestsAndFormsShareACache(t *testing.T) {
	shared := NewCache(1)
	var all []*History
	for i, period := range []int{7, 11, 42} {
		all = append(all, whole(t, scatterer(14, period, 13), Options{Cache: shared, Streamed: i == 1}, fine))
	}
	for at := uint64(0); at < 1<<14; at += 251 {
		for i, h := range all {
			if err := h.Prove(t.Context(), at, at+1); err != nil {
				t.Fatalf("leaf %d of history %d: %v", at, i, err)
			}
		}
	}
}

func TestACacheKeepsNothingOfAHistoryThatIsGone(t *testing.T) {
	shared := NewCache(1)
	var gone weak.Pointer[timeline]
	t.Run("while it is held", func(t *testing.T) {
		pending, _ := dispute(t, scatterer(16, 42, 13), shared, 1, 8)
		if gone = weak.Make(pending[0].result.timeline); shared.recent.Len() == 0 {
			t.Error("nothing is cached")
		}
	})
	for tries := 0; gone.Value() != nil || shared.recent.Len() > 0; tries++ {
		if runtime.GC(); tries == 10_000 {
			t.Fatalf("%d stretches are left; the timeline is too: %v", shared.recent.Len(), gone.Value() != nil)
		}
	}
}

// sweeper never halts. Once in so many steps, which are at least 7, it stores to the next of 2^24 words.
func sweeper(bits, period int) machine.Epoch {
	e := scatterer(bits, period, 24)
	text, _ := binary.Append(nil, binary.LittleEndian, []uint32{
		0x00148493, // addi s1, s1, 1
		0x02849313, // slli t1, s1, 40
		0x02835313, // srli t1, t1, 40
	})
	e.Start.Write(abi.MemoryStart, text)
	return e
}

// BenchmarkAllPendingEpochs shares a full history's steps among as many epochs as can be pending, which is all that the
// ledger admits. Each guest stores as much as --timed-guest allows, into a memory of random bytes.
func BenchmarkAllPendingEpochs(b *testing.B) {
	const bits, proofs = 27, 100
	for name, e := range map[string]machine.Epoch{"scattered": scatterer(bits, 400, 24), "sequential": sweeper(bits, 73)} {
		b.Run(name, func(b *testing.B) {
			memory := make([]byte, abi.MemoryEnd-abi.Balances)
			_, _ = rand.NewChaCha8([32]byte{}).Read(memory) // It cannot fail.
			e.Start = e.Start.Clone()
			e.Start.Write(abi.Balances, memory)
			for b.Loop() {
				pending, proving := dispute(b, e, NewCache(validatorCores), chain.MaxUnpaid, proofs)
				b.ReportMetric(float64(heapMiB()), "heap-MiB")
				b.ReportMetric(float64(pending[0].result.size>>20), "checkpoints-MiB/epoch")
				b.ReportMetric(proving.Seconds(), "proving-s")
				runtime.KeepAlive(pending)
			}
		})
	}
}
