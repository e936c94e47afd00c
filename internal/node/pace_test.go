package node

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// spout is a connection from a host that sends without end.
type spout struct {
	net.Conn
	host string
}

func (s spout) Read(p []byte) (int, error)  { return len(p), nil }
func (s spout) Write(p []byte) (int, error) { return len(p), nil }
func (s spout) RemoteAddr() net.Addr        { return &net.TCPAddr{IP: net.ParseIP(s.host)} }

type spouts struct {
	net.Listener
	next string
}

func (s *spouts) Accept() (net.Conn, error) { return spout{host: s.next}, nil }

func TestAHostsConnectionsShareOneAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 10
		from := new(spouts)
		p := &pacer{from, map[string]*link{}}
		var reading sync.WaitGroup
		read := func(host string, bytes int64, took *time.Duration) {
			from.next = host
			conn, _ := p.Accept()
			reading.Go(func() {
				began := time.Now()
				_, _ = io.CopyN(io.Discard, conn, bytes)
				*took = time.Since(began)
			})
		}
		var flood [16]time.Duration
		var honest, local time.Duration
		for i := range flood {
			read("192.0.2.1", seconds*readRate/int64(len(flood)), &flood[i])
		}
		read("192.0.2.2", 8<<20, &honest)
		read("127.0.0.1", seconds*readRate, &local)
		reading.Wait()
		var last time.Duration
		for _, took := range flood {
			last = max(last, took)
		}
		if last.Round(time.Second) != seconds*time.Second-hostBurst || honest != 0 || local != 0 {
			t.Errorf("the flood took %v, another host %v, and this one %v", last, honest, local)
		}
	})
}

func TestAHostIsWrittenToOnlySoFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := (&pacer{&spouts{next: "192.0.2.1"}, map[string]*link{}}).Accept()
		began := time.Now()
		_, _ = io.CopyN(conn, spout{}, 10*writeRate)
		if took := time.Since(began); took.Round(time.Second) != 10*time.Second-hostBurst {
			t.Errorf("it took %v", took)
		}
	})
}
