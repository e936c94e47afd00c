package consensus

import (
	"testing"
	"time"
)

// No connection lasts for a whole state, so a copy that started afresh each time would never end (bug 295).
func TestAWipedReplicaCopiesAStateOverConnectionsThatKeepBreaking(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Second)
	wiped := c.others(c.write(1, 8))[0]
	c.checkAll() // The other two could not go on if one were still behind its gate.
	c.cutPower(wiped)
	c.members[wiped].disk = emptyDisk()
	c.write(6000, 8) // The state takes 168 kB.
	c.members[wiped].breakAfter.Store(100_000)
	c.start(wiped)
	c.checkAll()
}
