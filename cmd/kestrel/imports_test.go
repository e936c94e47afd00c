package main

import (
	"go/build"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/kestrel-bridge/kestrel/"

// imports lists what a package of this module imports, itself or through other
// packages of the module. Those of the module are named without its path.
func imports(t *testing.T, name string, all map[string]bool) map[string]bool {
	t.Helper()
	pkg, err := build.ImportDir(filepath.Join("..", "..", name), 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range pkg.Imports {
		if path, ours := strings.CutPrefix(path, module); !all[path] {
			if all[path] = true; ours {
				imports(t, path, all)
			}
		}
	}
	return all
}

func TestTheBridgeImportsNothingThatAttacksIt(t *testing.T) {
	attacking := strings.Fields("attack bench check cluster drill load overlay process proxy record scenario sim sparring")
	for _, name := range []string{"client", "internal/replica", "internal/validator", "internal/wallet"} {
		all := imports(t, name, map[string]bool{})
		for _, attacker := range attacking {
			if all["internal/"+attacker] {
				t.Errorf("%s imports internal/%s", name, attacker)
			}
		}
	}
}

func TestTheRulesImportNoNetworkStorageOrInterpreter(t *testing.T) {
	pure := strings.Fields(`
		bytes cmp crypto/ed25519 crypto/sha256 encoding/binary encoding/hex errors fmt hash/maphash
		iter maps math math/bits slices strconv time
		github.com/hdevalence/ed25519consensus
		chain guest/abi internal/game internal/merkle internal/trace internal/wire`)
	for _, name := range []string{"internal/judge", "internal/game", "internal/ledger"} {
		// The ledger takes a Genesis, and leaves it to others to read one from its files.
		for path := range imports(t, name, map[string]bool{"internal/genesis": true}) {
			if !slices.Contains(pure, path) && path != "internal/genesis" {
				t.Errorf("%s imports %s", name, path)
			}
		}
	}
}

func TestTheClientImportsNoBatchedHashing(t *testing.T) {
	if imports(t, "client", map[string]bool{})["internal/batchhash"] {
		t.Error("every program that uses the client would link to a library's private switch, and time the processor at its start")
	}
}
