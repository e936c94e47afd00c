package consensus

import (
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// Raft's voters are places, and a place's key can be replaced while its old holder still
// runs. The newcomer is a replica that has forgotten everything, so the gate serves for it
// too, provided that the old holder is as good as dead by the time that the gate opens.
// These rules see to that.
//
// Every message carries its sender's roster, and a replica takes that in before the message.
// It drops whatever comes from a holder that its roster refuses.
//
// The roster is stored with the log. Acknowledgements and votes wait for earlier writes in any
// case, and reports are made to. So by either exit, a majority of the places, not counting the
// newcomer's, refuse the old holder and would still do so after a power cut. A leader that has
// not heard of the newcomer does so from the first of them that answers it.
//
// A replica that loses its disk loses its roster, and regains it as it does its log. It takes
// no goal until all the others have reported, or a majority that are past their own gates. One of
// those knows of each newcomer, so a thief with a replaced key cannot give it a goal. Until
// then it asks its peers for nothing else that it would keep; see [Member.Peers].

// hear takes a message from the holder of a certificate.
func (c *core) hear(from place.Certificate, told place.Roster, m message) {
	if c.meet(from, told) == nil {
		c.receive(ID(from.Place), m)
	}
}

// meet takes in what a peer knows of the places, and says why it is not to be dealt with, if it is not.
func (c *core) meet(peer place.Certificate, told place.Roster) error {
	c.learn(told...)
	c.learn(peer)
	if c.log.roster.Refuses(peer) {
		return fmt.Errorf("the other end holds %s, which generation %d has replaced", peer, c.log.roster.Holder(peer.Place).Generation)
	}
	return c.out.err
}

// ofPlaces leaves out any place beyond a ledger's own. The authority may have certified one for a growth
// that was called off, and whoever saw that certificate would ask for a larger majority.
func ofPlaces(roster place.Roster, replicas uint8) place.Roster {
	if beyond := slices.IndexFunc(roster, func(c place.Certificate) bool { return c.Place > replicas }); beyond >= 0 {
		return roster[:beyond:beyond]
	}
	return roster
}

// learn stores each certificate that is higher than any seen before for its place.
func (c *core) learn(told ...place.Certificate) {
	before := c.log.roster
	if roster, changed := before.With(c.authority, told...); changed {
		w := c.log.unchanged()
		w.roster = roster
		c.store(w)
		c.rosterWaits = len(c.unstored)
		if slices.ContainsFunc(before, roster.Refuses) {
			c.replaced(before)
		}
	}
	if c.log.roster.Refuses(c.own) {
		holder := c.log.roster.Holder(c.own.Place)
		c.out.err = fmt.Errorf("%w: it is %s, and the place now belongs to generation %d, whose key is %s; "+
			"stop this process for good, or have the authority certify a key with a generation above %[3]d",
			ErrReplaced, c.own, holder.Generation, holder.Key)
	}
}

// replaced forgets what was reported, since some of it may come from a holder that is now refused.
// An import or a last write that is under way goes on: a majority's rosters did not refuse its source.
func (c *core) replaced(before place.Roster) {
	for _, old := range before {
		if holder := c.log.roster.Holder(old.Place); holder != old {
			c.logger.Warn("a replica's key has been replaced", "place", holder.Place, "generation", holder.Generation, "key", holder.Key)
		}
	}
	if c.gate != nil && c.gate.phase <= phaseFetching {
		c.probeAfresh()
	}
}

// rosterStored counts n more writes as durable, and answers the probes that waited for the roster's.
func (c *core) rosterStored(n int) {
	c.rosterWaits = max(0, c.rosterWaits-n)
	for _, id := range c.peers {
		if p := c.probers[id]; p.unanswered != nil && c.rosterWaits == 0 {
			c.answerProbe(id, *p.unanswered)
		}
	}
}
