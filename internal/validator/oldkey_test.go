package validator_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// falseMessage is the one message of every inbox that an oldHolder names.
var falseMessage = chain.Hash{9, 9, 9}

func falseInbox(epoch uint64) chain.Inbox {
	return chain.Inbox{Epoch: epoch, Messages: 1, Root: merkle.Root([]merkle.Hash{falseMessage}, trace.InboxHeight)}
}

// oldHolder answers at replica 3's address with a replaced key, until it is gone. It sends the heads in turn, and supplies the false inbox.
func (w *world) oldHolder(o *validator.Options, stolen place.Credentials, gone *atomic.Bool, heads ...seatwire.Head) {
	host := seatwire.NewHost(w.genesis.ID(), stolen, seatwire.Timing{})
	host.Seat([]seatwire.Seat{{Owner: w.key(0), Playing: w.key(0)}})
	var inbox parts.Inbox
	inbox.Append(falseMessage)
	serve := func(raw net.Conn) {
		defer raw.Close()
		packet := make([]byte, seatwire.MaxFirstPacket)
		size, _ := raw.Read(packet)
		guest, reply, refusal := host.Admit(packet[:size], time.Now())
		if _, err := raw.Write(reply); err != nil || refusal != nil {
			return
		}
		conn := seatwire.NewConn(raw, guest.Cipher)
		for i := 0; guest.Purpose == seatwire.Play && conn.Send(sparring.Signed(heads[min(i, len(heads)-1)], w.genesis.ID(), stolen)) == nil; i++ {
			time.Sleep(w.timing.Head)
		}
		for m, err := conn.Receive(0); err == nil; m, err = conn.Receive(0) {
			want, _ := m.(seatwire.Want)
			proof, messages, _ := inbox.Part(parts.ID(want))
			_ = conn.Send(seatwire.Part(slices.Concat(proof, partclient.Shorten(messages)))) // The next read sees any failure.
		}
	}
	dial := o.Seat.Dial
	o.Seat.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address != "3" || gone.Load() {
			return dial(ctx, address)
		}
		near, far := net.Pipe()
		go serve(far)
		return near, nil
	}
}

// holdHeads has the true replicas give parts, but no head until the function is called.
func (w *world) holdHeads(also ...func(sparring.Step)) (release func()) {
	reachable := make(chan struct{})
	w.intercept(func(s sparring.Step) {
		if s.Purpose != seatwire.Fetch {
			<-reachable
		}
		for _, do := range also {
			do(s)
		}
	})
	return func() { close(reachable) }
}

// closesWithNoRebuild closes an epoch whose messages the validator has long had, and which it should not fetch again.
func (w *world) closesWithNoRebuild(p *sparring.Player) {
	w.Helper()
	epoch := w.Standing().Open.Epoch
	for w.traffic(); w.Standing().Open.Messages == 0; {
		w.block()
	}
	time.Sleep(10 * time.Minute)
	if w.Standing().Stage != chain.Resting || p.Ready() != nil {
		w.Fatalf("the ledger is %s, and the validator says: %v", w.Standing().Stage, p.Ready())
	}
	before := len(w.wanted(parts.OfInbox))
	w.until(chain.Disputing)
	time.Sleep(time.Second)
	if again := w.wanted(parts.OfInbox)[before:]; len(again) > 0 {
		w.Errorf("it said that it was ready, and then began epoch %d afresh once the game was open: it asked for %v", epoch, again[0])
	}
}

func longEpochs(c *chain.Constants) { c.EpochBlocks = 40 }

func TestAnOldKeysMessagesAreForgottenWithItsHeads(t *testing.T) {
	for name, plant := range map[string]bool{"control": false, "one false message": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				stolen, err := w.Rekey(3)
				w.must(err)
				head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: w.Standing()}
				if plant {
					head.Standing.Open = falseInbox(1)
				}
				o, _ := w.options()
				w.oldHolder(&o, stolen, new(atomic.Bool), head)
				release := w.holdHeads()
				p := w.start(o)
				time.Sleep(2 * time.Second)
				release()
				w.closesWithNoRebuild(p)
			}, longEpochs)
		})
	}
}

// The next process never meets the thief, so it has nothing to retract.
func TestAnOldKeysMessagesDoNotOutliveARestart(t *testing.T) {
	play(t, func(w *world) {
		stolen, err := w.Rekey(3)
		w.must(err)
		var heads []seatwire.Head
		for epoch := range uint64(4) {
			standing := chain.Standing{State: chain.StateRoot{1}, Open: falseInbox(1 + epoch)}
			heads = append(heads, seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: standing})
		}
		var gone atomic.Bool
		o, _ := w.options()
		w.oldHolder(&o, stolen, &gone, heads...)
		release := w.holdHeads()
		p := w.start(o)
		time.Sleep(3 * time.Second)
		w.must(p.Stop())
		gone.Store(true)
		release()

		p = w.start(o)
		for range 4 {
			w.closesWithNoRebuild(p)
			w.win()
			w.until(chain.Resting)
		}
	}, longEpochs)
}

// The old holder says nothing false. One head that is not even serving is enough.
func TestAnOldKeyDoesNotCostARestartedValidatorItsDisk(t *testing.T) {
	for name, met := range map[string]bool{"control": false, "it meets the old holder": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				stolen, err := w.Rekey(3)
				w.must(err)
				var gone atomic.Bool
				gone.Store(true)
				o, _ := w.options()
				w.oldHolder(&o, stolen, &gone, seatwire.Head{Replica: 3, BlockTime: w.timing.Block})
				p := w.start(o)
				w.closeEpoch()
				w.blockHoldsTheClaim()
				w.must(p.Stop())

				gone.Store(!met)
				release := w.holdHeads()
				w.start(o)
				time.Sleep(100 * time.Millisecond)
				release()
				time.Sleep(10 * time.Second)
				if again := w.wanted(parts.OfInbox); len(again) > 0 {
					w.Errorf("it deleted the disputed epoch's sound files, and asked for %v", again[0])
				}
			})
		})
	}
}

// Nobody attacks. The old holder tells the truth, and its key is replaced while a wiped validator is fetching the state.
func TestAnOldKeysReplacementDoesNotRestartADownload(t *testing.T) {
	play(t, func(w *world) {
		old, err := w.Rekey(3)
		w.must(err)
		w.passEpochs(1)
		w.closeEpoch()
		o, _ := w.options()
		w.oldHolder(&o, old, new(atomic.Bool), seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: w.Standing()})
		release := w.holdHeads(func(s sparring.Step) {
			if _, ok := s.Message.(seatwire.Part); ok {
				time.Sleep(time.Second) // The other seats are downloading too.
			}
		})
		p := w.start(o)
		for i := 0; i < 600 && len(w.wanted(parts.OfMemory)) == 0; i++ {
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(1500 * time.Millisecond) // Some parts have come.
		// Once it has the recorded state it asks for the first one too, to check the chain from there.
		indexes := func() int {
			return len(slices.DeleteFunc(w.wanted(parts.OfIndex), func(id parts.ID) bool { return id == parts.IndexOf(w.genesis.Start) }))
		}
		before := indexes()
		if why := p.Status().Why; why != "fetching the state after epoch 1" {
			w.Fatalf("it says %q", why)
		}
		release()
		time.Sleep(time.Minute)
		if indexes() > before {
			w.Error("it threw away the parts that it had checked, and fetched the same state from the start")
		}
	})
}

// It is cut off from the last block before the close until the lie is recorded. It has the start state, and the replicas still have the inbox.
func TestSaysSoWhenAFalseStateWasRecordedWhileItWasCutOff(t *testing.T) {
	play(t, func(w *world) {
		p := w.startAfresh()
		w.traffic()
		w.block()
		healed := make(chan struct{})
		w.intercept(func(sparring.Step) { <-healed })
		w.until(chain.Disputing)

		w.state = w.state.Clone()
		w.state.Write(abi.Balances, []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
		w.offer(firstLiar, overlay.BlankClaim(w.genesis.Constants, 1, w.state.Root()))
		if c := w.decide(); c.End != w.state.Root() {
			w.Fatal("the lie did not win")
		}
		w.payAsAStranger()
		w.Supply(w.state)
		w.until(chain.Resting)
		close(healed)
		time.Sleep(time.Minute)
		if s := p.Status(); s.Alarm == "" {
			w.Errorf("a false state was confirmed, and it says: %v", s)
		}
	})
}
