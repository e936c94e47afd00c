package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The outputs are checked before the build, so this needs no compiler.
func TestABuildOverwritesNoKeyAndNoStoredOrder(t *testing.T) { // bug 5031
	term := offline(t)
	term.run(`$kestrel key new a.key >a.pub; $kestrel app new app.c; mkdir kept; ln -s ../a.key kept/app.app; ln a.key hard
		iconv -t UTF-16 a.key >windows.key; printf '\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20%032d' 1 >secret.der
		mkdir -p a.key.orders/references/x a.key.issued own/outcomes-$(printf %064d 1); printf %064d 1 >own/chain; ln -s own way
		echo {} | tee a.key.orders/references/x/1.json a.key.issued/1 own/1.json own/outcomes-$(printf %064d 1)/1.rows; tar -c a.* own *.der windows.key | sha256sum >sum`)
	for _, flag := range []string{"-o", "--elf"} {
		for _, path := range []string{
			"a.key", "kept/app.app", "hard", "windows.key", "secret.der", "a.pub", "app.c",
			"a.key.orders/references/x/1.json", "a.key.orders/new.json", "a.key.issued/1", "own/chain", "way/1.json", "own/outcomes-*/1.rows",
		} {
			term.fail("KESTREL_KEY=a.pub $kestrel app build app.c "+flag+" "+path, "would overwrite")
		}
	}
	term.fail("cp app.c kept; $kestrel app build kept/app.c", "would overwrite")
	term.run("tar -c a.* own *.der windows.key | sha256sum | cmp - sum")
}

func TestAFolderIsNoStoreByItsNameAlone(t *testing.T) { // bug 5442
	term := startChain(t)
	id := anID.FindString(term.run("kestrel pay " + term.payroll(1) + " 2"))
	term.run("mkdir -p invoices invoices.issued/2027 purchase.orders; mv rows.csv invoices.issued/2027")
	term.run("for run in 1 2; do kestrel payout invoices.issued/2027/rows.csv; kestrel receipt " + id + " --out purchase.orders/7.json; done")
	// A record whose key is elsewhere is known by its files' names.
	term.run("cp -r authority.key.issued record")
	term.fail("kestrel receipt "+id+" --out record/replica-1-generation-*.json", "overwrite")
	term.fail("kestrel receipt "+id+" --out record/founded-$(cat treasury.key.orders/chain)", "overwrite")
}

func TestNoOutputReplacesAKeysOrders(t *testing.T) { // bug 5031
	term := startChain(t)
	id := anID.FindString(term.run("kestrel pay " + term.payroll(1) + " 2 --reference rent"))
	term.run("kestrel payout rows.csv --wait; cp -r treasury.key.orders before")
	for _, command := range []string{"kestrel receipt " + id, "kestrel payout rows.csv"} {
		for _, stored := range []string{"references/*/*.json", "outcomes-*/0000000001.rows", "chain"} {
			term.fail(command+" --out treasury.key.orders/"+stored, "overwrite")
		}
	}
	term.run("diff -r before treasury.key.orders")
	// A directory that the user has chosen for the orders may hold the results too.
	term.run("mkdir job; for run in 1 2; do kestrel payout rows.csv --orders-dir job --out job/results.csv; done")
}

func TestEveryFileThatACommandReplacesIsChecked(t *testing.T) { // bug 5031
	replaces := regexp.MustCompile(`os\.(WriteFile|Create|Rename)\(|os\.O_(TRUNC|APPEND)`)
	commands, _ := filepath.Glob("*.go")
	examples, _ := filepath.Glob("../../examples/*/*.go")
	for _, path := range append(commands, examples...) {
		text, err := os.ReadFile(path)
		must(t, err)
		for function := range strings.SplitSeq(string(text), "\nfunc ") {
			if !strings.HasSuffix(path, "_test.go") && replaces.MatchString(function) && !strings.Contains(function, "heckOutput(") {
				t.Errorf("%s replaces a file without checkOutput, in %.40s", path, function)
			}
		}
	}
}

func TestAPublicKeyIsNotTakenForASecret(t *testing.T) { // bug 5030
	term := offline(t)
	term.run("umask 077; printf '%064d\n' 7 | tee digits me.pub; echo ssh-ed25519 AAAA >other; chmod 644 other")
	for _, command := range []string{"key show", "balance --key", "status --mine --key", "feed --key", "withdraw 1 --key"} {
		term.fail("KESTREL_TIMEOUT=1s KESTREL_SIGNER_COMMAND=true $kestrel "+command+" digits", "a public key that is not in PEM")
		term.fail("KESTREL_TIMEOUT=1s $kestrel "+command+" me.pub", "named as a public key")
	}
	term.fail("$kestrel key show other", "is not a key file", "PEM")
	term.fail("chmod 644 digits; $kestrel key show digits", "read as a secret key", "PEM")
}

func TestNoSecretIsWrittenUnderAPublicKeysName(t *testing.T) { // bug 5445
	term := offline(t)
	term.fail("$kestrel key new me.pub", "named as a public key")
	term.run("test ! -e me.pub")
}
