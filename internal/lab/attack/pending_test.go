package attack

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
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

// Bug 3440. An epoch that votes have settled has no span, with or without a claim.
func TestLiarsJoinAfterARecordedEpochThatVotesSettled(t *testing.T) {
	end := chain.StateRoot{3}
	for claims, want := range map[uint32]uint64{0: chain.GameID(24, 1), 1: chain.GameID(24, 0)} {
		recorded, err := startingFrom(&api.Epoch{Number: 23, End: end.String(), Claims: claims})
		if err != nil {
			t.Fatal(err)
		}
		a := &Attacker{constants: chain.ReferenceContinuous(), line: []*pendingEpoch{recorded}, decided: 23}
		for range claims {
			a.countClaim(chain.Key{2}, chain.Claim{Epoch: chain.GameID(23, 4), Span: chain.Span{5}, End: end})
		}
		a.countClaim(chain.Key{1}, chain.Claim{Epoch: chain.GameID(23, 1), Span: chain.Span{6}, End: chain.StateRoot{7}}) // on a false parent
		if a.countSettlement(chain.Settlement{Epoch: 23, End: end}); recorded.next != want {
			t.Errorf("after %d claims they wait for game %d, and the true one is %d", claims, recorded.next, want)
		}
	}
}

func TestAnEpochThatIsNamedIsAttackedOnAContinuousChainToo(t *testing.T) { // bug 3720
	p := Plan{ByEpoch: true, Dishonest: 1, Groups: []Group{{Epoch: 7, Epochs: 2, Claims: 2}}}
	if r := p.rosters(chain.ReferenceContinuous()); len(r) != 2 || r[0].Epoch != 7 || r[1].Epoch != 8 {
		t.Errorf("its rosters are %+v", r)
	}
}

func TestLiarsJoinAfterAnHourlyEpochWhoseTrueClaimCameLast(t *testing.T) { // bug 3960
	honest, truth := chain.Key{2}, chain.Span{3}
	recorded, err := startingFrom(&api.Epoch{Number: 4, Span: truth.String(), Claimant: honest.String(), Constants: api.NewConstants(chain.Reference())})
	if err != nil {
		t.Fatal(err)
	}
	a := &Attacker{constants: chain.ReferenceContinuous(), line: []*pendingEpoch{recorded}, decided: 4}
	a.countClaim(chain.Key{1}, chain.Claim{Epoch: 4, Span: chain.Span{6}})
	a.countClaim(honest, chain.Claim{Epoch: 4, Span: truth})
	if want := chain.GameID(5, 0); recorded.next != want {
		t.Errorf("they wait for game %d, and the true one is %d", recorded.next, want)
	}
}
