package clock

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
)

const year = 365 * 24 * time.Hour

// silent stands for the error of a peer that does not answer.
const silent = time.Duration(-1)

// clocksOff returns the first one's Clock, given how wrong each of some clocks is.
func clocksOff(off []time.Duration) *Clock {
	c := &Clock{Patience: time.Second, Log: slog.New(slog.DiscardHandler), Wall: func() time.Time { return time.Now().Add(off[0]).Round(0) }}
	for i := range off[1:] {
		c.Peers = append(c.Peers, peerport.ID(i+1))
	}
	c.Ask = func(ctx context.Context, peer peerport.ID) (time.Time, error) {
		if off[peer] == silent {
			<-ctx.Done()
		}
		return time.Now().Add(off[peer]), ctx.Err()
	}
	return c
}

func TestOneWrongClockCannotMoveTheTimeAhead(t *testing.T) { // bug 3321
	for name, c := range map[string]struct {
		off  []time.Duration
		want time.Duration
	}{
		"all are right":                    {[]time.Duration{time.Second, 0, 0, 0, 0}, 0},
		"its own is fast":                  {[]time.Duration{year, 0, 0, 0, 0}, year},
		"two are fast":                     {[]time.Duration{year, year, 0, 0, 0}, year},
		"its own is fast, and two are out": {[]time.Duration{year, 0, 0, silent, silent}, year},
		"its own is slow":                  {[]time.Duration{-year, 0, 0, 0, 0}, 0},
		"a peer's is slow":                 {[]time.Duration{0, -year, 0, silent, 0}, 0},
		"only two clocks disagree":         {[]time.Duration{0, -year, silent}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			clock := clocksOff(c.off)
			clock.askAll(t.Context(), time.Second)
			if got := clock.excess(t.Context()); got != c.want {
				t.Errorf("%s: it takes off %v", name, got)
			}
		})
	}
}

func TestAClockThatIsSetIsJudgedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		off := make([]time.Duration, 3)
		clock := clocksOff(off)
		clock.askAll(t.Context(), time.Second)
		time.Sleep(time.Minute)
		if off[0] = year; clock.excess(t.Context()) != year {
			t.Error("its own clock leapt ahead, and is believed")
		}
		// That is how machines wake from images with their memory. The leap must show, or the restore would not.
		if off[1], off[2] = year, year; clock.excess(t.Context()) != 0 {
			t.Error("all the clocks leapt ahead, and it goes by the old readings")
		}
	})
}
