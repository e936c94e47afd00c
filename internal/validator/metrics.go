package validator

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-bridge/kestrel/chain"
)

// metrics shows the status to Prometheus. The rules in deploy/ read it.
type metrics struct{ v *Validator }

func (m metrics) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, out) }

func (m metrics) Collect(out chan<- prometheus.Metric) {
	add := func(kind prometheus.ValueType, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("kestrel_validator_"+name, help, nil, nil), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	s := m.v.Status()
	add(gauge, "ready", "1 if it has caught up and hears the ledger.", flag(s.Ready))
	w, _ := m.v.view.Get()
	add(gauge, "game_open", "1 if the newest block that it has seen leaves an epoch closed and unconfirmed.", flag(w.gameOpen))
	if m.v.Secret != nil {
		add(gauge, "defending", "1 if a game is open, it is ready, and the true claim is in the game.", flag(s.Ready && w.claimed))
	}
	add(gauge, "seatless", "1 if it has a key, and the key has no seat.", flag(errors.Is(m.v.seatErr(), chain.Unbonded)))
	add(gauge, "height", "The last block that it has seen.", float64(s.Height))
	add(gauge, "confirmed_epoch", "The last confirmed epoch that it has seen.", float64(s.ConfirmedEpoch))
	add(gauge, "rebuild_ratio", "How much of the work of catching up is done.", s.Rebuild)
	add(gauge, "agrees", "0 while a false claim is ahead of the true one.", flag(s.Agrees))
	add(gauge, "false_claims", "False claims in the game that is being played.", float64(s.FalseClaims))
	add(gauge, "false_confirmed", "1 once the ledger has confirmed a false claim.", flag(s.Alarm != ""))
	add(gauge, "ticks_left", "The ticks that a lie would still have to gain to be confirmed.", float64(s.TicksLeft))
	add(gauge, "window_ticks", "The total that confirms a claim.", float64(m.v.Genesis.Constants.Window))
	add(gauge, "moves_due", "Moves that are owed now.", float64(s.MovesDue))
	add(gauge, "moves_in_flight", "Moves that are owed and on offer.", float64(s.MovesInFlight))
	add(gauge, "replayed_epochs", "The most confirmed epochs that one recovery had to execute again.", float64(s.ReplayedEpochs))
	add(gauge, "rebuild_seconds", "Its estimate of its slowest return from an empty disk.", time.Duration(m.v.rebuildTime.Load()).Seconds())
	add(counter, "parts_uploaded_total", "Parts of states that replicas lacked and took from it.", float64(m.v.uploaded.Load()))
	add(counter, "moves_sent_total", "Moves offered, each counted once.", float64(s.MovesSent))
	add(counter, "moves_missed_total", "Moves that a tick should have held and did not.", float64(s.MovesMissed))
}

func flag(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
