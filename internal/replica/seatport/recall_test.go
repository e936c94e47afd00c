package seatport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	seatclient "github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
)

// recallingRig is some replicas that have just started on a simulated machine, and whose chain recalls its seats.
func recallingRig(t *testing.T, replicas int) (*rig, func(ctx context.Context, address string) (net.Conn, error)) {
	host := simnet.New(1).Host("replicas")
	machine := host.Start().Env()
	r := startRigAt(t, 100, replicas, 2*time.Second, func(c *Config) { c.Env = machine },
		func(port int) (net.Listener, error) { return machine.Listen(host.Address(uint16(7701 + port))) })
	r.t = t
	for _, p := range r.ports {
		done := make(chan struct{})
		p.order(func(l *loop) {
			defer close(done)
			view := *p.told.Load()
			view.Settlement.Recalls = true
			p.Tell(view)
			l.calledBy = time.Time{}
		})
		<-done
	}
	r.view.Settlement.Recalls = true
	return r, func(ctx context.Context, address string) (net.Conn, error) { return machine.Dial(ctx, "tcp", address) }
}

func TestReplicasThatRecallMakeNoTickAfterAStartUntilASeatCouldHaveCalledOnce(t *testing.T) { // bugs 2014 and 2600
	simnet.Test(t, func(t *testing.T) {
		started := time.Now()
		r, _ := recallingRig(t, 5)
		for !r.cut() && time.Since(started) < time.Minute {
			r.apply()
			time.Sleep(50 * time.Millisecond)
		}
		if took := time.Since(started); took < 2900*time.Millisecond || took > 3100*time.Millisecond {
			t.Errorf("the first tick came after %v", took)
		}
	})
}

// The seat's last call was admitted a moment before, and its first calls after the hang-up hang.
func TestASeatIsBackInTimeAfterAHangUp(t *testing.T) { // bug 2601
	for hanging := range int64(4) {
		simnet.Test(t, func(t *testing.T) {
			r, dial := recallingRig(t, 1)
			var toHang atomic.Int64
			client := seatclient.New(seatclient.Config{
				Secret: secret(0), Authority: r.authority, Ports: r.addresses, Oracle: oracle,
				Dial: func(ctx context.Context, address string) (net.Conn, error) {
					if toHang.Add(-1) >= 0 {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					return dial(ctx, address)
				},
			})
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			running.Go(func() { client.Run(t.Context()) })
			playing := &r.ports[0].Counts.Playing
			r.await("a call", func() bool { return playing.Load() == 1 })
			time.Sleep(50 * time.Millisecond)

			toHang.Store(hanging)
			r.inLoop((*loop).hangUpOnPlayers)
			if playing.Load() != 0 {
				t.Fatal("the connection is kept")
			}
			time.Sleep(time.Duration(hanging+1)*300*time.Millisecond + 100*time.Millisecond)
			if playing.Load() != 1 {
				t.Errorf("after %d calls that hang, the seat is not back", hanging)
			}
			time.Sleep(10 * time.Second)
			if news, _ := client.News(); playing.Load() != 1 || news.Trouble != nil {
				t.Errorf("after %d calls that hang, the seat has %d connections, and tells of %v", hanging, playing.Load(), news.Trouble)
			}
		})
	}
}
