package bare

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func TestRun(t *testing.T) {
	file := program(
		0x06400293, // li   t0, 100
		0x00550533, // add  a0, a0, t0
		0xfff28293, // addi t0, t0, -1
		0xfe029ce3, // bnez t0, the add
		0x00100073, // ebreak
	)

	got, err := Run(t.Context(), file, Options{MaxBits: 32, ProveAll: true})
	want := Report{Steps: 301, Registers: [32]uint64{2: abi.MemoryEnd, 10: 5050}, PC: 0x10010, HaltedAt: "ebreak", Root: got.Root, Proved: 512}
	if err != nil || got != want {
		t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
	if _, err := Run(t.Context(), file, Options{MaxBits: 8}); !errors.Is(err, ErrNoHalt) {
		t.Fatalf("with too few leaves: %v", err)
	}
}

const ebreak = 0x00100073

func program(words ...uint32) []byte {
	text, _ := binary.Append(nil, binary.LittleEndian, words)
	return machine.BuildELF(0x10000, machine.ELFSegment{Address: 0x10000, Flags: elf.PF_R | elf.PF_X, Bytes: text})
}

func TestAFaultIsNamed(t *testing.T) {
	for word, want := range map[uint32]string{
		0x00000073: "",
		0x00000013: "past the end of its code", // nop
		0x45014501: "0x4501 needs the C extension",
		0x0020006f: "0x10002, where only code with the C extension",
		0x00b6252f: "the A extension",
		0x02b57553: "the F or D extension",
		0x00013507: "the F or D extension",
		0x02056087: "the V extension",
		0xc0002573: "the Zicsr extension",
		0x60051513: "Zbb",
		0x00003503: "ld a0, 0(zero) uses the address 0x0, which is outside",
		0xfea13e23: "0xffffffc, which is not a multiple of 8", // sd a0, -4(sp)
		0x00008067: "jumps to 0x0, which is not code",
	} {
		r, err := Run(t.Context(), program(word), Options{MaxBits: 8})
		if err != nil || !strings.Contains(r.Fault, want) || want == "" && r.Fault != "" {
			t.Errorf("%#08x: got %q, %v; want %q", word, r.Fault, err, want)
		}
	}
}

func TestOnlyAGuestThatGivesMoneyBackPassesItsTrial(t *testing.T) {
	swap, err := os.ReadFile("../../../examples/swap/swap.elf")
	if err := errors.Join(err, TryGuest(guest.ELF()), TryGuest(swap)); err != nil {
		t.Fatal(err)
	}
	const (
		inboxToT0   = 0x400002b7 // lui t0, 0x40000
		loadKind    = 0x0002a303 // lw t1, 0(t0)
		nextMessage = 0x02028293 // addi t0, t0, 32
		untilEnd    = 0xfe031ce3 // bnez t1, the load
	)
	for want, file := range map[string][]byte{
		"halted without reading":           program(ebreak),
		"needs the C extension":            program(0x45014501, ebreak),
		"has not halted":                   program(0x0000006f),
		"record for a withdrawal of $60 o": program(inboxToT0, loadKind, nextMessage, untilEnd, ebreak),
	} {
		if err := TryGuest(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// Each of Kestrel's stores is taken out in turn. The trial must notice those
// that credit a deposit, debit a withdrawal, or write a field of a record.
func TestTheTrialNoticesAGuestThatForgetsAStore(t *testing.T) {
	file, noticed := guest.ELF(), map[string]bool{}
	for i := 0; i+4 <= len(file); i += 4 {
		if file[i]&0x7f != opcodeStore {
			continue
		}
		broken := slices.Clone(file)
		binary.LittleEndian.PutUint32(broken[i:], 0x00000013)
		if err := TryGuest(broken); err != nil {
			noticed[err.Error()] = true
		}
	}
	all := strings.Join(slices.Collect(maps.Keys(noticed)), "\n")
	for _, want := range []string{
		"that deposit was {Status:2", "$40 are left was {Status:1", "was {Status:0", "was {Status:2 To:0 Amount:6000}, and should be {Status:2 To:1", "Amount:0}",
	} {
		if !strings.Contains(all, want) {
			t.Errorf("no trial failed with %q, only with:\n%s", want, all)
		}
	}
}

func TestTheTrialRefusesAGuestThatCouldHaveADepositRefundedAndCredited(t *testing.T) {
	const (
		declare       = 0x00102013 // slti zero, zero, 1
		inboxToT0     = 0x400002b7 // lui t0, 0x40000
		balancesToT1  = 0x02000337 // lui t1, 0x2000
		loadAmount    = 0x0102b383 // ld t2, 16(t0)
		creditAccount = 0x00733423 // sd t2, 8(t1)
	)
	for want, file := range map[string][]byte{
		"before it had written the record": program(declare, inboxToT0, balancesToT1, loadAmount, creditAccount, ebreak),
		"declares contract 3":              program(declare+2<<20, ebreak),
	} {
		if err := TryGuest(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
