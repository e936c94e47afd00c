package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/backup"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/receipt"
)

// payment makes one, and returns once the ledger has called it saved.
func (c *cluster) payment() chain.Receipt {
	c.t.Helper()
	receipt, err := c.dial().Send(c.ctx, secret(1), chain.Pay{To: account(2), Amount: 1})
	must(c.t, err)
	return receipt
}

func (c *cluster) confirms(m *member, r chain.Receipt) bool {
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	answer, _ := once(m).Move(ctx, &api.MoveRequest{Id: r.ID.String()})
	return answer.GetMove() != nil
}

// awaitAllWithout waits until every replica serves and is whole. Meanwhile none may confirm a lost payment.
func (c *cluster) awaitAllWithout(lost ...chain.Receipt) {
	c.t.Helper()
	c.await("every replica to serve, and be whole", func() bool {
		whole := true
		for _, m := range c.members {
			status, _ := once(m).Replica(c.ctx, &api.ReplicaRequest{})
			whole = whole && status.GetServing() && status.GetDisk().GetBlocksLacking() == 0
			for _, r := range lost {
				if c.confirms(m, r) {
					c.t.Fatalf("%s confirms the payment of the lost block %d", m.name, r.Height)
				}
			}
		}
		if !whole {
			time.Sleep(time.Duration(c.genesis.Constants.BlockTime) / 4)
		}
		return whole
	})
}

func (c *cluster) awaitSaying(m *member, words string) {
	c.t.Helper()
	c.await(fmt.Sprintf("%s to say %q", m.name, words), func() bool {
		status, _ := once(m).Replica(c.ctx, &api.ReplicaRequest{})
		return strings.Contains(status.GetWhy(), words)
	})
}

// pass lets the time of so many blocks go by.
func (c *cluster) pass(blocks int) {
	time.Sleep(time.Duration(blocks) * time.Duration(c.genesis.Constants.BlockTime))
}

// twoHistories starts a cluster twice from the same images, with no flag and no witness. It returns the disks
// of the first history, which has so many blocks, and a payment of each. Both end in the same term, unless the first has an outage.
func twoHistories(t *testing.T, retain int, blocks int, outage bool) (c *cluster, disks []*vfs.MemFS, lost, saved chain.Receipt) {
	g := testGenesis(t, testConstants())
	c = newCluster(t, g, certify(t, g, 5))
	for _, m := range c.members {
		m.cfg.RetainEntries = retain
	}
	c.startAll()
	c.awaitBlocks(5)
	images := c.images()
	c.restoreImages(images, false)
	lost = c.payment()
	if outage {
		c.restoreImages(c.images(), false)
	}
	c.pass(blocks)
	disks = c.images()
	c.restoreImages(images, false)
	saved = c.payment()
	c.pass(20)
	return c, disks, lost, saved
}

func TestADiskOfALostHistoryIsReplacedThoughNobodyNoticedTheRestore(t *testing.T) { // bug 5010
	for _, retain := range []int{0, 4} { // With 4 the logs no longer reach back to where the histories part.
		for _, blocks := range []int{5, 100} {
			for _, outage := range []bool{false, true} {
				for _, cold := range []bool{false, true} {
					simulateCase(t, fmt.Sprintf("retain=%d blocks=%d outage=%v cold=%v", retain, blocks, outage, cold), func(t *testing.T) {
						if outage {
							needs.Time(t)
						}
						c, disks, lost, saved := twoHistories(t, retain, blocks, outage)
						if cold {
							c.cutPower(c.members...)
							for _, m := range c.members[:3] {
								c.start(m)
							}
						}
						for i, m := range c.members[3:] {
							c.restart(m, disks[3+i])
						}
						c.awaitAllWithout(lost)
						for _, m := range c.members {
							if !c.confirms(m, saved) {
								t.Errorf("%s does not confirm what the present history saved", m.name)
							}
						}
					})
				}
			}
		}
	}
}

func TestGatesStayShutWhileNoHistoryHasAMajority(t *testing.T) { // bug 5010
	simulate(t, func(t *testing.T) {
		c, disks, lost, saved := twoHistories(t, 4, 100, false)
		c.cutPower(c.members...)
		c.members[3].disk, c.members[4].disk = vfs.NewCrashableMem(), disks[4]
		c.members[2].disk = disks[2]
		c.launchAll()
		for _, m := range c.members {
			c.awaitSaying(m, "the disks are of different histories")
		}
		c.restart(c.members[2], vfs.NewCrashableMem())
		c.restart(c.members[4], vfs.NewCrashableMem())
		c.acceptLoss(c.members[0])
		if c.awaitAllWithout(lost); !c.confirms(c.members[4], saved) {
			t.Error("the payment of the history that the operator kept is gone")
		}
	})
}

func TestOneEraBeginsIfTheWitnessesFindARestoreAndNoneAfterAPowerCut(t *testing.T) { // bug 5010
	simulate(t, func(t *testing.T) {
		s := newWitnessedStream(t)
		s.restoreImages(s.images(), false)
		if s.pass(6); s.status().Era != 0 {
			t.Fatal("a power cut began an era")
		}
		for range 2 { // The second images are taken during the wait that the first restore began.
			before, putBack := s.status(), s.image()
			s.payment()
			s.awaitWitnessed()
			putBack()
			s.pass(6)
			after := s.status()
			if s.awaitWitnessed(); after.Era <= before.Era || !after.Witnessing.Firm {
				t.Fatalf("the era went from %d to %d, and the witnesses say %v", before.Era, after.Era, after.Witnessing)
			}
			s.restoreImages(s.images(), false)
			if s.pass(6); s.status().Era != after.Era {
				t.Fatalf("one restore and a power cut began the eras %d and %d", after.Era, s.status().Era)
			}
		}
	})
}

// receiptOf has a majority sign for a move.
func (c *cluster) receiptOf(saved chain.Receipt) *api.SignedReceipt {
	c.t.Helper()
	signed, err := c.dial().Receipt(c.ctx, saved.ID)
	must(c.t, err)
	return signed
}

func TestARestoreThatTheWitnessesFindOutdatesOnlyTheReceiptsOfLostBlocks(t *testing.T) { // bug 5470
	simulate(t, func(t *testing.T) {
		s := newWitnessedStream(t)
		check := func(which string, r *api.SignedReceipt, want error) {
			if err := receipt.VerifyAgainst(r, s.genesis.ID(), s.receiptOf(s.payment())); !errors.Is(err, want) {
				t.Errorf("the receipt %s gives %v, and not %v", which, err, want)
			}
		}
		beforeFlag := s.receiptOf(s.payment())
		s.restoreImages(s.images(), true)
		s.pass(6)
		s.restoreImages(s.images(), false)
		s.pass(6)
		var kept []*api.SignedReceipt
		for range 2 {
			kept = append(kept, s.receiptOf(s.payment()))
			s.pass(2)
			putBack := s.image()
			lost := s.receiptOf(s.payment())
			s.awaitWitnessed()
			putBack()
			if s.pass(6); s.status().Era <= receipt.Era(lost) {
				t.Fatal("no era began")
			}
			s.awaitWitnessed()
			s.restoreImages(s.images(), false)
			s.pass(6)
			check("from before a restore with the flag", beforeFlag, receipt.ErrRestored)
			check("of a lost block", lost, receipt.ErrRestored)
			for _, r := range kept {
				check("of a kept block", r, nil)
			}
		}
		s.restoreImages(s.images(), true)
		s.pass(6)
		check("from before the next restore with the flag", kept[1], receipt.ErrRestored)
	})
}

// firstReceipt asks each replica in turn, without a pause that a block could fall into, until a majority has signed.
func (c *cluster) firstReceipt(saved chain.Receipt) *api.SignedReceipt {
	request := &api.AttestRequest{About: &api.AttestRequest_Id{Id: saved.ID.String()}, Majority: true}
	for i := range 60_000 {
		if answer, _ := once(c.members[i%len(c.members)]).Attest(c.ctx, request); answer.GetReceipt() != nil {
			return answer.Receipt
		}
		time.Sleep(time.Millisecond)
	}
	c.t.Fatal("no receipt is signed")
	return nil
}

func TestTheFirstReceiptAfterARestoreShowsThatLaterBlocksWereLost(t *testing.T) { // bug 5530
	for name, told := range map[string]bool{"with the flag": true, "without it": false} {
		simulateCase(t, name, func(t *testing.T) {
			c := startCluster(t, 5, testConstants())
			kept := c.payment()
			c.pass(2)
			images := c.images()
			c.pass(20)
			lost := c.receiptOf(c.payment())
			for range 4 {
				for _, m := range c.members {
					m.stop()
				}
				for i, m := range c.members {
					m.disk, m.cfg.Restored = copyOf(images[i]), told
				}
				c.launchAll()
				if err := receipt.VerifyAgainst(lost, c.genesis.ID(), c.firstReceipt(kept)); !errors.Is(err, receipt.ErrRestored) {
					t.Fatalf("the receipt of a lost block gives %v", err)
				}
			}
		})
	}
}

// copyFiles copies those files of a directory whose paths have some part.
func copyFiles(t *testing.T, from, to *vfs.MemFS, dir, part string) {
	for _, path := range slices.DeleteFunc(storagetest.Files(from, dir), func(path string) bool { return !strings.Contains(path, part) }) {
		must(t, storage.MakeDir(to, to.PathDir(path)))
		must(t, vfs.CopyAcrossFS(from, path, to, path))
	}
}

func TestABackupTakesNothingFromADiskOfALostHistory(t *testing.T) { // bug 5012
	for name, reachesPeers := range map[string]bool{"the replica knows": true, "it has yet to hear": false} {
		simulateCase(t, name, func(t *testing.T) {
			c := startCluster(t, 5, testConstants())
			c.awaitBlocks(5)
			old, sound, kept := c.members[0], c.members[1], vfs.NewCrashableMem()
			run := func(m *member) error {
				copyFiles(t, kept, m.disk, backupDir, "")
				_, err := backup.RunOn(c.ctx, m.disk, backup.Config{DataDir: "/data", To: backupDir, Genesis: m.cfg.Genesis})
				copyFiles(t, m.disk, kept, backupDir, "")
				return err
			}
			must(t, run(old))
			c.awaitBlocks(2)
			images := c.images()
			c.pass(150)
			disk := copyOf(old.disk)
			c.restoreImages(images, true)
			if old.cfg.Restored = false; !reachesPeers {
				c.isolate(old)
			}
			c.restart(old, disk)
			if time.Sleep(time.Second); reachesPeers {
				c.awaitSaying(old, "has blocks that the ledger has given up")
			}
			if err := run(old); err == nil || !strings.Contains(err.Error(), "has not rejoined the ledger") {
				t.Errorf("the backup of the lost history ended with %v", err)
			}
			must(t, run(sound))
			c.heal()
			c.awaitAllWithout()
			must(t, run(old))
		})
	}
}

// Such a disk is, in every byte, that of a sound replica which has been stopped.
func TestABackupTakesNothingFromALostDiskOnWhichNoReplicaHasStarted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, testConstants())
		c.awaitBlocks(5)
		m := c.members[0]
		backUp(t, m)
		c.pass(2)
		images := c.images()
		c.pass(20)
		disk := copyOf(m.disk)
		c.restoreImages(images, true)
		bug := known.Bug(t, 5220)
		if report, err := backup.RunOn(c.ctx, disk, backup.Config{DataDir: "/data", To: backupDir, Genesis: m.cfg.Genesis}); err == nil {
			bug.Errorf("the backup took %d blocks, the lost ones among them", report.Added)
		}
	})
}

// The two histories differ only in their blocks' times and hashes, and have the same terms.
func TestBelowAGapOnlyTheBlocksOfThisHistoryAreTaken(t *testing.T) { // bug 5011
	const parted = 600
	for name, bring := range map[string]func(c *cluster, m *member, lost *vfs.MemFS){
		"a whole backup": func(c *cluster, m *member, lost *vfs.MemFS) { c.restart(m, lost) },
		"one file of it": func(c *cluster, m *member, lost *vfs.MemFS) {
			m.stop()
			copyFiles(c.t, lost, m.disk, "/data", "000000000000.blocks")
			c.start(m)
		},
	} {
		simulateCase(t, name, func(t *testing.T) {
			restored := func(height uint64) (uint64, int64) {
				if height <= parted {
					return unbroken(height)
				}
				return 1 << 10, int64(height) + 1000
			}
			// A withdrawal could not be described, since its epoch ends in the gap.
			payments := map[uint64]chain.Receipt{}
			pay := func(id chain.ID, height uint64, e *chain.Entry) {
				if height == parted || height == parted+1 {
					e.Move, e.Expiry = chain.Pay{To: account(2), Amount: 1}, height
					payments[height] = chain.Receipt{ID: e.ID(id), Height: height}
				}
			}
			c := startAgedAndEdited(t, restored, slices.Repeat([]applied.Retention{applied.Forever}, 3), pay)
			lost := vfs.NewCrashableMem()
			ageBy(t, lost, "/data", c.genesis, parted+100, 1, func(height uint64) (uint64, int64) {
				term, _ := restored(height)
				return term, int64(height)
			}, pay)
			c.awaitBlocks(10)
			for _, m := range c.members {
				m.cfg.Retention = brief
				c.restart(m, m.disk)
				c.awaitFloor(m, true)
			}
			m := c.members[0]
			m.cfg.Retention = applied.Forever
			bring(c, m, lost)
			if c.awaitAllWithout(payments[parted+1]); !c.confirms(m, payments[parted]) {
				t.Errorf("it does not serve block %d, which stands", parted)
			}
			for b, err := range c.dial(m).Follow(c.ctx, parted+1) {
				if err == nil {
					t.Errorf("it streams the lost block %d", b.Height)
				}
				break
			}
		})
	}
}
