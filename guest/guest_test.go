package guest_test

import (
	"bytes"
	"go/version"
	"math"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func TestTheCommittedBuildIsReproduced(t *testing.T) {
	if version.Lang(runtime.Version()) != "go1.26" {
		t.Skip("the committed build is that of Go 1.26")
	}
	for source, committed := range map[string][]byte{"./program": guest.ELF(), "./kernel": guest.Kernel()} {
		file := filepath.Join(t.TempDir(), "guest.elf")
		if out, err := exec.Command("go", "run", "./build", source, file).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		if built, err := os.ReadFile(file); err != nil || !bytes.Equal(built, committed) {
			t.Errorf("the committed file is not the build of %s (%v); run go generate ./guest", source, err)
		}
	}
}

func TestTheGuestKeepsTheRules(t *testing.T) { guesttest.Check(t, guest.ELF()) }

func FuzzGuest(f *testing.F) { guesttest.Fuzz(f, guest.ELF()) }

func TestStatuses(t *testing.T) {
	const poor, rich = 0, 1
	for name, c := range map[string]struct {
		message chain.Message
		want    uint8
	}{
		"withdrawing everything":      {chain.Message{Kind: abi.Withdraw, From: poor, To: 9, Amount: 5}, abi.Accepted},
		"withdrawing one more":        {chain.Message{Kind: abi.Withdraw, From: poor, To: 9, Amount: 6}, abi.Overdraft},
		"withdrawing nothing":         {chain.Message{Kind: abi.Withdraw, From: 7, To: 9}, abi.Accepted},
		"withdrawing from no account": {chain.Message{Kind: abi.Withdraw, From: abi.MaxAccounts, To: 9, Amount: 1}, abi.Invalid},
		"depositing to the brim":      {chain.Message{Kind: abi.Deposit, To: rich, Amount: 1}, abi.Accepted},
		"depositing past the brim":    {chain.Message{Kind: abi.Deposit, To: rich, Amount: 2}, abi.Overflow},
		"sending past the brim":       {chain.Message{Kind: abi.Transfer, From: poor, To: rich, Amount: 2}, abi.Overflow},
		"sending too much past it":    {chain.Message{Kind: abi.Transfer, From: poor, To: rich, Amount: 6}, abi.Overdraft},
		"sending oneself a fortune":   {chain.Message{Kind: abi.Transfer, From: rich, To: rich, Amount: 1 << 63}, abi.Accepted},
		"sending oneself too much":    {chain.Message{Kind: abi.Transfer, From: poor, To: poor, Amount: 6}, abi.Overdraft},
	} {
		t.Run(name, func(t *testing.T) {
			if got := guesttest.New(t, guest.ELF(), 5, math.MaxUint64-1).Run(t, c.message).Verdicts[0]; got != c.want {
				t.Errorf("got status %d, want %d", got, c.want)
			}
		})
	}
}

// modelCall is the pseudocode in docs/machine.md. It returns the steps taken.
func modelCall(m chain.Message, balances []uint64, scratch map[uint64]uint64) uint64 {
	v0, v1, v2, v3 := m.Seed, uint64(m.From), m.Amount, uint64(m.Allowance)
	account, left, due := uint64(m.From)%(1<<22), m.Allowance-53, uint64(0)
	for ; left >= 271; left -= 267 {
		if account < uint64(len(balances)) {
			v1 ^= balances[account]
		}
		v3 ^= scratch[account]
		for range 8 {
			v0 += v1
			v1 = bits.RotateLeft64(v1, 13) ^ v0
			v0 = bits.RotateLeft64(v0, 32)
			v2 += v3
			v3 = bits.RotateLeft64(v3, 16) ^ v2
			v0 += v3
			v3 = bits.RotateLeft64(v3, 21) ^ v0
			v2 += v1
			v1 = bits.RotateLeft64(v1, 17) ^ v2
			v2 = bits.RotateLeft64(v2, 32)
		}
		if due += min(m.Amount, 3) + 1; due >= 16 {
			scratch[account], due, left = v2, due-16, left-4
		}
		account = v0 % (1 << 22)
	}
	if m.Amount <= guest.CostliestCall {
		left++
	}
	return uint64(m.Allowance - left)
}

// If this fails after a rebuild, the costs in package meter need correcting.
func TestCallsComputeAndCostExactlyWhatIsDocumented(t *testing.T) {
	balances, scratch := []uint64{5, 6, 7}, map[uint64]uint64{}
	var calls []chain.Message
	for i := range uint32(900) { // every remainder of a round, at each of three sizes
		calls = append(calls, chain.Message{
			Kind: abi.Call, From: chain.Account(i%3 + i%2<<22), Amount: uint64(i % 5), Seed: uint64(i),
			Allowance: abi.BasicAllowance + i + i/300*2000,
		})
	}
	c := guesttest.New(t, guest.ELF(), balances...)
	c.State.Write(abi.Scratch, []byte{9})
	scratch[0] = 9
	e := c.Run(t, calls...)
	for i, m := range calls {
		if want := modelCall(m, balances, scratch); e.Spent[i] != want || want < guest.CallSteps(m.Allowance) {
			t.Fatalf("%+v took %d steps, want %d and at least %d", m, e.Spent[i], want, guest.CallSteps(m.Allowance))
		}
	}
	for account, want := range scratch {
		if got := c.Word(abi.Scratch + 8*account); got != want {
			t.Fatalf("account %d has the scratch word %#x, want %#x", account, got, want)
		}
	}
}

func TestCallsStoreOnlyToScratchAndNoFasterThanTheCap(t *testing.T) {
	const allowance = 1 << 16
	for amount, want := range map[uint64]int{0: allowance / 4276, guest.CostliestCall: allowance / 1072, math.MaxUint64: allowance / 1072} {
		e := guesttest.New(t, guest.ELF()).Run(t, chain.Message{Kind: abi.Call, Allowance: allowance, Amount: amount})
		stores, chunks := 0, map[trace.Word]bool{}
		for at := range e.HaltLeaf() {
			effect, _ := trace.ParseEffect(e.Span(at, 0))
			switch address := uint64(effect.Word) * 8; {
			case trace.IsSeal(at) || !effect.Word.IsMemory():
			case address >= abi.Scratch && address < abi.Outbox:
				stores, chunks[effect.Word/4] = stores+1, true
			case address != abi.Verdicts && address < abi.MemoryEnd-64:
				t.Fatalf("amount %d: a store to %#x", amount, address)
			}
		}
		if stores != want || len(chunks) != want || e.Spent[0] < allowance*99/100 {
			t.Errorf("amount %d: %d stores to %d chunks in %d steps, want %d", amount, stores, len(chunks), e.Spent[0], want)
		}
	}
}

// A full inbox has no End, and its withdrawals fill the outbox to the last record.
func TestAFullInboxIsHandledToItsLastMessage(t *testing.T) {
	needs.Time(t)
	start, program, err := machine.Genesis(guest.ELF(), []uint64{abi.MaxMessages - 1})
	if err != nil {
		t.Fatal(err)
	}
	inbox := slices.Repeat([]merkle.Hash{chain.Message{Kind: abi.Withdraw, To: 9, Amount: 1, Seed: 1}.Chunk()}, abi.MaxMessages)
	end, _, err := machine.Epoch{Start: start, Program: program, Inbox: inbox, Bits: 30}.Execute(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	page, _ := end.Page(abi.MaxMessages/abi.PageRecords - 1)
	for i, status := range map[int]uint32{abi.PageRecords - 2: abi.Accepted, abi.PageRecords - 1: abi.Overdraft} {
		if got, want := chain.RecordAt(&page, i, 1), (chain.Record{Status: status, To: 9, Amount: 1}); got != want {
			t.Errorf("record %d of the last page is %+v, want %+v", i, got, want)
		}
	}
	var instruction [4]byte
	if end.Read(end.Registers()[0], instruction[:]); instruction != [4]byte{0x73, 0, 0x10, 0} {
		t.Errorf("the guest stopped at %x, which is not an ebreak", instruction)
	}
}
