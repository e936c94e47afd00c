package wallet

import (
	"crypto/ed25519"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// Bug 533: if both were refused, nothing would be left to stop the second retry once the first had ended.
func TestOfTwoDirectoriesThatOrderAPaymentAtOnceJustOneIsRefused(t *testing.T) {
	secret, home, dirs := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), t.TempDir(), []string{t.TempDir(), t.TempDir()}
	for round := range uint64(50) {
		var joined, ended sync.WaitGroup
		var ordered atomic.Int32
		joined.Add(len(dirs))
		for i, dir := range dirs {
			ended.Go(func() {
				w := &Wallet{Secret: secret, OrdersDir: dir, Signposts: home, Timeout: time.Minute, Notes: io.Discard}
				j := &job{asked: chain.Stake{Amount: round + 1}}
				defer j.release()
				err := w.join(t.Context(), j)
				joined.Done()
				if err != nil {
					t.Error(err)
					return
				}
				joined.Wait()
				order := client.Order{Chain: chain.ID{1}, Sender: w.Key(), Salt: uint64(i), Move: j.asked}
				if j.party.inTurn(t.Context(), func(m *minutes) error { return w.keepNew(j, m, order) }) == nil {
					ordered.Add(1)
				}
			})
		}
		ended.Wait()
		if ordered.Load() != 1 {
			t.Fatalf("in round %d, %d of the two commands made an order", round, ordered.Load())
		}
	}
}

// listTraces gives a key's traces on a chain.
func (w *Wallet) listTraces(id chain.ID) []os.DirEntry {
	entries, _ := os.ReadDir(w.traces(id))
	return entries
}
