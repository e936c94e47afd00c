package daemon

import (
	"os"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-bridge/kestrel/internal/sys/corewait"
)

var coreWaitDesc = prometheus.NewDesc("kestrel_core_wait_seconds", "How long the process's threads were ready to run before they got a core.", nil, nil)

// coreWaits collects a summary, whose sum over its count is the mean wait.
type coreWaits struct{ total corewait.Total }

// Describe implements prometheus.Collector.
func (*coreWaits) Describe(to chan<- *prometheus.Desc) { to <- coreWaitDesc }

// Collect implements prometheus.Collector.
func (c *coreWaits) Collect(to chan<- prometheus.Metric) {
	waits := c.total.Update(corewait.ByThread(os.Getpid()))
	to <- prometheus.MustNewConstSummary(coreWaitDesc, uint64(waits.Count), waits.Time.Seconds(), nil)
}
