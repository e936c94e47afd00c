package scenarios_test

import (
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// Two validators share a key. He holds all the paths of one, and four of the other's. The held one gives him initiations for
// the replica on the sound path, and he spends each, to use up the seat's calls there.
func TestWhoeverHoldsOneTwinCannotKeepTheOtherFromItsSoundPath(t *testing.T) {
	needs.Time(t)
	const block = 500 * time.Millisecond
	redial := seatwire.TimingOf(block).Redial
	for name, spends := range map[string]bool{"control, he only blocks the paths": false, "he spends the initiations": true} {
		t.Run(name, func(t *testing.T) {
			x := newTarget(t, ticketConstants(block)...)
			leader := int(must(x.ledger.Replica(x.ctx)).Leader - 1)
			followers := slices.DeleteFunc([]int{1, 2, 3, 4, 0}, func(port int) bool { return port == leader })
			sound := followers[3]

			var kept atomic.Pointer[[]byte]
			var spent atomic.Int64
			spendKept := func() {
				initiation := kept.Swap(nil)
				if spends && initiation != nil {
					spend(x.seatPorts[sound], *initiation)
					spent.Add(1)
				}
			}
			cut := []byte{}
			held, ports := slices.Clone(x.seatPorts), slices.Clone(x.seatPorts)
			for port, addr := range x.seatPorts {
				held[port] = x.intercept(addr, func(packet []byte) []byte {
					if port == sound {
						kept.Store(&packet)
						time.AfterFunc(redial*3/4, spendKept)
					}
					return cut
				})
				if port != sound {
					ports[port] = x.intercept(addr, func([]byte) []byte { return cut })
				}
			}

			key := filepath.Join(t.TempDir(), "key")
			err := client.WriteKey(key, attack.Secret(1, 1))
			if err != nil {
				t.Fatal(err)
			}
			twin := validator(t, x.dir, key, "127.0.0.1:"+strconv.Itoa(x.port+201), held...)
			err = twin.Start()
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _, _ = twin.Process.Kill(), twin.Wait() }()
			x.awaitBlocks(4)
			x.truthWins(t, ports, 4)
			t.Logf("he spent %d initiations", spent.Load())
		})
	}
}
