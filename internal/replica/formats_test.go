package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// contents is every file under a directory.
func contents(t *testing.T, disk vfs.FS, dir string) map[string]string {
	files := map[string]string{}
	names, _ := disk.List(dir) // a directory that is not there has none
	for _, name := range names {
		path := disk.PathJoin(dir, name)
		info, err := disk.Stat(path)
		must(t, err)
		if info.IsDir() {
			maps.Copy(files, contents(t, disk, path))
		} else if name != "LOCK" {
			f, err := disk.Open(path)
			must(t, err)
			data, err := io.ReadAll(f)
			must(t, errors.Join(err, f.Close()))
			files[path] = string(data)
		}
	}
	return files
}

// refusal starts a replica that can open no port, and returns why it stopped.
func (c *cluster) refusal(m *member) error {
	cfg := m.cfg
	cfg.Listen = "it got as far as opening its ports"
	return m.run(c.ctx, cfg, m.disk, slog.New(slog.DiscardHandler))
}

// expectRefusal starts a replica, which must stop by itself, name the format and leave its disk as it was.
func (c *cluster) expectRefusal(m *member, says string) {
	before := contents(c.t, m.disk, m.cfg.DataDir)
	err := c.refusal(m)
	if err == nil || !strings.Contains(err.Error(), says) {
		c.t.Errorf("it ended with %v, and should have said %q", err, says)
	}
	if !maps.Equal(before, contents(c.t, m.disk, m.cfg.DataDir)) {
		c.t.Error("it changed its data directory")
	}
}

func TestANewerDataDirectoryIsLeftAsItIs(t *testing.T) {
	simulate(t, testANewerDataDirectoryIsLeftAsItIs)
}

func testANewerDataDirectoryIsLeftAsItIs(t *testing.T) {
	c := startCluster(t, 3, testConstants())
	m := c.members[0]
	m.stop()
	label, err := storage.Read(m.disk, "/data/archive/label")
	must(t, err)
	label[0]++
	must(t, storage.Write(m.disk, "/data/archive/label", label))
	c.expectRefusal(m, fmt.Sprint("the archive has format ", label[0]))
}

func TestANewerGenesisIsNotReplacedWithAPeers(t *testing.T) {
	simulate(t, testANewerGenesisIsNotReplacedWithAPeers)
}

func testANewerGenesisIsNotReplacedWithAPeers(t *testing.T) {
	c := startCluster(t, 3, testConstants())
	m := c.members[0]
	m.stop()
	m.cfg.Genesis = t.TempDir()
	must(t, os.WriteFile(filepath.Join(m.cfg.Genesis, "genesis.json"), []byte(`{"sequencers": 3, "format": 3}`), 0o644))
	c.expectRefusal(m, "the genesis has format 3")
}

func TestANewerSnapshotIsNotTakenForDamage(t *testing.T) {
	g, disk, log := testGenesis(t, testConstants()), vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	s := replicatest.Open(t, disk, g)
	replicatest.Extend(t, s, 3, 2)
	snapshot := s.Snapshot()
	snapshot.Encoded[0]++
	must(t, s.Archive.SaveSnapshot(snapshot))

	l, err := ledger.New(g, judge.Check)
	must(t, err)
	a, err := archive.Open(replicatest.Crash(disk), "/archive", g.ID(), log)
	must(t, err)
	defer a.Close()
	if _, err := applied.Open(t.Context(), l, a, applied.Forever, log); !errors.Is(err, wire.ErrVersion) || a.Health().Damage > 0 {
		t.Errorf("it opened with %v, and found %d pieces of damage", err, a.Health().Damage)
	}
}

func TestAPeersNewerSnapshotIsNotSaved(t *testing.T) {
	g, disk := testGenesis(t, testConstants()), vfs.NewCrashableMem()
	peer := replicatest.Open(t, vfs.NewCrashableMem(), g)
	replicatest.Extend(t, peer, 3, 2)
	export := peer.Export()
	export[len(export)-len(peer.Ledger.Snapshot())]++

	s := replicatest.FetchFrom(t, replicatest.Open(t, disk, g), replicatest.PeerOf(peer))
	if err := s.Import(export); !errors.Is(err, wire.ErrVersion) || s.Height() != 0 {
		t.Errorf("the import ended with %v at block %d", err, s.Height())
	}
	for path := range contents(t, disk, "/archive") {
		if strings.Contains(path, "snapshot") || strings.HasSuffix(path, ".blocks") {
			t.Errorf("it wrote %s", path)
		}
	}
}

func TestANewerBlockIsNotApplied(t *testing.T) {
	s := replicatest.Open(t, vfs.NewCrashableMem(), testGenesis(t, testConstants()))
	data := applied.Proposal(s.Ledger.Draft(1).BuildAndUndo())
	data[0]++
	if err := s.Apply(consensus.Position{Term: 1, Index: 2}, data); !errors.Is(err, wire.ErrVersion) || s.Height() != 0 {
		t.Errorf("applying it gave %v, and the height %d", err, s.Height())
	}
}
