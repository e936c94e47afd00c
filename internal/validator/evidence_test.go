package validator

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
)

// A thief can give false inputs and the true end. The true replicas then name the same end, which shows no lie.
func TestTheTrueEndDoesNotConfirmAnAlarmThatOneOldKeyRaised(t *testing.T) { // bug 2201
	trueEnd := chain.StateRoot{'t'}
	a := agenda{recorded: 1, state: trueEnd}
	a.Confirmed = 1
	news := seat.News{Believed: []place.Certificate{{Replicas: 5, Place: 1, Generation: 1}}}
	news.Roster = place.Roster{{Replicas: 5, Place: 3, Generation: 2}}
	raised := evidenceList{{epoch: 1, own: chain.StateRoot{'f'}, confirmed: trueEnd, raisedBy: place.Roster{{Replicas: 5, Place: 3, Generation: 1}}}}
	if err := raised.after(news, a).alarm(); err != nil {
		t.Errorf("his alarm stands: %v", err)
	}
}
