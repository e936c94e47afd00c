package scenarios_test

import (
	"context"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// overheard keeps the last packet that was written to it.
type overheard struct {
	net.Conn
	last *[]byte
}

func (o overheard) Write(packet []byte) (int, error) {
	*o.last = append([]byte(nil), packet...)
	return o.Conn.Write(packet)
}

// The attacker has overheard one initiation of the validator's. He repeats it, while his own
// seats initiation as often as they can.
func TestARepeatedInitiationDoesNotKeepItsSeatOut(t *testing.T) {
	const busySeats = 100
	needs.Time(t)
	x := newTarget(t, "--dishonest="+strconv.Itoa(busySeats+1), "--set=trace_bits=18")
	addr, honest := x.seatPorts[0], x.caller(0)
	var initiation []byte
	honest.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return overheard{conn, &initiation}, err
	}
	must(honest.Call(x.ctx, addr, seatwire.Play)).Close()

	var running sync.WaitGroup
	flooding, stop := context.WithCancel(x.ctx)
	defer running.Wait()
	defer stop()
	for i := range busySeats {
		running.Go(func() {
			for own := x.caller(i + 1); wait.For(flooding, 5*time.Millisecond); {
				if conn, err := own.Call(flooding, addr, seatwire.Play); err == nil {
					conn.Close()
				}
			}
		})
	}
	for range 40 {
		repeated := initiation
		running.Go(func() { keepInitiating(flooding, new(net.Dialer), addr, repeated, 5*time.Millisecond, func() {}) })
	}
	wait.For(x.ctx, 9*time.Second)
	conn, err := honest.Call(x.ctx, addr, seatwire.Play)
	if err != nil {
		t.Fatalf("the seat was kept out: %v", err)
	}
	conn.Close()
}
