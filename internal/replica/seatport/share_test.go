package seatport

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

const referenceRate = 125e6 * seatwire.DownloadPercent / 100

var referenceTiming = seatwire.TimingOf(2 * time.Second)

func TestDownloadsShareWhatIsLeftAndPauseForACommit(t *testing.T) {
	each := shareOf(referenceRate, 0, referenceTiming, 20*time.Millisecond, 400_000, 200, false)
	if each.bytes != 6750 || shareOf(referenceRate, 0, referenceTiming, time.Hour, 0, 200, false).bytes != 17_500 {
		t.Fatalf("the share is %+v", each)
	}
	var a allowance
	a.grant(each)
	a.grant(each)
	a.finish(0)
	if a != 6750-missingPrice {
		t.Errorf("after a missing part the allowance is %d", a)
	}
	if shareOf(referenceRate, 0, referenceTiming, 20*time.Millisecond, 0, 1, true).bytes != 0 {
		t.Error("downloads go on during a commit")
	}
}

func TestDownloadsAndStrangersTogetherCannotFillTheLink(t *testing.T) {
	most := 200*shareOf(referenceRate, 0, referenceTiming, 20*time.Millisecond, 0, 200, false).pace + daemon.StrangersRate
	if most >= seatwire.DefaultMbit*1e6/8 {
		t.Errorf("they may be sent %d bytes a second, and questions would then be lost", most)
	}
}

func TestDownloadsBorrowOnlyWhatStrangersLeave(t *testing.T) {
	const link, sweep = 125e6, 20 * time.Millisecond
	var l loan
	var taken uint64
	// play counts the sweeps in which the link is offered more than it takes.
	play := func(strangers float64, sweeps int) (overfull int) {
		for range sweeps {
			if float64(200*shareOf(referenceRate, l.rate, referenceTiming, sweep, 0, 200, false).pace)+strangers >= link {
				overfull++
			}
			taken += uint64(strangers * sweep.Seconds())
			l.follow(link, taken, sweep)
		}
		return overfull
	}
	for _, strangers := range []float64{daemon.StrangersRate / 10, daemon.StrangersRate / 2, daemon.StrangersRate} {
		if overfull := play(0, 3000); overfull > 0 || l.rate < 0.199*link {
			t.Errorf("with no strangers it lends %.0f, and %d sweeps are overfull", l.rate, overfull)
		}
		if overfull := play(strangers, 3000); overfull > 1 {
			t.Errorf("strangers who take %.0f overfill %d sweeps", strangers, overfull)
		}
	}
	for range 100 {
		if play(0, 100)+play(daemon.StrangersRate, 1) > 0 {
			t.Fatal("a burst in each block overfills the link")
		}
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
	each := shareOf(referenceRate, 0, referenceTiming, 20*time.Millisecond, 1<<30, 1, false)
	if paused := shareOf(referenceRate, 0, referenceTiming, 20*time.Millisecond, 0, 1, true); each.bytes != 0 || paused.pace <= 0 || 8*paused.pace > each.pace {
		t.Errorf("a full link leaves %+v, and a commit %+v", each, paused)
	}
}
