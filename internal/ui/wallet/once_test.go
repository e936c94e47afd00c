package wallet

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"os"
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

// Bug 492: the order's directory has gone, and commands with --anew, each in a directory of its own, come upon its trace together.
func TestOnlyOneCommandInheritsAnOrder(t *testing.T) {
	home, move, status := t.TempDir(), chain.Stake{Amount: 1}, &api.StatusResponse{Chain: chain.ID{1}.String()}
	start := func() (*Wallet, *job) {
		w := &Wallet{
			Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), OrdersDir: t.TempDir(),
			Signposts: home, Anew: true, Timeout: time.Minute, Notes: io.Discard,
		}
		j := &job{asked: move, move: move, status: status}
		if err := w.join(t.Context(), j); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(j.release)
		return w, j
	}
	w, j := start()
	left := &kept{Order: client.Order{Chain: status.ChainID(), Sender: w.Key(), Move: move}}
	text, err := json.Marshal(left.Order)
	writeTrace(w.trace(j, left), w.OrdersDir)
	if err := errors.Join(err, os.WriteFile(w.trace(j, left), append([]byte(home+"/gone\x00"), text...), 0o600)); err != nil {
		t.Fatal(err)
	}
	var heirs atomic.Int32
	var commands sync.WaitGroup
	together := make(chan struct{})
	for range 8 {
		w, j := start()
		commands.Go(func() {
			<-together
			if err := w.inherit(t.Context(), j); err != nil {
				t.Error(err)
			}
			heirs.Add(int32(len(j.found)))
		})
	}
	close(together)
	commands.Wait()
	if heirs.Load() != 1 {
		t.Errorf("%d commands have taken the order for their own payment", heirs.Load())
	}
}

// ordering has a command make its order, or take that of an equal one.
func ordering(t *testing.T, w *Wallet, j *job) {
	t.Helper()
	j.move, j.status = j.asked, &api.StatusResponse{Chain: w.ChainID.String()}
	t.Cleanup(j.release)
	if j.party == nil {
		arrive(t, w, j)
	}
	if len(j.found) > 0 {
		j.resume(j.found[0])
		return
	}
	order := client.Order{Chain: w.ChainID, Sender: w.Key(), Salt: rand.Uint64(), Move: j.asked}
	if err := j.party.inTurn(t.Context(), func(m *minutes) error { return w.keepNew(j, m, order) }); err != nil {
		t.Fatal(err)
	}
}

func arrive(t *testing.T, w *Wallet, j *job) {
	t.Helper()
	w.postNotice(j, w.ChainID)
	w.makeClaim(j)
	if err := w.join(t.Context(), j); err != nil {
		t.Fatal(err)
	}
}

func walletWithAHome(t *testing.T) Wallet {
	return Wallet{
		Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), OrdersDir: t.TempDir(), Signposts: t.TempDir(),
		ChainID: chain.ID{1}, Timeout: time.Minute, Notes: io.Discard, Succeed: func() {},
	}
}

// Bug 494: the first has succeeded and is exiting, and the system ends its turn before its other locks.
func TestTheLastOfAPartyKeepsNoOrderForAMemberThatIsExiting(t *testing.T) {
	w := walletWithAHome(t)
	first, last := &job{asked: chain.Stake{Amount: 1}}, &job{asked: chain.Stake{Amount: 1}}
	ordering(t, &w, first)
	ordering(t, &w, last)
	w.Succeed = first.party.close
	if err := w.leave(t.Context(), first, nil); err != nil {
		t.Fatal(err)
	}
	err := last.party.leave(t.Context(), fate{Order: last.order.ID()}, func(told fate) error { return w.finish(last, told, last.awaited) })
	if left, _ := listKept(w.OrdersDir); err != nil || len(left) > 0 {
		t.Errorf("%d orders are left, to pass for the next payment: %v", len(left), err)
	}
}

// The plain command is the newer, but it has an order of its own. Both orders are then deleted under their commands.
func TestALostOrderIsNotKeptForACommandThatHasItsOwn(t *testing.T) {
	plain := walletWithAHome(t)
	anew := plain
	anew.Anew = true
	first, second := &job{asked: chain.Stake{Amount: 1}}, &job{asked: chain.Stake{Amount: 1}}
	arrive(t, &anew, first)
	arrive(t, &plain, second)
	ordering(t, &anew, first)
	ordering(t, &plain, second)
	if err := os.RemoveAll(plain.OrdersDir); err != nil {
		t.Fatal(err)
	}
	err := anew.finish(first, fate{Order: first.order.ID()}, first.awaited)
	if traces := plain.listTraces(plain.ChainID); !errors.Is(err, os.ErrNotExist) || len(traces) != 1 {
		t.Errorf("finishing the first gives %v, and leaves the traces %v", err, traces)
	}
}
