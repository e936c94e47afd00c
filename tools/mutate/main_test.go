package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The test of Fee misses the boundary at 10, and never looks at the fee for a large amount.
var sample = map[string]string{
	"go.mod": "module sample\ngo 1.26\n",
	"fees/fees.go": `package fees

func Fee(amount uint) (fee uint) {
	for amount > 10 {
		amount /= amount
		fee = amount
	}
	return fee
}
`,
	"fees/fees_test.go": `package fees

import "testing"

func TestFee(t *testing.T) {
	if Fee(50); Fee(5) != 0 {
		t.Fail()
	}
}
`,
}

func write(t *testing.T, root, name, text string) {
	t.Helper()
	path := filepath.Join(root, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestEverySurvivorNeedsAReasonAndEveryReasonASurvivor(t *testing.T) {
	const (
		boundary = "Fee: for amount «> → >=» 10 {\n"
		dropped  = "Fee: «fee = amount → dropped»\n"
		endless  = "Fee: «amount /= amount → dropped»\n"
	)
	root := t.TempDir()
	for name, text := range sample {
		write(t, root, name, text)
	}
	m, err := openModule(t.Context(), root, 2)
	if err != nil {
		t.Fatal(err)
	}
	defer m.close()
	try := func(only, survivors string) (string, error) {
		var out strings.Builder
		write(t, root, "fees/"+survivorsFile, survivors)
		err := runPackage(t.Context(), options{only: regexp.MustCompile(only), shard: 1, shards: 1}, m, "fees", &out)
		return out.String(), err
	}

	out, err := try("«> →|dropped", "")
	if !errors.Is(err, errUnexplained) || !strings.Contains(out, boundary) || !strings.Contains(out, dropped) || strings.Contains(out, endless) {
		t.Fatalf("with nothing explained: %v\n%s", err, out)
	}
	write(t, root, "fees/fees.go", "// Every line has moved.\n\n"+sample["fees/fees.go"])
	if out, err := try("«> →", "# A reason.\n"+boundary+dropped); err != nil || !strings.Contains(out, "1 caught, 1 explained, 0 unexplained") {
		t.Fatalf("with the survivors explained: %v\n%s", err, out)
	}
	if out, err := try("«> → <", "# A reason.\nFee: for amount «> → <» 10 {\n"); !errors.Is(err, errUnexplained) {
		t.Fatalf("with a reason for an edit that is caught: %v\n%s", err, out)
	}
	if _, err := try("«> →", boundary); err == nil {
		t.Fatal("an edit was excused without a reason")
	}
}

func TestASampleIsPartOfEveryLargerOneWhateverTheOrderOfTheCode(t *testing.T) {
	var all []*edit
	for _, name := range strings.Split("abcdefghijklmnopqrstuvwxyz", "") {
		all = append(all, &edit{name: name})
	}
	draw := func(n int) []*edit {
		return options{only: regexp.MustCompile(""), sample: n, shard: 1, shards: 1}.choose(all)
	}
	few := draw(5)
	slices.Reverse(all)
	if more := draw(100); len(few) != 5 || len(more) != len(all) || !slices.Equal(few, more[:5]) {
		t.Errorf("samples of 5 and of 100 have %d and %d edits, or the smaller is not part of the larger", len(few), len(more))
	}
}
