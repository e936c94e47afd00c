package validator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// metrics shows the status to Prometheus. The rules in deploy/ read it.
type metrics struct{ v *Validator }

func (m metrics) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, out) }

func (m metrics) Collect(out chan<- prometheus.Metric) {
	add := func(kind prometheus.ValueType, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("kestrel_validator_"+name, help, nil, nil), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	o := m.v.look()
	s := m.v.status(o)
	var window uint64
	if o.manifest != nil {
		window = o.manifest.Constants.Window
	}
	add(gauge, "ready", "1 if it hears the ledger, and would answer whatever is due.", flag(s.Ready))
	add(gauge, "game_open", "1 if the newest head shows an epoch that is closed and not confirmed.", flag(o.gameOpen()))
	add(gauge, "defending", "1 if a game is open, and a fresh head from the leader shows this seat's backing.", flag(o.gameOpen() && o.defence() == nil))
	add(gauge, "seatless", "1 if the replicas say that its key has no seat.", flag(o.seatless()))
	add(gauge, "height", "The last block that it has heard of.", float64(s.Height))
	add(gauge, "confirmed_epoch", "The last confirmed epoch that it has heard of.", float64(s.ConfirmedEpoch))
	add(gauge, "rebuild_ratio", "How much of the work of catching up is done.", s.Rebuild)
	add(gauge, "false_confirmed", "1 once the ledger has confirmed another state than the true one.", flag(s.Alarm != ""))
	add(gauge, "ticks_left", "The ticks that the best other claim would still have to gain to be confirmed.", float64(s.TicksLeft))
	add(gauge, "window_ticks", "The total that confirms a claim.", float64(window))
	add(gauge, "moves_due", "Moves that were due when its last turn began.", float64(s.MovesDue))
	add(gauge, "replayed_epochs", "The most confirmed epochs that one recovery had to execute again.", float64(s.ReplayedEpochs))
	add(gauge, "rebuild_seconds", "Its estimate of its slowest return from an empty disk.", time.Duration(m.v.recoveryTime.Load()).Seconds())
	add(counter, "parts_uploaded_total", "Parts of states that it has sent to replicas that asked.", float64(m.v.partsSent.Load()))
	add(counter, "moves_sent_total", "Questions that it has answered with a move.", float64(s.MovesSent))
}

func flag(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
