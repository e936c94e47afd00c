package validator_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

func (w *world) get(p *sparring.Player, path string) *httptest.ResponseRecorder {
	port, err := daemon.NewPort(daemon.Public{}, slog.New(slog.DiscardHandler))
	w.must(err)
	answer := httptest.NewRecorder()
	p.Handler(port).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
	return answer
}

func TestTheMetricsSayWhetherItIsDefending(t *testing.T) {
	play(t, func(w *world) {
		p := w.startAfresh()
		expect := func(code int, lines ...string) {
			w.Helper()
			time.Sleep(3 * time.Second)
			if answer := w.get(p, "/readyz"); answer.Code != code {
				w.Errorf("/readyz says %d %s, want %d", answer.Code, answer.Body, code)
			}
			metrics := w.get(p, "/metrics").Body.String()
			for _, line := range lines {
				if !strings.Contains(metrics, "\nkestrel_validator_"+line+"\n") {
					w.Errorf("the metrics lack %q", line)
				}
			}
		}
		expect(http.StatusOK, "ready 1", "game_open 0", "defending 0")
		w.closeEpoch()
		expect(http.StatusOK, "ready 1", "game_open 1", "defending 1")
		w.intercept(func(sparring.Step) { <-w.over })
		expect(http.StatusServiceUnavailable, "ready 0", "game_open 1", "defending 0")
	})
}

func TestAlertsAndTheDashboardReadMetricsThatExist(t *testing.T) {
	play(t, func(w *world) {
		metrics := w.get(w.startAfresh(), "/metrics").Body.String()
		for _, file := range []string{"alerts.yml", "dashboard.json"} {
			text, err := os.ReadFile("../../deploy/" + file)
			w.must(err)
			names := regexp.MustCompile(`kestrel_validator_\w+`).FindAllString(string(text), -1)
			if len(names) == 0 {
				w.Errorf("%s reads none of a validator's metrics", file)
			}
			for _, name := range names {
				if !strings.Contains(metrics, "\n"+name+" ") && !strings.Contains(metrics, "\n"+name+"{") {
					w.Errorf("%s reads %s, and there is no such metric", file, name)
				}
			}
		}
	})
}

func TestAlertsPassPromtool(t *testing.T) {
	needs.Program(t, "promtool")
	if out, err := exec.Command("promtool", "test", "rules", "../../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// Bug 2079.
func TestTakesAsLongARequestAsAReplica(t *testing.T) {
	play(t, func(w *world) {
		port, err := daemon.NewPort(daemon.Public{}, slog.New(slog.DiscardHandler))
		w.must(err)
		handler := w.startAfresh().Handler(port)
		for size, taken := range map[int]bool{96 << 10: true, 96<<10 + 1: false} {
			body := strings.NewReader("{}" + strings.Repeat(" ", size-2))
			answer, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/kestrel.v1.Watcher/Status", body)
			request.Header.Set("Content-Type", "application/json")
			if handler.ServeHTTP(answer, request); (answer.Code == http.StatusOK) != taken {
				w.Errorf("it answers %d bytes with %s", size, answer.Body)
			}
		}
	})
}
