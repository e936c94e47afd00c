package chain_test

import (
	"io/fs"
	"math"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

func TestOnlyAMessageThatSpendsHasADebit(t *testing.T) {
	const from, to, amount = 3, 4, 50
	for _, c := range []struct {
		name  string
		kind  uint32
		named bool
		payer chain.Account
		debit uint64
	}{
		{"a deposit", abi.Deposit, true, from, 0},
		{"a transfer", abi.Transfer, true, from, amount},
		{"a withdrawal", abi.Withdraw, true, from, amount},
		{"a call to a raw guest", abi.Call, true, from, math.MaxUint64},
		{"a call to an application", abi.Call | 7<<abi.KindBits, true, to, amount},
		{"a piece of data", abi.Data | abi.DataSize<<abi.KindBits, false, from, 0},
	} {
		m := chain.Message{Kind: c.kind, From: from, To: to, Amount: amount}
		if m.NamesAccounts() != c.named || m.Payer() != c.payer || m.MaxDebit() != c.debit {
			t.Errorf("%s: names accounts %t, and takes up to %d from %d", c.name, m.NamesAccounts(), m.MaxDebit(), m.Payer())
		}
	}
}

// A kind's upper bits hold a length or an application, so a comparison of the whole would let the kernel's messages slip past.
// Guests and their models are left out, since they must also tell malformed kinds apart.
func TestNoCodeComparesAMessagesWholeKind(t *testing.T) {
	comparison := regexp.MustCompile(`\.Kind [=!]= abi\.\w+`)
	for _, dir := range []string{"api", "chain", "client", "cmd", "internal", "receipt"} {
		files := os.DirFS("../" + dir)
		err := fs.WalkDir(files, ".", func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(files, path)
			if found := comparison.Find(source); found != nil {
				t.Errorf("%s/%s has %q; use Message.Type", dir, path, found)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
