package daemon

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon/daemontest"
)

// One record of TLS can hold a thousand frames, and one frame can be spread over many records.
func TestReadsArePaidForOnBothSidesOfTLS(t *testing.T) {
	const size = 16_000
	cert, key := daemontest.Certificate(t)
	p := newTestPort(t, Public{TLSCert: cert, TLSKey: key})
	near, far := net.Pipe()
	conn, _ := p.admit(far)
	defer conn.Close()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Write(make([]byte, size)) //nolint:errcheck // the reads would fail
	for range size {
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	expectPaid(t, p, connectionPrice+handshakePrice+size*(bytePrice+transferPrice))
}

// The server learns that a connection has closed only by reading it, which it may not be doing.
func TestDroppingAConnectionEndsItsCalls(t *testing.T) {
	p := smallPort(t, memoryBudget)
	conn := connectFrom(t, p, "192.0.2.1", 1)
	call := withConnection(context.Background(), conn)
	p.hosts.mu.Lock()
	p.hosts.drop(conn.account)
	p.hosts.mu.Unlock()
	select {
	case <-call.Done():
	case <-time.After(time.Minute):
		t.Error("the call goes on")
	}
}

func TestCallsThatOutliveTheirConnectionsAreBounded(t *testing.T) {
	const budget = 4 * connectionBytes
	p := smallPort(t, budget)
	started, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	addr := serve(t, p, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		started <- struct{}{}
		<-release
	}))
	for range 4 * budget / callBytes {
		conn, refused := send(t, addr, []byte("GET / HTTP/1.1\r\nHost: x\r\n\r\n")), make(chan struct{})
		go func() {
			_, _ = conn.Read(make([]byte, 1))
			close(refused)
		}()
		select {
		case <-started:
		case <-refused:
		}
	}
	p.hosts.mu.Lock()
	defer p.hosts.mu.Unlock()
	if p.hosts.leaving > 2*budget {
		t.Errorf("calls without a connection hold %d times the budget", p.hosts.leaving/budget)
	}
}
