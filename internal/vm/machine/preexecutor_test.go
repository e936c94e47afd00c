package machine

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// edgy is a value near a bound of memory or of arithmetic, or now and then any.
func edgy(random *rand.Rand, dataStart uint64) uint64 {
	edges := []uint64{
		0, 0, abi.MemoryStart, dataStart, dataStart + 64, abi.Balances, abi.Balances, abi.MemoryEnd, abi.Inbox, abi.Inbox + 96, abi.InboxEnd,
		1 << 31, 1 << 32, 1<<32 + abi.Balances, 1<<31 + abi.Balances, 1 << 63, 1<<64 - 1<<31, random.Uint64(), random.Uint64(),
	}
	return edges[random.IntN(len(edges))] + uint64([]int{0, 0, 0, 0, 8, -8, 4, -4, 1, -1, 2}[random.IntN(11)])
}

// randomCode has every major opcode, mostly with fields that make it legal.
func randomCode(random *rand.Rand) (code []byte) {
	for range 1 + random.IntN(150) {
		word, near := random.Uint32(), uint32(4*(random.IntN(24)-8))
		registers := word & 0x01ff8f80
		switch funct3 := word & 0x7000; random.IntN(16) {
		case 0:
			word = word&^0x7f | []uint32{majorLui, majorAuipc, majorFence, word & 0x7f}[random.IntN(4)]
		case 1, 2:
			word = near<<21 | word&0xfff80 | majorLoad
		case 3, 4:
			word = 2*near>>5<<25 | word&0x01ffb000 | 2*near&31<<7 | majorStore
		case 5:
			word = near>>12<<31 | near>>5&0x3f<<25 | word&0x01fff000 | near&0x1e<<7 | near>>11&1<<7 | majorBranch
		case 6:
			word = []uint32{near&0x800ff000 | near&0x7fe<<20 | near>>11&1<<20 | word&0xf80 | majorJal, near<<20 | word&0xf8f80 | majorJalr}[random.IntN(2)]
		case 7, 8:
			word = word&^0x7f | majorImm
		default:
			major := []uint32{majorImm, majorImm32, majorReg, majorReg, majorReg32}[random.IntN(5)]
			word = []uint32{0, 1, 0x20}[random.IntN(3)]<<25 | registers | funct3 | major
		}
		code = binary.LittleEndian.AppendUint32(code, word)
	}
	return code
}

func stateWith(t *testing.T, text []byte, zeros uint64) (*State, *Code) {
	t.Helper()
	start := new(State)
	start.Write(abi.MemoryStart, text)
	start.registers[0] = abi.MemoryStart
	code, err := Decode(start, trace.Program{Entry: abi.MemoryStart, DataStart: abi.MemoryStart + uint64(len(text)&^3) + zeros})
	if err != nil {
		t.Skip(err)
	}
	return start, code
}

// FuzzPreExecutor holds the pre-executor, translated or not, to the interpreter that has a memory of its own. Random
// code soon halts, so both are moved to many places in it, with new registers each time.
func FuzzPreExecutor(f *testing.F) {
	for seed := range uint64(150) {
		f.Add(randomCode(rand.New(rand.NewPCG(seed, 1))), seed)
	}
	f.Add(slices.Repeat([]byte{0x23, 0, 0x11, 0}, 1<<13), uint64(1)) // sb x1, 0(x2) fills a log the fastest.
	f.Fuzz(func(t *testing.T, text []byte, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 2))
		start, code := stateWith(t, text, seed%3*TileSize)
		inbox := []merkle.Hash{merkle.Zero(1), merkle.Zero(2), merkle.Zero(3)}
		preExecutor := NewPreExecutor(code, start, func(n int) []merkle.Hash { return inbox[:min(n, len(inbox))] })
		defer preExecutor.Close()
		if seed%8 != 0 {
			if err := preExecutor.Translate(); err != nil && !errors.Is(err, errors.ErrUnsupported) {
				t.Skip(err)
			}
		}
		plain, verifier, memory := NewCPU(code), NewVerifier(code), NewOverlay(start)
		plain.Reset(Start{Tile: start.ReadTile, Message: func(i uint32) merkle.Hash { return Message(inbox, i) }})
		var log Log
		var want, got Tape
		for range 300 {
			var from trace.Registers
			for i := range from {
				from[i] = edgy(random, code.program.DataStart)
			}
			from[0] = abi.MemoryStart + 4*random.Uint64N(uint64(len(text)/4+1))
			for _, c := range []*CPU{plain, preExecutor.cpu} {
				c.setRegisters(&from)
				c.steps, c.halted = 0, false
			}
			frames := []int{1, 1, 2, 3, 4, 5, 6, 70}[random.IntN(8)]
			want.Reset()
			got.Reset()
			plain.Run(&want, frames)
			preExecutor.Run(&log, uint64(frames)*trace.FrameSteps)
			if log.End != plain.registers() || log.Steps != plain.steps {
				t.Fatalf("from %x, the pre-executor ends in\n%x after %d steps, and the interpreter in\n%x after %d", from, log.End, log.Steps, plain.registers(), plain.steps)
			}
			verifier.Begin(&from, &log, inbox)
			verifier.Run(&got, frames)
			stores, ok := memory.Apply(&log, nil)
			if !ok || !verifier.Agrees() || !slices.Equal(stores, want.Stores) || !slices.Equal(got.Frames, want.Frames) {
				t.Fatalf("from %x, the log is not what the interpreter does: %x", from, log.Accesses)
			}
		}
	})
}

// These faults leave a log that agrees with itself, so replaying it to its end would find nothing.
func TestAPreExecutorWithAWrongMemoryOrInboxIsCaught(t *testing.T) {
	text, _ := binary.Append(nil, binary.LittleEndian, []uint32{
		0x40000537, // lui a0, Inbox
		0x020005b7, // lui a1, Balances
		0x0005b603, // ld  a2, 0(a1)
		0x00053283, // ld  t0, 0(a0)
	})
	start, code := stateWith(t, text, 0)
	for _, wrong := range []struct{ memory, inbox byte }{{0, 0}, {1, 0}, {0, 1}} {
		preExecutor := NewPreExecutor(code, start, func(int) []merkle.Hash { return []merkle.Hash{{wrong.inbox}} })
		_ = preExecutor.Translate() // It must be caught either way.
		preExecutor.memory.store(abi.Balances/8, uint64(wrong.memory))
		var log Log
		preExecutor.Run(&log, trace.FrameSteps)
		preExecutor.Close()
		verifier := NewVerifier(code)
		verifier.Begin(&start.registers, &log, nil)
		verifier.Run(new(Tape), 1)
		if _, ok := NewOverlay(start).Apply(&log, nil); ok != (wrong.memory == 0) || verifier.Agrees() != (wrong.inbox == 0) {
			t.Errorf("with %+v wrong, the memory says %t and the verifier %t", wrong, ok, verifier.Agrees())
		}
	}
}
