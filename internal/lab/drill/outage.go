package drill

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// clients is the party of the users and the attackers.
const clients = "clients"

// harm is a fault in progress.
type harm struct {
	action scenario.Action
	nodes  []string
}

// outage is the faults in progress at one moment, and what follows from them.
type outage struct {
	replicas, honest []string
	harms            []*harm
}

// passes reports whether bytes get from one party to another.
func (o outage) passes(from, to string) bool {
	return !slices.ContainsFunc(o.harms, func(h *harm) bool {
		sender, receiver := slices.Contains(h.nodes, from), slices.Contains(h.nodes, to)
		switch h.action {
		case scenario.CutOff:
			return sender != receiver
		case scenario.Mute:
			return sender
		case scenario.Deaf:
			return receiver
		case scenario.IsolatePeers:
			return sender && o.isPeer(to, from) || receiver && o.isPeer(from, to)
		default:
			return false
		}
	})
}

// isPeer reports whether a party is not one of a node's clients. Validators
// are clients of a replica.
func (o outage) isPeer(party, node string) bool {
	return party != clients && (slices.Contains(o.replicas, party) || !slices.Contains(o.replicas, node))
}

func (o outage) suffers(node string, is func(scenario.Action) bool) bool {
	return slices.ContainsFunc(o.harms, func(h *harm) bool { return is(h.action) && slices.Contains(h.nodes, node) })
}

func (o outage) harmsOf(node string) []*harm {
	return slices.DeleteFunc(slices.Clone(o.harms), func(h *harm) bool { return !slices.Contains(h.nodes, node) })
}

// runs reports whether the node's process exists, is not frozen, and gets any packets.
func (o outage) runs(node string) bool {
	return !o.suffers(node, func(a scenario.Action) bool {
		return a.Restarts() || a == scenario.Pause || a == scenario.Destroy || a == scenario.Drop
	})
}

func (o outage) destroyed(node string) bool {
	return o.suffers(node, func(a scenario.Action) bool { return a == scenario.Destroy })
}

// passing reports whether some fault is in progress that will end by itself.
func (o outage) passing() bool {
	return slices.ContainsFunc(o.harms, func(h *harm) bool { return h.action != scenario.Destroy })
}

// heard lists the replicas that a node can talk with.
func (o outage) heard(node string) []string {
	return slices.DeleteFunc(slices.Clone(o.replicas), func(r string) bool {
		return !o.runs(node) || !o.runs(r) || r != node && (!o.passes(node, r) || !o.passes(r, node))
	})
}

// holdsDown reports whether no honest validator can talk with a replica that
// has a quorum. A validator that need only fail over is not held down.
func (o outage) holdsDown() bool {
	hasQuorum := func(r string) bool { return 2*len(o.heard(r)) > len(o.replicas) }
	return !slices.ContainsFunc(o.honest, func(v string) bool { return slices.ContainsFunc(o.heard(v), hasQuorum) })
}

// troublesHonest reports whether a fault is on an honest validator, or keeps them all from a quorum.
func (o outage) troublesHonest() bool {
	return o.holdsDown() || slices.ContainsFunc(o.honest, o.unsound)
}

// hinders says what the faults do to a ledger with this leader. The promise leaves out a leader
// that is starved, and holds only while a majority is sound.
func (o outage) hinders(leader string) hindrance {
	switch {
	case !o.hasMajority(o.replicas) || o.suffers(leader, func(a scenario.Action) bool { return a == scenario.Starve }):
		return outOfBounds
	case o.unsound(leader):
		return leaderLost
	default:
		return unhindered
	}
}

// unsound reports whether a fault may keep a node from its work. Nothing may wait for a log, or for damage to be mended.
func (o outage) unsound(node string) bool {
	return o.suffers(node, func(a scenario.Action) bool {
		return a != scenario.HangLog && a != scenario.Rot && a != scenario.NextKey
	})
}

// hasMajority reports whether those of some replicas that are sound are most of all.
func (o outage) hasMajority(some []string) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(some), o.unsound)) > len(o.replicas)
}
