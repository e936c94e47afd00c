package validator_test

import (
	"context"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// thief answers a seat's call with a replica's old key, and sends it one head again and again.
func (w *world) thief(stolen place.Credentials, head seatwire.Head, open *atomic.Int32) func() net.Conn {
	host := seatwire.NewHost(w.genesis.ID(), stolen, seatwire.Timing{})
	host.Seat([]seatwire.Seat{{Owner: w.key(0), Playing: w.key(0)}})
	head = sparring.Signed(head, w.genesis.ID(), stolen)
	serve := func(raw net.Conn) {
		defer raw.Close()
		packet := make([]byte, seatwire.MaxFirstPacket)
		size, _ := raw.Read(packet)
		guest, reply, refusal := host.Admit(packet[:size], time.Now())
		if _, err := raw.Write(reply); err != nil || refusal != nil || guest.Purpose != seatwire.Play {
			return
		}
		open.Add(1)
		defer open.Add(-1)
		for conn := seatwire.NewConn(raw, guest.Cipher); conn.Send(head) == nil; {
			time.Sleep(w.timing.Head)
		}
	}
	return func() net.Conn {
		near, far := net.Pipe()
		go serve(far)
		return near
	}
}

// A validator with an empty disk cannot tell the thief from a replica. It must forget all that it was told once it hears a true one.
func TestAValidatorThatFirstMeetsAThiefStillWins(t *testing.T) {
	wild := new(machine.State)
	wild.SetRegisters(trace.Registers{math.MaxUint64, math.MaxUint64, math.MaxUint64})
	for name, forge := range map[string]func(*seatwire.Head){
		"a later epoch":  func(h *seatwire.Head) { h.Standing.Closed.Epoch, h.Standing.Open.Epoch = 100, 101 },
		"an empty inbox": func(h *seatwire.Head) { h.Standing.Closed.Messages, h.Standing.Closed.Root = 0, chain.Hash{1} },
		"another inbox":  func(h *seatwire.Head) { h.Standing.Closed.Root = chain.Hash{1} },
		"another state":  func(h *seatwire.Head) { h.Standing.State = chain.StateRoot{1} },
		"no game":        func(h *seatwire.Head) { h.Standing.Stage, h.Standing.End = chain.Paying, chain.StateRoot{1} },
		"endless epochs": func(h *seatwire.Head) { h.Standing.Open.Epoch = 1 << 40 },
		"the last epoch": func(h *seatwire.Head) {
			h.Standing.Closed.Epoch, h.Standing.Open.Epoch = math.MaxUint64-1, math.MaxUint64
		},
		"a wild state": func(h *seatwire.Head) { h.Standing.State = wild.Root() },
		"a slow chain": func(h *seatwire.Head) { h.BlockTime = 1000 * time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				stolen, err := w.Rekey(3)
				w.must(err)
				w.closeEpoch()
				head := seatwire.Head{
					Replica: 3, Leader: 3, Term: 99, BlockTime: w.timing.Block, Serving: true, Height: 1 << 40, Standing: w.Standing(),
				}
				forge(&head)
				w.Supply(wild)
				var open atomic.Int32
				// The true replicas give it parts, so that it sets to work, but no head.
				reachable := make(chan struct{})
				w.intercept(func(s sparring.Step) {
					if s.Purpose != seatwire.Fetch {
						<-reachable
					}
				})
				o, dataDir := w.options()
				trap := filepath.Join(dataDir, "200.inbox") // It stands for the messages that a thief gave it for a later epoch.
				w.must(os.WriteFile(trap, nil, 0o600))
				dial, callThief := o.Seat.Dial, w.thief(stolen, head, &open)
				o.Seat.Dial = func(ctx context.Context, address string) (net.Conn, error) {
					if address == "3" {
						return callThief(), nil
					}
					return dial(ctx, address)
				}
				p := w.start(o)
				time.Sleep(10 * time.Second)
				possible := head.Standing.Open.Epoch < 1000
				if heard := p.Status().Height == head.Height; heard != possible {
					w.Errorf("the thief is being heard: %t", heard)
				}
				close(reachable)
				time.Sleep(10 * time.Second)
				w.blockHoldsTheClaim()
				w.lieEverywhere()
				w.win()
				if open.Load() > 0 {
					w.Error("the thief is still connected")
				}
				if alarm := p.Status().Alarm; alarm != "" {
					w.Errorf("the thief's alarm stands: %s", alarm)
				}
				if _, err := os.Stat(trap); err == nil && possible {
					w.Error("the thief's messages are still on the disk")
				}
			})
		})
	}
}

// The old holder told the truth, so the validator has nothing to fetch or to compute again.
func TestAReplicasNewKeyCostsAValidatorNoMove(t *testing.T) {
	play(t, func(w *world) {
		old, err := w.Rekey(3)
		w.must(err)
		w.closeEpoch()
		var open atomic.Int32
		o, _ := w.options()
		o.Disk = cache.Dir(os.DevNull) // Nothing that it drops can come back from there.
		head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: w.Standing()}
		dial, callOld := o.Seat.Dial, w.thief(old, head, &open)
		o.Seat.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == "3" {
				return callOld(), nil
			}
			return dial(ctx, address)
		}
		reachable := make(chan struct{})
		w.intercept(func(s sparring.Step) {
			if s.Purpose != seatwire.Fetch {
				<-reachable
			}
		})
		w.start(o)
		time.Sleep(10 * time.Second)
		before := len(w.wanted(parts.OfIndex))
		close(reachable)
		time.Sleep(10 * time.Second)
		if after := len(w.wanted(parts.OfIndex)); before == 0 || after != before || open.Load() > 0 {
			w.Errorf("it had asked for a state %d times, and now %d; the old holder has %d connections", before, after, open.Load())
		}
		w.blockHoldsTheClaim()
	})
}
