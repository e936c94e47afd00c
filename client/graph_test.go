package client

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// A validator that could not download the game would never come back to it.
func TestTheLargestGameOfAnyChainFitsInAnAnswer(t *testing.T) {
	const heights, nodesForEachClaim = 33, 4
	if size := chain.MaxClaims * heights * nodesForEachClaim * game.MirrorNodeSize; size > maxAnswer*7/8 {
		t.Errorf("it takes %d bytes", size)
	}
}
