package echo

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
)

// site is one replica's prober on a real socket, and the socket for that port's other datagrams.
type site struct {
	prober atomic.Pointer[Prober]
	others *net.UDPConn
	stop   func()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start runs the site with an index at a new port, with a new key. It listens on every address, as a replica with a name does.
func start(t *testing.T, sites []*site, own int) {
	needs.RealClock(t)
	free, err := net.ListenUDP("udp", nil)
	must(t, err)
	at := free.LocalAddr().(*net.UDPAddr).AddrPort()
	must(t, free.Close())
	p := New(Config{
		Own: own, Peers: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, Address: at.String(), LinkRate: 125e6, WithoutUplink: true,
		Defences: new(defence.List), Log: slog.New(slog.DiscardHandler),
		Get: func(_ context.Context, peer int, path string, read func(io.Reader) error) error {
			answer := httptest.NewRecorder()
			if other := sites[peer].prober.Load(); other != nil {
				other.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
			}
			return read(answer.Body)
		},
	})
	serve, err := p.Open(at)
	must(t, err)
	s := sites[own]
	s.others, err = Share(at)
	must(t, err)
	s.prober.Store(p)
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { serve(ctx) })
	s.stop = func() {
		s.prober.Store(nil)
		cancel()
		serving.Wait()
		s.others.Close()
	}
	t.Cleanup(s.stop)
}

func TestProbesFollowPeersThatStopAndMoveAndStrangersNeverShareTheirQueues(t *testing.T) {
	sites := []*site{{}, {}, {}}
	for i := range sites {
		start(t, sites, i)
	}
	leader := sites[0].prober.Load()
	await := func(want Verdict) {
		t.Helper()
		for end := time.Now().Add(20 * time.Second); leader.Verdict() != want; time.Sleep(10 * ms) {
			if time.Now().After(end) {
				t.Fatalf("the verdict is %+v, and not %+v", leader.Verdict(), want)
			}
		}
	}
	await(Verdict{Pace: 1, Sound: 2})
	sites[1].stop()
	await(Verdict{Pace: 1, Sound: 1})
	sites[2].stop()
	await(Verdict{})
	if !leader.Defences.Off(defence.Probes) {
		t.Error("it does not say that its peers are on its own machine")
	}
	start(t, sites, 1)
	await(Verdict{Pace: 1, Sound: 1})
	time.Sleep(lostAfter + time.Second)
	await(Verdict{Pace: 1, Sound: 1})

	port := sites[0].others.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	for size := range 2 * headerSize {
		stranger, err := net.Dial("udp", netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port).String())
		must(t, err)
		_, err = stranger.Write(make([]byte, size))
		must(t, err)
		stranger.Close()
		must(t, sites[0].others.SetReadDeadline(time.Now().Add(10*time.Second)))
		for got := -1; got != size; {
			got, err = sites[0].others.Read(make([]byte, largest))
			must(t, err)
		}
	}
}
