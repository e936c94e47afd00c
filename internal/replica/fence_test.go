package replica

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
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

		// A restored backup has no log, and then only the label could stop that release.
		bug := known.Bug(t, 2070)
		label, err := storage.Read(m.disk, "/data/archive/label")
		if must(t, err); label[0] == 8 {
			bug.Errorf("nothing but the log shows that a block holds a reference")
		}
	})
}
