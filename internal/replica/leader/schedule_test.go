package leader

import (
	"fmt"
	"testing"
	"time"
)

func TestATermHasOneExtraBlockWhichIsNoTickIfItsFirstComesTooSoonForTheLastLeadersCallers(t *testing.T) {
	const ms, blockTime = time.Millisecond, 2 * time.Second
	elected := time.UnixMilli(0)
	for age, want := range map[time.Duration]string{
		100 * ms:  "1900 3900 5900 7900 ",
		1400 * ms: "600 2600 4600 6600 ",
		1500 * ms: "500 (600) 2500 4500 ",
		2100 * ms: "0 (600) 2000 4000 ",
		time.Hour: "0 (600) 2000 4000 ",
	} {
		s, got := newSchedule(elected, age, elected.Add(-age), blockTime), ""
		for range 4 {
			at := s.next()
			got += fmt.Sprintf(map[bool]string{true: "%d ", false: "(%d) "}[s.mayTick(at)], at.UnixMilli())
			s.advance(at)
		}
		if got != want {
			t.Errorf("after a block that is %s old, the blocks come at %s, want %s", age, got, want)
		}
	}
}
