package consensus

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// gate keeps a replica out of Raft until it holds everything that an earlier
// boot could have acknowledged, in a term in which it can cast no second vote.
//
// It probes the others for a goal, which is a position and a term. It fetches
// the log up to that position, stores the term with a vote for itself, and
// opens. There are two ways to a goal, and the first to finish is taken.
//
// Warm: the leader commits a Rejoin entry that holds this boot's nonce. The
// entry is younger than anything that an earlier boot did, and a quorum took
// it without this replica. So it lies beyond every old acknowledgement that
// can still count, and no candidate that got an old vote can still win. A quorum of
// running replicas must also have reported, for the sake of their rosters.
// If the leader cannot be reached, a follower carries the exchange; see rejoin.go.
//
// Cold: every other replica reports twice under one nonce, so there was a
// moment between the rounds when each was in the boot that reported. The
// highest log and the highest term of the second round then cover whatever
// had been promised by that moment, even while other replicas are recovering.
//
// That holds only while those that have forgotten are a minority. A replica
// cannot know that its disk is old, but it does know that its log is empty or
// was set aside, and reports so until its gate opens. While a majority report
// that, the cold exit stays shut, unless the authority consents; see consent.go.
//
// At the first start every log is empty, and none has an entry to lose. Each
// replica then vouches for its own, and none opens until all have synced that.
// So once a log has an entry, a replica that reports a loss has really had one.
//
// All of that takes the logs to be of one history. inquiry.go sees to it that they are.
//
// Logs are also all empty when every disk is lost or not mounted. So the first start needs consent too,
// until most logs are vouched for: if those are empty, no entry was ever committed.
type gate struct {
	phase phase
	round uint64
	// first is the nonces of the last full round, and reports is this round.
	first   map[ID]nonce
	reports map[ID]report
	heardAt map[ID]uint64

	// lost is the majority without logs that kept the cold exit shut in the last full round, if one did.
	lost []ID

	// The rivals contradict the log of disputed, which was the best in the last inquiry. They are nil unless that kept the gate shut.
	disputed ID
	rivals   []ID

	goal    goal
	inquiry *inquiry
	// extends says that the goal's history is known to have all that this replica has applied.
	extends bool
	asked   fetch
	// An inquiry or a fetch is given up at deadline. Patience, in ticks, doubles each time, and the next asks for
	// half as much. The deadline also moves while bytes arrive. So a slow link is no obstacle.
	deadline, patience uint64
}

type phase int

const (
	phaseProbing phase = iota
	phaseComparing
	phaseFetching
	phaseImporting
	phaseSealing // the last write is on its way to the disk
)

const exitWarm, exitCold = "warm", "cold"

type goal struct {
	exit   string
	source ID
	last   Position
	term   uint64
	// eraBegunFor is [report.EraBegunFor], once the term is stored.
	eraBegunFor nonce
}

const maxPatience = 32 * electionTicks

// shutGate starts an attempt under c.nonce. It first makes the log agree with
// the state machine, which has a disk of its own and may be older or newer.
func (c *core) shutGate() {
	if held := c.log.holds(c.saved); !held || c.inLog(c.head) == Lacked {
		w := c.log.unchanged()
		if held {
			w.vouched = false
			c.logger.Warn("the log is of another history than the state; recovering as from an old disk", "state", c.saved.Index)
		} else if c.saved.Index < c.log.base.Index {
			w.vouched = false
			c.logger.Warn("the state is older than the log can repair; recovering as from an old disk",
				"state", c.saved.Index, "compacted", c.log.base.Index)
		}
		w.base, w.keep = c.saved, c.saved.Index
		c.store(w)
	}
	c.done, c.lost = c.saved, c.lost || !c.log.vouched
	c.gate = &gate{heardAt: make(map[ID]uint64), patience: electionTicks}
	c.probeAfresh()
}

// probeAfresh forgets the goal and every report. An old goal must never be
// taken up again: on the way to it, newer entries could be overwritten.
func (c *core) probeAfresh() {
	c.gate.phase, c.gate.first, c.gate.lost = phaseProbing, nil, nil
	c.nextRound()
}

func (c *core) nextRound() {
	c.gate.round++
	c.gate.reports = make(map[ID]report)
	c.probeAll()
	if len(c.peers) == 0 {
		c.endRound()
	}
}

func (c *core) currentProbe() probe { return probe{Nonce: c.nonce, Round: c.gate.round} }

func (c *core) probeAll() {
	for _, id := range c.peers {
		c.send(id, c.currentProbe())
	}
}

func (c *core) tickGate() {
	switch g := c.gate; {
	case g.phase == phaseProbing:
		c.probeAll()
		c.requestRejoin()
	case g.phase <= phaseFetching && c.now >= g.deadline:
		g.patience = min(2*g.patience, maxPatience)
		c.probeAfresh()
	case g.phase == phaseComparing:
		clear(g.inquiry.asked)
		c.inquire()
	}
}

func (c *core) takeReport(from ID, r report) {
	g := c.gate
	if g == nil || g.phase != phaseProbing || r.Probe != c.currentProbe() {
		return
	}
	g.reports[from], g.heardAt[from] = r, c.now
	var warm goal
	for _, id := range c.peers {
		r := g.reports[id]
		if r.Rejoin != (Position{}) {
			warm = goal{exit: exitWarm, source: id, last: r.Rejoin, term: r.Term}
		}
	}
	switch {
	case warm.source != 0 && len(c.running()) >= c.quorum():
		c.pursue(warm)
	case len(g.reports) == len(c.peers):
		c.endRound()
	}
}

// running lists the peers that have reported in this round from past their own gates.
func (c *core) running() []ID {
	return slices.DeleteFunc(slices.Clone(c.peers), func(id ID) bool { return !c.gate.reports[id].Open })
}

// quorum is a majority of all the places.
func (c *core) quorum() int { return (len(c.peers)+1)/2 + 1 }

// endRound takes the cold exit if this round's nonces are those of the last.
func (c *core) endRound() {
	g := c.gate
	best := goal{exit: exitCold, last: c.log.last()}
	nonces := make(map[ID]nonce)
	for _, id := range c.peers {
		r := g.reports[id]
		nonces[id], best.term = r.Nonce, max(best.term, r.Term)
		if best.last.Behind(r.Last) {
			best.source, best.last = id, r.Last
		}
	}
	if !maps.Equal(nonces, g.first) {
		g.first, g.lost = nonces, nil
		c.nextRound()
		return
	}
	all, begun := c.allReports(), best.last.Index > 0
	g.lost = lostMajority(all)
	if g.lost != nil && c.consented(all, best.last) {
		if begun {
			c.logger.Error("going on without the entries that may be lost, as the authority allowed", "after", best.last.Index, "lost", g.lost)
		}
		g.lost = nil
	}
	if begun && mostHaveForgotten(all) {
		best.term, best.eraBegunFor = agreedTermAfterLoss(all), bootsOf(all)
	} else if founding := c.log.vouched && c.log.last().Index == 0; begun && !founding && len(c.running()) < c.quorum() {
		best.term, best.eraBegunFor = agreedTermAfterOutage(all, best), outageOf(all)
	}
	switch {
	case g.lost != nil: // Only the authority, or a disk that is put back, can help.
	case begun || !slices.ContainsFunc(c.peers, func(id ID) bool { return g.reports[id].Lost }):
		c.pursue(best)
		return
	case !c.log.vouched:
		c.store(c.vouching(best.term))
	}
	// Some may be about to stop reporting a loss, so the next tick asks again.
	g.goal, g.round, g.reports = best, g.round+1, make(map[ID]report)
}

// allReports is this round's reports, with the replica's own.
func (c *core) allReports() map[ID]report {
	all := maps.Clone(c.gate.reports)
	all[c.id] = c.report(probe{})
	return all
}

// vouching is the write which says that the log holds all that it should, in a term in which this replica can cast no second vote.
func (c *core) vouching(term uint64) write {
	w := c.log.unchanged()
	w.term, w.vote, w.vouched = max(c.term(), term), c.id, true
	return w
}

// gateStored is called when a replica behind its gate has no write under way.
func (c *core) gateStored() {
	wasLost := c.lost
	c.lost = !c.log.vouched
	switch {
	case c.gate.phase == phaseSealing:
		c.startRaft()
	case c.gate.phase == phaseProbing && wasLost && !c.lost:
		c.nextRound() // the others may have been waiting only for this one
	}
}

func (c *core) pursue(to goal) {
	c.acquainted = true
	if c.held {
		return // the next reports give a goal again
	}
	c.gate.goal = to
	c.beginInquiry()
}

// fetchAfter asks for more of the goal's log, or ends the attempt if there is
// no more to ask for. The log is the goal's up to after, and may be another history's from there on.
func (c *core) fetchAfter(after Position) {
	g := c.gate
	if after.Index >= g.goal.last.Index && c.log.holds(g.goal.last) {
		if g.goal.last.Index == 0 {
			c.logger.Warn("every log is empty, so the chain begins from its genesis")
		}
		c.store(c.vouching(g.goal.term))
		g.phase, c.eraBegunFor = phaseSealing, g.goal.eraBegunFor
		return
	}
	g.phase, g.deadline = phaseFetching, c.now+g.patience
	g.asked = fetch{Probe: c.currentProbe(), After: after, Target: g.goal.last, Most: maxBatchBytes * electionTicks / g.patience}
	c.send(g.goal.source, g.asked)
}

func (c *core) takeArriving(from ID) {
	g := c.gate
	if g != nil && g.phase == phaseFetching && from == g.goal.source {
		g.deadline = c.now + g.patience
	}
}

func (c *core) takeFetched(from ID, f fetched) {
	g := c.gate
	if g == nil || g.phase != phaseFetching || f.Fetch != g.asked || from != g.goal.source {
		return
	}
	checksHead := g.asked.After.Index < c.done.Index
	switch {
	case f.Supply == supplyEntries && len(f.entries) > 0 && checksHead && c.markOf(f.entries[0]) != c.head:
		c.diverged()
	case f.Supply == supplyEntries && len(f.entries) > 0:
		c.adopt(f.entries)
		c.fetchAfter(positionOf(f.entries[len(f.entries)-1]))
	case f.Supply == supplyCompacted && checksHead:
		c.fetchAfter(c.done) // The source's log may begin just there, and it may have no later state to copy.
	case f.Supply == supplyCompacted:
		g.phase = phaseImporting
		c.importFrom(from, g.extends)
	case f.Supply == supplyDiverged && g.asked.After != c.done:
		c.fetchAfter(c.done) // committed, and so common to both logs
	case f.Supply == supplyDiverged:
		c.diverged()
	default:
		c.probeAfresh()
	}
}

// diverged is called when the goal's log turns out to lack an entry that this replica has applied.
func (c *core) diverged() {
	if goal := c.gate.goal; goal.exit == exitWarm || c.done.Era() < goal.last.Era() {
		c.replaceState(goal.source)
	} else {
		c.stayShut(goal.source, []ID{c.id})
	}
}

// adopt appends entries as a follower would. It removes only entries that
// conflict with them, so a crash halfway loses nothing that was committed.
func (c *core) adopt(entries []*pb.Entry) {
	for i, e := range entries {
		if !c.log.holdsEntry(e) {
			w := c.log.unchanged()
			w.keep, w.entries = e.GetIndex()-1, entries[i:]
			c.store(w)
			return
		}
	}
}

// term is the highest term of which this replica holds any trace. Behind the
// gate, the log can be ahead of the stored term.
func (c *core) term() uint64 { return max(c.view().Term, c.log.last().Term) }

// waiting says why the gate is shut.
func (c *core) waiting() string {
	g := c.gate
	if c.stranger {
		return "its disk is from before an accepted loss or another restore, and has blocks that the ledger has given up. " +
			"It replaces them once the ledger's new chain is longer than its own: to rejoin at once, keep a copy of that disk and start it with an empty one"
	}
	switch g.phase {
	case phaseFetching:
		return fmt.Sprintf("fetching entries %d to %d from replica %d", g.asked.After.Index+1, g.goal.last.Index, g.goal.source)
	case phaseImporting:
		return fmt.Sprintf("copying the state of replica %d", g.goal.source)
	case phaseSealing:
		return "writing to its disk"
	}
	var silent, recovering []ID
	for _, id := range c.peers {
		if at, ok := g.heardAt[id]; !ok || c.now > at+electionTicks {
			silent = append(silent, id)
		} else if c.now < c.probers[id].recoveringUntil {
			recovering = append(recovering, id)
		}
	}
	if g.lost != nil && len(silent) == 0 && g.goal.last.Index == 0 {
		return "every log is empty: if the chain has never begun, run kestrel found; otherwise mount the disks, or restore a backup"
	}
	if g.lost != nil && len(silent) == 0 {
		return fmt.Sprintf("replicas %v have lost their logs, which is a majority, so entries after %d may be missing: "+
			"put a disk back, or else run kestrel recover", g.lost, g.goal.last.Index)
	}
	if g.rivals != nil && len(silent) == 0 {
		return fmt.Sprintf("the disks are of different histories, since replica %d has the best log and replicas %v have blocks that it lacks: "+
			"keep a copy of each disk that is not of the ledger's history, and start its replica with an empty one", g.disputed, g.rivals)
	}
	quorum, running := c.quorum(), len(c.peers)-len(silent)-len(recovering)
	switch {
	case running < quorum && len(silent) > 0:
		return fmt.Sprintf("needs %d other replicas running, or an answer from all; %d are running and replicas %v do not answer: "+
			"start them, with an empty disk if theirs is lost", quorum, running, silent)
	case c.held && c.acquainted:
		return "fetching what it must hold besides its log"
	case len(silent) > 0:
		return fmt.Sprintf("waiting for the other replicas to vouch for its log, which takes a leader while replicas %v do not answer", silent)
	}
	return "waiting for the other replicas to vouch for its log"
}

// The rest of this file is how a replica answers a peer whose gate is shut.

// prober is what a replica remembers of a peer's probes.
type prober struct {
	recoveringUntil uint64
	// Until copyingUntil it may be copying a state, and will then need the entries that keep names.
	copyingUntil uint64
	beats        beats
	keep         keep
	// probedAt has the term of the last probing append that it was sent, and the index which that followed.
	probedAt Position
	// rejoin is where this replica, as leader, put the Rejoin for nonce.
	nonce  nonce
	rejoin Position
	// unanswered is its last probe, if that waits for the roster to be stored.
	unanswered *probe
}

func (c *core) answerProbe(from ID, p probe) {
	c.probers[from].recoveringUntil = c.now + electionTicks
	if c.rosterWaits > 0 {
		c.probers[from].unanswered = &p
		return
	}
	c.probers[from].unanswered = nil
	var rejoin Position
	switch c.view().Leader {
	case c.id:
		rejoin = c.rejoin(from, p.Nonce)
	case from:
		// The leader has rebooted. There is no need to wait out its lease.
		c.out.err = c.raft.ForgetLeader()
	}
	r := c.report(p)
	r.Rejoin = rejoin
	c.send(from, r)
}

// report counts entries that are still on their way to the disk: a leader
// sends those, and may hold the prober's old acknowledgement.
func (c *core) report(p probe) report {
	open := c.raft != nil
	return report{
		Probe: p, Nonce: c.nonce, Boot: c.boot, Term: c.term(), Last: c.log.last(), Open: open, Lost: c.lost, Restored: c.restored && !open,
		BootedAt: c.bootedAt, EraBegunFor: c.eraBegunFor, Compares: true, Marks: c.marks(),
	}
}

// rejoin proposes a peer's Rejoin, once a term. It returns the position once
// that is committed, and zero until then.
//
// A Rejoin that has been compacted away can no longer be fetched, so it is proposed again.
func (c *core) rejoin(peer ID, n nonce) Position {
	p, s := c.probers[peer], c.raft.BasicStatus()
	if p.nonce != n || p.rejoin.Term != s.GetTerm() || p.rejoin.Index < c.log.base.Index {
		entry := binary.BigEndian.AppendUint64([]byte{entryRejoin}, uint64(peer))
		if at, err := c.extend(binary.BigEndian.AppendUint64(entry, uint64(n))); err == nil {
			p.nonce, p.rejoin = n, at
		}
		return Position{}
	}
	if p.rejoin.Index > s.GetCommit() {
		return Position{}
	}
	return p.rejoin
}

func (c *core) answerFetch(from ID, f fetch) {
	answer := fetched{fetchedHeader: fetchedHeader{Fetch: f}}
	switch {
	case f.After.Index < c.log.base.Index:
		answer.Supply = supplyCompacted
		c.expectCopy(from)
	case !c.log.holds(f.Target):
		answer.Supply = supplyLost
	case !c.log.holds(f.After):
		answer.Supply = supplyDiverged
	default:
		answer.entries = fitting(c.log.between(f.After.Index, f.Target.Index), min(f.Most, maxBatchBytes))
	}
	c.send(from, answer)
}
