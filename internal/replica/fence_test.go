package replica

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/backup"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// Release 1bacc1fe stops at a brand whose version is not 1. See bug 2070.
func TestTheLogStopsTheFirstReleasesOnceABlockHoldsAReference(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, testConstants())
		m := c.members[0]
		stopAndReadBrand := func() ([]byte, error) {
			time.Sleep(5 * time.Second)
			m.stop()
			db, err := storage.OpenPebble("/data/log", storage.ReadOnly(storage.PebbleOptions(m.disk, slog.New(slog.DiscardHandler), func(error) {})))
			must(t, err)
			defer db.Close()
			if _, err := storage.Get(db, []byte("header")); err != nil { // That release reads no further without this.
				return nil, err
			}
			return storage.Get(db, []byte("brand"))
		}
		if brand, err := stopAndReadBrand(); !errors.Is(err, pebble.ErrNotFound) {
			t.Errorf("with no reference, the brand is %x, with error %v", brand, err)
		}
		c.start(m)
		c.awaitServing(m, true)
		_, err := c.payOnce("row-1", chain.Pay{To: account(2), Amount: 1})
		must(t, err)
		if brand, err := stopAndReadBrand(); err != nil || brand[0] == 1 {
			t.Errorf("after a reference, the brand is %x, with error %v", brand, err)
		}

		// A backup has none of the replica's log, so it needs a brand of its own. A second run must accept that.
		for range 2 {
			_, err = backup.RunOn(c.ctx, m.disk, backup.Config{DataDir: "/data", To: backupDir, Genesis: m.cfg.Genesis})
			must(t, err)
		}
		must(t, m.disk.RemoveAll("/data"))
		must(t, m.disk.Rename(backupDir, "/data"))
		if brand, err := stopAndReadBrand(); err != nil || brand[0] == 1 {
			t.Errorf("after a restore, the brand is %x, with error %v", brand, err)
		}
		c.start(m)
		c.awaitServing(m, true)
		if found := c.diskOf(m).GetDamageFound(); found > 0 {
			t.Errorf("this release finds %d pieces of damage in the backup", found)
		}
	})
}
