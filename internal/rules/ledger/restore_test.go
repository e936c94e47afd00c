package ledger

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

func TestASnapshotWhoseListsDoNotMatchIsRefused(t *testing.T) {
	g := &genesis.Genesis{Constants: chain.Reference(), Accounts: []genesis.Account{{Key: chain.Key{'a'}}}}
	for name, spoil := range map[string]func(*Ledger){
		"no balance":  func(l *Ledger) { l.accounts.balances.pop() },
		"no lastFree": func(l *Ledger) { l.accounts.lastFree.pop() },
		"a key twice": func(l *Ledger) { l.accounts.open(chain.Key{'a'}, 0, 0) },
		"no epoch":    func(l *Ledger) { l.epochs = nil },
	} {
		spoilt, _ := New(g, nil)
		whole, _ := New(g, nil)
		if spoil(spoilt); whole.Restore(spoilt.Snapshot()) == nil {
			t.Errorf("a snapshot with %s is restored", name)
		}
	}
}
