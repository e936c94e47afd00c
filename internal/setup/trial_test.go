package setup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
)

func TestOnlyADeclaredTrialHasRoundsShorterThanThePromisedRoundTrip(t *testing.T) { // bug 426
	const promised, block = 100 * time.Millisecond, 25 * time.Millisecond
	plan := testPlan()
	plan.Constants.BlockTime = chain.Duration(block)
	if round := hearing.TimingOf(plan.Constants).Round; round > promised {
		t.Fatalf("a round takes %s, so the test shows nothing", round)
	}
	for _, host := range []string{"10.0.0.1", "192.168.0.1", "[fd00::1]", "r1", "r1.example", "11.0.0.1"} {
		for _, layout := range []Layout{
			{Replicas: []string{host + ":7401"}, WithoutUplink: true},
			{Replicas: []string{"127.0.0.1:7401"}, SeatPorts: []string{host + ":7701"}, Beacons: []string{"b:7702"}},
		} {
			if _, err := plan.found(&layout); err == nil || !strings.Contains(err.Error(), "block_time is 25ms") {
				t.Errorf("%+v: got %v", layout, err)
			}
		}
	}
	plan.Trial = new(true)
	if g := must(plan.found(&Layout{Replicas: []string{"10.0.0.1:7401"}})); !strings.Contains(string(g.Manifest()), `"trial":true`) {
		t.Error("the chain's id does not say that it is a trial")
	}
}

func TestAChainIsATrialOrNamesABeaconOrTheException(t *testing.T) { // bug 112
	private, loopback := []string{"10.0.0.1:7401", "10.0.0.1:7402", "10.0.0.1:7403"}, []string{"127.0.0.1:7401", "localhost:7402", "[::1]:7403"}
	for name, c := range map[string]struct {
		declared       *bool
		layout         Layout
		refused, trial bool
	}{
		"on one private machine":    {layout: Layout{Replicas: private}, refused: true},
		"with a beacon":             {layout: Layout{Replicas: private, Beacons: []string{"b:7702"}}},
		"with the exception":        {layout: Layout{Replicas: private, WithoutUplink: true}},
		"declared a trial":          {declared: new(true), layout: Layout{Replicas: private}, trial: true},
		"on loopback":               {layout: Layout{Replicas: loopback}, trial: true},
		"but for a validator":       {layout: Layout{Replicas: loopback, Validators: []string{"v1:7601"}}, refused: true},
		"on loopback, but for real": {declared: new(false), layout: Layout{Replicas: loopback}, refused: true},
	} {
		dir, plan := t.TempDir(), testPlan()
		plan.Trial = c.declared
		g, _, err := Init(dir, plan, c.layout)
		if c.refused != (err != nil) || c.refused && !strings.Contains(err.Error(), "names no beacon") {
			t.Errorf("%s: got %v", name, err)
		}
		if err != nil {
			continue
		}
		// Only a trial's directories can begin the chain. Any other manifest is as an earlier release would write it.
		_, noLog := os.Stat(filepath.Join(dir, "replica1", DataDir))
		if g.Trial != c.trial || (noLog == nil) != c.trial || strings.Contains(string(g.Manifest()), "trial") != c.trial {
			t.Errorf("%s: trial is %v, and looking for its data gives %v", name, g.Trial, noLog)
		}
	}
}
