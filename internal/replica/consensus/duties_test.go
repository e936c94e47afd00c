package consensus

import (
	"errors"
	"testing"
	"time"
)

func TestALeaderIsUnfitOnlyWhenThoseForWhichADutyWorksAreNoMajority(t *testing.T) {
	sound, noForward := &account{Term: 1}, &account{Term: 1, CannotForward: true}
	for name, c := range map[string]struct {
		followers [4]*account // One that is nil is dead.
		want      error
	}{
		"all sound":             {[4]*account{sound, sound, sound, sound}, nil},
		"two dead":              {[4]*account{sound, sound, nil, nil}, nil},
		"two cannot forward":    {[4]*account{sound, sound, noForward, noForward}, nil},
		"two words are hidden":  {[4]*account{sound, noForward, nil, nil}, errUnforwardable},
		"three cannot forward":  {[4]*account{sound, noForward, noForward, noForward}, errUnforwardable},
		"words of another term": {[4]*account{sound, {}, {}, {}}, errUnforwardable},
	} {
		d := newDuties(1, []ID{2, 3, 4, 5})
		var why error
		for tick := range electionTicks + stallTicks {
			for i, a := range c.followers {
				if a != nil {
					d.hear(ID(i+2), *a)
				}
			}
			why = d.tick(true)
			if why != nil && tick < stallTicks-1 {
				t.Fatalf("%s: it hands over after only %d ticks", name, tick)
			}
		}
		if !errors.Is(why, c.want) {
			t.Errorf("%s: it hands over for %v", name, why)
		}
	}
}

func TestAnAccountSurvivesTheWire(t *testing.T) {
	sent := account{7, true}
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
