package attack

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestFewLiarsGatherTheirClaimsForAFaultThatAwaitsManyGames(t *testing.T) {
	for name, tc := range map[string]struct {
		group                   Group
		members, claims, posted int
		waits                   bool
	}{
		"as in crash.toml":     {Group{Gather: 500}, 32, 500, 499, true},
		"all claims are in":    {Group{Gather: 500}, 32, 500, 500, false},
		"no fault awaits them": {Group{}, 32, 500, 32, false},
		"enough members":       {Group{Gather: 500}, 150, 2400, 150, false},
		"too few claims":       {Group{Gather: 500}, 6, 24, 6, false},
		"too late in the game": {Group{Gather: 500, Start: LastBlock}, 32, 500, 32, false},
	} {
		s := newSquad(roster{Group: tc.group, members: make([]int, tc.members), claimants: make([]int, tc.claims)})
		if s.outcome.Claims = tc.posted; s.gathering(chain.Reference()) != tc.waits {
			t.Errorf("%s: waiting should be %t", name, tc.waits)
		}
	}
}
