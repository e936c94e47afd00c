package attack

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Bug 1700. A claim on a false parent may have the true span, and may come first.
func TestLiarsWhoJoinBuildOnTheClaimThatWonTheRecordedEpoch(t *testing.T) {
	liar, honest, truth := chain.Key{1}, chain.Key{2}, chain.Span{3}
	recorded := &pendingEpoch{Pending: Pending{Epoch: 23, Truth: truth}, winner: honest.String()}
	a := &Attacker{constants: chain.ReferenceContinuous(), line: []*pendingEpoch{recorded}, decided: 23}
	a.countClaim(liar, chain.Claim{Epoch: chain.GameID(23, 1), Span: truth})
	a.countClaim(honest, chain.Claim{Epoch: chain.GameID(23, 4), Span: truth})
	if want := chain.GameID(24, 1); recorded.next != want {
		t.Errorf("they wait for game %d, and the true one is %d", recorded.next, want)
	}
}
