package scenarios_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// The attacker has overheard one greeting of the validator's. He repeats it, while his own
// seats use their shares of the handshakes.
func TestARepeatedKnockDoesNotKeepItsSeatOut(t *testing.T) {
	const busySeats = 100
	long(t)
	x := newTarget(t, "--dishonest="+strconv.Itoa(busySeats+1), "--set=trace_bits=18")
	addr := x.doors[0]
	identity := func(seat int) *tls.Config {
		return must(door.SeatTLS(attack.Secret(1, seat), x.genesis.Authority, door.Protocol))
	}
	var running sync.WaitGroup
	flooding, stop := context.WithCancel(x.ctx)
	defer running.Wait()
	defer stop()
	repeat := func(greeting []byte, answered func(net.Conn)) {
		for wait.For(flooding, 5*time.Millisecond) {
			if conn, err := net.Dial("tcp", addr); err == nil {
				stop := context.AfterFunc(flooding, func() { conn.Close() })
				_ = conn.(*net.TCPConn).SetLinger(0)
				_, _ = conn.Write(greeting)
				answered(conn)
				stop()
				conn.Close()
			}
		}
	}
	for i := range busySeats {
		own := greeting(identity(i + 1))
		running.Go(func() { repeat(own, func(conn net.Conn) { _, _ = conn.Read(make([]byte, 1)) }) })
	}
	overheard := greeting(identity(0))
	for range 40 {
		running.Go(func() { repeat(overheard, func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }) })
	}
	wait.For(x.ctx, 9*time.Second)
	for began := time.Now(); time.Since(began) < time.Minute; {
		if conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 10 * time.Second}, "tcp", addr, identity(0)); err == nil {
			t.Logf("the seat got in after %v", time.Since(began))
			conn.Close()
			return
		}
	}
	t.Error("the seat was kept out for a minute")
}
