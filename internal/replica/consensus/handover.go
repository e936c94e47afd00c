package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// handOver offers the lead to a follower. It is called at every tick for as long as its reason holds.
func (c *core) handOver(why string) {
	if c.raft == nil || c.now%electionTicks != 0 {
		return
	}
	s := c.raft.BasicStatus()
	var heirs []ID
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if ID(id) != c.id && p.Match >= s.GetCommit() {
			heirs = append(heirs, ID(id))
		}
	})
	if s.RaftState == raft.StateLeader && len(heirs) > 0 {
		c.offers++
		heir := heirs[c.offers%len(heirs)]
		c.logger.Warn("handing over", "why", why, "to", heir)
		c.raft.TransferLeader(uint64(heir))
	}
}
