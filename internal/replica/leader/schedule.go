package leader

import "time"

// schedule says when the blocks of one term are cut. It reads no clock.
//
// Those who were calling the last leader must first connect to another replica. If they miss the term's first block, they would
// wait a whole block time more. So one extra block may follow it. That is never a tick, and moves no other block, so the clocks of
// the games and the votes do not see it. What is counted in blocks gains at most one for each election. See journal/failover.md.
type schedule struct {
	blockTime time.Duration
	due       time.Time // The next regular block is due then.
	firstTick time.Time // No earlier block is a tick. No wall clock can hasten it.
	// stragglers is when the last leader's callers are expected to be back.
	stragglers time.Time
	extra      bool // The next block is the extra one.
}

// newSchedule begins a term. The last block has the given age, and this replica applied it at appliedAt.
func newSchedule(now time.Time, age time.Duration, appliedAt time.Time, blockTime time.Duration) schedule {
	return schedule{
		blockTime: blockTime, due: now.Add(max(blockTime-age, 0)), firstTick: appliedAt.Add(blockTime), stragglers: now.Add(blockTime * 3 / 10),
	}
}

// next is when the next block is due.
func (s *schedule) next() time.Time {
	if s.extra {
		return s.stragglers
	}
	return s.due
}

func (s *schedule) mayTick(now time.Time) bool { return !s.extra && !now.Before(s.firstTick) }

// advance goes past the next block, which is built now. The extra one may be left out instead.
func (s *schedule) advance(now time.Time) {
	if s.extra {
		s.extra = false
		return
	}
	s.due, s.extra = nextDue(s.due, now, s.blockTime), now.Before(s.stragglers)
}

// nextDue is when the block after one is due, if that one was due at due and built at built.
// Blocks keep their schedule though one is late. Those that were missed are not made up, and
// neither is one that would come hard on the heels of the late one.
func nextDue(due, built time.Time, blockTime time.Duration) time.Time {
	return due.Add(blockTime * (1 + (built.Sub(due)+blockTime/4)/blockTime))
}

// cutAt is when to build a block that is due at a time, if the leader is now back from one that took it away for so long.
//
// No move is taken in during a commit. So the block leaves a little time for those that
// have piled up, or it would be built without bids that came long before it. That is the same however many there are.
func cutAt(due, now time.Time, away, blockTime time.Duration) time.Time {
	caughtUp := now.Add(min(away, blockTime) / 4)
	if caughtUp.After(due) {
		return caughtUp
	}
	return due
}
