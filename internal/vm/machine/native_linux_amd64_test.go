package machine

import (
	"encoding/binary"
	"os"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func counter(t *testing.T) (*State, *Code) {
	text, _ := binary.Append(nil, binary.LittleEndian, []uint32{
		0x00002137, // lui  x2, 2
		0x00108093, // addi x1, x1, 1
		0x00113023, // sd   x1, 0(x2)
		0x00013183, // ld   x3, 0(x2)
		0xff5ff06f, // j    back to the addi
	})
	return stateWith(t, text, 0)
}

// passes reports whether a pre-executor's first frames pass both checks.
func passes(preExecutor *PreExecutor, start *State, code *Code) bool {
	defer preExecutor.Close()
	var log Log
	preExecutor.Run(&log, 10*trace.FrameSteps)
	verifier := NewVerifier(code)
	verifier.Begin(&start.registers, &log, nil)
	verifier.Run(new(Tape), 10)
	_, ok := NewOverlay(start).Apply(&log, nil)
	return ok && verifier.Agrees()
}

// This also shows that it is the translation which runs, since the pre-executor's interpreter has the true code.
func TestAWrongTranslationIsCaught(t *testing.T) {
	start, code := counter(t)
	for i := abi.MemoryStart / 4; i < len(code.instructions); i++ {
		wrong := Code{program: code.program, instructions: slices.Clone(code.instructions)}
		wrong.instructions[i].packed += 8 << 32 // its immediate
		preExecutor := NewPreExecutor(&wrong, start, nil)
		if err := preExecutor.Translate(); err != nil {
			t.Skip(err)
		}
		if preExecutor.cpu.code = *code; passes(preExecutor, start, code) {
			t.Errorf("instruction %d was translated wrongly, and nothing noticed", i)
		}
	}
}

// The setting is that of systemd's MemoryDenyWriteExecute. It cannot be undone, so it needs a process of its own.
func TestThePreExecutorInterpretsWhereExecutableMemoryIsForbidden(t *testing.T) {
	const child = "KESTREL_TEST_DENY_EXECUTE"
	if _, err := unix.PrctlRetInt(unix.PR_GET_MDWE, 0, 0, 0, 0); err != nil {
		t.Skip("this kernel cannot forbid it:", err)
	}
	if os.Getenv(child) == "" {
		t.Setenv(child, "1")
		if out, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, out)
		}
		return
	}
	if err := unix.Prctl(unix.PR_SET_MDWE, unix.PR_MDWE_REFUSE_EXEC_GAIN, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	start, code := counter(t)
	preExecutor := NewPreExecutor(code, start, nil)
	if err := preExecutor.Translate(); err == nil || !passes(preExecutor, start, code) {
		t.Fatalf("Translate returned %v, or the pre-executor went wrong after that", err)
	}
}

// breakText puts some bytes at the start of a translation, after others that spoil the registers which Go relies on.
func breakText(t *testing.T, n *native, with ...byte) {
	if err := unix.Mprotect(n.text, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	var a assembler
	a.set(true, inReg(r14), 1)
	a.set(true, inReg(rbp), 1)
	a.set(true, inReg(rcx), 0)
	copy(n.text, append(a.text, with...))
	if err := unix.Mprotect(n.text, unix.PROT_READ|unix.PROT_EXEC); err != nil {
		t.Fatal(err)
	}
}

func TestAFaultInTranslatedCodeCostsOnlyTime(t *testing.T) {
	for name, text := range map[string][]byte{
		"a load from nil":     {0x48, 0x8b, 0x01},
		"a store to its code": {0x48, 0x89, 0x00},
		"a division by zero":  {0x48, 0xf7, 0xf1},
		"a jump to nil":       {0xff, 0xe1},
		"a jump into data":    {0x41, 0xff, 0xe7},
	} {
		t.Run(name, func(t *testing.T) {
			if catchUpBeside(t, func(l *Live) { breakText(t, l.preExecutor.native, text...) }) {
				t.Error("the pre-executor was kept")
			}
			start, code := counter(t)
			preExecutor := NewPreExecutor(code, start, nil)
			if err := preExecutor.Translate(); err != nil {
				t.Fatal(err)
			}
			if breakText(t, preExecutor.native, text...); passes(preExecutor, start, code) {
				t.Error("a history would take its log")
			}
		})
	}
}

// Go lets no process survive an illegal instruction.
func TestAfterACrashInTranslatedCodeThePreExecutorInterprets(t *testing.T) {
	const child = "KESTREL_TEST_ILLEGAL"
	start, code := counter(t)
	preExecutor := NewPreExecutor(code, start, nil)
	if err := preExecutor.Translate(); err != nil {
		t.Skip(err)
	}
	defer preExecutor.Close()
	if os.Getenv(child) != "" {
		breakText(t, preExecutor.native, 0x0f, 0x0b)
		passes(preExecutor, start, code)
		return
	}
	t.Setenv(child, "1")
	report, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput()
	defer crashed.Store(false)
	if err == nil || LearnFromCrash([]byte("panic: runtime error: index out of range")) || !LearnFromCrash(report) {
		t.Fatalf("only this crash should stop translation: %v\n%s", err, report)
	}
	if next := NewPreExecutor(code, start, nil); next.Translate() == nil || !passes(next, start, code) {
		t.Error("the next pre-executor is translated, or wrong")
	}
}
