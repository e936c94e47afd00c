package replica

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
)

func (s *stream) status() *api.StatusResponse {
	status, err := s.dial(s.leader).Status(s.ctx)
	must(s.t, err)
	return status
}

func TestAForecastKnowsOfAnAbsentSeatAndOfWhenItGoesDormant(t *testing.T) { // bug 1124
	simulate(t, func(t *testing.T) {
		s := newStream(t)
		window := s.genesis.Constants.Window
		s.connect(streamSeats - 1)
		for range 8 {
			s.run(1) // This sends nothing, so the chain is idle.
		}
		if now := s.status(); len(now.Forecast.Awaited) != 1 || now.Forecast.Expected < now.Height+window {
			t.Errorf("idle at block %d, the forecast is %v", now.Height, now.Forecast)
		}
		s.run(int(window) - 2)
		if now := s.status(); len(now.Forecast.Awaited) != 1 || now.Forecast.Expected >= now.Height+window {
			t.Errorf("at block %d, when the seat is nearly dormant, the forecast is %v", now.Height, now.Forecast)
		}
	})
}
