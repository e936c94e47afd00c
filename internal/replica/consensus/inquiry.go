package consensus

import (
	"cmp"
	"maps"
	"slices"
)

// Before a gate keeps or fetches anything, it learns whether the goal's log is of its own history. The replica that has that
// log compares the gate's marks with it. If it lacks what this replica has applied, the disk is of a lost history, and is replaced.
//
// A warm goal is always the ledger's, since a majority has just committed the Rejoin. A cold goal is only the best log, and
// that may be the lost history's. So the gate has every replica's marks compared with it:
//
//   - If most replicas contradict that log, it is passed over for the next best.
//   - Any other that contradicts it must be of an earlier era, or be contradicted by most replicas in its turn.
//   - Otherwise nothing shows which history is the ledger's, and the gate stays shut until an operator has removed one.
//
// A replica of 727021fe gives no verdict, and another may not know. The gate then fetches the last entry that it has
// applied, and compares that itself.
//
// proofs/histories.pml is the model.

// question is the marks of a subject, as put to another replica.
type question struct{ to, subject ID }

// inquiry is the reports that led to a goal, the replica's own among them, and the verdicts on their marks.
type inquiry struct {
	self     ID
	quorum   int
	reports  map[ID]report
	verdicts map[question]verdict
	asked    map[question]bool // These have been sent since the last tick.
	// missing is the questions that the last decision needed, and that have no answer yet. That decision does not count.
	missing []question
}

// verdict says how a subject's marks stand in the history of another replica.
func (q *inquiry) verdict(to, subject ID) verdict {
	judge, theirs := q.reports[to], q.reports[subject].Marks
	v, answered := q.verdicts[question{to, subject}]
	switch {
	case theirs == marks{} || theirs == judge.Marks:
		return verdict{Held, Held}
	case !answered && judge.Compares:
		q.missing = append(q.missing, question{to, subject})
	}
	return v
}

// contradicting lists those of some replicas that contradict another's history.
func (q *inquiry) contradicting(id ID, some []ID) []ID {
	return slices.DeleteFunc(slices.Clone(some), func(other ID) bool { return !q.verdict(id, other).contradicts() })
}

// most reports whether some replicas are a majority. One that knows its disk to be lost or old does not count.
func (q *inquiry) most(some []ID) bool {
	count := 0
	for _, id := range some {
		if !q.reports[id].Lost && !q.reports[id].Restored {
			count++
		}
	}
	return count >= q.quorum
}

// choose returns the replica whose log is the cold goal. If the disks are of several histories,
// and nothing shows which is the ledger's, it also returns those that contradict the best log.
func (q *inquiry) choose() (best ID, rivals []ID) {
	all := slices.Sorted(maps.Keys(q.reports))
	ranked := slices.SortedStableFunc(slices.Values(all), q.byLog)
	for _, best := range ranked {
		rivals := q.contradicting(best, all)
		if q.most(rivals) {
			continue
		}
		allies := slices.DeleteFunc(slices.Clone(all), func(id ID) bool { return slices.Contains(rivals, id) })
		era := q.reports[best].Last.Era()
		stands := func(rival ID) bool {
			theirs := q.reports[rival].Last.Era()
			return theirs > era || theirs == era && !q.most(q.contradicting(rival, allies))
		}
		if !slices.ContainsFunc(rivals, stands) {
			return best, nil
		}
		break
	}
	return ranked[0], q.contradicting(ranked[0], all)
}

// byLog puts the better log first, and the replica's own before an equal one.
func (q *inquiry) byLog(a, b ID) int {
	p, r := q.reports[a].Last, q.reports[b].Last
	switch order := cmp.Or(cmp.Compare(r.Term, p.Term), cmp.Compare(r.Index, p.Index)); {
	case order != 0:
		return order
	case a == q.self:
		return -1
	case b == q.self:
		return 1
	}
	return 0
}

func (c *core) beginInquiry() {
	g := c.gate
	g.phase, g.deadline = phaseComparing, c.now+g.patience
	g.inquiry = &inquiry{self: c.id, quorum: c.quorum(), reports: c.allReports(), verdicts: map[question]verdict{}, asked: map[question]bool{}}
	c.inquire()
}

// inquire decides if it has the verdicts for that, and otherwise asks for them.
func (c *core) inquire() {
	g, q := c.gate, c.gate.inquiry
	q.missing = nil
	source, rivals := g.goal.source, []ID(nil)
	if g.goal.exit != exitWarm {
		source, rivals = q.choose()
	}
	own := q.verdict(source, c.id)
	switch {
	case len(q.missing) > 0:
		c.askForVerdicts()
	case rivals != nil:
		c.stayShut(source, rivals)
	case !q.reports[source].Open && c.runsUncompared():
		c.stayShut(source, nil)
	default:
		if g.goal.exit != exitWarm {
			g.goal.source, g.goal.last = source, q.reports[source].Last
		}
		c.approach(own)
	}
}

// runsUncompared reports whether the ledger is running, on replicas of which some have no marks. They cannot contradict
// a lost log that is behind its gate, so only the warm exit shows whether that is of their history.
func (c *core) runsUncompared() bool {
	running := c.running()
	return len(running) >= c.quorum() && slices.ContainsFunc(running, func(id ID) bool { return !c.gate.reports[id].Compares })
}

// askForVerdicts puts the replica's own questions last, since an answer to one may end the inquiry.
func (c *core) askForVerdicts() {
	q := c.gate.inquiry
	var own []compare
	for _, asked := range q.missing {
		request := compare{Probe: c.currentProbe(), Of: q.reports[asked.to].Nonce, Subject: asked.subject, Marks: q.reports[asked.subject].Marks}
		if asked.to == c.id {
			own = append(own, request)
		} else if !q.asked[asked] {
			q.asked[asked] = true
			c.send(asked.to, request)
		}
	}
	for _, request := range own {
		if _, answered := q.verdicts[question{c.id, request.Subject}]; !answered {
			c.answerCompare(c.id, request)
		}
	}
}

func (c *core) takeCompared(from ID, answer compared) {
	g := c.gate
	if g == nil || g.phase != phaseComparing || answer.Probe != c.currentProbe() {
		return
	}
	answered := question{from, answer.Subject}
	if _, known := g.inquiry.verdicts[answered]; !known {
		g.inquiry.verdicts[answered] = answer.Verdict
		c.inquire()
	}
}

// stayShut gives up a cold goal that some replicas contradict, or might. The next tick asks again.
func (c *core) stayShut(best ID, rivals []ID) {
	g := c.gate
	g.phase, g.round, g.reports = phaseProbing, g.round+1, make(map[ID]report)
	g.disputed, g.rivals = best, rivals
}

// approach goes towards the goal from the last entry that is known to be in its history.
func (c *core) approach(own verdict) {
	g := c.gate
	// A Rejoin is younger than all that this replica had applied when it drew its nonce.
	outlived := g.goal.exit == exitWarm && g.goal.last.Index <= c.done.Index
	g.rivals, g.extends, c.stranger = nil, own.Applied == Held, false
	switch newest := c.marks().Newest; {
	case own.Applied == Lacked || outlived:
		c.replaceState(g.goal.source)
	case g.goal.source == c.id:
		c.fetchAfter(c.log.last())
	case own.Applied == Unknown && c.done.Index > 0: // Raft opens each term with an entry of its own, so the one before is of the same term.
		c.fetchAfter(Position{Term: c.done.Term, Index: c.done.Index - 1})
	case own.Newest == Held && newest != mark{}:
		c.fetchAfter(c.log.pastOpening(newest.At))
	default:
		c.fetchAfter(c.log.pastOpening(c.done))
	}
}

// replaceState gives up what this replica has applied, since the ledger has gone on without it.
func (c *core) replaceState(source ID) {
	c.gate.phase, c.stranger = phaseImporting, true
	c.importFrom(source, false)
}
