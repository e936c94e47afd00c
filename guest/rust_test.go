package guest_test

import (
	"bytes"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func (w *world) deployRust(t *testing.T, source string) uint32 {
	t.Helper()
	path := filepath.Join(t.TempDir(), "app.rs")
	if err := os.WriteFile(path, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	var diagnostics bytes.Buffer
	linked, err := appbuild.CompileRust(t.Context(), needs.Program(t, appbuild.Compiler), path, &diagnostics)
	if errors.Is(err, appbuild.ErrNoRust) {
		t.Skip(err)
	} else if err != nil {
		t.Fatalf("%v\n%s", err, &diagnostics)
	}
	image, err := appbuild.Convert(linked)
	if err != nil {
		t.Fatal(err)
	}
	return w.deploy(image, 1000)
}

func TestTheRustTemplateDoesWhatTheOneInCDoes(t *testing.T) {
	w := newWorld(t)
	w.sellsTicketsAsCDoes(t, w.deployRust(t, appbuild.RustTemplate))
}

func (w *world) sellsTicketsAsCDoes(t *testing.T, app uint32) {
	c := newWorld(t)
	c.deployC(t, appbuild.Template)
	for _, next := range []call{
		{from: 5, limit: 600, words: []uint64{3}}, {from: 5}, {from: 6, limit: 599, words: []uint64{3}}, {from: 6, limit: 2000, words: []uint64{10}},
		{from: 6, limit: 9999, words: []uint64{11}}, {from: 6, limit: 600, words: []uint64{1, 1}}, {from: 6},
	} {
		next.app = app
		want, wanted := c.call(next)
		got, o := w.call(next)
		if got != want || !bytes.Equal(o.Result, wanted.Result) || o.Events != wanted.Events || o.Events > 0 && o.Event[0] != wanted.Event[0] ||
			machine.Balance(w, uint32(next.from)) != machine.Balance(c, uint32(next.from)) {
			t.Errorf("%+v gives %d and %+v, but in C %d and %+v", next, got, o, want, wanted)
		}
		t.Logf("%d takes %d fuel, and in C %d", next.words, o.Fuel, wanted.Fuel)
	}
}

func TestRustHasItsCoreLibraryAndAPanicUndoesTheCall(t *testing.T) {
	w := newWorld(t)
	app := w.deployRust(t, `#![no_std] #![no_main]
		use kestrel::*;
		static mut CALLS: u64 = 40;
		fn on_call(kept: &mut [u64; 30], call: &Call) -> Result {
			debit(call.from, 30)?;
			credit(4, 10)?;
			let words = call.words();
			kept[..words.len()].copy_from_slice(words);
			kept[..words.len()].sort_unstable();
			answer(kept[0] + call.argument)?;
			answer((((words[0] as u128) << 60) / words[1] as u128) as u64)?;
			answer((words[2] as f64 * 1.5) as u64)?;
			answer(unsafe { CALLS += 1; CALLS })?;
			answer(holds())?;
			answer(balance(4))
		}
		entry!(on_call);`)
	c := call{app: app, from: 3, limit: 30, words: []uint64{0x1234_5678_9abc, 1<<50 + 3, 100}}
	quotient := new(big.Int).Div(new(big.Int).Lsh(big.NewInt(0x1234_5678_9abc), 60), big.NewInt(1<<50+3)).Uint64()
	if status, o := w.call(c); status != abi.Accepted || !slices.Equal(wordsOf(o.Result), []uint64{100, quotient, 150, 41, 20, each + 10}) {
		t.Errorf("it gives %d and %d; %s", status, wordsOf(o.Result), o.Fault())
	}
	before := w.lasting()
	c.argument = 1<<64 - 1
	if status, o := w.call(c); status != abi.Invalid || string(o.Result) != "the application panicked" || !bytes.Equal(before, w.lasting()) {
		t.Errorf("an overflow gives %d and %q, or leaves a trace", status, o.Result)
	}
}
