package machine

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// catchUpBeside runs some epochs of the real guest on a Live that catches up, and on one that only interprets. The fourth
// runs out of steps. The first Live gets a pre-executor during the first epoch, and spoil is called during the second.
func catchUpBeside(t *testing.T, spoil func(*Live)) (preExecuting bool) {
	t.Helper()
	const accounts = 5000
	start, program, err := Genesis(guest.ELF(), slices.Repeat([]uint64{1000}, accounts))
	if err != nil {
		t.Fatal(err)
	}
	var lives [2]*Live
	var told [2][]uint32
	for i := range lives {
		if lives[i], err = NewLive(start, program, 21); err != nil {
			t.Fatal(err)
		}
		lives[i].OnBalance = func(account uint32) { told[i] = append(told[i], account) }
	}
	quick, plain, random := lives[0], lives[1], rand.New(rand.NewPCG(1, 2))
	for epoch, blocks := range []int{3, 3, 1, 9, 2} {
		for block := range blocks {
			for range 600 {
				var m merkle.Hash
				_, _ = binary.Encode(m[:], binary.LittleEndian, []uint32{1 + random.Uint32N(4), random.Uint32N(4000), random.Uint32N(accounts), random.Uint32N(accounts), random.Uint32N(500)})
				quick.Append(m)
				plain.Append(m)
			}
			quick.closed, plain.closed = block == blocks-1, block == blocks-1
			if block == 1 && epoch == 0 {
				quick.cutOff = 0
				if quick.startPreExecutor(); quick.preExecutor == nil {
					t.Skip("this system cannot run a translation")
				}
			} else if block == 1 && epoch == 1 {
				spoil(quick)
			}
			plain.Run(math.MaxUint32)
			if err := quick.CatchUp(t.Context()); err != nil || quick.Steps() != plain.Steps() || quick.Registers() != plain.Registers() || !slices.Equal(told[0], told[1]) {
				t.Fatalf("after block %d of epoch %d it is at step %d and the interpreter at %d, or they differ otherwise: %v", block, epoch, quick.Steps(), plain.Steps(), err)
			}
		}
		quick.NextEpoch()
		plain.NextEpoch()
	}
	preExecuting = quick.preExecutor != nil && quick.cutOff <= 17 // once for each block since
	if quick.End().Root() != plain.End().Root() {
		t.Fatal("its memory is not the interpreter's")
	}
	return preExecuting
}

func TestCatchingUpAgreesWithTheInterpreter(t *testing.T) {
	if !catchUpBeside(t, func(*Live) {}) {
		t.Error("the pre-executor was dropped, or did not do the work")
	}
}

func TestAPreExecutorThatReadsAMessageBeforeItArrivesIsCaught(t *testing.T) {
	start, program, err := Genesis(guest.ELF(), nil)
	if err != nil {
		t.Fatal(err)
	}
	l, err := NewLive(start, program, 20)
	if err != nil {
		t.Fatal(err)
	}
	if l.startPreExecutor(); l.preExecutor == nil {
		t.Skip("this system cannot run a translation")
	}
	l.preExecutor.copied = 1
	if l.followPreExecutor(t.Context()) || l.Steps() != 0 {
		t.Error("it took zeros for the end of an open inbox")
	}
}

func TestCatchingUpSurvivesAWrongPreExecutor(t *testing.T) {
	for name, spoil := range map[string]func(*Live){
		"memory": func(l *Live) {
			for account := trace.Word(0); account < 5000; account += 20 {
				l.preExecutor.memory.store(abi.Balances/8+account, 7)
			}
		},
		"inbox": func(l *Live) { l.preExecutor.copied = len(l.inbox) }, // It then sees the last epoch's messages.
		"translation": func(l *Live) {
			code := l.cpu.code
			l.cpu.code.instructions = slices.Clone(code.instructions)
			for i, in := range code.instructions {
				if in.op() == opXor {
					l.cpu.code.instructions[i].packed += uint64(opOr - opXor)
				}
			}
			l.stopPreExecutor()
			l.startPreExecutor()
			l.cpu.code = code
		},
	} {
		t.Run(name, func(t *testing.T) {
			if catchUpBeside(t, spoil) {
				t.Error("the pre-executor was kept")
			}
		})
	}
}
