package history

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// chaser never halts. It follows a random cycle of pointers, which lie stride apart in a memory of random bytes.
// After each load it makes some stores, on both sides of the last pointers. At a stride of a tile, each is to another tile.
func chaser(bits, stores, stride int) machine.Epoch {
	const data, registers = 0x4000, 30
	var code []uint32
	for i := range registers {
		register := func(back int) uint32 { return uint32(1 + (i+registers-back)%registers) }
		code = append(code, 0x3003|register(0)<<7|register(1)<<15) // ld
		for n := range stores {
			code = append(code, []uint32{0x00003423, 0xfe003c23}[n%2]|register(n/2)<<15|register(0)<<20) // sd, at 8 and -8
		}
	}
	text, _ := binary.Append(nil, binary.LittleEndian, append(code, 0x000f8067)) // jr x31

	random, memory := rand.NewChaCha8([32]byte{}), make([]byte, abi.MemoryEnd-data)
	_, _ = random.Read(memory) // It cannot fail.
	order := rand.New(random).Perm(len(memory)/stride - 1)
	for i, n := range order {
		binary.LittleEndian.PutUint64(memory[(n+1)*stride:], uint64(data+(order[(i+1)%len(order)]+1)*stride))
	}
	start := new(machine.State)
	start.Write(abi.MemoryStart, text)
	start.Write(data, memory)
	first := trace.Registers{31: abi.MemoryStart}
	for i := range registers {
		first[1+i] = uint64(data + stride)
	}
	start.SetRegisters(first)
	start.Root()
	return machine.Epoch{Start: start, Program: trace.Program{Entry: abi.MemoryStart, DataStart: data}, Bits: bits}
}

// A register reaches two tiles, so no guest stores to more than two new ones in three steps.
func TestTheWidestStoresLeaveAShortHistorysCheckpointsDense(t *testing.T) { // bug 1482
	needs.Time(t)
	h := whole(t, chaser(DenseBits, 2, machine.TileSize), Options{}, layoutOf(Options{Bits: DenseBits}))
	if h.HaltLeaf() != 1<<DenseBits || longestGap(h) > 2048 {
		t.Errorf("it halts at %d, and checkpoints are up to %d leaves apart", h.HaltLeaf(), longestGap(h))
	}
}

func cpuTime(b *testing.B) time.Duration {
	var u syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &u); err != nil {
		b.Fatal(err)
	}
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkTheCostliestGuests gives the prices that package params puts on a guest of which nothing is known.
// Each witness is cold, and as far from its checkpoint as can be.
func BenchmarkTheCostliestGuests(b *testing.B) {
	for _, c := range [][3]int{{23, 0, 64}, {23, 0, 4096}, {23, 1, 64}, {23, 2, 4096}, {23, 6, 4096}, {23, 60, 4096}, {24, 2, 4096}} {
		b.Run(fmt.Sprintf("bits=%d,stores=%d,stride=%d", c[0], c[1], c[2]), func(b *testing.B) {
			e := chaser(c[0], c[1], c[2])
			for b.Loop() {
				began := cpuTime(b)
				h := whole(b, e, Options{}, layoutOf(Options{Bits: e.Bits}))
				b.ReportMetric(float64(longestGap(h)), "gap")
				b.ReportMetric(float64((cpuTime(b)-began)>>e.Bits), "cpu-ns/leaf")
				if h.HaltLeaf() != 1<<e.Bits {
					b.Fatal("the guest halted")
				}
				var m runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&m)
				b.ReportMetric(float64(m.HeapAlloc>>20), "heap-MiB")
				b.ReportMetric(float64(h.result.size>>20), "kept-MiB")
				const proofs = 16
				at, began := h.Checkpoints(), cpuTime(b)
				for _, next := range at[len(at)-proofs:] {
					h.Witness(next - 1)
				}
				b.ReportMetric((cpuTime(b)-began).Seconds()*1000/proofs, "cpu-ms/witness")
			}
		})
	}
}
