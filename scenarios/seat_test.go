package scenarios_test

import (
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Of the seats' ports, the chain's only validator can reach only a follower's.
func TestAValidatorTakesASeatLateAndPlaysThroughAFollower(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	dir, port := t.TempDir(), 4000+os.Getpid()%300*5 // below the ports of the other devnet
	d := startDevnet(t, "--dir", dir, "--port", strconv.Itoa(port), "--validators=0", "--set=block_time=30ms")
	defer func() { _, _ = d.Process.Signal(os.Interrupt), d.Wait() }()
	ledger, secret := must(client.Dial(d.Replicas)), must(client.ReadKey(d.Key))
	bond := must(ledger.Status(ctx)).Constants.Bond
	ports, follower := slices.Repeat([]string{seat.NoPort}, 5), must(ledger.Replica(ctx)).Leader%5
	ports[follower] = must(seat.DefaultPorts(d.Replicas))[follower]

	listen := "127.0.0.1:" + strconv.Itoa(port+200)
	v := validator(t, dir, d.Key, listen, ports...)
	v.Stderr = t.Output()
	if err := v.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = v.Process.Kill(), v.Wait() }()
	watcher := client.DialWatcher(listen)
	awaitSeatless := func() {
		for status := new(api.WatcherStatus); !strings.Contains(status.GetWhy(), "no seat"); status, _ = watcher.Status(ctx) {
			if !wait.For(ctx, 20*time.Millisecond) {
				t.Fatalf("it does not say that it has no seat: %v", status)
			}
		}
	}

	awaitSeatless()
	must(ledger.Send(ctx, secret, chain.Stake{Amount: bond}))
	saved := must(ledger.Send(ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: 2500}))
	if w := must(ledger.AwaitWithdrawal(ctx, saved.ID, nil)); w.Stage != api.Stage_STAGE_PAID {
		t.Fatalf("the withdrawal: %v", w)
	}
	must(ledger.Send(ctx, secret, chain.Unstake{Amount: bond}))
	awaitSeatless()
}
