package wallet

import (
	"crypto/ed25519"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// One command after another makes an order and finishes it, while commands with --anew keep looking for orders that were left.
func TestANewPaymentNeitherTakesNorStrandsTheOrderOfACommandThatIsEnding(t *testing.T) {
	w := &Wallet{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), OrdersDir: t.TempDir(), Anew: true, Notes: io.Discard}
	move := chain.Stake{Amount: 1}
	var done atomic.Bool
	var taken atomic.Int32
	var lookers sync.WaitGroup
	defer lookers.Wait()
	defer done.Store(true)
	for range 4 {
		lookers.Go(func() {
			for !done.Load() {
				j := &job{asked: move}
				if err := w.takeUp(j, func(*kept) bool { return true }); err != nil {
					t.Error(err)
				}
				taken.Add(int32(len(j.found)))
				j.release()
			}
		})
	}
	for salt := range uint64(50) {
		k, err := keep(w.OrdersDir, client.Order{Sender: w.Key(), Salt: salt, Move: move}, "")
		if err != nil {
			t.Fatal(err)
		}
		err = w.finish(&job{asked: move, found: []*kept{k}}, fate{Order: k.ID()}, func() error { return nil })
		k.release()
		left, _ := listKept(w.OrdersDir)
		if err != nil || len(left) > 0 || taken.Load() > 0 {
			t.Fatalf("after %d commands, %d orders are left and %d have been taken up: %v", salt+1, len(left), taken.Load(), err)
		}
	}
}

// Bug 310: two equal commands have joined, and the first is killed once its order is on the disk, before its turn has ended.
func TestACommandTakesUpTheOrderOfAnEqualOneThatWasKilledInItsTurn(t *testing.T) {
	for _, reference := range []string{"", "invoice 39"} {
		w := &Wallet{
			Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), OrdersDir: t.TempDir(),
			Reference: reference, Timeout: time.Minute, Notes: io.Discard,
		}
		move, status := chain.Stake{Amount: 1}, &api.StatusResponse{Chain: chain.ID{1}.String()}
		killed, twin := &job{asked: move, move: move, status: status}, &job{asked: move, move: move, status: status}
		order := client.Order{Chain: status.ChainID(), Sender: w.Key(), Move: move}
		err := errors.Join(w.join(t.Context(), killed), w.join(t.Context(), twin))
		if err != nil {
			t.Fatal(err)
		}
		err = errors.Join(killed.party.takeTurn(t.Context()), w.keepNew(killed, &minutes{Joined: 2}, order))
		killed.release()
		if err != nil {
			t.Fatal(err)
		}
		err = twin.party.inTurn(t.Context(), func(m *minutes) error { return w.adopt(twin, m) })
		if err != nil || twin.order == nil || twin.order.ID() != order.ID() {
			t.Errorf("with the reference %q, the twin has not taken up the order, and would make a second: %v", reference, err)
		}
		twin.release()
	}
}
