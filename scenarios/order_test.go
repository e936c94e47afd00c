package scenarios_test

import (
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// With two of its five paths lost it is still ready, so only the metric can tell its operator.
func TestAValidatorWithTwoPortsOutOfOrderSaysThatADefenceIsOff(t *testing.T) {
	needs.Time(t)
	x := newTarget(t, "--dishonest=2", "--providers=0", "--set=block_time=250ms", "--set=trace_bits=18")
	key := filepath.Join(t.TempDir(), "key")
	err := client.WriteKey(key, attack.Secret(1, 1))
	if err != nil {
		t.Fatal(err)
	}
	swapped := slices.Clone(x.seatPorts)
	swapped[3], swapped[4] = swapped[4], swapped[3]
	for off, ports := range [][]string{x.seatPorts, swapped} {
		listen := "127.0.0.1:" + strconv.Itoa(x.port+200+off)
		v := validator(t, x.dir, key, listen, ports...)
		err = v.Start()
		if err != nil {
			t.Fatal(err)
		}
		want, deadline := `kestrel_defence_off{defence="paths"} `+strconv.Itoa(off), time.Now().Add(15*time.Second)
		for page("http://"+listen+"/readyz") == "" || !strings.Contains(page("http://"+listen+"/metrics"), want) {
			if time.Now().After(deadline) || !wait.For(x.ctx, 100*time.Millisecond) {
				t.Errorf("its readiness is %q, and it does not show %s", page("http://"+listen+"/readyz"), want)
				break
			}
		}
		_, _ = v.Process.Kill(), v.Wait()
	}
}

// page is empty unless the request succeeds.
func page(url string) string {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(body)
}
