package guest_test

import (
	"bytes"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func build(t testing.TB, source string) (appfile.Image, error) {
	path := filepath.Join(t.TempDir(), "app.c")
	if err := os.WriteFile(path, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	var diagnostics bytes.Buffer
	linked, err := appbuild.Compile(t.Context(), needs.Program(t, appbuild.Compiler), []string{path}, &diagnostics)
	if err != nil {
		return appfile.Image{}, fmt.Errorf("%w\n%s", err, &diagnostics)
	}
	return appbuild.Convert(linked)
}

func (w *world) deployC(t testing.TB, source string) uint32 {
	t.Helper()
	image, err := build(t, source)
	if err != nil {
		t.Fatal(err)
	}
	return w.deploy(image, 1000)
}

func inCall(globals, body string) string {
	return "#include \"kestrel.h\"\n" + globals + "\nstatic enum status on_call(const struct call *call) {\n" + body + "\n}\n"
}

func TestCGetsWhatItsHeaderPromises(t *testing.T) {
	quotient := new(big.Int).Div(new(big.Int).Lsh(big.NewInt(0x1234_5678_9abc), 60), big.NewInt(1<<50+3)).Uint64()
	for name, c := range map[string]struct {
		globals, body string
		want          []uint64
	}{
		"the call": {"", `answer(call->from), answer(call->payer), answer(call->limit), answer(call->argument), answer(call->height), answer(call->time);
			return answer(call->length + call->words[2] + call->words[3] + call->asset);`, []uint64{3, 3, 50, 77, 7, 1_800_000_000_000, 24 + 100}},
		"128-bit division": {"", `return answer(((unsigned __int128)call->words[0] << 60) / call->words[1]);`, []uint64{quotient}},
		"floating point":   {"", `return answer(call->words[2] * 1.5);`, []uint64{150}},
		"the library": {"#include <string.h>\nstatic char kept[200];", `char text[200]; uint64_t n = call->words[2];
			memset(text, 'a', sizeof text), memset(text + 3, 'b', n), text[n + 20] = 0;
			memcpy(kept, text, n + 21), memmove(kept + 1, kept, n), memmove(kept + 8, kept, n + 4), memmove(text, text + 5, n + 16);
			answer(strlen(kept)), answer(kept[11]), answer(kept[12]), answer(strlen(text)), answer(memcmp(text, kept + 14, n - 3));
			return answer(strcmp(kept, text) < 0);`, []uint64{120, 'a', 'b', 115, 0, 1}},
		"a library of its own": {`void *memset(void *to, int c, unsigned long n) { for (char *p = to; n--;) *p++ = c; return to; }
			static int strlen(char *s) { return *s; } static uint64_t pay, take, holdings;`,
			`char text[500] = {0}; text[call->from] = 9; return answer(strlen(text + call->payer) + text[call->length] + pay++ + take + holdings);`, []uint64{10}},
		"global variables": {`static uint64_t first = 40, zero; static const char *const names[] = {"x", "yy"}; static const char *name = "zzz";`,
			`first++, zero += 2; answer(first), answer(zero), answer(strlen(names[call->from % 2])); return answer(strlen(name++));`, []uint64{42, 4, 2, 2}},
		"a switch and a pointer to a function": {"static uint64_t twice(uint64_t n) { return 2 * n; } static uint64_t (*volatile f)(uint64_t) = twice;",
			`switch (call->from) { case 0: answer(5); case 1: answer(9); break; case 2: answer(1); case 3: answer(f(21)); break;
			case 4: answer(8); case 5: answer(3); case 6: answer(4); } return ACCEPTED;`, []uint64{42}},
		"money": {"", `answer(debit(call->from, 30)), answer(debit(call->from, 30)), answer(debit(4, 1)), answer(credit(4, 100)), answer(credit(64, 1));
			credit(4, 10); answer(kestrel_holds()); return answer(kestrel_balance(4));`,
			[]uint64{abi.Accepted, abi.OverLimit, abi.Invalid, abi.Overdraft, abi.Invalid, 40, each + 20}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			twice := call{app: w.deployC(t, inCall(c.globals, c.body)), from: 3, limit: 50, argument: 77, words: []uint64{0x1234_5678_9abc, 1<<50 + 3, 100}}
			w.call(twice)
			if status, outcome := w.call(twice); status != abi.Accepted || !slices.Equal(wordsOf(outcome.Result), c.want) {
				t.Errorf("the second call has the status %d and the result %d, want %d; %s", status, wordsOf(outcome.Result), c.want, outcome.Fault())
			}
		})
	}
}

func TestAFailedCallSaysWhy(t *testing.T) {
	w := newWorld(t)
	app := w.deployC(t, inCall(`static char kept[] = "a text in storage";
		static uint64_t deep(volatile char *p) { volatile char frame[1000]; frame[0] = *p; return p[1] ? 0 : deep(frame) + frame[0]; }`, `
		switch (call->argument) {
		case 0: return reject("a literal");
		case 1: kept[0] = 'A'; return reject(kept);
		case 2: return answer(*(volatile uint64_t *)call->words[0]);
		case 3: return answer(*(volatile uint64_t *)(call->bytes + call->from));
		case 4: return answer(deep((volatile char *)call->bytes));
		case 5: for (int i = 0; i <= 4; i++) kestrel_emit(i, 0, 0, 0); return ACCEPTED;
		case 6: ((void (*)(void))call->words[0])(); return ACCEPTED;
		case 7: return (enum status)5;
		}
		__builtin_trap();`))
	for argument, want := range []string{
		"a literal", "A text in storage", "null pointer", "not aligned", "stack has overflowed", "more than 4 events", "outside its code", "a status", "a trap",
	} {
		status, outcome := w.call(call{app: app, from: 1, argument: uint64(argument)})
		if got := string(outcome.Result) + outcome.Fault(); status == abi.Accepted || !strings.Contains(got, want) || outcome.PC == 0 {
			t.Errorf("got the status %d and %q at %#x, want %q", status, got, outcome.PC, want)
		}
	}
}

func TestTheTemplateSellsTickets(t *testing.T) {
	w := newWorld(t)
	app := w.deployC(t, appbuild.Template)
	status, bought := w.call(call{app: app, from: 5, limit: 600, words: []uint64{3}})
	if status != abi.Accepted || machine.Balance(w, 5) != each-600 || bought.Events != 1 || bought.Event[0] != [4]uint64{5, 3, 1_800_000_000_000, 0} {
		t.Errorf("buying gives %d and %+v", status, bought)
	}
	if _, asked := w.call(call{app: app, from: 5}); !slices.Equal(wordsOf(asked.Result), []uint64{3}) || asked.Events != 0 {
		t.Errorf("asking gives %+v", asked)
	}
}

func TestABuildThatFailsNamesItsCause(t *testing.T) {
	for want, source := range map[string]string{
		"save it as UTF-8":                   "\xff\xfe#\x00i\x00",
		"undeclared":                         inCall("", "return balances[0];"),
		"must include kestrel.h":             "int main(void) { return 0; }",
		"_start, at 0x10000, has the unsupp": inCall("", `__asm__ volatile(".word 0xc0002573"); return ACCEPTED;`),
		"application is too large":           inCall("static const char big[200000] = {1};", "return answer(big[call->from]);"),
		"runs no constructors":               inCall("static int n; __attribute__((constructor)) static void f(void) { n = *scratch; }", "return answer(n);"), // bug 3121
		"global variables are too large":     inCall("static char big[40 << 20];", "return answer(big[call->from]++);"),
	} {
		if _, err := build(t, source); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := appbuild.Compile(t.Context(), "no-such-gcc", nil, nil); err == nil || !strings.Contains(err.Error(), "install gcc-riscv64") {
		t.Errorf("with no compiler, got %v", err)
	}
}

// Another version of the compiler makes other code, so this compares what the two images do.
func TestTheSampleOfTheSwapIsThatOfItsSource(t *testing.T) {
	source, err := os.ReadFile("../examples/swap/swap.c")
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(t)
	fresh, committed := w.deployC(t, string(source)), w.deploy(parse(t, samples.Swap()), 100)
	for _, words := range [][]uint64{{1, 900, 0}, {1, 900, 5000}, {2, 100, 0}, {2, 5000, 0}, {3}} {
		got, a := w.call(call{app: fresh, limit: 900, words: words})
		if want, b := w.call(call{app: committed, limit: 900, words: words}); got != want || !bytes.Equal(a.Result, b.Result) {
			t.Errorf("%d gives %d and %q, but the sample %d and %q; run go generate ./guest/samples", words, got, a.Result, want, b.Result)
		}
	}
}
