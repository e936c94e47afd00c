package chain_test

import (
	"math"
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
