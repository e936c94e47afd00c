package wallet

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func TestANewerOrderIsKeptAndStopsTheCommand(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "order.json")
	if err := os.WriteFile(path, []byte(`{"format": 99}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readOrdersIn(dir); !errors.Is(err, wire.ErrVersion) || strings.Contains(err.Error(), "delete") || !exists(path) {
		t.Errorf("reading it gives %v", err)
	}
}

// One command after another makes an order. Half finish it and half die, while others keep looking for orders to take over.
func TestEachOrderHasOneOwnerAndIsNeverSeenHalfWritten(t *testing.T) {
	const orders = 100
	w := &Wallet{OrdersDir: t.TempDir(), Signer: make(ed25519.PrivateKey, 64)}
	j := &job{asked: chain.Pay{Amount: 1}}
	var reports [orders]atomic.Int32
	report := func(k *kept) {
		reports[k.Salt].Add(1)
		if err := k.finish(); err != nil {
			t.Error(err)
		}
		k.release()
	}
	takeOne := func() bool {
		files, err := readOrdersIn(w.OrdersDir)
		k, lockErr := takeOver(files)
		if err := errors.Join(err, lockErr); err != nil {
			t.Error(err)
		}
		if k != nil {
			report(k)
		}
		return k != nil
	}
	var made atomic.Bool
	var heirs sync.WaitGroup
	for range 3 {
		heirs.Go(func() {
			for last := false; takeOne() || !last; {
				last = made.Load()
			}
		})
	}
	for salt := range uint64(orders) {
		k, err := w.keep(j, client.Order{Salt: salt, Reference: w.firstReference(j), Move: j.asked})
		switch {
		case err != nil:
			t.Error(err)
		case salt%2 == 0:
			report(k)
		default:
			k.release()
		}
	}
	made.Store(true)
	heirs.Wait()
	for salt := range reports {
		if n := reports[salt].Load(); n != 1 {
			t.Errorf("order %d was reported %d times", salt, n)
		}
	}
}
