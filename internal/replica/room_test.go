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
	runbook, err := os.ReadFile("../../docs/runbook/retention.md")
	must(t, err)
	continuous := chain.ReferenceContinuous()
	continuous.Rules = chain.KnownRules
	for phrase, c := range map[string]chain.Constants{`Give each replica (\d+) GB`: continuous, `or (\d+) on an hourly chain`: chain.Reference()} {
		advice := regexp.MustCompile(phrase).FindSubmatch(runbook)
		if advice == nil {
			t.Fatalf("the runbook does not say %q", phrase)
		}
		asked, _ := strconv.ParseFloat(string(advice[1]), 64)
		if needed := applied.DefaultRetention.NeededBytes(c) / 1e9; asked < needed || asked > 1.25*needed {
			t.Errorf("the runbook asks for %.0f GB, and the default retention needs %.0f", asked, needed)
		}
	}
}

// measuredDisk has 1,000 gigabytes.
type measuredDisk struct {
	vfs.FS
	usedGB *atomic.Uint64
}

func (d measuredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1e12 - 1e9*d.usedGB.Load(), TotalBytes: 1e12}, nil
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

		others[0].usedGB.Store(999)
		time.Sleep(5 * time.Second)
		saved, refused := pay(), pay()
		must(t, submit(saved))
		c.deposit()

		others[1].usedGB.Store(990)
		awaitRefusing(true)
		withdraw := func(sender int) error { return submit(c.sign(sender, chain.Withdraw{To: account(sender), Amount: 1})) }
		if must(t, withdraw(1)); withdraw(1) == nil || submit(refused) == nil {
			t.Error("a move that is not free took the room of those that are")
		}
		both := make(chan error)
		for range 2 {
			go func() { both <- withdraw(3) }()
		}
		if first, second := <-both, <-both; (first == nil) == (second == nil) {
			t.Error("of two withdrawals that each seemed free, not just one was saved")
		}
		others[1].usedGB.Store(999)
		time.Sleep(5 * time.Second)
		if withdraw(2) == nil {
			t.Error("a free withdrawal took the room of the games")
		}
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

		others[1].usedGB.Store(0)
		awaitRefusing(false)
		must(t, submit(refused))

		// The majority now needs the disk that is short.
		others[1].stop()
		awaitRefusing(true)
	})
}

// Bug 1420. A gateway's batch holds strangers' moves, and any of those strangers may send one that is not free.
func TestAMoveThatHasNoRoomRefusesOnlyItselfInABatch(t *testing.T) {
	simulate(t, func(t *testing.T) {
		constants := quickEpochs()
		constants.MoveLifetime = 1 << 20
		c := startCluster(t, 3, constants)
		withdraw := func(sender int) []byte {
			return c.sign(sender, chain.Withdraw{To: account(sender), Amount: 1}).Encode()
		}
		pay := func() []byte { return c.sign(1, chain.Pay{To: account(2), Amount: 1}).Encode() }
		expect := func(want string, envelopes ...[]byte) {
			t.Helper()
			answer, err := once(c.members[0]).SubmitBatch(c.ctx, &api.SubmitBatchRequest{Envelopes: envelopes})
			var got []string
			for _, a := range answer.GetAnswers() {
				got = append(got, a.Receipts[0].Reason)
			}
			if strings.Join(got, " ") != want {
				t.Fatalf("the batch gave %v, %v, and not %s", got, err, want)
			}
		}
		fill := func(gb uint64) {
			for _, m := range c.members {
				m.usedGB.Store(gb)
			}
			c.await("the guard", func() bool { return c.diskOf(c.members[0]).GetRefusing() == (gb > 0) })
		}
		batch := [][]byte{pay(), pay(), withdraw(2), withdraw(3), withdraw(3)}
		expect("ok", batch[0])
		fill(990)
		expect("duplicate busy ok ok busy", batch...)
		fill(0)
		expect("duplicate ok duplicate duplicate ok", batch...)
	})
}
