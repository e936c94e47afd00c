// Package scrape shows Prometheus the metrics that are read off a daemon whenever it asks.
package scrape

import "github.com/prometheus/client_golang/prometheus"

// Readings gathers the metrics of one scrape.
// Its methods never block, so they may be called under a lock.
type Readings struct {
	prefix  string
	labels  prometheus.Labels
	metrics []prometheus.Metric
}

// With gives a label to each metric that read adds.
func (r *Readings) With(label, value string, read func()) {
	r.labels = prometheus.Labels{label: value}
	defer func() { r.labels = nil }()
	read()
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
	r.metrics = append(r.metrics, prometheus.MustNewConstMetric(prometheus.NewDesc(r.prefix+name, help, nil, r.labels), kind, value))
}

// Register has a registry call read at each scrape.
func Register(to prometheus.Registerer, prefix string, read func(*Readings)) {
	to.MustRegister(collector{prefix, read})
}

type collector struct {
	prefix string
	read   func(*Readings)
}

// Describe names no metrics, since they come and go with the seats.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	r := Readings{prefix: c.prefix}
	c.read(&r)
	for _, m := range r.metrics {
		out <- m
	}
}
