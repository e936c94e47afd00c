package wallet

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func TestANewerOrderIsKeptAndStopsTheCommand(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "0123"+orderSuffix)
	if err := os.WriteFile(path, []byte(`{"format": 2, "move": "whatever"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := listKept(dir); !errors.Is(err, wire.ErrVersion) || strings.Contains(err.Error(), "delete") {
		t.Errorf("listing the orders gives %v", err)
	}
	if _, err := os.Stat(path); err != nil {
		t.Error(err)
	}
}

func TestAnOrderOutlivesACommandThatIsStoppedWhileDeletingIt(t *testing.T) {
	dir := t.TempDir()
	k, err := keep(dir, client.Order{Move: chain.Stake{Amount: 1}}, "")
	if err != nil {
		t.Fatal(err)
	}
	defer k.release()
	expect := func(when string, want int) {
		t.Helper()
		if orders, err := listKept(dir); len(orders) != want || err != nil {
			t.Fatalf("%s there are %d orders: %v", when, len(orders), err)
		}
	}
	err = k.forget(func() error {
		expect("for a command that is killed during the sync", 1)
		return context.Canceled
	})
	if !errors.Is(err, context.Canceled) || k.marked(endingMark) {
		t.Fatalf("a signal during the sync gives %v, and leaves %s", err, k.path)
	}
	expect("after a signal during the sync", 1)

	if err := k.mark(endingMark + "an-earlier-boot"); err != nil {
		t.Fatal(err)
	}
	expect("after a power cut has undone the deletion", 0)
}

// The last member's sync may be slow, and a retry that begins meanwhile has no turn in which to say so.
func TestTheLastOfAPartySeesACommandThatIsWaitingToJoin(t *testing.T) {
	needs.RealClock(t)
	dir := t.TempDir()
	first, _, err := joinParty(t.Context(), dir, chain.MoveID{1}, time.Minute)
	if err != nil || first.awaited() {
		t.Fatalf("the first finds %v, or another waiting", err)
	}
	joined := make(chan error)
	go func() {
		second, _, err := joinParty(t.Context(), dir, chain.MoveID{1}, time.Minute)
		if err == nil {
			second.close()
		}
		joined <- err
	}()
	for !first.awaited() {
		select {
		case err := <-joined:
			t.Fatalf("the second was not seen to wait: %v", err)
		case <-time.After(time.Millisecond):
		}
	}
	first.close()
	if err := <-joined; err != nil {
		t.Error(err)
	}
}
