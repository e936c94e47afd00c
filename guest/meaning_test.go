package guest_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// These registers of a random program hold its addresses, and it computes in those below them.
const jumpBase, constantsBase, stackBase, scratchBase, globalsBase = 27, 28, 29, 30, 31

// randomRISCV is a program of every kind of instruction. It jumps only forward, and ends with a system call that exits.
func randomRISCV(r *rand.Rand) (text []uint32) {
	const lui, auipc, load, store, branch, jal, jalr, addi, ecall = 0x37, 0x17, 0x03, 0x23, 0x63, 0x6f, 0x67, 0x13, 0x73
	for i, address := range []uint32{appabi.Constants, appabi.StackEnd - 4096, appabi.Storage, appabi.Globals} {
		text = append(text, lui|uint32(constantsBase+i)<<7|address)
	}
	for register := uint32(1); register < jumpBase; register++ {
		text = append(text, load|register<<7|3<<12|constantsBase<<15|8*register<<20)
	}
	for len(text) < 150 {
		rd, rs1, rs2, funct3 := r.Uint32N(jumpBase)<<7, r.Uint32N(32)<<15, r.Uint32N(32)<<20, r.Uint32N(8)
		offset, skip := r.Uint32N(256)&^(1<<(funct3&3)-1), 4*(1+r.Uint32N(3))
		var next []uint32
		switch r.IntN(12) {
		case 0:
			next = []uint32{[]uint32{lui, auipc}[r.IntN(2)] | rd | r.Uint32()&^0xfff}
		case 1, 2:
			next = []uint32{load | rd | funct3<<12 | (constantsBase+r.Uint32N(4))<<15 | offset<<20}
		case 3, 4:
			next = []uint32{store | offset&31<<7 | funct3<<12 | (stackBase+r.Uint32N(3))<<15 | rs2 | offset>>5<<25}
		case 5:
			next = []uint32{branch | skip<<7 | funct3<<12 | rs1 | rs2}
		case 6:
			next = [][]uint32{{jal | rd | skip<<20}, {auipc | jumpBase<<7, jalr | rd | jumpBase<<15 | (4+skip)<<20}}[r.IntN(2)]
			next = append(next, addi|rd|1<<20, addi|rd|2<<20) // So that no jump skips an auipc, but not its jalr.
			next = append([]uint32{addi, addi}, next...)
		case 7, 8:
			constant := []uint32{r.Uint32() &^ 0xfffff, r.Uint32N(64) << 20, r.Uint32N(64)<<20 | 1<<30}[r.IntN(3)]
			next = []uint32{[]uint32{0x13, 0x1b}[r.IntN(2)] | rd | funct3<<12 | rs1 | constant}
		default:
			next = []uint32{[]uint32{0x33, 0x3b}[r.IntN(2)] | rd | funct3<<12 | rs1 | rs2 | []uint32{0, 1, 0x20}[r.IntN(3)]<<25}
		}
		if _, ok := appbuild.Instruction(next[0], 0); ok {
			text = append(text, next...)
		}
	}
	return append(text, addi, addi, addi|a0<<7|abi.Accepted<<20, addi|a2<<7, addi|a7<<7, ecall)
}

func TestAConvertedProgramComputesWhatTheMachineDoes(t *testing.T) {
	w, ops := newWorld(t), map[uint8]bool{}
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		var constants []byte
		for range 33 {
			edges := []uint64{0, 1, math.MaxUint64, 1 << 63, 1<<63 - 1, 1 << 31, 1<<64 - 1<<31, r.Uint64N(70), r.Uint64(), r.Uint64(), r.Uint64()}
			constants = binary.LittleEndian.AppendUint64(constants, edges[r.IntN(len(edges))])
		}
		text := randomRISCV(r)
		var code []appabi.Instruction
		for i, word := range text {
			in, _ := appbuild.Instruction(word, int32(i))
			code, ops[in.Op] = append(code, in), true
		}
		app := w.deploy(imageOf(constants, code), 100)
		if status, outcome := w.call(call{app: app}); status != abi.Accepted {
			t.Fatalf("seed %d: the status is %d, and %+v", seed, status, outcome)
		}

		native := runNatively(t, text, constants)
		want := native.Registers()
		if got := wordsOf(w.bytes(contextAt-256, 256)); want[0] != uint64(apps.LastOutcome(w).PC) || got[0] != 0 || !slices.Equal(got[1:], want[1:]) {
			t.Fatalf("seed %d: the registers are\n%x, and not\n%x", seed, got, want)
		}
		for _, address := range []uint64{appabi.Storage, appabi.Globals} {
			got := make([]byte, 300)
			if w.app(app).ReadStorage(address-appabi.Storage, got); !bytes.Equal(got, native.bytes(address, 300)) {
				t.Fatalf("seed %d: the storage at %#x differs", seed, address)
			}
		}
	}
	if want := appabi.AddConstant + 1 + 8 + 7 + 4 + 1; len(ops) != want {
		t.Errorf("the programs had %d operations of %d", len(ops), want)
	}
}

func runNatively(t *testing.T, text []uint32, constants []byte) *world {
	state := new(machine.State)
	code, _ := binary.Append(nil, binary.LittleEndian, text)
	state.Write(appabi.Text, code)
	state.Write(appabi.Constants, constants)
	state.Write(appabi.Globals, constants)
	live, err := machine.NewLive(state, trace.Program{Entry: appabi.Text, DataStart: appabi.Text + uint64(len(code))}, 16)
	if err != nil {
		t.Fatal(err)
	}
	live.Run(math.MaxUint16)
	return &world{TB: t, Live: live}
}

func TestTheSwapAnswersUnderTheKernelAsItDoesAsARawGuest(t *testing.T) {
	file, err := os.ReadFile("../examples/swap/swap.elf")
	if err != nil {
		t.Fatal(err)
	}
	kernel, raw, r := newWorld(t), &world{TB: t, Live: start(t, file)}, rand.New(rand.NewPCG(1, 2))
	swap, statuses := kernel.deploy(parse(t, samples.Swap()), 100), map[uint8]int{}
	for range 1000 {
		c := call{from: chain.Account(r.IntN(accounts)), words: []uint64{1 + r.Uint64N(2), 1 + r.Uint64N(1000), r.Uint64N(8) / 7 << 40}}
		want, wanted := raw.call(c)
		c.app, c.limit = swap, 1000
		got, outcome := kernel.call(c)
		if got != want || !bytes.Equal(outcome.Result, wanted.Result) || !bytes.Equal(kernel.bytes(abi.Balances, 8*accounts), raw.bytes(abi.Balances, 8*accounts)) {
			t.Fatalf("%+v gives %d and %q, and not %d and %q", c, got, outcome.Result, want, wanted.Result)
		}
		statuses[got]++
	}
	if statuses[abi.Accepted] < 500 || statuses[abi.Invalid] < 100 {
		t.Errorf("the calls had the statuses %v", statuses)
	}
}
