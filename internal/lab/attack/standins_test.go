package attack

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

const second = chain.Duration(time.Second)

func TestSpellsFallOnEachStandInInTurn(t *testing.T) {
	plan := Plan{StandIns: []StandIns{{Count: 2, Does: Silent, At: 2 * second, For: 2 * second, Every: 3 * second, Until: 9 * second, InTurns: true}}}
	for i, want := range []string{"++--++++-++++", "+++++--++++++"} {
		for at, sign := range want {
			if got := plan.standIns()[i].connected(time.Duration(at) * time.Second); got != (sign == '+') {
				t.Errorf("seat %d after %d s: connected is %v", i, at, got)
			}
		}
	}
}

func TestAStandInWithholdsTheEpochsOfItsSpellEvenAfterIt(t *testing.T) {
	for _, test := range []struct {
		does            Conduct
		closed, now     time.Duration
		lastCall, signs bool
	}{
		{HoldOut, 9, 99, true, false}, {HoldOut, 10, 10, false, true},
		{SignLast, 9, 99, false, false}, {SignLast, 9, 99, true, true},
		{Late, 9, 13, false, false}, {Late, 9, 14, false, true},
	} {
		seat := standIn{StandIns: StandIns{Count: 1, Does: test.does, For: 10 * second, Lag: 5 * second}}
		if seat.signs(test.closed*time.Second, test.now*time.Second, test.lastCall) != test.signs {
			t.Errorf("%+v does not hold", test)
		}
	}
}

func TestOnAContinuousChainOneQuotaCoversAllEpochs(t *testing.T) {
	plan, claims := Plan{Dishonest: 2, Groups: []Group{{Members: 2, Claims: 40, Epochs: 3}}}, []int{14, 13, 5}
	rosters := plan.rosters(chain.ReferenceContinuous())
	for i, want := range claims {
		if rosters[i].Claims != want {
			t.Errorf("epoch %d of the group has %d claims, not %d", i+1, rosters[i].Claims, want)
		}
	}
}
