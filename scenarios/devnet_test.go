package scenarios_test

import (
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
)

type devnet struct {
	*exec.Cmd
	Replicas, Validators, Watchers []string
	Key                            string
}

func startDevnet(t *testing.T, args ...string) *devnet {
	t.Helper()
	if !slices.Contains(args, "--preset=continuous") {
		args = append(args, "--preset=hourly")
	}
	d := &devnet{Cmd: kestrel(t, append([]string{"devnet", "--json"}, args...)...)}
	d.Stderr = t.Output()
	output := must(d.StdoutPipe())
	if err := d.Start(); err != nil {
		t.Fatal(err)
	}
	if err := json.NewDecoder(output).Decode(d); err != nil {
		t.Fatal(err, d.Wait())
	}
	return d
}

// validator prepares the command of a validator of the devnet in dir, which can dial only the given ports.
func validator(t *testing.T, dir, key, listen string, ports ...string) *exec.Cmd {
	dir = filepath.Join(dir, "genesis")
	g := must(genesisdir.ReadManifest(dir))
	return kestrel(t, "validator", "--chain", g.ID().String(), "--authority", g.Authority.String(),
		"--key", key, "--data-dir", t.TempDir(), "--listen", listen, "--seat-ports", strings.Join(ports, ","))
}

// listening counts the nodes that still hold their ports.
func (d *devnet) listening() (n int) {
	for _, addr := range slices.Concat(d.Replicas, d.Validators, d.Watchers) {
		if conn, err := net.Dial("tcp", addr); err == nil {
			conn.Close()
			n++
		}
	}
	return n
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestADevnetKeepsItsDataAndLeavesNoProcessBehind(t *testing.T) {
	t.Parallel()
	port := strconv.Itoa(8000 + os.Getpid()%270*5) // below the ports that drills take
	flags := []string{"--dir", t.TempDir(), "--port", port}
	d := startDevnet(t, append(flags, "--set=block_time=30ms")...)
	ledger, secret := must(client.Dial(d.Replicas)), must(client.ReadKey(d.Key))
	saved := must(ledger.Send(t.Context(), secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: 2500}))
	if output, err := kestrel(t, append([]string{"devnet"}, flags...)...).CombinedOutput(); err == nil {
		t.Errorf("a second devnet ran in the same place: %s", output)
	}
	if err := d.Process.Signal(os.Interrupt); err != nil || d.Wait() != nil || d.listening() > 0 {
		t.Fatalf("after Ctrl-C: %v, %v, and %d nodes are left", err, d.ProcessState, d.listening())
	}

	d = startDevnet(t, flags...)
	if w := must(ledger.AwaitWithdrawal(t.Context(), saved.ID, nil)); w.Stage != api.Stage_STAGE_PAID {
		t.Errorf("after the restart: %v", w)
	}
	if runtime.GOOS != "linux" { // only Linux can end the children of a killed parent
		_, _ = d.Process.Signal(os.Interrupt), d.Wait()
	}
	_, _ = d.Process.Kill(), d.Wait()
	for deadline := time.Now().Add(time.Minute); d.listening() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d nodes outlived a killed devnet", d.listening())
		}
	}
}
