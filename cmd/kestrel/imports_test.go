package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/kestrel-bridge/kestrel/"

// imports maps each package that the named one is built from, itself included,
// to what it imports. It follows libraries too, and stops only at the standard
// library. This module's packages are named without its path.
func imports(t *testing.T, name string) map[string][]string {
	t.Helper()
	const format = `{{if not .Standard}}{{.ImportPath}} {{join .Imports " "}}{{end}}`
	out, err := exec.Command("go", "list", "-deps", "-f", format, module+name).Output()
	if err != nil {
		t.Fatalf("listing the imports of %s: %v", name, err)
	}
	all := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(out), module, "")) {
		if paths := strings.Fields(line); len(paths) > 0 {
			all[paths[0]] = paths[1:]
		}
	}
	return all
}

func TestTheBridgeImportsNothingThatAttacksIt(t *testing.T) {
	for _, name := range []string{"client", "internal/replica", "internal/validator", "internal/provider", "internal/ui/wallet"} {
		for built := range imports(t, name) {
			if strings.HasPrefix(built, "internal/lab/") {
				t.Errorf("%s imports %s", name, built)
			}
		}
	}
}

func TestTheRulesImportNoNetworkStorageOrInterpreter(t *testing.T) {
	pure := strings.Fields(`
		bytes cmp crypto/ed25519 crypto/sha256 encoding/binary encoding/hex encoding/json errors fmt hash/maphash
		iter maps math math/bits slices strconv strings time
		chain guest/abi internal/rules/game internal/rules/genesis internal/rules/merkle internal/rules/trace internal/rules/wire
		github.com/hdevalence/ed25519consensus filippo.io/edwards25519 github.com/btcsuite/btcd/btcutil/bech32`)
	// These libraries may import a little more than the rules themselves.
	also := map[string]string{
		"github.com/hdevalence/ed25519consensus": "crypto/rand crypto/sha512",
		"filippo.io/edwards25519":                "crypto/subtle sync filippo.io/edwards25519/field",
		"filippo.io/edwards25519/field":          "crypto/subtle",
	}
	for _, name := range []string{"internal/rules/judge", "internal/rules/game", "internal/rules/ledger"} {
		for importer, paths := range imports(t, name) {
			for _, path := range paths {
				if !slices.Contains(pure, path) && !slices.Contains(strings.Fields(also[importer]), path) {
					t.Errorf("%s is built from %s, which imports %s", name, importer, path)
				}
			}
		}
	}
}
