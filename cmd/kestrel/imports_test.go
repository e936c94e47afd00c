package main

import (
	"os"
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

// folders lists those of internal/, each of which may import only those before it.
var folders = []string{"sys", "rules", "vm", "access", "witness", "ui", "replica", "validator", "watcher", "setup", "lab"}

// apart lists what a folder may not import although it comes earlier.
var apart = map[string][]string{
	"rules":     {"internal/sys"},
	"replica":   {"internal/vm/machine", "internal/vm/history"}, // it checks hashes, and never executes an epoch
	"validator": {"internal/replica"},
	"watcher":   {"internal/replica", "internal/validator"},
}

func within(name, folder string) bool { return name == folder || strings.HasPrefix(name, folder+"/") }

func TestEachFolderIsBuiltOnlyFromThoseBeforeIt(t *testing.T) {
	found, err := os.ReadDir("../../internal")
	if err != nil || len(found) != len(folders) {
		t.Fatalf("internal/ holds %v, but the rule names %v: %v", found, folders, err)
	}
	for i, folder := range folders {
		forbidden := slices.Clone(apart[folder])
		for _, later := range folders[i+1:] {
			forbidden = append(forbidden, "internal/"+later)
		}
		for built := range imports(t, "internal/"+folder+"/...") {
			if slices.ContainsFunc(forbidden, func(f string) bool { return within(built, f) }) {
				t.Errorf("internal/%s is built from %s", folder, built)
			}
		}
	}
}

// replicaParts lists the packages of internal/replica, each of which may import only those after it.
var replicaParts = strings.Fields(`
	intake leader witnessing pool room
	backup attest query forecast references replaced
	supply heads uplink seatport hearing links echo
	datadir keydir directory storedguest
	solvency barrier lineage applied archive partstore rates
	consensus clock peerport`)

func TestEachPartOfAReplicaIsBuiltOnlyFromThoseAfterIt(t *testing.T) {
	rank := func(name string) int {
		return slices.IndexFunc(replicaParts, func(part string) bool { return within(name, "internal/replica/"+part) })
	}
	for importer, paths := range imports(t, "internal/replica/...") {
		if !strings.HasPrefix(importer, "internal/replica/") {
			continue
		}
		if rank(importer) < 0 {
			t.Errorf("the rule does not name %s", importer)
		}
		for _, path := range paths {
			if within(path, "internal/replica") && rank(path) < rank(importer) {
				t.Errorf("%s imports %s", importer, path)
			}
		}
	}
}

// A provider's prices and the guesses about raw guests stay apart from each other, and from the watcher's sockets and disks.
func TestThePartsOfAWatcherAreBuiltFromNoOtherButTheTracer(t *testing.T) {
	for _, part := range []string{"internal/watcher/market", "internal/watcher/rawguest", "internal/watcher/tracer"} {
		for _, path := range imports(t, part)[part] {
			if within(path, "internal/watcher") && path != "internal/watcher/tracer" || within(path, "internal/sys") || path == "client" {
				t.Errorf("%s imports %s", part, path)
			}
		}
	}
}

func TestWhatOthersBuildOnIsBuiltFromNoServerAndNoLab(t *testing.T) {
	for _, name := range []string{"api", "chain", "client"} {
		for built := range imports(t, name) {
			if within(built, "internal") && !slices.ContainsFunc(folders[:3], func(f string) bool { return within(built, "internal/"+f) }) {
				t.Errorf("%s is built from %s", name, built)
			}
		}
	}
}

func TestTheRulesImportNoNetworkStorageOrInterpreter(t *testing.T) {
	pure := strings.Fields(`
		bytes cmp crypto/ed25519 crypto/sha256 encoding/binary encoding/hex encoding/json errors fmt hash/maphash
		iter maps math math/bits slices strconv strings time
		chain guest/abi guest/appfile internal/rules/game internal/rules/genesis internal/rules/ledger internal/rules/merkle internal/rules/trace internal/rules/wire
		github.com/hdevalence/ed25519consensus filippo.io/edwards25519 github.com/btcsuite/btcd/btcutil/bech32`)
	// These libraries may import a little more than the rules themselves.
	also := map[string]string{
		"github.com/hdevalence/ed25519consensus": "crypto/rand crypto/sha512",
		"filippo.io/edwards25519":                "crypto/subtle sync filippo.io/edwards25519/field",
		"filippo.io/edwards25519/field":          "crypto/subtle",
	}
	for _, name := range []string{"internal/rules/..."} {
		for importer, paths := range imports(t, name) {
			for _, path := range paths {
				if !slices.Contains(pure, path) && !slices.Contains(strings.Fields(also[importer]), path) {
					t.Errorf("%s is built from %s, which imports %s", name, importer, path)
				}
			}
		}
	}
}
