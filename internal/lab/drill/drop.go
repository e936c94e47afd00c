package drill

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/lab/blackhole"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// PrepareNetwork starts this program afresh in a network namespace of its own, if the scenario drops packets.
// Call it before anything that must not be done twice.
func PrepareNetwork(s *scenario.Scenario) error {
	if !dropsPackets(s) {
		return nil
	}
	return blackhole.Isolate()
}

func dropsPackets(s *scenario.Scenario) bool {
	return slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Action == scenario.Drop })
}

// prepareDrops tells the firewall which packets are each replica's.
func (s *stage) prepareDrops() (err error) {
	if !dropsPackets(s.Scenario) {
		return nil
	}
	for i, r := range s.replicas {
		r.host, err = blackhole.NewHost(i, []string{r.API, r.SeatPort}, []string{r.Peer})
		if err != nil {
			return err
		}
		r.Group = r.host.Group
	}
	return nil
}
