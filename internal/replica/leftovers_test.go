package replica

import (
	"context"
	"fmt"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// failOnLeftovers fails a simulated test if a goroutine of a replica, a seat or a client outlives it, and so waits for something that
// watches no context. Every token is given back by a deferred call, so only such a goroutine can keep one. Only a hung disk may do that.
func failOnLeftovers(t *testing.T) {
	pprof.SetGoroutineLabels(pprof.WithLabels(t.Context(), pprof.Labels("test", fmt.Sprintf("%p", t))))
	t.Cleanup(func() {
		pprof.SetGoroutineLabels(t.Context())
		time.Sleep(time.Minute)
		for _, stack := range stacksWith(t, "kestrel-bridge/kestrel/") {
			t.Errorf("left over: %s", stack)
		}
	})
}

// stacksWith lists the goroutines of a simulated test whose stacks hold some text, but none that waits for a hung disk.
func stacksWith(t *testing.T, text string) (stacks []string) {
	var profile strings.Builder
	must(t, pprof.Lookup("goroutine").WriteTo(&profile, 1))
	for stack := range strings.SplitSeq(profile.String(), "\n\n") {
		if strings.Contains(stack, fmt.Sprintf(`"%p"`, t)) && strings.Contains(stack, text) && !strings.Contains(stack, "(*gate).pass") {
			stacks = append(stacks, stack)
		}
	}
	return stacks
}

// A replica that stops ends every context, so failOnLeftovers cannot see a wait that only outlasts its own call.
func TestACallThatWaitsForSilentPeersEndsWhileItsReplicaRuns(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const handler = "connect.(*Handler).ServeHTTP"
		c := startCluster(t, 3, testConstants())
		saved, err := c.dial().Deliver(c.ctx, c.sign(1, chain.Pay{To: account(2), Amount: 1}))
		must(t, err)
		attest := &api.AttestRequest{About: &api.AttestRequest_Id{Id: saved.ID.String()}, Majority: true}
		for _, m := range c.members {
			ctx, hangUp := context.WithCancel(c.ctx)
			var calls sync.WaitGroup
			c.isolate(m)
			for range 20 {
				envelope := c.sign(1, chain.Pay{To: account(2), Amount: 1}).Encode()
				calls.Go(func() { _, _ = once(m).Attest(ctx, attest) })
				calls.Go(func() { _, _ = once(m).Status(ctx, &api.StatusRequest{}) })
				calls.Go(func() { _, _ = once(m).Submit(ctx, &api.SubmitRequest{Envelope: envelope}) })
				calls.Go(func() { _, _ = once(m).SubmitBatch(ctx, &api.SubmitBatchRequest{Envelopes: [][]byte{envelope}}) })
			}
			time.Sleep(100 * time.Millisecond)
			if len(stacksWith(t, handler)) == 0 {
				t.Fatal("no call waits, so the test shows nothing")
			}
			hangUp()
			calls.Wait()
			time.Sleep(5 * time.Second) // Over HTTP/1.1 the port does not see a caller hang up, so the call lasts until its own deadline.
			if left, moves := stacksWith(t, handler), c.metric(m, "waiting_moves"); len(left) > 0 || moves > 0 {
				t.Errorf("%s still holds %v moves, and runs %s", m.name, moves, left)
			}
			c.heal()
			c.await("a receipt", func() bool { _, err := once(m).Attest(c.ctx, attest); return err == nil })
			c.roles()
		}
	})
}
