package scenarios_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// swallowAnswers swallows a frame that is longer than an honest backing, and all that follows it, if it is told to at the time.
func swallowAnswers(now func() bool) meddling {
	_, backing := seatwire.Backing{Epochs: make([]worklist.Executed, 1)}.Encode()
	return func(_ context.Context, seat, replica net.Conn) {
		go func() {
			for frame := nextFrame(seat); frame != nil; frame = nextFrame(seat) {
				if len(frame) > seatwire.FramedSize(len(backing)) && now() {
					_, _ = io.Copy(io.Discard, seat)
					return
				}
				_, _ = replica.Write(frame)
			}
		}()
		_, _ = io.Copy(seat, replica)
	}
}

// He swallows the answers on four paths. The fifth he breaks for a block's time whenever it carries one, for half of the censorship budget.
func TestWhoeverHoldsFourPathsAndBreaksTheFifthCannotHaveALieConfirmed(t *testing.T) {
	needs.Time(t)
	const block, breaks = 500 * time.Millisecond, 5
	x := newTarget(t, ticketConstants(block)...)
	ports, leader := slices.Clone(x.seatPorts), int(must(x.ledger.Replica(x.ctx)).Leader-1)
	fifth := 4
	if leader == fifth {
		fifth--
	}
	var mu sync.Mutex
	var until time.Time
	made := 0
	broken := func() bool {
		mu.Lock()
		defer mu.Unlock()
		if time.Now().After(until) && made < breaks {
			until, made = time.Now().Add(block), made+1
		}
		return time.Now().Before(until)
	}
	for i := range ports {
		ports[i] = x.meddle(ports[i], swallowAnswers(func() bool { return i != fifth || broken() }), seatwire.Fetch)
	}
	x.truthWins(t, ports, 4)
	mu.Lock()
	defer mu.Unlock()
	t.Logf("he broke it %d times", made)
}
