package handover

import (
	"errors"
	"testing"
)

func TestALeaderIsUnfitOnlyWhenThoseForWhichADutyWorksAreNoMajority(t *testing.T) {
	sound, noForward := &Account{Term: 1}, &Account{Term: 1, CannotForward: true}
	for name, c := range map[string]struct {
		followers [4]*Account // One that is nil is dead.
		want      error
	}{
		"all sound":             {[4]*Account{sound, sound, sound, sound}, nil},
		"two dead":              {[4]*Account{sound, sound, nil, nil}, nil},
		"two cannot forward":    {[4]*Account{sound, sound, noForward, noForward}, nil},
		"two words are hidden":  {[4]*Account{sound, noForward, nil, nil}, errUnforwardable},
		"three cannot forward":  {[4]*Account{sound, noForward, noForward, noForward}, errUnforwardable},
		"words of another term": {[4]*Account{sound, {}, {}, {}}, errUnforwardable},
	} {
		d := NewDuties(1, []ID{2, 3, 4, 5})
		var why error
		for tick := range ElectionTicks + StallTicks {
			for i, a := range c.followers {
				if a != nil {
					d.Hear(ID(i+2), *a)
				}
			}
			why = d.tick(true)
			if why != nil && tick < StallTicks-1 {
				t.Fatalf("%s: it hands over after only %d ticks", name, tick)
			}
		}
		if !errors.Is(why, c.want) {
			t.Errorf("%s: it hands over for %v", name, why)
		}
	}
}
