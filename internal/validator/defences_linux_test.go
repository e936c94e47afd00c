package validator

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
)

func TestAValidatorThatCannotShowItsAdmissionTokenStartsOnlyIfItsOperatorSaysSo(t *testing.T) {
	needs.OwnNetwork(t) // The setting below belongs to this network alone.
	if err := os.WriteFile("/proc/sys/net/ipv4/tcp_fastopen", []byte("0"), 0); err != nil {
		t.Fatal(err)
	}
	v := &Validator{log: slog.New(slog.DiscardHandler)}
	c := Config{SeatPorts: []string{"127.0.0.1:7701", "none", "r3:7701"}}
	if err := v.Serve(t.Context(), c); err == nil || !strings.Contains(err.Error(), "tcp_fastopen") {
		t.Errorf("it ends with %v", err)
	}
	if err := v.checkMachine(Config{SeatPorts: c.SeatPorts[:2]}); err != nil {
		t.Errorf("with no replica beyond loopback, it ends with %v", err)
	}
	c.Without = []string{"badges"}
	if err := v.checkMachine(c); err != nil || !v.defences.Off(defence.Badges) {
		t.Errorf("with the exception, it ends with %v, or does not report it", err)
	}
}
