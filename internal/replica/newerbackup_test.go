package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestABackupThatIsNewerThanTheDiskThatIsLeftWinsARecovery(t *testing.T) { // bug 5342
	for name, backupIsNewer := range map[string]bool{"it is newer": true, "it is older, and does no harm": false} {
		simulateCase(t, name, func(t *testing.T) {
			c := startCluster(t, 5, testConstants())
			c.awaitBlocks(5)
			first, left := c.members[0], c.members[4]
			restored := backUp(t, first)
			if backupIsNewer {
				left.stop()
			}
			paid := c.payment()
			if c.pass(3); backupIsNewer {
				restored = backUp(t, first)
			}
			c.cutPower(c.members...)
			for _, m := range c.members[:4] {
				m.disk = vfs.NewCrashableMem()
			}
			first.disk = restored
			c.launchAll()
			c.acceptLoss(first)
			if c.awaitAllWithout(); !c.confirms(left, paid) {
				t.Error("the payment is gone")
			}
		})
	}
}
