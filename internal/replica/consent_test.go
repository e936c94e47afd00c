package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
)

// logs waits until every replica answers.
func (c *cluster) logs() upkeep.Logs {
	c.t.Helper()
	logs, err := upkeep.InspectLogs(c.ctx, c.dial(), c.genesis.Authority, nil)
	must(c.t, err)
	return logs
}

// found does what kestrel found does.
func (c *cluster) found() {
	c.t.Helper()
	must(c.t, upkeep.GiveConsent(c.ctx, c.dial(), authorityOf(c.genesis), c.logs(), place.ActionFound))
}

// awaitAsking waits until a replica's gate names the command that would open it.
func (c *cluster) awaitAsking(m *member, command string) {
	c.t.Helper()
	c.await("the gate to ask for "+command, func() bool {
		status, _ := once(m).Replica(c.ctx, &api.ReplicaRequest{})
		if status.GetGateOpen() {
			c.t.Fatal("the gate opened unasked")
		}
		return strings.Contains(status.GetWhy(), "run "+command)
	})
}

// acceptLoss does what the runbook says when a majority of the disks is lost, once a replica asks for that. It returns what was signed.
func (c *cluster) acceptLoss(m *member) place.Consent {
	c.t.Helper()
	c.awaitAsking(m, "kestrel recover")
	logs := c.logs()
	must(c.t, upkeep.GiveConsent(c.ctx, c.dial(), authorityOf(c.genesis), logs, place.ActionRecover))
	for _, m := range c.members {
		c.awaitServing(m, true)
	}
	return logs.Consent(place.ActionRecover).Sign(authorityOf(c.genesis))
}

// expectConsentRefused sends some bytes to every replica as a consent.
func (c *cluster) expectConsentRefused(consent []byte, want connect.Code) {
	c.t.Helper()
	for i, gate := range c.dial().Gates() {
		if _, err := gate.Consent(c.ctx, &api.ConsentRequest{Consent: consent}); connect.CodeOf(err) != want {
			c.t.Errorf("replica %d answers %v, and not %v", i+1, err, want)
		}
	}
}

// copyOf copies a disk with all that is on it, whether or not that was synced.
func copyOf(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// putBack stops every replica, and starts the first few on copies of these disks, and the rest on empty ones.
func (c *cluster) putBack(disks ...*vfs.MemFS) {
	for i, m := range c.members {
		m.stop()
		m.disk = vfs.NewCrashableMem()
		if i < len(disks) {
			m.disk = copyOf(disks[i])
		}
	}
	for _, m := range c.members {
		c.start(m)
	}
}

func TestEmptyDisksTakeOnlyANewConsentOfTheAuthority(t *testing.T) { // bug 441
	simulate(t, testEmptyDisksTakeOnlyANewConsentOfTheAuthority)
}

func testEmptyDisksTakeOnlyANewConsentOfTheAuthority(t *testing.T) {
	g := testGenesis(t, testConstants())
	c := newCluster(t, g, certify(t, g, 3))
	c.launchAll()
	c.awaitAsking(c.members[0], "kestrel found")
	first := c.logs()
	unsigned := first.Consent(place.ActionFound)
	otherChain, altered := unsigned, unsigned.Sign(authorityOf(g))
	otherChain.Chain, altered.Action = chain.ID{1}, place.ActionRecover
	for _, forged := range []place.Consent{unsigned, unsigned.Sign(secret(authority)), otherChain.Sign(authorityOf(g)), altered} {
		c.expectConsentRefused(forged.Encode(), connect.CodePermissionDenied)
	}
	c.expectConsentRefused(altered.Encode()[:40], connect.CodeInvalidArgument)
	c.awaitAsking(c.members[0], "kestrel found")
	c.found()
	c.awaitBlocks(2)

	c.putBack()
	c.logs()
	c.expectConsentRefused(unsigned.Sign(authorityOf(g)).Encode(), connect.CodeFailedPrecondition)
	if err := upkeep.GiveConsent(c.ctx, c.dial(), authorityOf(g), first, place.ActionFound); !errors.Is(err, upkeep.ErrChanged) {
		t.Errorf("the command says %v", err)
	}
	for _, m := range c.members {
		c.awaitAsking(m, "kestrel found")
	}
	c.found()
	c.awaitBlocks(2)
}

func TestConsentToALossCountsOnceThoughTheSameBackupIsRestored(t *testing.T) { // bug 423
	simulate(t, testConsentToALossCountsOnceThoughTheSameBackupIsRestored)
}

func testConsentToALossCountsOnceThoughTheSameBackupIsRestored(t *testing.T) {
	c := startAgedKeeping(t, applied.Forever, applied.Forever, applied.Forever)
	first := c.members[0]
	backup := backUp(t, first)
	c.putBack(backup)
	spent := c.acceptLoss(first)

	c.putBack(backup)
	c.logs()
	c.expectConsentRefused(spent.Encode(), connect.CodeFailedPrecondition)
	c.acceptLoss(first)
}

func TestConsentToALossCountsOnceThoughEveryDiskIsPutBackAsItWasThen(t *testing.T) { // bug 423
	simulate(t, testConsentToALossCountsOnceThoughEveryDiskIsPutBackAsItWasThen)
}

func testConsentToALossCountsOnceThoughEveryDiskIsPutBackAsItWasThen(t *testing.T) {
	c := startAgedKeeping(t, applied.Forever, applied.Forever, applied.Forever)
	first := c.members[0]
	c.putBack(backUp(t, first))
	c.awaitAsking(first, "kestrel recover")
	var copies []*vfs.MemFS
	for _, m := range c.members {
		copies = append(copies, copyOf(m.disk))
	}
	spent := c.acceptLoss(first)
	c.putBack(copies...)
	c.logs()
	c.expectConsentRefused(spent.Encode(), connect.CodeFailedPrecondition)
	for _, m := range c.members {
		c.awaitAsking(m, "kestrel recover")
	}
}

func TestTheAuthoritySignsOnlyForAllTheReplicasOfItsOwnChain(t *testing.T) {
	simulate(t, testTheAuthoritySignsOnlyForAllTheReplicasOfItsOwnChain)
}

func testTheAuthoritySignsOnlyForAllTheReplicasOfItsOwnChain(t *testing.T) {
	c := startCluster(t, 3, testConstants())
	one, two := c.members[0], c.members[1]
	for says, inspect := range map[string]func(context.Context) (upkeep.Logs, error){
		"the chain's authority is": func(ctx context.Context) (upkeep.Logs, error) {
			return upkeep.InspectLogs(ctx, c.dial(), account(authority), nil)
		},
		"has 3 replicas": func(ctx context.Context) (upkeep.Logs, error) {
			return upkeep.InspectLogs(ctx, c.dial(one, two), c.genesis.Authority, nil)
		},
		"each of them once": func(ctx context.Context) (upkeep.Logs, error) {
			return upkeep.InspectLogs(ctx, c.dial(one, two, two), c.genesis.Authority, nil)
		},
	} {
		if _, err := inspect(c.ctx); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v; want %q", err, says)
		}
	}
}
