package handover

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/replica/peerport/stream"
)

const (
	// A leader is late once it has taken PromptTicks to apply what is committed. That is less than
	// a block leaves beside its round. One tick of its lateness is forgiven in each forgiveTicks.
	PromptTicks, forgiveTicks = 4, 200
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
	recordTicks = 1600 * ElectionTicks
	// mostLeeway bounds what records can excuse. It is for an entry that is on its way. A disk that hangs gets no patience.
	mostLeeway = 64 * ElectionTicks
	// shyTicks is how long a leader that gives way stands for no election, unless it hears of a successor.
	// Its log is often the longest, so it would win.
	shyTicks = 3 * ElectionTicks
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
	if now%StallTicks == 0 {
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

// leaderState is what a leader knows of its own term. It is zero in a replica that does not lead.
type leaderState struct {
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
	// late and overdue are the ticks of each kind that are not forgiven, and never more than StallTicks.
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
func (m *Monitor) tickRaft(full bool) {
	s := m.raft().BasicStatus()
	if s.Lead != raft.None {
		m.pace.ledTerm = s.GetTerm()
	}
	fruitless := max(s.GetTerm()-m.pace.ledTerm, 1) - 1
	// To stand for election takes a write, and a log that hangs must not collect those for ever.
	clogged := s.Lead == raft.None && full
	if m.now()%(1<<min(fruitless, mostDoublings)) == 0 && !clogged && !m.awaitsFirstAnswers() {
		m.raft().Tick()
	}
}

// awaitsFirstAnswers reports whether a new leader keeps this tick from Raft, which deposes a leader that no majority has answered
// for one timeout. An old leader on slow links has answers on their way all the time, but its heir must wait a round trip for the first.
func (m *Monitor) awaitsFirstAnswers() bool {
	if !m.leads() {
		return false
	}
	r := &m.leading
	r.answered = r.answered || len(m.heard())+1 >= m.quorum()
	return !r.answered && m.now() > r.began+ElectionTicks/2 && m.now()%unansweredPace != 0
}

func (m *Monitor) tickPace() {
	p := &m.pace
	if m.replica.Applied().Index < m.raft().BasicStatus().GetCommit() {
		p.behind++
	}
	storing, flushing := 0, 0
	if len(p.queuedAt) > 0 {
		storing, flushing = int(m.now()-p.queuedAt[0]), int(m.now()-max(p.queuedAt[0], p.storedAt))
	}
	p.flushing.add(m.now(), flushing)
	p.storing.add(m.now(), storing)
	p.applying.add(m.now(), p.behind)
	if m.now() >= p.recordUntil {
		p.record = 0
	}
}

// leads reports whether this replica is Raft's leader, and keeps m.leading to that term.
func (m *Monitor) leads() bool {
	if m.raft() == nil {
		return false
	}
	s := m.raft().BasicStatus()
	switch {
	case s.RaftState != raft.StateLeader:
		m.leading = leaderState{}
	case m.leading.term != s.GetTerm():
		m.leading = leaderState{term: s.GetTerm(), began: m.now(), followers: make(map[ID]*follower), passed: m.replica.Applied().Index}
		m.pace.behind = 0
	}
	return m.leading.term != 0
}

// Tell adds to a heartbeat, or to the answer, an entry that Raft does not read.
func (m *Monitor) Tell(beat *pb.Message) {
	data, _ := binary.Append(nil, binary.BigEndian, fitness{ // Its size is fixed, so this cannot fail.
		Last: m.replica.Last().Index, Storing: uint32(m.pace.storing.value()), Applying: uint32(m.pace.applying.value()),
		Record: uint32(m.pace.record), Unfit: uint32(max(m.pace.unfitUntil, m.now()) - m.now()),
		Hangs: m.replica.Hangs(), Prompt: m.leads() && m.leading.promptRun >= promptEntries,
		Unreached: m.unreached(), Reach: uint32(m.reach()),
	})
	beat.Entries = []*pb.Entry{{Data: data}}
}

// Hear takes what Tell added to a message that Raft has seen. It reports whether that shows this replica's log to be as long as its leader's.
func (m *Monitor) Hear(beat *pb.Message) (caughtUp bool) {
	if len(beat.Entries) != 1 || beat.GetTerm() != m.raft().BasicStatus().GetTerm() {
		return false
	}
	told, err := stream.ParseFixed[fitness](beat.Entries[0].Data)
	from := ID(beat.GetFrom())
	switch {
	case err != nil:
	case beat.GetType() == pb.MsgHeartbeat:
		m.pace.shyUntil = 0
		if told.Prompt {
			m.dropRecord()
		}
		last := m.replica.Last()
		return last.Term == beat.GetTerm() && last.Index >= told.Last
	case m.leads():
		f := cmp.Or(m.leading.followers[from], &follower{id: from})
		m.leading.refuted = m.leading.refuted || f.Record > 0 && told.Record == 0
		f.fitness, f.heardAt = told, m.now()
		m.leading.followers[from] = f
		return true
	}
	return false
}

// heard lists the followers that have lately answered, in order.
func (m *Monitor) heard() []*follower { return m.heardWithin(ElectionTicks) }

func (m *Monitor) heardWithin(ticks uint64) (followers []*follower) {
	for _, id := range m.peers {
		f := m.leading.followers[id]
		if f != nil && m.now() <= f.heardAt+ticks {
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
	values = slices.Clone(values)
	slices.Sort(values)
	return values[len(values)-n]
}

// aboutAs is the most that counts as no slower than some ticks. Reports are a tick or two old, and no two machines are alike.
func aboutAs(ticks int) int { return ticks*3/2 + 2 }

// yieldIfLate judges a leader at each tick. Its lateness adds up, so being prompt now and then does not save it.
func (m *Monitor) yieldIfLate() {
	if !m.leads() {
		return
	}
	r := &m.leading
	m.watchEntries()
	p := parOf(m.heard(), m.id, m.pace.storing.value(), m.raft().BasicStatus().GetCommit(), len(m.peers)+1)
	toApply := max(PromptTicks, aboutAs(p.applying))
	leeway := m.leeway
	inAll := max(leeway, aboutAs(p.storing+p.applying)+1)
	if m.pace.behind > toApply || r.waited > inAll {
		r.promptRun = 0
	}
	if r.promptRun >= promptEntries {
		m.dropRecord()
		r.excused, r.refuted = 0, false
	}
	if m.replica.Applied().Term != r.term {
		// The lead may have come back to it because no other can win. It is more patient each time, so a backlog gets through in the end.
		p.record = max(p.record, m.pace.record)
	}
	late := m.pace.behind > max(toApply, min(aboutAs(p.record), StallTicks))
	overdue := r.waited > min(max(inAll, aboutAs(p.record)), mostLeeway)
	if overdue && !r.charged {
		r.charged, r.overdueRun, r.overdue = true, r.overdueRun+1, r.overdue+leeway
		if r.overdueRun > chanceEntries {
			r.overdue += leeway
		}
	}
	// A write may wait for two flushes. If those outlast a block, the log holds up only some entries, since a leader runs
	// a little ahead of it. Those would add up too slowly, so all the time for which such a log is busy counts.
	outrun := len(m.pace.queuedAt) > 0 && 2*m.pace.flushing.value() > leewaysInABlock*leeway &&
		m.pace.storing.value() > aboutAs(max(p.storing, p.record))
	r.late, r.overdue = addUp(r.late, late, m.now()%forgiveTicks == 0), addUp(r.overdue, overdue || outrun, m.now()%overdueForgiveTicks == 0)
	r.excused = addUp(r.excused, r.waited > inAll, m.now()%overdueForgiveTicks == 0)
	switch {
	case m.replica.Hangs():
		m.handOver("its disk hangs")
	case late && r.late == StallTicks:
		m.giveWay("it is slow to apply what is committed")
	case overdue && (r.overdue == StallTicks || r.refuted && r.excused == StallTicks):
		m.giveWay("its entries take too long to be committed and applied")
	case outrun && r.overdue == StallTicks:
		m.giveWay("its log is slower than the blocks come")
	}
	// Raft waits until the heir has every entry, and this leader may be unable to send them.
	if r.heir != 0 && m.now() == r.offeredAt+ElectionTicks/2 {
		m.replica.Send(r.heir, &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(m.id)), To: new(uint64(r.heir)), Term: new(r.term)})
	}
}

// addUp is a sum of lateness after one more tick.
func addUp(sum int, late, forgiven bool) int {
	switch {
	case late:
		return min(sum+1, StallTicks)
	case forgiven:
		return max(sum-1, 0)
	}
	return sum
}

// watchEntries times one entry after another, from its proposal until it is applied.
func (m *Monitor) watchEntries() {
	r := &m.leading
	if m.replica.Applied().Index >= r.watched {
		if m.replica.Applied().Index > r.passed {
			r.promptRun++
		}
		if m.replica.Applied().Index > r.passed && !r.charged {
			r.overdueRun = 0
		}
		r.passed, r.watched, r.waited, r.charged = m.replica.Applied().Index, m.replica.Last().Index, 0, false
	}
	if m.replica.Applied().Index < r.watched {
		r.waited++
	}
	r.waiting.add(m.now(), r.waited)
}

func (m *Monitor) giveWay(why string) {
	m.pace.record, m.pace.recordUntil = max(m.pace.record, m.leading.waiting.value(), m.pace.behind), m.now()+recordTicks
	m.handOver(why)
}

// handOver offers the lead to a follower, if this replica leads. Call it for as long as the reason holds.
// It makes one offer in each election timeout, by when Raft has given up on the last.
func (m *Monitor) handOver(why string) {
	r := &m.leading
	if !m.leads() || r.heir != 0 && m.now() < r.offeredAt+ElectionTicks {
		return
	}
	followers := m.heard()
	if len(followers) == 0 {
		// A leader that is deaf in spells may be late only while it hears nobody. Raft deposes it only if a spell lasts for up to twice the timeout.
		followers = m.heardWithin(2 * ElectionTicks)
	}
	heir := bestHeir(followers, m.raft().BasicStatus().GetCommit())
	if heir == nil {
		return
	}
	heir.offers++
	r.heir, r.offeredAt, m.pace.shyUntil = heir.id, m.now(), m.now()+shyTicks
	m.logger.Warn("handing over the lead", "why", why, "to", heir.id)
	m.raft().TransferLeader(uint64(heir.id))
}

// bestHeir returns nil if every follower hangs. Of those that can win it takes another each time, in case one is deaf to the offer.
func bestHeir(followers []*follower, commit uint64) *follower {
	followers = slices.DeleteFunc(followers, func(f *follower) bool { return f.Hangs })
	if len(followers) == 0 {
		return nil
	}
	slowness := func(f *follower) uint32 { return (f.Storing + f.Applying + f.Reach) / PromptTicks }
	return slices.MinFunc(followers, func(f, g *follower) int {
		return cmp.Or(cmp.Compare(min(g.Last, commit), min(f.Last, commit)), cmp.Compare(f.offers, g.offers),
			cmp.Compare(f.Unfit, g.Unfit), cmp.Compare(f.Record, g.Record), cmp.Compare(slowness(f), slowness(g)), cmp.Compare(g.Last, f.Last))
	})
}

// SilentFor is the time since a follower last answered a heartbeat of this replica's term.
func (m *Monitor) SilentFor(peer ID) uint64 {
	if !m.leads() {
		return 0
	}
	return m.now() - cmp.Or(m.leading.followers[peer], &follower{heardAt: m.leading.began}).heardAt
}
