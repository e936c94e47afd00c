package replica

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/backup"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
	"github.com/kestrel-bridge/kestrel/internal/replica/keydir"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
)

// backUpFirst backs up the first replica, onto its own disk.
func (c *cluster) backUpFirst() {
	m := c.members[0]
	c.await("a backup", func() bool {
		_, err := backup.RunOn(c.ctx, m.disk, backup.Config{DataDir: m.cfg.DataDir, To: backupDir, Genesis: m.cfg.Genesis})
		return err == nil
	})
}

// admitsOnceRestored loses every disk, restores the first replica, and reports whether that deals with an old key of the second.
func (c *cluster) admitsOnceRestored(stolen place.Credentials) (admitted bool) {
	for _, m := range c.members {
		m.stop()
	}
	restored, old := c.members[0], c.members[1]
	restored.cfg.DataDir, old.cfg.Credentials = backupDir, c.t.TempDir()
	must(c.t, keydir.Save(old.cfg.Credentials, stolen))
	c.start(restored)

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	ended := make(chan error, 1)
	running.Go(func() {
		ended <- old.run(ctx, old.cfg, vfs.NewMem(), slog.New(slog.DiscardHandler))
	})
	c.await("the old key to be admitted or to stop", func() bool {
		status, _ := once(restored).Replica(c.ctx, &api.ReplicaRequest{})
		for _, holder := range status.GetHolders() {
			admitted = admitted || holder.Replica == uint64(stolen.Place) && holder.Generation == stolen.Generation
		}
		return admitted || len(ended) > 0
	})
	if !admitted {
		if err := <-ended; !errors.Is(err, consensus.ErrReplaced) {
			c.t.Fatalf("the old key ended with %v", err)
		}
	}
	return admitted
}

func TestAReplacedKeyIsRefusedAfterARestore(t *testing.T) { // bug 525
	c := startCluster(t, 3, testConstants())
	stolen, first := c.stealKey(), c.members[0]
	c.await("the copy of the roster", func() bool {
		copied, _ := datadir.ReadRoster(first.disk, first.cfg.DataDir)
		return copied.Refuses(stolen.Certificate)
	})
	c.backUpFirst()
	if c.admitsOnceRestored(stolen) {
		t.Error("the old key counts again")
	}
}

// No disk knows of the new key. Only the authority's record does.
func TestAKeyThatWasReplacedSinceTheBackupIsRefusedAfterARestore(t *testing.T) { // bug 525
	simulate(t, testAKeyThatWasReplacedSinceTheBackupIsRefusedAfterARestore)
}

func testAKeyThatWasReplacedSinceTheBackupIsRefusedAfterARestore(t *testing.T) {
	c := startCluster(t, 3, testConstants())
	c.backUpFirst()
	stolen := c.stealKey()
	restored, second := c.members[0], c.members[1]
	newest, err := keydir.Load(second.cfg.Credentials)
	must(t, err)
	issued := place.Roster{newest.Certificate}
	for _, m := range c.members {
		m.stop()
	}
	restored.cfg.DataDir, c.members[2].disk = backupDir, vfs.NewCrashableMem()
	c.start(restored)
	c.start(c.members[2])
	old := second.cfg
	old.Credentials = t.TempDir()
	must(t, keydir.Save(old.Credentials, stolen))
	ended := make(chan error, 1)
	go func() {
		ended <- second.run(c.ctx, old, vfs.NewMem(), slog.New(slog.DiscardHandler))
	}()
	c.awaitAsking(restored, "kestrel recover")

	if _, err := upkeep.InspectLogs(c.ctx, c.dial(), c.genesis.Authority, issued); err == nil || !strings.Contains(err.Error(), "has replaced") {
		t.Errorf("the authority would sign for the old key: %v", err)
	}
	// A thief could show the authority the new certificate, with the nonce of his own process.
	shown := c.logs()
	shown.Roster = issued
	_, err = c.dial(restored).Gates()[0].Consent(c.ctx, &api.ConsentRequest{Consent: shown.Consent(place.ActionRecover).Sign(authorityOf(c.genesis)).Encode()})
	must(t, err)
	if err := <-ended; !errors.Is(err, consensus.ErrReplaced) {
		t.Fatalf("the old key ended with %v", err)
	}
	second.disk = vfs.NewCrashableMem()
	c.start(second)
	c.acceptLoss(restored)
}
