package seat

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// court plays heads to the rule, a block time apart.
type court struct {
	restores
	now time.Time
}

// speaker is one link, and the head that it sends next.
type speaker struct {
	witness
	place uint8
	at    position
	step  uint64
}

func (c *court) dial(place uint8, at position, step uint64) *speaker {
	return &speaker{witness{floor: c.settled}, place, at, step}
}

// blocks returns the gravest finding of some block times, and after how many it first came.
func (c *court) blocks(count int, speakers ...*speaker) (gravest finding, after int) {
	for block := range count {
		c.now = c.now.Add(2 * time.Second)
		c.age(c.now)
		for _, s := range speakers {
			h := seatwire.Head{Serving: true, Leader: 1, Term: s.at.term, Height: s.at.height, BlockTime: 2 * time.Second}
			h.Standing.Open.Epoch = s.at.epoch
			if found := c.heard(&s.witness, place.Certificate{Replicas: 5, Place: s.place}, h, c.now); found > gravest {
				gravest, after = found, block
			}
			s.at.height += s.step
		}
	}
	return gravest, after
}

func TestOnlyARestoreSetsTheNewsBack(t *testing.T) {
	old, low := position{1000, 5, 7}, position{100, 2, 7}
	five := func(c *court, at position, step uint64) (all []*speaker) {
		for place := range uint8(5) {
			all = append(all, c.dial(place+1, at, step))
		}
		return all
	}
	for name, test := range map[string]struct {
		want finding
		cast func(c *court, early []*speaker) []*speaker
	}{
		"all five are restored":      {restored, func(c *court, _ []*speaker) []*speaker { return five(c, low, 1) }},
		"only one path is sound":     {restored, func(c *court, _ []*speaker) []*speaker { return five(c, low, 1)[:1] }},
		"only the epoch is lower":    {restored, func(c *court, _ []*speaker) []*speaker { return five(c, position{2000, 4, 9}, 1) }},
		"only the term is lower":     {restored, func(c *court, _ []*speaker) []*speaker { return five(c, position{2000, 9, 6}, 1) }},
		"five hang with an old view": {goesOn, func(c *court, _ []*speaker) []*speaker { return five(c, low, 0) }},
		"old heads are played out on every path": {askAgain, func(_ *court, early []*speaker) []*speaker {
			return early
		}},
		"two lag while the ledger goes on": {goesOn, func(c *court, _ []*speaker) []*speaker {
			return append(five(c, low, 1)[:2], c.dial(3, position{1100, 5, 7}, 1))
		}},
		"two paths play out the undone ledger": {restored, func(c *court, early []*speaker) []*speaker {
			early[3].at, early[4].at = position{1100, 5, 7}, position{1100, 5, 7}
			return append(five(c, low, 1)[:3], early[3:]...)
		}},
	} {
		c := &court{now: time.Unix(1, 0)}
		early := five(c, low, 1)
		c.blocks(10, c.dial(1, old, 0))
		found, after := c.blocks(50, test.cast(c, early)...)
		if found != test.want || found == restored && after > witnessBlocks {
			t.Errorf("%s: the finding is %d after %d blocks, want %d", name, found, after, test.want)
		}
	}
}

// A follower may serve for a moment after the leader has told of a block that it lacks.
func TestACallJustAfterAHeadIsNoWitnessAgainstIt(t *testing.T) {
	c := &court{now: time.Unix(1, 0)}
	c.blocks(1, c.dial(1, position{1000, 5, 7}, 0))
	c.blocks(3)
	if found, _ := c.blocks(20, c.dial(2, position{900, 5, 7}, 1)); found == restored {
		t.Error("a replica that lagged by three block times set the news back")
	}
}
