package seat

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

func TestOnlyHeadsShowThatTicksAreAtStake(t *testing.T) {
	// Each head comes so many milliseconds after the first, which is the leader's at height 10. Replicas and terms count from 0 here, and replica n leads term n.
	type head struct {
		ms              int
		replica, term   uint8
		height, leftOut uint64
		unbacked, over  bool
	}
	for name, c := range map[string]struct {
		heads []head
		shown bool
	}{
		"a tick leaves the seat out":       {[]head{{ms: 2000, height: 11, leftOut: 11}}, true},
		"a later head says so":             {[]head{{ms: 9000, height: 14, leftOut: 11}}, true},
		"a deposed leader says so":         {[]head{{ms: 2000, term: 1, height: 11, leftOut: 11}}, true},
		"that was before the seat came":    {[]head{{ms: 2000, height: 11, leftOut: 10}}, false},
		"it had nothing to back":           {[]head{{ms: 500, height: 10, unbacked: true}, {ms: 2000, height: 11, leftOut: 11}}, false},
		"and then it had":                  {[]head{{ms: 500, height: 10, unbacked: true}, {ms: 4000, height: 12, leftOut: 12}}, true},
		"the game is over":                 {[]head{{ms: 2000, height: 11, leftOut: 11}, {ms: 4000, height: 12, leftOut: 11, over: true}}, false},
		"all links were silent":            {[]head{{ms: 9000, replica: 1, height: 14}, {ms: 9010, height: 14}, {ms: 12000, replica: 1, height: 14}}, false},
		"the leader is silent, and idle":   {[]head{{ms: 2000, replica: 1, height: 10}, {ms: 9000, replica: 1, height: 10}}, false},
		"the leader is silent, and builds": {[]head{{ms: 2000, replica: 1, height: 11}, {ms: 3000, replica: 1, height: 11}}, true},
		"its heads are played out late":    {[]head{{ms: 2000, replica: 1, height: 11}, {ms: 3000, height: 10}}, true},
		"it is deposed before it is heard": {[]head{{ms: 2000, replica: 1, term: 1, height: 11}}, true},
		"it is deposed after it was heard": {[]head{{ms: 2000, height: 11}, {ms: 2500, replica: 1, term: 1, height: 11}}, false},
	} {
		var s stake
		for _, h := range append([]head{{height: 10}}, c.heads...) {
			standing := chain.Standing{Stage: chain.Disputing, Closed: chain.Inbox{Epoch: 1}}
			backing := seatwire.BackClaim(standing, 32, chain.Span{1})
			if h.unbacked {
				backing = seatwire.Backing{}
			}
			if h.over {
				standing.Stage = chain.Paying
			}
			s.heard(seatwire.Head{
				Replica: h.replica + 1, Leader: h.term + 1, Term: uint64(h.term + 1), BlockTime: 2 * time.Second,
				Serving: true, Height: h.height, Standing: standing, LeftOut: h.leftOut,
			}, backing, time.Unix(1, 0).Add(time.Duration(h.ms)*time.Millisecond))
		}
		if s.shown != c.shown {
			t.Errorf("%s: at stake is %v", name, s.shown)
		}
	}
}
