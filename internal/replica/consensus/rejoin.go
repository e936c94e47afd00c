package consensus

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// The warm exit needs the leader's answer, and the cold exit everyone's. So a replica whose link to the leader is down would have
// neither, and the leader has no reason to hand over. It therefore asks the followers to carry its request and the leader's answer.
//
// The answer is the one that a probe would get, so the argument in gate.go holds as it stands. The log is fetched from the follower,
// since all logs that hold a position agree up to it. Nothing that is carried counts as a report, or one peer could speak for several.
// Followers remember nothing of this. Whatever is dropped is asked for again at the next tick.

// rejoinRequest asks for a Rejoin. It goes from the replica For to a follower, and from there to the leader.
type rejoinRequest struct {
	For   ID
	Probe probe
}

// rejoinReply answers a request once the Rejoin is committed, and goes back the same way.
type rejoinReply struct {
	Request rejoinRequest
	Rejoin  Position
	// The follower fills in whom it had this from, since the asker may know that this key has been replaced.
	Leader place.Certificate
}

// requestRejoin turns to the running replicas, if they are enough for the warm exit and another has long been silent.
func (c *core) requestRejoin() {
	g, running := c.gate, c.running()
	silent := func(id ID) bool { return c.now > g.heardAt[id]+electionTicks }
	if len(running) < c.quorum() || !slices.ContainsFunc(c.peers, silent) {
		return
	}
	for _, id := range running {
		c.send(id, rejoinRequest{For: c.id, Probe: c.currentProbe()})
	}
}

func (c *core) answerRejoinRequest(from ID, p rejoinRequest) {
	if c.probers[p.For] == nil || c.rosterWaits > 0 {
		return
	}
	switch leader := c.view().Leader; {
	case leader == c.id && from != p.For:
		if at := c.rejoin(p.For, p.Probe.Nonce); at != (Position{}) {
			c.send(from, rejoinReply{Request: p, Rejoin: at})
		}
	case leader != c.id && leader != 0 && leader != from && from == p.For:
		c.send(leader, p)
	}
}

// relayRejoinReply passes the leader's answer on, if this replica can supply the log that it names.
func (c *core) relayRejoinReply(from ID, g rejoinReply) {
	if from == c.view().Leader && c.probers[g.Request.For] != nil && c.log.holds(g.Rejoin) {
		g.Leader = c.log.roster.Holder(uint8(from))
		c.send(g.Request.For, g)
	}
}

// takeRejoinReply takes the warm exit. A leader proposes a Rejoin in its own term, so that is the goal's term.
func (c *core) takeRejoinReply(from ID, g rejoinReply) {
	if c.gate == nil || c.gate.phase != phaseProbing || g.Request.Probe != c.currentProbe() {
		return
	}
	if c.gate.reports[from].Open && !c.log.roster.Refuses(g.Leader) && len(c.running()) >= c.quorum() {
		c.pursue(goal{exit: exitWarm, source: from, last: g.Rejoin, term: g.Rejoin.Term})
	}
}
