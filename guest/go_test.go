package guest_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
)

func buildGo(t *testing.T, source string) (appfile.Image, error) {
	path := filepath.Join(t.TempDir(), "app.go")
	if err := os.WriteFile(path, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	var diagnostics bytes.Buffer
	image, err := appbuild.BuildGo(t.Context(), []string{path}, &diagnostics)
	if err != nil {
		return image, fmt.Errorf("%w\n%s", err, &diagnostics)
	}
	return image, nil
}

func (w *world) deployGo(t *testing.T, source string) uint32 {
	t.Helper()
	image, err := buildGo(t, source)
	if err != nil {
		t.Fatal(err)
	}
	return w.deploy(image, 1000)
}

func inMain(globals, body string) string {
	return "package main\nimport \"github.com/kestrel-bridge/kestrel/guest/app\"\n" + globals + "\nfunc main() {\ncall := app.Current()\n_ = call\n" + body + "\n}\n"
}

func TestTheGoTemplateDoesWhatTheOneInCDoes(t *testing.T) {
	w := newWorld(t)
	w.sellsTicketsAsCDoes(t, w.deployGo(t, appbuild.GoTemplate))
}

func TestGoHasItsDataAndAPanicUndoesTheCall(t *testing.T) {
	const long = "a text that is longer than any result, and so is cut short if it is given as one: 0123456789"
	w := newWorld(t)
	app := w.deployGo(t, inMain(`var primes = [...]uint64{2, 3, 5, 7, 11}; var calls uint64; var large [1 << 20]uint64
		type pair struct{ a, b [30]uint64 }
		func factorial(n uint64) uint64 { if n == 0 { return 1 }; return n * factorial(n-1) }`, `
		app.Must(app.Debit(call.From, 30))
		app.Must(app.Credit(4, 10))
		words, kept := call.Words(), app.State[pair]()
		var zeros [100]uint64
		zeros[call.From] = 1
		copy(kept.a[:], words)
		kept.b = kept.a
		calls++
		primes[1]++
		large[len(large)-1] += 2
		app.Answer(primes[call.Argument] + calls<<8 + large[len(large)-1]<<16)
		app.Answer(kept.b[0] * 0x1234_5678_9abc_def1 / words[1])
		app.Answer(uint64("`+long+`"[words[2]]))
		app.Answer(factorial(words[0]) + zeros[words[2]])
		if kept.a == kept.b { app.Answer(app.Holds()) }
		app.Answer(app.Balance(4))`))
	c := call{app: app, from: 3, limit: 30, argument: 1, words: []uint64{10, 7, uint64(len(long) - 1)}}
	w.call(c)
	want := []uint64{5 + 2<<8 + 4<<16, 10 * 0x1234_5678_9abc_def1 / 7, '9', 3_628_800, 40, each + 20}
	if status, o := w.call(c); status != abi.Accepted || !slices.Equal(wordsOf(o.Result), want) {
		t.Errorf("it gives %d and %d, want %d; %s", status, wordsOf(o.Result), want, o.Fault())
	}
	before := w.lasting()
	c.argument = 5
	if status, _ := w.call(c); status != abi.Fault || !bytes.Equal(before, w.lasting()) {
		t.Errorf("an index out of range gives %d, or leaves a trace", status)
	}
}

func TestGoThatNeedsItsRuntimeIsRefused(t *testing.T) {
	for want, source := range map[string]string{
		"app.go:7":              inMain("", "undefined()"),
		"runs no init function": inMain("var n uint64\nfunc init() { n = app.Holds() }", "app.Answer(n)"),
		"may hold a pointer":    inMain(`var names = []string{"a", "b"}`, "app.Reject(names[call.From])"),
		"floats":                inMain("", "app.Answer(uint64(float64(call.Argument) * 1.5))"),
		"has no runtime":        inMain("", `println(call.From)`),
	} {
		if _, err := buildGo(t, source); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// Go checks a pointer by a load whose result it drops. Without that, a large index reaches the global variables.
func TestANilPointerIsAFaultInGo(t *testing.T) { // bug 3520
	w := newWorld(t)
	app := w.deployGo(t, inMain("var owner = uint64(7)\n//go:noinline\nfunc find() *[1 << 28]byte { return nil }", `
		switch table := find(); call.Argument {
		case 1:
			table[call.Words()[0]] = 9
		case 2:
			app.Answer(uint64(len(table[:])))
		}
		app.Answer(owner)`))
	for argument, want := range []uint64{abi.Accepted, abi.Fault, abi.Fault} {
		if status, o := w.call(call{app: app, argument: uint64(argument), words: []uint64{appabi.Globals}}); uint64(status) != want {
			t.Errorf("case %d has the status %d, and gives %d", argument, status, wordsOf(o.Result))
		}
	}
}

// Bug 5038.
func TestGoChecksTheStateInJustTheFilesThatItBuilds(t *testing.T) { // bug 5446
	dir := filepath.Join(t.TempDir(), "job[1]")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TMPDIR", dir)
	build := func(onChain, onHost string) error {
		var paths []string
		for i, source := range []string{
			inMain("", "_ = app.State[state]()"), "//go:build riscv64\n\npackage main\n\ntype state " + onChain, "//go:build !riscv64\n\npackage main\n\ntype state " + onHost,
		} {
			paths = append(paths, filepath.Join(dir, fmt.Sprintf("%d.go", i)))
			if err := os.WriteFile(paths[i], []byte(source), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		_, err := appbuild.BuildGo(t.Context(), paths, t.Output())
		return err
	}
	if err := build("uint64", "string"); err != nil {
		t.Errorf("a pointer in a file that is not built gives %v", err)
	}
	if err := build("string", "uint64"); err == nil || !strings.Contains(err.Error(), "can hold a pointer") {
		t.Errorf("a pointer in a file that is built gives %v", err)
	}
}

func TestGoRefusesAStateThatCanHoldAPointer(t *testing.T) {
	for state, held := range map[string]string{
		"struct{ set bool; word []byte }": "[]byte",
		"[4]struct{ name string }":        "string",
		"struct{ last *app.Call }":        "app.Call",
	} {
		if _, err := buildGo(t, inMain("type state "+state, "_ = app.State[state]()")); err == nil || !strings.Contains(err.Error(), held+", which can hold a pointer") {
			t.Errorf("%s gives %v", state, err)
		}
	}
	if _, err := buildGo(t, inMain("func get[T any]() *T { return app.State[T]() }", "_ = get[[]byte]()")); err == nil || !strings.Contains(err.Error(), "app.go:3: ") {
		t.Errorf("a state that is named through a type parameter gives %v", err)
	}
}
