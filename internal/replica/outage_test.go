package replica

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func TestAgreementsResumeAtOnceAfterAPowerCut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s, bug := newStream(t), known.Bug(t, 2560)
		s.connect(streamSeats)
		if len(agreements(s.run(6))) == 0 {
			t.Fatal("nothing is agreed before the power cut")
		}
		s.cutPower(s.members...)
		s.startAll()
		s.leader, s.followers = s.roles()
		last, window := s.height, s.genesis.Constants.Window
		agreed := agreements(s.run(int(window) + 10))
		if len(agreed) == 0 {
			t.Fatal("nothing is agreed even after a window")
		}
		if waited := agreed[0] - last; waited > window/2 {
			bug.Errorf("every seat signs, and the first agreement comes %d blocks after the power cut", waited)
		}
	})
}
