package replica

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
)

func TestTheRunbookAsksForTheDiskThatTheConstantsNeed(t *testing.T) { // bug 50
	runbook, err := os.ReadFile("../../docs/runbook.md")
	must(t, err)
	continuous := chain.ReferenceContinuous()
	continuous.Rules = chain.KnownRules
	for phrase, c := range map[string]chain.Constants{`Give each replica (\d+) GB`: continuous, `or (\d+) on an hourly chain`: chain.Reference()} {
		advice := regexp.MustCompile(phrase).FindSubmatch(runbook)
		if advice == nil {
			t.Fatalf("the runbook does not say %q", phrase)
		}
		asked, _ := strconv.ParseFloat(string(advice[1]), 64)
		if needed := applied.DefaultRetention.MostBytes(c) / 1e9; asked < needed || asked > 1.25*needed {
			t.Errorf("the runbook asks for %.0f GB, and the default retention needs %.0f", asked, needed)
		}
	}
}

// measuredDisk has a terabyte, of which a gigabyte is left while it is short.
type measuredDisk struct {
	vfs.FS
	short *atomic.Bool
}

func (d measuredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.short.Load() {
		return vfs.DiskUsage{AvailBytes: 1e9, TotalBytes: 1e12}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1e12, TotalBytes: 1e12}, nil
}

func TestDisksThatAreNearlyFullStopUsersButNoGame(t *testing.T) {
	simulate(t, func(t *testing.T) {
		constants := quickEpochs()
		constants.MoveLifetime = 1 << 20
		c := startCluster(t, 3, constants)
		roomy, others := c.members[0], c.members[1:]
		submit := func(e chain.Envelope) error {
			answer, err := once(roomy).Submit(c.ctx, &api.SubmitRequest{Envelope: e.Encode()})
			if err == nil && answer.Receipts[0].Height == 0 {
				t.Fatalf("the answer is %v", answer)
			}
			return err
		}
		pay := func() chain.Envelope { return c.sign(1, chain.Pay{To: account(2), Amount: 1}) }
		awaitRefusing := func(want bool) {
			c.await("the guard", func() bool { return c.diskOf(roomy).GetRefusing() == want })
		}

		others[0].shortOfRoom.Store(true)
		time.Sleep(5 * time.Second)
		saved, refused := pay(), pay()
		must(t, submit(saved))
		c.deposit()

		others[1].shortOfRoom.Store(true)
		awaitRefusing(true)
		if err := submit(refused); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "disks are nearly full") {
			t.Errorf("a payment gave %v", err)
		}
		if c.metric(roomy, "disks_refusing") != 1 {
			t.Error("no metric says that it refuses")
		}
		must(t, submit(saved))
		player := c.newPlayer(seated, roomy)
		player.claim(1, partstoretest.Noise(1, 1).Root())
		c.await("the confirmation", func() bool { return c.status().ConfirmedEpoch == 1 })
		player.stop()
		must(t, submit(c.sign(seated, chain.Rekey{Key: account(77)})))

		others[1].shortOfRoom.Store(false)
		awaitRefusing(false)
		must(t, submit(refused))

		// The majority now needs the disk that is short.
		others[1].stop()
		awaitRefusing(true)
	})
}
