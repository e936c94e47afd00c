package consensus

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus/handover"
)

func TestAnAccountSurvivesTheWire(t *testing.T) {
	sent := handover.Account{Term: 7, CannotForward: true}
	b, err := appendMessage(nil, sent)
	must(t, err)
	if got, err := parseMessage(b); err != nil || got != sent {
		t.Errorf("%+v became %+v, %v", sent, got, err)
	}
	if _, err := parseMessage(b[:len(b)-1]); err == nil {
		t.Error("an account that was cut short was taken")
	}
}

// Each unfit leader would otherwise choose the first of its followers, so two of them would pass the lead to and fro.
func TestTheLeadReachesTheOneReplicaThatIsFit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 400*time.Millisecond)
	fit := c.others(c.write(1, 8))[3]
	c.eventually("the fit replica leads", func() bool {
		leader, term := c.leading()
		if leader == nil {
			return false
		}
		leader.SetFetching(term, leader.ID() == fit)
		return leader.ID() == fit
	})
}
