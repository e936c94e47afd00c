package defence

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestADefenceAgainstLiesIsOffOnlyIfItsOperatorSaysSo(t *testing.T) {
	var l List
	var logged strings.Builder
	log, why := slog.New(slog.NewTextHandler(&logged, nil)), errors.New("the kernel is too old")
	if err := l.Require(log, Badges, why, []string{"probes"}); err == nil || !strings.Contains(err.Error(), why.Error()) {
		t.Errorf("with another defence excepted, the start ends with %v", err)
	}
	if err := errors.Join(l.Require(log, Badges, why, []string{"badges"}), l.Require(log, Probes, nil, nil)); err != nil {
		t.Fatal(err)
	}
	l.Report(log, Badges, why)
	if strings.Count(logged.String(), why.Error()) != 1 {
		t.Errorf("it should warn once, but logged %q", logged.String())
	}
	registry := prometheus.NewRegistry()
	l.Register(registry)
	families, err := registry.Gather()
	if err != nil || len(families) != 1 || len(families[0].Metric) != 2 {
		t.Fatalf("the metrics are %v: %v", families, err)
	}
	for _, m := range families[0].Metric {
		if off := m.Gauge.GetValue() == 1; off != (m.Label[0].GetValue() == "badges") {
			t.Errorf("a metric says %v", m)
		}
	}
}
