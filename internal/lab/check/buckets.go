package check

import "github.com/kestrel-bridge/kestrel/chain"

// This file has the constants of docs/votes.md, and its rules 17 to 23: the bucket of waiting.

// bucket is that page's table of constants, without the period. It is zero if the terms have no votes.
type bucket struct {
	grace, shortGrace, span uint64 // in ticks
	token, refill           uint64 // in units
	full, cover             uint64 // in tokens
}

func bucketOf(c *chain.Constants) bucket {
	if c.VoteTicks == 0 {
		return bucket{}
	}
	perMove, budgets := c.TicksPerMove, c.CensorshipBudget+c.AbsenceBudget
	period, stall := max(c.VoteTicks, c.PipelineTicks), budgets+perMove*c.PathMoves()
	allowance := max(budgets+perMove*roundUp(budgets, period-perMove), stall)
	span := max(2*c.Window, max(c.PipelineTicks, c.CloseBlocks)+c.Window+stall+missedClaims(*c)+2*perMove)
	return bucket{
		grace: c.VoteTicks, shortGrace: 2 * perMove, span: span, token: span - allowance, refill: allowance,
		full: c.Window - c.VoteTicks, cover: allowance + 2*perMove,
	}
}

func (b bucket) capacity() uint64 { return b.full * b.token }

// tokens is how many whole ones a seat's bucket holds. The played terms must have votes.
func (m *model) tokens(s *seat) uint64 {
	b := bucketOf(m.played())
	return (b.capacity() - s.spent) / b.token
}

func (m *model) late(s *seat) bool {
	b := bucketOf(m.played())
	grace := b.grace
	if m.tokens(s) < b.grace && !s.joining {
		grace = b.shortGrace
	}
	// The epoch after its reach closed first, so that one is overdue if any later one is.
	reach := m.reach(s.voter)
	if m.tokens(s) == 0 {
		reach = m.reachAfter(s.voter, 0)
	}
	if s.joining && reach == 0 {
		return len(m.outboxes) > 0
	}
	return reach < uint64(len(m.outboxes)) && m.ticks-max(m.outboxes[reach].ticksAtClose, m.freshAt) >= grace
}

// endBuckets refills or drains each bucket at a block's end, and counts absence and silence.
func (m *model) endBuckets(tick bool) {
	b, counted := bucketOf(m.played()), tick && m.counts
	spared := m.contested() || counted && m.sparedTicks > 0
	if m.contested() {
		m.sparedTicks = b.shortGrace
	} else if spared {
		m.sparedTicks--
	}
	if !tick {
		return
	}
	for _, s := range m.seats {
		late := m.late(s)
		if !late && s.joining {
			s.spent, s.joining, s.excused = 0, false, m.open.epoch-1
		} else if !late || spared && m.tokens(s) > 0 {
			s.spent -= min(s.spent, b.refill)
		} else if counted {
			s.spent = min(s.spent+b.token, b.capacity())
		}
		if m.tokens(s) == 0 && counted && m.wary == 0 {
			s.absence++
		} else if m.tokens(s) > 0 && !late {
			s.absence = 0
		}
		if !late {
			s.silence = 0
		} else if counted {
			s.silence++
		}
	}
}

// turnBuckets follows a close, and starts every seat afresh if the closed epoch's terms have other buckets.
func (m *model) turnBuckets() {
	if bucketOf(m.played()) == bucketOf(&m.terms.of(m.open.epoch-2).Constants) {
		return
	}
	m.freshAt, m.filledAt, m.sparedTicks = m.ticks, m.height, 0
	for _, s := range m.seats {
		s.voter, s.silence = voter{}, 0
	}
}
