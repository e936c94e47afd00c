// Package scrape shows Prometheus the metrics that are read off a daemon whenever it asks.
package scrape

import "github.com/prometheus/client_golang/prometheus"

// Readings gathers the metrics of one scrape.
// Its methods never block, so they may be called under a lock.
type Readings struct {
	prefix  string
	metrics []prometheus.Metric
}

// Gauge adds a value that may rise and fall.
func (r *Readings) Gauge(name, help string, value float64) {
	r.add(prometheus.GaugeValue, name, help, value)
}

// Counter adds a value that only rises.
func (r *Readings) Counter(name, help string, value float64) {
	r.add(prometheus.CounterValue, name+"_total", help, value)
}

// Flag adds a gauge that is 1 or 0.
func (r *Readings) Flag(name, help string, set bool) {
	r.Gauge(name, help, map[bool]float64{true: 1}[set])
}

func (r *Readings) add(kind prometheus.ValueType, name, help string, value float64) {
	r.metrics = append(r.metrics, prometheus.MustNewConstMetric(prometheus.NewDesc(r.prefix+name, help, nil, nil), kind, value))
}

// Register has a registry call read now, to learn the metrics' names, and again at each scrape.
func Register(to prometheus.Registerer, prefix string, read func(*Readings)) {
	to.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		r := Readings{prefix: prefix}
		read(&r)
		for _, m := range r.metrics {
			out <- m
		}
	}))
}
