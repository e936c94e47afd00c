package seatport

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

var referenceTiming = seatwire.TimingOf(2 * time.Second)

func TestDownloadsShareWhatIsLeftAndPauseForACommit(t *testing.T) {
	each := shareOf(125e6, referenceTiming, 20*time.Millisecond, 400_000, 200, false)
	if each.bytes != 6750 || shareOf(125e6, referenceTiming, time.Hour, 0, 200, false).bytes != 17_500 {
		t.Fatalf("the share is %+v", each)
	}
	var a allowance
	a.grant(each)
	a.grant(each)
	a.finish(0)
	if a != 6750-missingPrice {
		t.Errorf("after a missing part the allowance is %d", a)
	}
	if shareOf(125e6, referenceTiming, 20*time.Millisecond, 0, 1, true).bytes != 0 {
		t.Error("downloads go on during a commit")
	}
}

func TestDownloadsAndStrangersTogetherCannotFillTheLink(t *testing.T) {
	most := 200*shareOf(125e6, referenceTiming, 20*time.Millisecond, 0, 200, false).pace + daemon.StrangersRate
	if most >= seatwire.DefaultMbit*1e6/8 {
		t.Errorf("they may be sent %d bytes a second, and questions would then be lost", most)
	}
}

func TestADebtForDownloadsIsPaidOffAndNotForgiven(t *testing.T) {
	var a allowance
	a.spend(3 * missingPrice)
	a.finish(3 * missingPrice)
	a.spend(100)
	a.finish(100)
	a.grant(share{bytes: seatwire.LeastPrice})
	if a != -3*missingPrice {
		t.Errorf("the allowance is %d", a)
	}
	each := shareOf(125e6, referenceTiming, 20*time.Millisecond, 1<<30, 1, false)
	if paused := shareOf(125e6, referenceTiming, 20*time.Millisecond, 0, 1, true); each.bytes != 0 || paused.pace <= 0 || 8*paused.pace > each.pace {
		t.Errorf("a full link leaves %+v, and a commit %+v", each, paused)
	}
}
