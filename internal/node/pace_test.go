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

func (s spout) Read(p []byte) (int, error) { return len(p), nil }
func (s spout) RemoteAddr() net.Addr       { return &net.TCPAddr{IP: net.ParseIP(s.host)} }

type spouts struct {
	net.Listener
	next string
}

func (s *spouts) Accept() (net.Conn, error) { return spout{host: s.next}, nil }

func TestAHostsConnectionsShareOneAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 10
		from := new(spouts)
		p := &pacer{from, map[string]*allowance{}}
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
			read("192.0.2.1", seconds*hostRate/int64(len(flood)), &flood[i])
		}
		read("192.0.2.2", 8<<20, &honest)
		read("127.0.0.1", seconds*hostRate, &local)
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
