package watcher

import (
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

func TestAProviderGoesByTheWorstPendingGame(t *testing.T) {
	c := chain.ReferenceContinuous()
	stall := c.Bounds().StallTicks
	pending := []epoch{{number: 7, closedAt: 100}, {number: 8, closedAt: 130}, {number: 9, closedAt: 370}}
	unopposed := func(ticks uint64) *api.Game {
		return &api.Game{Ticks: ticks, Tally: &api.Tally{Claimed: true, Total: ticks}}
	}
	told := func(second *api.Game) games {
		return games{}.following(pending).told(&api.GameResponse{Height: 380, Game: unopposed(279), Later: []*api.Game{second}}, 3)
	}

	sound := told(unopposed(249))
	if err := sound.doubt(380, stall); err != nil || !sound.truthLeads() {
		t.Errorf("with no lie it doubts: %v", err)
	}
	if err := sound.following(pending[1:]).doubt(381, stall); err != nil {
		t.Errorf("it doubts an old epoch just because that has become the oldest: %v", err)
	}

	stolen := told(&api.Game{Ticks: 290, Tally: &api.Tally{Rivals: 1, RivalTotal: 290}})
	if err := stolen.doubt(380, stall); !errors.Is(err, errLieAhead) || stolen.truthLeads() || stolen.lieTicks() != 290 || stolen.lastSafeBlock(c) != 389 {
		t.Errorf("with a lie at 290 ticks in the second game, it sees %d ticks and is safe until block %d: %v", stolen.lieTicks(), stolen.lastSafeBlock(c), err)
	}
}
