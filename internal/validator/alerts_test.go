package validator_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

func get(v *validator.Validator, path string) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	v.Handler().ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
	return answer
}

func TestIsReadyOnlyOnceItHasCaughtUp(t *testing.T) {
	w := newWorld(t)
	if answer := get(validator.New(w.options()), "/readyz"); answer.Code != http.StatusServiceUnavailable {
		t.Errorf("before it has run: %d %s", answer.Code, answer.Body)
	}
	p := w.start(w.options())
	w.eventually("readiness", func() bool {
		w.block(p)
		return get(p.Validator, "/readyz").Code == http.StatusOK
	})
}

func TestAlertsReadMetricsThatExist(t *testing.T) {
	w := newWorld(t)
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	w.must(err)
	metrics := get(validator.New(w.options()), "/metrics").Body.String()
	names := regexp.MustCompile(`kestrel_validator_\w+`).FindAllString(string(rules), -1)
	if len(names) == 0 {
		t.Fatal("no rule reads a validator's metrics")
	}
	for _, name := range names {
		if !strings.Contains(metrics, "\n"+name+" ") {
			t.Errorf("there is no metric %s", name)
		}
	}
}

func TestAlertsPassPromtool(t *testing.T) {
	needs.Program(t, "promtool")
	if out, err := exec.Command("promtool", "test", "rules", "../../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
