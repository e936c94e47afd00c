package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// Within one history a position names one entry. But replicas that start twice from the same images can use each position
// twice, and a disk of the history that was lost may come back. So a gate also compares what the entries hold.
//
// This file is how a replica describes its history, and answers a question about another's. inquiry.go is how a gate asks.

// Name is what a state machine calls one of its entries. Two histories that have an entry of the same name are equal up to it.
type Name [48]byte

// Standing says whether a history has an entry.
type Standing uint8

// The standings.
const (
	Unknown Standing = iota
	Held
	Lacked
)

// mark is an entry of the state machine's. The zero mark is the start of every history.
type mark struct {
	At   Position
	Name Name
}

// marks describe a replica's history.
type marks struct {
	Applied mark
	Newest  mark // This is the last in the log, or zero if that has been applied.
}

// compare asks a replica how the marks of another stand in its history.
type compare struct {
	Probe   probe
	Of      nonce // The question is only for the attempt that reported this, since a later one may have another disk.
	Subject ID
	Marks   marks
}

// compared answers a compare.
type compared struct {
	Probe   probe
	Subject ID
	Verdict verdict
}

// verdict says how some marks stand in a history.
type verdict struct {
	Applied Standing
	// Newest is Lacked only if another entry has its very position. Any history drops entries that were never committed.
	Newest Standing
}

// contradicts reports whether the replica with those marks would have to give up more than Raft ever takes.
func (v verdict) contradicts() bool { return v.Applied == Lacked || v.Newest == Lacked }

// lookup is a compare that the log does not reach back far enough to answer, so that the state machine must.
type lookup struct {
	asker   ID
	request compare
	newest  Standing // The log has answered this part.
}

func (c *core) marks() marks {
	m := marks{Applied: c.head}
	unapplied := c.log.between(c.head.At.Index, c.log.last().Index)
	for i := len(unapplied) - 1; i >= 0 && m.Newest == (mark{}); i-- {
		m.Newest = c.markOf(unapplied[i])
	}
	return m
}

// markOf is zero for an entry that is not the state machine's.
func (c *core) markOf(e *pb.Entry) mark {
	if !isData(e) {
		return mark{}
	}
	return mark{positionOf(e), c.nameOf(e.Data[1:])}
}

// inLog looks for a mark in the log. It is Unknown if the log has been compacted beyond it.
func (c *core) inLog(m mark) Standing {
	switch index := m.At.Index; {
	case m == mark{}:
		return Held
	case index <= c.log.base.Index && m == c.head:
		return Held
	case index <= c.log.base.Index:
		return Unknown
	case index <= c.log.last().Index && c.markOf(c.log.between(index-1, index)[0]) == m:
		return Held
	}
	return Lacked
}

func (c *core) answerCompare(from ID, request compare) {
	if request.Of != c.nonce {
		return
	}
	theirs := request.Marks
	v := verdict{Applied: c.inLog(theirs.Applied)}
	if theirs.Newest != (mark{}) && c.log.holds(theirs.Newest.At) {
		v.Newest = c.inLog(theirs.Newest)
	}
	switch asked := (question{from, request.Subject}); {
	case v.Newest == Held && v.Applied == Unknown:
		c.giveVerdict(from, request, verdict{Held, Held})
	case v.Applied != Unknown:
		c.giveVerdict(from, request, v)
	case !c.lookingUp[asked]:
		c.lookingUp[asked] = true
		c.out.jobs = append(c.out.jobs, job{lookup: &lookup{from, request, v.Newest}})
	}
}

// lookedUp says that the oldest job, a lookup, is done.
func (c *core) lookedUp(l *lookup, applied Standing) {
	delete(c.lookingUp, question{l.asker, l.request.Subject})
	if l.request.Of == c.nonce {
		c.giveVerdict(l.asker, l.request, verdict{applied, l.newest})
	}
}

func (c *core) giveVerdict(asker ID, request compare, v verdict) {
	answer := compared{Probe: request.Probe, Subject: request.Subject, Verdict: v}
	if asker == c.id {
		c.takeCompared(c.id, answer)
	} else {
		c.send(asker, answer)
	}
}
