package daemon

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// spout is a connection from a host that sends without end, so many bytes at a time.
type spout struct {
	net.Conn
	host   string
	each   int
	closed atomic.Bool
}

func (s *spout) Read(p []byte) (int, error)  { return min(len(p), s.each), nil }
func (s *spout) Write(p []byte) (int, error) { return len(p), nil }
func (s *spout) Close() error                { s.closed.Store(true); return nil }

func (s *spout) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(s.host), 1))
}

func newTestPort(t testing.TB, c Public) *Port {
	p, err := NewPort(c, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func connectFrom(t *testing.T, p *Port, host string, each int) *meteredConn {
	conn, ok := p.admit(&spout{host: host, each: each})
	if !ok {
		t.Fatalf("%s was turned away", host)
	}
	t.Cleanup(func() { conn.Close() })
	return conn.(*meteredConn)
}

// callOn is the context of a call on a connection.
func callOn(ctx context.Context, p *Port, conn *meteredConn) context.Context {
	return context.WithValue(ctx, callKey{}, &call{connection: conn.account, cores: p.cores})
}

func TestAFloodCostsTheSameHoweverLargeItIs(t *testing.T) {
	const cores, seconds = 0.25, 2
	for _, flood := range []struct{ hosts, connections, each int }{{1, 1, 1000}, {1, 200, 1000}, {64, 8, 1000}, {64, 1, 9}} {
		synctest.Test(t, func(t *testing.T) {
			p := newTestPort(t, Public{PublicCores: cores})
			var conns []net.Conn
			var reads atomic.Int64
			for i := range flood.hosts * flood.connections {
				conn := connectFrom(t, p, fmt.Sprint("192.0.2.", i%flood.hosts), flood.each)
				conns = append(conns, conn)
				go func() {
					for buffer := make([]byte, flood.each); ; reads.Add(1) {
						if _, err := conn.Read(buffer); err != nil {
							return
						}
					}
				}()
			}
			time.Sleep(time.Second)
			before := reads.Load()
			time.Sleep(seconds * time.Second)
			cost := time.Duration(reads.Load()-before) * (transferPrice + time.Duration(flood.each)*bytePrice)
			if share := cost.Seconds() / seconds; share < 0.9*cores || share > 1.1*cores {
				t.Errorf("%+v took %.2f cores", flood, share)
			}

			began := time.Now()
			_, _ = connectFrom(t, p, "198.51.100.1", 100).Read(make([]byte, 100))
			if took, round := time.Since(began), time.Duration(flood.hosts+1)*topUp*(1/cores); took > round {
				t.Errorf("under %+v another host waited %v, which is more than one turn of each", flood, took)
			}
			for _, conn := range conns {
				conn.Close()
			}
		})
	}
}

func TestAHostInDebtHoldsUpOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTestPort(t, Public{PublicCores: 1})
		debtor := connectFrom(t, p, "192.0.2.1", 1)
		debtor.account.spend(burst + time.Second)
		began := time.Now()
		_ = Work(callOn(t.Context(), p, connectFrom(t, p, "192.0.2.2", 1)), func() {})
		other := time.Since(began)
		_ = Work(callOn(t.Context(), p, debtor), func() {})
		if own := time.Since(began); other > 2*topUp || own < time.Second {
			t.Errorf("the other host waited %v, and the debtor %v", other, own)
		}
	})
}

func TestOnlyListedCallersAreExempt(t *testing.T) {
	for host, paced := range map[string]bool{"127.0.0.1": true, "::1": true, "10.0.0.7": false, "::ffff:10.0.0.7": false, "10.0.0.8": true, "10.1.2.3": false} {
		synctest.Test(t, func(t *testing.T) {
			conn := connectFrom(t, newTestPort(t, Public{Exempt: []string{"10.0.0.7", "10.1.0.0/16"}}), host, 1<<20)
			began := time.Now()
			if _, _ = io.CopyN(io.Discard, conn, 1<<28); time.Since(began) > 0 != paced {
				t.Errorf("%s took %v", host, time.Since(began))
			}
		})
	}
}

func TestHangingUpDoesNotCancelADebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTestPort(t, Public{PublicCores: 1})
		conn := connectFrom(t, p, "2001:db8::1", 1)
		conn.Close()
		conn.account.spend(burst + 2*maxDebt)
		if _, ok := p.admit(&spout{host: "2001:db8::2"}); ok {
			t.Error("a machine in debt got in again by another of its addresses")
		}
		time.Sleep(3 * maxDebt)
		p.hosts.mu.Lock()
		defer p.hosts.mu.Unlock()
		if len(p.hosts.byAddr) > 0 {
			t.Error("a host that has paid and gone is remembered")
		}
	})
}

// expectEarlyTurn lines up a flood's calls behind its first, which holds the
// only core, and then an honest call.
func expectEarlyTurn(t *testing.T, connections int, honest string) {
	synctest.Test(t, func(t *testing.T) {
		p := newTestPort(t, Public{PublicCores: 1})
		p.cores = make(chan struct{}, 1)
		var flood []*meteredConn
		for range connections {
			flood = append(flood, connectFrom(t, p, "192.0.2.1", 1))
		}
		var order []string
		var calls sync.WaitGroup
		gate := make(chan struct{})
		work := func(conn *meteredConn, name string) {
			calls.Go(func() { _ = Work(callOn(t.Context(), p, conn), func() { <-gate; order = append(order, name) }) })
			synctest.Wait()
		}
		for i := range 100 {
			work(flood[i%connections], "flood")
		}
		work(connectFrom(t, p, honest, 1), "honest")
		close(gate)
		calls.Wait()
		if at := slices.Index(order, "honest"); at != 1 || len(order) != 101 {
			t.Fatalf("the honest call was served after %d of %d others", at, len(order)-1)
		}
	})
}

func TestAFloodingConnectionGetsOneTurnLikeAnyOther(t *testing.T) { expectEarlyTurn(t, 1, "192.0.2.1") }

func TestAHostWithManyConnectionsGetsOneTurnLikeAnyOther(t *testing.T) {
	expectEarlyTurn(t, 100, "192.0.2.2")
}

func TestWorkIsChargedForItsProcessorTime(t *testing.T) {
	p := newTestPort(t, Public{PublicCores: 1})
	ctx := callOn(t.Context(), p, connectFrom(t, p, "192.0.2.1", 1))
	const busy, asleep = 20 * time.Millisecond, 200 * time.Millisecond
	err := Work(ctx, func() {
		for spent := time.Duration(0); spent < busy; {
			spent += Timed(func() { _ = make([]byte, 1<<20) })
		}
		time.Sleep(asleep)
	})
	p.hosts.mu.Lock()
	defer p.hosts.mu.Unlock()
	if err != nil || p.hosts.handed < busy || p.hosts.handed > asleep {
		t.Errorf("it was charged %v (%v)", p.hosts.handed, err)
	}
}

func TestACallStartsOnlyInItsHostsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTestPort(t, Public{PublicCores: 1})
		debtor := connectFrom(t, p, "192.0.2.1", 1)
		debtor.account.spend(burst + time.Second)
		began, request := time.Now(), httptest.NewRequestWithContext(withConnection(t.Context(), debtor), http.MethodGet, "/", nil)
		p.meter(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if waited := time.Since(began); waited < time.Second {
				t.Errorf("it started after %v", waited)
			}
		})).ServeHTTP(httptest.NewRecorder(), request)
	})
}

func TestAPortThatWakesLateDoesNotMakeUpForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTestPort(t, Public{PublicCores: 1})
		connectFrom(t, p, "192.0.2.1", 1).account.spend(burst + time.Second)
		p.hosts.mu.Lock()
		defer p.hosts.mu.Unlock()
		before := p.hosts.handed
		p.hosts.earned = p.hosts.earned.Add(-burst) // as if its timer had waited that long for a core
		if p.hosts.handOut(); p.hosts.handed-before > lateness+topUp {
			t.Errorf("it handed out %v at once", p.hosts.handed-before)
		}
	})
}
