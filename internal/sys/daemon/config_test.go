package daemon_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

type settings struct {
	DataDir string `type:"path"`
	Listen  string `default:"default"`
	Peers   []string
	Cores   int
	Timeout chain.Duration
	daemon.Logging
}

type command struct {
	Config   daemon.ConfigFile
	Settings settings `embed:""`
}

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func parse(args ...string) (settings, error) {
	var cli struct {
		Run, Other command `cmd:""`
	}
	_, err := kong.Must(&cli, kong.DefaultEnvars("KESTREL"), daemon.OwnVariables()).Parse(append([]string{"run"}, args...))
	return cli.Run.Settings, err
}

func TestFlagBeatsVariableBeatsFile(t *testing.T) {
	path := writeFile(t, "data_dir = 'data'\nlisten = 'file'\npeers = ['a', 'b']\ncores = 1\ntimeout = 0.5\nlog_level = 'warn'")
	t.Setenv("KESTREL_DAEMON_CONFIG", path)
	t.Setenv("KESTREL_DAEMON_LISTEN", "variable")
	t.Setenv("KESTREL_DAEMON_CORES", "2")
	t.Setenv("KESTREL_PEERS", "a user's variable")
	got, err := parse("--cores=3")
	want := settings{
		DataDir: filepath.Join(filepath.Dir(path), "data"), Listen: "variable", Peers: []string{"a", "b"}, Cores: 3,
		Timeout: chain.Duration(time.Second / 2), Logging: daemon.Logging{LogLevel: "warn", LogFormat: "text"},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestMistakeNamesItsKey(t *testing.T) {
	for text, want := range map[string]string{
		"datadir = 'x'":      `unknown key "datadir"; the keys are cores, data_dir,`,
		"cores = 'many'":     `cores cannot be "many"`,
		"listen = ['a']":     "listen is a list",
		"[listen]":           "listen is a table",
		"cores = 1\nlisten":  "node.toml:2:",
		"log_format = 'xml'": `--log-format must be one of "text","json"`,
	} {
		if _, err := parse("--config", writeFile(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
