package client_test

import (
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// FuzzOrder checks that no change to a stored order makes it another, which could pay a second time.
func FuzzOrder(f *testing.F) {
	known := map[chain.MoveID]bool{}
	for _, move := range []chain.Move{chain.Withdraw{To: chain.Key{1}, Amount: 2}, chain.Call{Allowance: 3}, chain.Rekey{Key: chain.Key{4}}} {
		o := client.Order{Expiry: 5, Salt: 6, Move: move}
		text, err := json.Marshal(o)
		if err != nil {
			f.Fatal(err)
		}
		known[o.ID()] = true
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var o client.Order
		if o.UnmarshalJSON(text) == nil && !known[o.ID()] {
			t.Fatalf("it was read as the new order %+v", o)
		}
	})
}

func FuzzKeyFile(f *testing.F) {
	path := filepath.Join(f.TempDir(), "key")
	f.Add(strings.Repeat("ab", ed25519.SeedSize) + "\n")
	f.Add("kestrel key 2\n")
	f.Fuzz(func(t *testing.T, text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if key, err := client.ReadKey(path); err == nil && !strings.Contains(strings.ToLower(text), chain.Hash(key.Seed()).String()) {
			t.Fatal("the key is not in the file")
		}
	})
}
