package replica

import (
	"archive/zip"
	"bytes"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// keptRelease holds a genesis, one replica's credentials, which guard nothing else, and the data directory that it wrote.
// docs/runbook.md says when it may be made afresh.
const keptRelease = "testdata/kept-release.zip"

// -renew is off by default because the test is there to read what an earlier build wrote. Turn it on only after a deliberate change
// of format, as CONTRIBUTING.md describes. No gain was measured, and no journal entry covers it.
var renew = flag.Bool("renew", false, "write "+keptRelease+" afresh")

// The kept chain has one withdrawal, which was paid before its snapshot, and one payment after it.
const keptAmount = 1234

func TestTheKeptDataDirectoryIsStillRead(t *testing.T) {
	t.Parallel()
	if *renew {
		writeKeptRelease(t)
	}
	kept, err := zip.OpenReader(keptRelease)
	must(t, err)
	defer kept.Close()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, kept))
	g, err := genesisdir.Read(filepath.Join(dir, "genesis"))
	must(t, err)

	c := newCluster(t, g, certify(t, testGenesis(t, testConstants()), 1))
	m := c.members[0]
	m.cfg.Genesis, m.cfg.Credentials = filepath.Join(dir, "genesis"), filepath.Join(dir, "genesis", m.name)
	must(t, os.Chmod(filepath.Join(m.cfg.Credentials, "replica.key"), 0o600))
	must(t, fs.WalkDir(kept, "data", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		must(t, storage.MakeDir(m.disk, "/"+filepath.Dir(path)))
		return vfs.CopyAcrossFS(vfs.Default, filepath.Join(dir, path), m.disk, "/"+path)
	}))
	if err := c.refusal(m); !strings.Contains(err.Error(), "opening its ports") {
		t.Fatalf("%v\nThis release cannot read what the last one wrote. See docs/runbook.md.", err)
	}
	c.startAll()
	c.awaitBlocks(2)

	list, err := c.dial().Withdrawals(c.ctx, account(1), chain.MoveID{}, 0)
	must(t, err)
	if len(list.Withdrawals) != 1 || list.Withdrawals[0].Amount != keptAmount || !list.Withdrawals[0].Stage.Final() {
		t.Errorf("the withdrawals are %v", list)
	}
	answer, err := c.dial().Account(c.ctx, account(3))
	if err != nil || answer.Account.Balance != testFunds+keptAmount {
		t.Errorf("the account is %v, %v", answer, err)
	}
	if !c.serves(m, partstoretest.Noise(1, 0)) {
		t.Error("it does not serve the recorded state")
	}
	c.await("every file to be scrubbed", func() bool { return c.diskOf(m).GetScrubs() >= 2 })
	if disk := c.diskOf(m); disk.Lost || disk.DamageFound > 0 {
		t.Errorf("it took some of it for damage: %v", disk)
	}
}

func writeKeptRelease(t *testing.T) {
	g := testGenesis(t, quickEpochs())
	c := newCluster(t, g, certify(t, g, 1))
	m, end := c.members[0], partstoretest.Noise(1, 0)
	c.startAll()
	_, err := c.dial().Deliver(c.ctx, c.sign(1, chain.Withdraw{To: account(1), Amount: keptAmount}))
	must(t, err)
	c.newPlayer(seated).claim(1, end.Root())
	c.await("the confirmation", func() bool { return c.status().ConfirmedEpoch == 1 })
	page, path := end.Page(0)
	_, err = c.dial().Deliver(c.ctx, c.sign(2, chain.PayPage{Epoch: 1, Page: &page, Path: path}))
	must(t, err)
	c.upload(m, end)
	c.await("the record, and both snapshots", func() bool {
		_, err := m.disk.Stat("/data/archive/snapshot-b")
		return err == nil && c.status().RecordedEpoch == 1
	})
	_, err = c.dial().Deliver(c.ctx, c.sign(2, chain.Pay{To: account(3), Amount: keptAmount}))
	must(t, err)
	m.stop()

	dir := t.TempDir()
	must(t, os.CopyFS(filepath.Join(dir, "genesis"), os.DirFS(m.cfg.Genesis)))
	for _, path := range storagetest.Files(m.disk, "/data") {
		must(t, os.MkdirAll(filepath.Join(dir, filepath.Dir(path)), 0o755))
		must(t, vfs.CopyAcrossFS(m.disk, path, vfs.Default, filepath.Join(dir, path)))
	}
	var zipped bytes.Buffer
	z := zip.NewWriter(&zipped)
	must(t, z.AddFS(os.DirFS(dir)))
	must(t, z.Close())
	must(t, os.MkdirAll(filepath.Dir(keptRelease), 0o755))
	must(t, os.WriteFile(keptRelease, zipped.Bytes(), 0o644))
}
