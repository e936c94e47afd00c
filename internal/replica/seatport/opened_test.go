package seatport

import (
	"net"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
)

// A seat's call to a replica that is down may fail only after 4 s, and is repeated after 1 s more.
func TestReplicasThatHaveJustStartedMakeNoTickUntilASeatCouldHaveCalled(t *testing.T) { // bug 2014
	simnet.Test(t, func(t *testing.T) {
		host := simnet.New(1).Host("replicas")
		machine, started := host.Start().Env(), time.Now()
		r := startRigAt(t, 100, 5, 2*time.Second, func(c *Config) { c.Env = machine },
			func(port int) (net.Listener, error) { return machine.Listen(host.Address(uint16(7701 + port))) })
		for !r.cut() && time.Since(started) < time.Minute {
			r.apply()
			time.Sleep(2 * time.Second)
		}
		if took := time.Since(started); took < 8*time.Second || took > 11*time.Second {
			t.Errorf("the first tick came after %v", took)
		}
	})
}
