// Package defence keeps a daemon's list of the defences that are not working.
//
// Many defences rest on the machine: its kernel, its limits, its firewall. Nothing else shows
// that one of them is off until the attack comes, so each is checked, and reported here.
package defence

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// Name is how the settings, the log and the metrics refer to a defence. The runbook explains each.
type Name string

// The defences.
const (
	Counter   Name = "counter"   // A replica watches the count of bytes that reach its interface.
	Probes    Name = "probes"    // A leader measures its link, by probes to replicas on other machines.
	Uplink    Name = "uplink"    // Some of those probes cross its uplink, to replicas that are far enough away or to a beacon.
	Beacons   Name = "beacons"   // Each beacon that a replica names is far enough away, and echoes.
	Badges    Name = "badges"    // A seat's call passes any crowd of strangers.
	Untracked Name = "untracked" // No table of flows, which a stranger can fill, stands before the seats' port.
	BBR       Name = "bbr"       // Answers keep their rate though other seats cause losses.
	Link      Name = "link"      // A daemon's link is wide enough for every replica to hear the seats.
	Buffers   Name = "buffers"   // The kernel allows buffers that fill a lane in time.
	Paths     Name = "paths"     // Each of a validator's addresses leads to the replica that its settings say.
	Timing    Name = "timing"    // The chain's constants leave a distant validator time for its moves.
	Recovery  Name = "recovery"  // The chain's constants leave a validator time to recover from a lost disk.
	Files     Name = "files"     // A replica may open a file for each caller that it admits.
)

// List is safe for concurrent use. Its zero value has every defence on.
type List struct {
	mu  sync.Mutex
	off map[Name]bool
}

// Report says why a defence is off, or with nil that it works. It warns when one goes off.
func (l *List) Report(log *slog.Logger, name Name, why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if why != nil && !l.off[name] {
		log.Warn("a defence is off", "defence", name, "why", why)
	}
	if l.off == nil {
		l.off = map[Name]bool{}
	}
	l.off[name] = why != nil
}

// Require is Report for a defence without which a lie can win. If that is off, it returns
// the error with which the daemon must stop, unless the setting "without" names the defence.
func (l *List) Require(log *slog.Logger, name Name, why error, without []string) error {
	if why != nil && !slices.Contains(without, string(name)) {
		return fmt.Errorf("%s, a defence against lies, cannot work here: %w. Mend that, or set without = [%[1]q] to run without it", name, why)
	}
	l.Report(log, name, why)
	return nil
}

// Off reports whether a defence was last found not to work.
func (l *List) Off(name Name) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.off[name]
}

// Register adds a metric for each defence that has been checked.
func (l *List) Register(to prometheus.Registerer) { to.MustRegister(collector{l}) }

type collector struct{ *List }

var offMetric = prometheus.NewDesc("kestrel_defence_off", "1 while a defence does not work. The log says why.", []string{"defence"}, nil)

func (collector) Describe(out chan<- *prometheus.Desc) { out <- offMetric }

func (c collector) Collect(out chan<- prometheus.Metric) {
	c.mu.Lock()
	var metrics []prometheus.Metric
	for name, off := range c.off {
		metrics = append(metrics, prometheus.MustNewConstMetric(offMetric, prometheus.GaugeValue, map[bool]float64{true: 1}[off], string(name)))
	}
	c.mu.Unlock()
	for _, m := range metrics {
		out <- m
	}
}
