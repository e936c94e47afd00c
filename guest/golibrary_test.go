package guest_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Each program has a function f, which must give under the kernel what it gives on this machine.
func TestGoComputesUnderTheKernelWhatItDoesNatively(t *testing.T) {
	// Go inlines less in a function as long as this, so bits.Len64 keeps its table of 256 bytes to itself.
	long := strings.Repeat("if a == 12345 { b = b*3 + a>>2 + b>>5 ^ a&7 }\n", 300)
	for name, source := range map[string]string{
		"generic functions that call others, bug 3460": `import "slices"
			type count uint64
			func (c count) next() uint64 { return uint64(c) + 1 }
			//go:noinline
			func next[T interface{ next() uint64 }](x T) uint64 { return x.next() }
			func f(a, b uint64) uint64 {
				var bids [40]uint64
				for i := range bids { a = a*6364136223846793005 + b; bids[i] = a >> 40 }
				slices.Sort(bids[:])
				place, _ := slices.BinarySearch(bids[:], 1<<23)
				return bids[3] + slices.Max(bids[:]) + next(count(place))
			}`,
		"a table of the library's, bug 3461": `import "math/bits"
			var after = [40]uint64{1, 2, 3}
			func f(a, b uint64) uint64 { ` + long + ` return uint64(bits.Len64(a)) + after[b%40] }`,
		"literals, texts and wide arithmetic, bug 3462": `import ("cmp"; "math/bits"; "slices")
			const digits = "` + strings.Repeat("0123456789", 900) + `"
			func f(a, b uint64) uint64 {
				if a == 1 { panic("no") }
				fees, names := [...]uint64{3, 1, 4, 1, 5, 9, 2, 6, 5, 3, 5, 8}, [...]string{"a b+3", "c\nd", "e SRODATA size=1", "é", "g", "h", "i", "j"}
				slices.SortFunc(fees[:], func(p, q uint64) int { return cmp.Compare(q, p) })
				slices.Sort(names[:])
				high, low := bits.Mul64(a<<40, b<<30)
				sum, _ := bits.Div64(high, low, 1<<63+5)
				for _, name := range names { for _, r := range name { sum = 7*sum + uint64(r) } }
				return sum + fees[a%12] + uint64(digits[a]) + uint64(bits.OnesCount64(b))
			}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "native.go")
			if err := os.WriteFile(path, []byte("package main\n"+source+"\nfunc main() { print(f(201, 77)) }\n"), 0o600); err != nil {
				t.Fatal(err)
			}
			want, err := exec.CommandContext(t.Context(), "go", "run", path).CombinedOutput()
			if err != nil {
				t.Fatalf("%v: %s", err, want)
			}
			w := newWorld(t)
			app := w.deployGo(t, inMain(source, "app.Answer(f(call.Words()[0], call.Words()[1]))"))
			if status, o := w.call(call{app: app, words: []uint64{201, 77}}); fmt.Sprint(wordsOf(o.Result)) != "["+string(want)+"]" {
				t.Errorf("it has the status %d, and gives %d, not %s; %s", status, wordsOf(o.Result), want, o.Fault())
			}
		})
	}
}
