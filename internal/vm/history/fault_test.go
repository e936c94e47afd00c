package history

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func isStore(a machine.Access) bool     { return a.Word&machine.Stored != 0 }
func isLoad(a machine.Access) bool      { return a.Word.IsMemory() }
func isInboxLoad(a machine.Access) bool { return !isStore(a) && !isLoad(a) }

func first(log *machine.Log, kind func(machine.Access) bool) *machine.Access {
	return &log.Accesses[slices.IndexFunc(log.Accesses, kind)]
}

// withFault spoils the pre-executor's n'th log, and checks that this is reported once and changes nothing, on the disk either.
func withFault(t *testing.T, want *naive, n int, fault func(*machine.Log)) {
	t.Helper()
	var said bytes.Buffer
	l := fine
	l.tamper = func(log *machine.Log) {
		if n--; n == -1 {
			fault(log)
		}
	}
	dir := t.TempDir()
	kept, file := keptIn(t, dir)
	h := whole(t, want.Epoch, Options{Cores: 3, File: file, Log: slog.New(slog.NewTextHandler(&said, nil))}, l)
	want.compare(t, h, trace.FrameBits)
	if got := strings.Count(said.String(), "level=ERROR"); got != 1 {
		t.Fatalf("%d errors were logged for one fault:\n%s", got, &said)
	}
	kept.Flush()
	_, file = keptIn(t, dir)
	want.compare(t, whole(t, want.Epoch, Options{File: file}, fine), trace.FrameBits)
}

func TestEveryFaultOfThePreExecutorIsCaught(t *testing.T) {
	want := newNaive(t, scribbler(t, 13, 400, 0x3ffff))
	last := int(want.steps) / (trace.FrameSteps * 2 * fine.batchLegs)
	for name, fault := range map[string]func(*machine.Log){
		"a loaded value":         func(l *machine.Log) { first(l, isLoad).Value++ },
		"a load's address":       func(l *machine.Log) { first(l, isLoad).Word++ },
		"a message":              func(l *machine.Log) { first(l, isInboxLoad).Value++ },
		"a stored value":         func(l *machine.Log) { first(l, isStore).Value++ },
		"a store's address":      func(l *machine.Log) { first(l, isStore).Word++ },
		"a store's step":         func(l *machine.Log) { first(l, isStore).Step += trace.FrameSteps },
		"a store past the batch": func(l *machine.Log) { first(l, isStore).Step = 1<<32 - 1 },
		"a store outside memory": func(l *machine.Log) { first(l, isStore).Word = machine.Stored | abi.Inbox/8 },
		"a missing store":        func(l *machine.Log) { l.Accesses = slices.DeleteFunc(l.Accesses, isStore) },
		"a further store":        func(l *machine.Log) { l.Accesses = append(l.Accesses, *first(l, isStore)) },
		"no accesses":            func(l *machine.Log) { l.Accesses = nil },
		"an unused register":     func(l *machine.Log) { l.End[31]++ },
		"the pc":                 func(l *machine.Log) { l.End[0] += 1 << 40 },
		"a halt too soon":        func(l *machine.Log) { l.Steps /= 2 },
		"no halt":                func(l *machine.Log) { l.Steps = 1 << 63 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, n := range []int{0, 5, last} {
				withFault(t, want, n, fault)
			}
		})
	}
}

func TestAnyFlippedBitOfALogIsCaught(t *testing.T) {
	want := newNaive(t, kestrel(t, 14, 30))
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		withFault(t, want, random.IntN(10), func(l *machine.Log) {
			a, bit := &l.Accesses[random.IntN(len(l.Accesses))], random.UintN(128)
			a.Step, a.Word, a.Value = a.Step^1<<bit, a.Word^1<<(bit-32), a.Value^1<<(bit-64)
		})
	}
}

// failOnError is a log for tests that plant no fault. Without it, the interpreter would hide a bug of the translator.
type failOnError struct{ testing.TB }

func (t failOnError) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("level=ERROR")) {
		t.Errorf("%s", line)
	}
	return len(line), nil
}
