package echo

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
)

// The second replica gives its card at once, but reads the first one's only after 3 s, and until then echoes nothing (bug 1320).
func TestProbesThatCameBeforeThePeerHadOurCardAreNoJam(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probers [2]*Prober
		for own := range probers {
			probers[own] = New(Config{
				Own: own, Peers: make([]string, 2), Address: "127.0.0.1:7701", LinkRate: 125e6, WithoutUplink: true,
				Defences: new(defence.List), Log: slog.New(slog.DiscardHandler),
				Get: func(_ context.Context, peer int, path string, read func(io.Reader) error) error {
					answer := httptest.NewRecorder()
					probers[peer].ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
					return read(answer.Body)
				},
			})
		}
		first, second := probers[0], probers[1]
		probeInVain := func() {
			for range 310 {
				time.Sleep(often)
				first.nextProbe(time.Now())
			}
		}
		expect := func(when string, starting bool, pace float64) {
			t.Helper()
			if first.Starting() != starting || first.Verdict().Pace != pace {
				t.Errorf("%s: starting is %v, and the verdict %+v", when, first.Starting(), first.Verdict())
			}
		}
		go first.keepKnowing(t.Context(), first.peers[0])
		probeInVain()
		expect("before the peer has the card", true, 0)
		go second.keepKnowing(t.Context(), second.peers[0])
		time.Sleep(50 * ms)
		expect("just after", false, 1)
		probeInVain()
		expect("once probes are really lost", false, 0)
	})
}
