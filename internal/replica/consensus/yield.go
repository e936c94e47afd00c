package consensus

import (
	"cmp"
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft keeps a leader for as long as its heartbeats are answered. These rules make one give way that cannot commit,
// or is slow to, whether the fault lies in its disk or in its links. They only choose when to hold an election,
// which is safe at any moment.
//
// A leader answers for the time from a proposal until it has applied the entry. It is excused what no heir could
// save: the time that the quickest follower takes to apply, and that a majority takes to store. Followers say
// that with each answer to a heartbeat. They cannot know how good their own links would be, so those are tried.
// A replica that has given way says how slow it was, and once a majority has been slow, the leader is allowed
// as much as the best of those. Those records are dropped as soon as any leader proves prompt, or once a trial refutes them; see trial.go.

const (
	// A leader is late once it has taken promptTicks to apply what is committed. That is less than
	// a block leaves beside its round. One tick of its lateness is forgiven in each forgiveTicks.
	promptTicks, forgiveTicks = 4, 200
	// An entry is overdue once it has taken the leeway since its proposal. The leeway then counts too.
	// One tick of that is forgiven in each overdueForgiveTicks, so that a lost packet now and then costs no election.
	defaultLeeway, overdueForgiveTicks = 6, 25
	// More than chanceEntries in a row are not overdue by chance, so the leeway of each further one counts twice.
	// Otherwise a leader that is always just too slow would stay for longer than 15 s.
	chanceEntries = 2
	// leewaysInABlock is about how many of those one block lasts.
	leewaysInABlock = 4
	// promptEntries in a row show that not every leader is slow.
	promptEntries = 4
	// recordTicks is how long a record lasts while no leader is prompt. It is about the longest wait for a withdrawal.
	recordTicks = 1600 * electionTicks
	// mostLeeway bounds what records can excuse. It is for an entry that is on its way. A disk that hangs gets no patience.
	mostLeeway = 64 * electionTicks
	// shyTicks is how long a leader that gives way stands for no election, unless it hears of a successor.
	// Its log is often the longest, so it would win.
	shyTicks = 3 * electionTicks
	// mostDoublings bounds how far the time for an election grows. By then it covers two flushes that are almost hangs.
	mostDoublings = 3
	// A new leader that is not soon answered gives Raft one tick in unansweredPace. So it waits for about two timeouts and a half.
	unansweredPace = 4
)

// fitness travels with each heartbeat, and with each answer to one. Times are in ticks.
type fitness struct {
	Last uint64 // This is the index at which the sender's log ends, stored or not.
	// Storing and Applying are the longest that it has lately taken over each.
	Storing, Applying uint32
	// Record is how long an entry took when it last gave way, or zero.
	Record uint32
	// Unfit counts down from when it last gave way for failing in a duty; see duties.go.
	Unfit uint32
	// Reach is how soon a majority answers its trials, and Unreached has a bit for each peer that does not answer them.
	Reach     uint32
	Unreached uint64
	Hangs     bool
	Prompt    bool // It leads, and has lately needed no record's excuse.
}

// peak is the greatest of some recent values.
type peak struct{ newer, older int }

func (p *peak) add(now uint64, value int) {
	if now%stallTicks == 0 {
		p.older, p.newer = p.newer, 0
	}
	p.newer = max(p.newer, value)
}

func (p peak) value() int { return max(p.newer, p.older) }

// pace is what a replica knows of its own speed, in any role. Times are in ticks.
type pace struct {
	behind            int      // It last had nothing to apply so long ago.
	queuedAt          []uint64 // This is when each write that is under way was asked for.
	storedAt          uint64   // The last flush ended then.
	storing, applying peak
	flushing          peak // This is storing, less the wait for an earlier flush.
	record            int
	recordUntil       uint64
	unfitUntil        uint64
	shyUntil          uint64
	ledTerm           uint64 // This is the last term whose leader it knew, or the one in which its gate opened.
}

// reign is what a leader knows of its own term. It is zero in a replica that does not lead.
type reign struct {
	term      uint64
	began     uint64
	followers map[ID]*follower
	answered  bool // A majority has answered a heartbeat.
	// The entry at watched has been waiting for so many ticks to be applied. The one at passed is the last that was.
	watched, passed uint64
	waited          int
	waiting         peak
	charged         bool // Its leeway has been added to overdue.
	overdueRun      int  // So many entries in a row have been overdue.
	// late and overdue are the ticks of each kind that are not forgiven, and never more than stallTicks.
	late, overdue int
	// excused is what overdue would be if there were no records. It counts in its place once a follower has dropped one.
	excused   int
	refuted   bool
	promptRun int
	// The last offer of the lead went to heir, at offeredAt.
	heir      ID
	offeredAt uint64
}

type follower struct {
	id ID
	fitness
	heardAt uint64
	offers  int
}

// tickRaft lets time pass for Raft. Each election that ends with no leader doubles the time
// of the next, or votes that take longer to store than the timeout would never be counted.
func (c *core) tickRaft() {
	s := c.raft.BasicStatus()
	if s.Lead != raft.None {
		c.pace.ledTerm = s.GetTerm()
	}
	fruitless := max(s.GetTerm()-c.pace.ledTerm, 1) - 1
	// To stand for election takes a write, and a log that hangs must not collect those for ever.
	clogged := s.Lead == raft.None && len(c.unstored) >= maxUnstored
	if c.now%(1<<min(fruitless, mostDoublings)) == 0 && !clogged && !c.awaitsFirstAnswers() {
		c.raft.Tick()
	}
}

// awaitsFirstAnswers reports whether a new leader keeps this tick from Raft, which deposes a leader that no majority has answered
// for one timeout. An old leader on slow links has answers on their way all the time, but its heir must wait a round trip for the first.
func (c *core) awaitsFirstAnswers() bool {
	if !c.leads() {
		return false
	}
	r := &c.reign
	r.answered = r.answered || len(c.heard())+1 >= c.quorum()
	return !r.answered && c.now > r.began+electionTicks/2 && c.now%unansweredPace != 0
}

func (c *core) tickPace() {
	p := &c.pace
	if c.done.Index < c.raft.BasicStatus().GetCommit() {
		p.behind++
	}
	storing, flushing := 0, 0
	if len(p.queuedAt) > 0 {
		storing, flushing = int(c.now-p.queuedAt[0]), int(c.now-max(p.queuedAt[0], p.storedAt))
	}
	p.flushing.add(c.now, flushing)
	p.storing.add(c.now, storing)
	p.applying.add(c.now, p.behind)
	if c.now >= p.recordUntil {
		p.record = 0
	}
}

// leads reports whether this replica is Raft's leader, and keeps c.reign to that term.
func (c *core) leads() bool {
	if c.raft == nil {
		return false
	}
	s := c.raft.BasicStatus()
	switch {
	case s.RaftState != raft.StateLeader:
		c.reign = reign{}
	case c.reign.term != s.GetTerm():
		c.reign = reign{term: s.GetTerm(), began: c.now, followers: make(map[ID]*follower), passed: c.done.Index}
		c.pace.behind = 0
	}
	return c.reign.term != 0
}

// tellFitness adds to a heartbeat, or to the answer, an entry that Raft does not read.
func (c *core) tellFitness(m *pb.Message) {
	m.Entries = []*pb.Entry{{Data: encodeFixed(fitness{
		Last: c.log.last().Index, Storing: uint32(c.pace.storing.value()), Applying: uint32(c.pace.applying.value()),
		Record: uint32(c.pace.record), Unfit: uint32(max(c.pace.unfitUntil, c.now) - c.now),
		Hangs: c.hang != nil, Prompt: c.leads() && c.reign.promptRun >= promptEntries,
		Unreached: c.unreached(), Reach: uint32(c.reach()),
	})}}
}

// hearFitness takes what tellFitness added to a message that Raft has seen.
func (c *core) hearFitness(m *pb.Message) {
	if len(m.Entries) != 1 || m.GetTerm() != c.raft.BasicStatus().GetTerm() {
		return
	}
	told, err := parseFixed[fitness](m.Entries[0].Data)
	from := ID(m.GetFrom())
	switch {
	case err != nil:
	case m.GetType() == pb.MsgHeartbeat:
		c.pace.shyUntil = 0
		if told.Prompt {
			c.dropRecord()
		}
		if last := c.log.last(); last.Term == m.GetTerm() && last.Index >= told.Last {
			c.caughtUp()
		}
	case c.leads():
		c.caughtUp()
		f := cmp.Or(c.reign.followers[from], &follower{id: from})
		c.reign.refuted = c.reign.refuted || f.Record > 0 && told.Record == 0
		f.fitness, f.heardAt = told, c.now
		c.reign.followers[from] = f
	}
}

// heard lists the followers that have lately answered, in order.
func (c *core) heard() []*follower { return c.heardWithin(electionTicks) }

func (c *core) heardWithin(ticks uint64) (followers []*follower) {
	for _, id := range c.peers {
		f := c.reign.followers[id]
		if f != nil && c.now <= f.heardAt+ticks {
			followers = append(followers, f)
		}
	}
	return followers
}

// par is how long some steps would take under the best heir, in ticks.
type par struct{ storing, applying, record int }

// parOf needs how long the leader itself takes to store, how far it has committed, and how many replicas there are.
func parOf(followers []*follower, leader ID, ownStoring int, commit uint64, replicas int) (p par) {
	storing := []int{ownStoring}
	var applying, records []int
	for _, f := range followers {
		storing, records = append(storing, int(f.Storing)), append(records, int(f.Record))
		if !f.Hangs && f.Last >= commit {
			applying = append(applying, int(f.Applying))
		}
	}
	// A silent follower may be quick, and only cut off from this leader. So time is excused only as far as every
	// majority has a member that is known to be that slow. For the records, this leader is one such.
	// One that no follower reaches either would store nothing for any heir.
	for range unreachedByAll(followers, leader) {
		storing = append(storing, mostLeeway)
	}
	blocking := (replicas + 1) / 2
	p.storing, p.record = nthGreatest(storing, blocking), nthGreatest(records, max(blocking-1, 1))
	if len(applying) > 0 {
		p.applying = slices.Min(applying)
	}
	return p
}

// unreachedByAll counts the replicas, other than the leader and these followers, that answer the trials of none of the followers.
func unreachedByAll(followers []*follower, leader ID) int {
	if len(followers) == 0 {
		return 0
	}
	unreached := ^uint64(1 << leader)
	for _, f := range followers {
		unreached &= f.Unreached
	}
	return bits.OnesCount64(unreached)
}

// nthGreatest counts from 1. It returns zero if there are too few values.
func nthGreatest(values []int, n int) int {
	if n > len(values) {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)-n]
}

// aboutAs is the most that counts as no slower than some ticks. Reports are a tick or two old, and no two machines are alike.
func aboutAs(ticks int) int { return ticks*3/2 + 2 }

// yieldIfLate judges a leader at each tick. Its lateness adds up, so being prompt now and then does not save it.
func (c *core) yieldIfLate() {
	if !c.leads() {
		return
	}
	r := &c.reign
	c.watchEntries()
	p := parOf(c.heard(), c.id, c.pace.storing.value(), c.raft.BasicStatus().GetCommit(), len(c.peers)+1)
	toApply := max(promptTicks, aboutAs(p.applying))
	leeway := cmp.Or(c.leeway, defaultLeeway)
	inAll := max(leeway, aboutAs(p.storing+p.applying)+1)
	if c.pace.behind > toApply || r.waited > inAll {
		r.promptRun = 0
	}
	if r.promptRun >= promptEntries {
		c.dropRecord()
		r.excused, r.refuted = 0, false
	}
	if c.done.Term != r.term {
		// The lead may have come back to it because no other can win. It is more patient each time, so a backlog gets through in the end.
		p.record = max(p.record, c.pace.record)
	}
	late := c.pace.behind > max(toApply, min(aboutAs(p.record), stallTicks))
	overdue := r.waited > min(max(inAll, aboutAs(p.record)), mostLeeway)
	if overdue && !r.charged {
		r.charged, r.overdueRun, r.overdue = true, r.overdueRun+1, r.overdue+leeway
		if r.overdueRun > chanceEntries {
			r.overdue += leeway
		}
	}
	// A write may wait for two flushes. If those outlast a block, the log holds up only some entries, since a leader runs
	// a little ahead of it. Those would add up too slowly, so all the time for which such a log is busy counts.
	outrun := len(c.unstored) > 0 && 2*c.pace.flushing.value() > leewaysInABlock*leeway &&
		c.pace.storing.value() > aboutAs(max(p.storing, p.record))
	r.late, r.overdue = addUp(r.late, late, c.now%forgiveTicks == 0), addUp(r.overdue, overdue || outrun, c.now%overdueForgiveTicks == 0)
	r.excused = addUp(r.excused, r.waited > inAll, c.now%overdueForgiveTicks == 0)
	switch {
	case c.hang != nil:
		c.handOver("its disk hangs")
	case late && r.late == stallTicks:
		c.giveWay("it is slow to apply what is committed")
	case overdue && (r.overdue == stallTicks || r.refuted && r.excused == stallTicks):
		c.giveWay("its entries take too long to be committed and applied")
	case outrun && r.overdue == stallTicks:
		c.giveWay("its log is slower than the blocks come")
	}
	// Raft waits until the heir has every entry, and this leader may be unable to send them.
	if r.heir != 0 && c.now == r.offeredAt+electionTicks/2 {
		c.send(r.heir, &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(c.id)), To: new(uint64(r.heir)), Term: new(r.term)})
	}
}

// addUp is a sum of lateness after one more tick.
func addUp(sum int, late, forgiven bool) int {
	switch {
	case late:
		return min(sum+1, stallTicks)
	case forgiven:
		return max(sum-1, 0)
	}
	return sum
}

// watchEntries times one entry after another, from its proposal until it is applied.
func (c *core) watchEntries() {
	r := &c.reign
	if c.done.Index >= r.watched {
		if c.done.Index > r.passed {
			r.promptRun++
		}
		if c.done.Index > r.passed && !r.charged {
			r.overdueRun = 0
		}
		r.passed, r.watched, r.waited, r.charged = c.done.Index, c.log.last().Index, 0, false
	}
	if c.done.Index < r.watched {
		r.waited++
	}
	r.waiting.add(c.now, r.waited)
}

func (c *core) giveWay(why string) {
	c.pace.record, c.pace.recordUntil = max(c.pace.record, c.reign.waiting.value(), c.pace.behind), c.now+recordTicks
	c.handOver(why)
}

// handOver offers the lead to a follower, if this replica leads. Call it for as long as the reason holds.
// It makes one offer in each election timeout, by when Raft has given up on the last.
func (c *core) handOver(why string) {
	r := &c.reign
	if !c.leads() || r.heir != 0 && c.now < r.offeredAt+electionTicks {
		return
	}
	followers := c.heard()
	if len(followers) == 0 {
		// A leader that is deaf in spells may be late only while it hears nobody. Raft deposes it only if a spell lasts for up to twice the timeout.
		followers = c.heardWithin(2 * electionTicks)
	}
	heir := bestHeir(followers, c.raft.BasicStatus().GetCommit())
	if heir == nil {
		return
	}
	heir.offers++
	r.heir, r.offeredAt, c.pace.shyUntil = heir.id, c.now, c.now+shyTicks
	c.logger.Warn("handing over the lead", "why", why, "to", heir.id)
	c.raft.TransferLeader(uint64(heir.id))
}

// bestHeir returns nil if every follower hangs. Of those that can win it takes another each time, in case one is deaf to the offer.
func bestHeir(followers []*follower, commit uint64) *follower {
	followers = slices.DeleteFunc(followers, func(f *follower) bool { return f.Hangs })
	if len(followers) == 0 {
		return nil
	}
	slowness := func(f *follower) uint32 { return (f.Storing + f.Applying + f.Reach) / promptTicks }
	return slices.MinFunc(followers, func(f, g *follower) int {
		return cmp.Or(cmp.Compare(min(g.Last, commit), min(f.Last, commit)), cmp.Compare(f.offers, g.offers),
			cmp.Compare(f.Unfit, g.Unfit), cmp.Compare(f.Record, g.Record), cmp.Compare(slowness(f), slowness(g)), cmp.Compare(g.Last, f.Last))
	})
}
