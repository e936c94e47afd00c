package replica

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon/daemontest"
)

func (c *cluster) stranger() daemontest.Stranger {
	return daemontest.Stranger{Env: c.network.machine("client")}
}

// callEverything asks about a withdrawal, and submits a move that only a block can answer.
func (c *cluster) callEverything(m *member, calls int, withdrawal chain.MoveID) (addr string) {
	addr = m.cfg.Listen
	c.stranger().CallEveryProcedure(c.t, addr, calls, daemontest.Samples{
		"consent":  place.Consent{Chain: c.genesis.ID()}.Sign(authorityOf(c.genesis)).Encode(),
		"envelope": c.sign(2, chain.Pay{To: account(3), Amount: 1}).Encode(),
		"id":       withdrawal.String(), "key": account(1).String(), "epoch": 1, "from": 1, "name": "genesis.json",
		"AttestRequest": daemontest.Samples{"id": withdrawal.String()},
		"PartRequest":   daemontest.Samples{"hash": withdrawal.String()},
	}, pagesAbout(withdrawal)...)
	return addr
}

func pagesAbout(withdrawal chain.MoveID) []string {
	return []string{"/", "/readyz", "/explorer/overview", "/explorer/game?epoch=1", "/explorer/search?q=" + withdrawal.String()}
}

func TestNoProcedureWaitsInsideItsTurnWhileTheLedgerIsStopped(t *testing.T) {
	// It has a real clock, since the explorer holds a mutex while it waits for the ledger.
	constants := testConstants()
	constants.BlockTime = chain.Duration(time.Minute)
	c := startCluster(t, 3, constants)
	leader, followers := c.roles()
	// Barriers pass at first, so calls get as far as waiting for a block.
	for _, m := range []*member{leader, followers[0]} {
		c.stranger().ExpectNoneStuck(t, c.callEverything(m, 1, chain.MoveID{1}))
	}
	c.isolate(followers[1])
	c.stranger().ExpectNoneStuck(t, c.callEverything(followers[1], 1, chain.MoveID{1}))
}

// hangWhileLocked makes every call to a disk wait for a lock.
func hangWhileLocked(disk vfs.FS, lock *gate) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		lock.pass()
		return nil
	}))
}

// The port has 4,096 places. A host whose own calls take them all may be turned away, whatever the disk does, but no other host may.
func TestADiskThatHangsLeavesThePortOpen(t *testing.T) {
	simulateCase(t, "to the host whose calls nearly fill it", func(t *testing.T) {
		kinds := len(daemontest.Procedures(t)) + len(pagesAbout(chain.MoveID{}))
		expectOpenBesideAHungDisk(t, 4000/kinds, "client")
	})
	simulateCase(t, "to another host when the calls outnumber its places", func(t *testing.T) { expectOpenBesideAHungDisk(t, 100, "monitor") })
}

// expectOpenBesideAHungDisk has the host "client" make so many calls of each kind, while some host checks the replica's health.
func expectOpenBesideAHungDisk(t *testing.T, calls int, host string) {
	c := startCluster(t, 1, testConstants())
	m := c.members[0]
	receipt, err := c.dial().Send(c.ctx, secret(1), chain.Withdraw{To: account(1), Amount: 1})
	must(t, err)
	// After a restart nothing is cached.
	m.stop()
	c.start(m)
	c.awaitServing(m, true)

	m.hung.Lock()
	mend := sync.OnceFunc(m.hung.Unlock)
	defer mend()
	addr := c.callEverything(m, calls, receipt.ID)
	checker := daemontest.Stranger{Env: c.network.machine(host)}
	for range 10 {
		time.Sleep(100 * time.Millisecond)
		checker.Get(t, addr, "/healthz")
		checker.Get(t, addr, "/metrics")
	}
	mend()
	w, err := c.dial().Withdrawal(c.ctx, receipt.ID)
	if err != nil || w.Withdrawal == nil {
		t.Errorf("once the disk is back, the answer is %v, %v", w, err)
	}
}
