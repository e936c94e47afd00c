package seatport

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	player "github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
)

// lostToStalls is TestALeaderThatStallsDoesNotCostAFollowersSeatATick on a simulated clock.
// Each stall begins some time after a block, and the seat may stand still for a while when it ends.
func lostToStalls(t *testing.T, after, seatStands time.Duration) (lost int) {
	network := simnet.New(1)
	network.SetDefault(simnet.Link{Delay: pathsBlock / 40})
	host := network.Host("replicas")
	replicas, validator := host.Start().Env(), network.Host("validator").Start().Env()
	f := &fivePaths{rig: startRig(t, 5, pathsBlock, func(c *Config) { c.LinkRate, c.Env = 25e6, replicas },
		func(port int) (net.Listener, error) { return replicas.Listen(host.Address(uint16(7701 + port))) })}
	f.t, f.pile, f.height, f.due = t, 0, 5, nil
	f.elect(0)

	var standsUntil atomic.Int64
	honest := player.New(player.Config{
		Secret: secret(0), Authority: f.authority, Ports: f.addresses, Env: validator,
		Oracle: func(_ context.Context, q seatwire.Question) seatwire.Answer {
			if left := time.Until(time.Unix(0, standsUntil.Load())); left <= seatStands {
				time.Sleep(left)
			}
			return answerTo(q)
		},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address != f.addresses[4] {
				return nil, io.EOF
			}
			return validator.Dial(ctx, "tcp", address)
		},
	})
	honest.Back(backing)
	go honest.Run(t.Context())
	f.warmUp()
	f.ticks(3)
	for range 4 {
		time.Sleep(after)
		standsUntil.Store(time.Now().Add(8*pathsBlock + seatStands).UnixNano())
		f.ports[0].order(func(*loop) { time.Sleep(8 * pathsBlock) })
		_, n := f.ticks(3)
		lost += n
	}
	return lost
}

func TestALeadersStallCostsATickOnlyIfTheSeatStandsStillToo(t *testing.T) {
	needs.Time(t)
	for _, c := range []struct{ after, seatStands time.Duration }{
		{0, 0}, {pathsBlock / 20, 0}, {pathsBlock / 10, 0}, {pathsBlock / 2, 0}, {pathsBlock * 9 / 10, 0},
		{pathsBlock / 10, pathsBlock / 2}, {pathsBlock / 10, 2 * pathsBlock},
	} {
		t.Run(fmt.Sprintf("after %v, and the seat stands for %v", c.after, c.seatStands), func(t *testing.T) {
			t.Parallel()
			simnet.Test(t, func(t *testing.T) {
				if lost := lostToStalls(t, c.after, c.seatStands); (lost > 0) != (c.seatStands > pathsBlock) {
					t.Errorf("%d ticks were lost", lost)
				}
			})
		})
	}
}
