package consensus

import "github.com/kestrel-bridge/kestrel/internal/replica/consensus/statecopy"

// A replica that has copied a state needs the entries that follow it. On a slow link those would be compacted
// away by the time that the state had arrived, and it would copy one state after another for ever.
//
// So from the start of a copy until it has caught up, a replica keeps asking every peer, since any may come to lead,
// to keep the entries that it lacks. Each keeps maxCopyingBytes of them, and as many more as have arrived of the state.
// That is enough on any link that is quicker than the chain grows, and a copy that has stalled earns nothing.

const (
	maxCopyingBytes = 256 << 20
	// copyTicks is how long entries are kept for a peer that has stopped asking, and has not caught up. It is an hour.
	copyTicks = 4500 * electionTicks
)

// keep asks a peer to keep the entries after an index.
type keep struct {
	After  uint64
	Copied uint64 // So many bytes of a state have arrived.
	// CaughtUp withdraws the request.
	CaughtUp bool
}

// catchUp is what a replica knows of its own copy.
type catchUp struct {
	source ID     // It is zero unless a copy has begun since the replica last caught up.
	copied uint64 // The shell counts the bytes of the latest copy.
	// withdrawn says that the peers have been told that it has caught up. An earlier boot may have asked too, so it starts as false.
	withdrawn bool
}

// askToKeep asks the source at each tick, and the others once in an election timeout. A replica whose disk hangs is not catching up.
func (c *core) askToKeep() {
	if c.catchUp.source == 0 || c.hang != nil {
		return
	}
	request := keep{After: c.saved.Index, Copied: c.catchUp.copied}
	if !c.importing && c.log.holds(c.saved) {
		request.After = c.log.last().Index
	}
	for _, id := range c.peers {
		if c.importing && id == c.catchUp.source || c.now%electionTicks == 0 {
			c.send(id, request)
		}
	}
}

// caughtUp is called when this replica's log is as long as its leader's.
func (c *core) caughtUp() {
	if c.importing || c.catchUp.withdrawn {
		return
	}
	c.catchUp = catchUp{withdrawn: true}
	for _, id := range c.peers {
		c.send(id, keep{CaughtUp: true})
	}
}

// keepLogFor holds back compaction for a peer.
func (c *core) keepLogFor(peer ID, request keep) {
	p := c.probers[peer]
	p.keep, p.copyingUntil = request, c.now+copyTicks
	if request.CaughtUp {
		p.copyingUntil = 0
	}
}

// expectCopy keeps the whole log for a peer that is told to copy a state, until its own request arrives.
func (c *core) expectCopy(peer ID) {
	c.keepLogFor(peer, keep{Copied: c.probers[peer].keep.Copied})
}

// unneeded is the index up to which neither this replica nor a peer that is catching up needs the log.
func (c *core) unneeded() uint64 {
	saved := min(c.saved.Index, c.done.Index)
	through := saved
	for _, p := range c.probers {
		if c.now < p.copyingUntil && uint64(sizeOf(c.log.between(p.keep.After, saved))) <= maxCopyingBytes+min(p.keep.Copied, statecopy.MaxState) {
			through = min(through, p.keep.After)
		}
	}
	return through
}
