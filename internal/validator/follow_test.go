package validator

import (
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

func TestAStateThatIsNotTheConfirmedOneIsNeitherUsedNorKept(t *testing.T) {
	h, _ := smallHistory(t)
	own := newState(h.End())
	page := chain.NameOf(chain.PayPage{Epoch: 1})
	for root, sound := range map[chain.StateRoot]bool{own.Root(): true, {1}: false} {
		paying := chain.Standing{Stage: chain.Paying, Closed: chain.Inbox{Epoch: 1}, Open: chain.Inbox{Epoch: 2}, End: root}
		resting := chain.Standing{Stage: chain.Resting, Open: chain.Inbox{Epoch: 2}, State: root}
		holding := func() *follower {
			f := newFollower(t.Context(), idle(t), &genesis.Genesis{Constants: chain.Reference()}, nil)
			f.states[1], f.runs[2] = own, &run{epoch: 2, from: own.State, stop: func() {}}
			return f
		}
		expectKept := func(f *follower, after string) {
			if (f.states[1] != nil) != sound || (f.runs[2] != nil) != sound {
				t.Errorf("it is %t that the state is sound, and after %s it has %d states and %d runs", sound, after, len(f.states), len(f.runs))
			}
		}

		f := holding()
		if proved := f.page(paying, page) != nil; proved != sound {
			t.Errorf("it is %t that the state is sound, and %t that a page of it is proved", sound, proved)
		}
		f.checkStates(paying)
		expectKept(f, "a confirmation")
		if errors.Is(f.alarm, ErrFalseConfirmed) == sound {
			t.Errorf("it is %t that the state is sound, and the alarm is %v", sound, f.alarm)
		}

		f = holding()
		f.keepOnlyProved(resting)
		expectKept(f, "a retraction")
	}
}
