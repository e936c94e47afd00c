package replica

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
)

// The one replica that keeps everything loses its oldest file of blocks, and its index with it (bug 460).
func TestALostFileIsReportedAsAGapUntilTheOperatorGivesItUp(t *testing.T) {
	c := startAgedKeeping(t, brief, brief, applied.Forever)
	keeper := c.members[2]
	c.awaitFloor(c.members[0], true)
	c.awaitFloor(c.members[1], true)
	keeper.stop()
	must(t, errors.Join(keeper.disk.RemoveAll("/data/archive/index"), keeper.disk.Remove("/data/archive/blocks/000000000000.blocks")))
	c.start(keeper)
	floor := c.awaitFloor(keeper, true)
	if gaps := c.diskOf(keeper).Gaps; len(gaps) != 1 || gaps[0].First != 1 || gaps[0].Last != floor-1 {
		t.Errorf("its floor is %d, and it reports the gaps %v", floor, gaps)
	}
	lost := &api.MoveRequest{Id: c.oldOrder(10).ID().String()}
	if _, err := once(keeper).Move(c.ctx, lost); err == nil || !strings.Contains(err.Error(), "not held here") {
		t.Errorf("a move in the gap gives %v", err)
	}

	// Even a block that is yet to come deletes nothing that the ledger needs.
	keeper.cfg.KeepFrom = math.MaxUint64
	c.restart(keeper, keeper.disk)
	floor = c.awaitFloor(keeper, true)
	if gaps, needed := c.diskOf(keeper).Gaps, c.status().Height-2*c.genesis.Constants.MoveLifetime; len(gaps) > 0 || floor > needed {
		t.Errorf("its floor is %d, the ledger needs block %d, and it reports the gaps %v", floor, needed, gaps)
	}
	if _, err := once(keeper).Move(c.ctx, lost); err == nil || !strings.Contains(err.Error(), "pruned") {
		t.Errorf("a move that was given up gives %v", err)
	}
}

// A validator that was away asks for an old epoch for as long as some replica says that it keeps it. See bug 745.
func TestSeatsAreNotOfferedEpochsThatTheOperatorHasGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startAgedKeeping(t, applied.Forever)
		m, epochBlocks := c.members[0], c.genesis.Constants.EpochBlocks
		for keepFrom, want := range []uint64{1, 3} {
			m.cfg.KeepFrom = uint64(keepFrom) * (epochBlocks + 10) // That is none, and then a block within the second epoch.
			c.restart(m, m.disk)
			p := c.newPlayer(seated, m)
			if got := p.await("a head", func(n seat.News) bool { return n.Newest.Serving }).Newest.OldestKept; got != want {
				t.Errorf("with keep_from = %d it offers the epochs from %d on", m.cfg.KeepFrom, got)
			}
			p.stop()
		}
	})
}
