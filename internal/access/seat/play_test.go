package seat

import (
	"context"
	"crypto/ed25519"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// playWith has an oracle play on one connection, under a false clock. It returns the
// replica's end, which has sent a head and from which the first backing has been read, and a channel that says why the play ended.
func playWith(t *testing.T, oracle Oracle) (*Client, *seatwire.Conn, <-chan error) {
	c, connect := newPlayer(t, oracle)
	replica, ended := connect()
	return c, replica, ended
}

// newPlayer returns a client, and a function that gives it one more connection to replica 1, as playWith describes.
func newPlayer(t *testing.T, oracle Oracle) (*Client, func() (*seatwire.Conn, <-chan error)) {
	_, credentials, err := place.Found(1)
	if err != nil {
		t.Fatal(err)
	}
	c := New(Config{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Authority: credentials[0].Authority, Ports: []string{"replica"}, Oracle: oracle})
	return c, func() (*seatwire.Conn, <-chan error) {
		host := seatwire.NewHost(chain.ID{}, credentials[0], seatwire.TimingOf(time.Second))
		host.Seat([]seatwire.Seat{{Owner: c.config.Seat(), Playing: c.config.Seat()}})
		var guest seatwire.Guest
		var cipher seatwire.Cipher
		for range 2 { // The first initiation learns the ticket.
			packet, finish := c.caller.Initiation("replica", seatwire.Play)
			var reply []byte
			guest, reply, _ = host.Admit(packet, time.Now())
			cipher, err = finish(reply)
		}
		if err != nil {
			t.Fatal(err)
		}
		near, far := net.Pipe()
		replica, ended := seatwire.NewConn(far, guest.Cipher), make(chan error, 1)
		l, _ := c.dials.finish(0, nil, func() {}, time.Now())
		l.holder = cipher.Holder
		go func() { ended <- c.play(t.Context(), seatwire.NewConn(near, cipher), l) }()
		if err := replica.Send(seatwire.Head{Replica: 1, BlockTime: time.Second}); err != nil {
			t.Fatal(err)
		}
		if _, err := replica.Receive(time.Second); err != nil {
			t.Fatal(err)
		}
		return replica, ended
	}
}

func ask(t *testing.T, replica *seatwire.Conn, begins bool, questions int) {
	t.Helper()
	q := seatwire.Question{Part: parts.IndexOf(chain.StateRoot{1})}
	if err := replica.Send(seatwire.Ask{Begins: begins, Questions: slices.Repeat([]seatwire.Question{q}, questions)}); err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
}

// If one of them held its place, liars who made turns long could stop the seat for good.
func TestQuestionsOfAnOldTurnArePassedAndHoldUpNoNewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const old, working = 3 * ahead, ahead + 1
		ready := make(chan struct{})
		_, replica, _ := playWith(t, func(context.Context, seatwire.Question) seatwire.Answer {
			<-ready
			return seatwire.Answer{1}
		})
		ask(t, replica, true, old)
		ask(t, replica, true, 1)
		ask(t, replica, false, 1)
		close(ready)
		for i := range old + 2 {
			m, err := replica.Receive(time.Second)
			if answer, _ := m.(seatwire.Answer); err != nil || (len(answer) > 0) != (i < working || i >= old) {
				t.Fatalf("question %d gets %v, %v", i, m, err)
			}
		}
	})
}

func TestASeatHoldsTwoWholeTurnsAndHangsUpOnAReplicaThatAsksForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, replica, ended := playWith(t, func(ctx context.Context, _ seatwire.Question) seatwire.Answer {
			<-ctx.Done()
			return nil
		})
		ask(t, replica, true, seatwire.MaxAsked)
		ask(t, replica, true, seatwire.MaxAsked)
		if len(ended) > 0 {
			t.Fatalf("it hung up after two turns: %v", <-ended)
		}
		ask(t, replica, true, seatwire.MaxAsked)
		if len(ended) == 0 {
			t.Error("it did not hang up")
		}
	})
}

// A replica resets a connection that sends more backings than its heads have allowed.
func TestANewBackingWaitsForAHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, replica, _ := playWith(t, nil)
		backings := make(chan seatwire.Backing, 100)
		go func() {
			for m, err := replica.Receive(0); err == nil; m, err = replica.Receive(0) {
				backings <- m.(seatwire.Backing)
			}
		}()
		for heads := range 3 {
			for epoch := range uint64(10) {
				c.Back(seatwire.Backing{Epoch: epoch})
				synctest.Wait()
			}
			if 1+len(backings) != (1+heads)*seatwire.BackingsPerHead { // The first of each came before.
				t.Fatalf("after %d heads it has sent %d backings", heads, len(backings))
			}
			if err := replica.Send(seatwire.Head{Replica: 1, BlockTime: time.Second}); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
	})
}

func TestALinkIsNotBlamedForATickThatTheOracleMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ready := make(chan seatwire.Answer)
		c, replica, _ := playWith(t, func(context.Context, seatwire.Question) seatwire.Answer { return <-ready })
		ask(t, replica, true, 1)
		time.Sleep(c.timing().Head)
		for _, working := range []bool{true, false} {
			if err := replica.Send(seatwire.Head{Replica: 1, Leader: 1, BlockTime: time.Second, Missed: true}); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			if c.dials.links[0].slow == working {
				t.Errorf("it is %t both that the oracle is working and that the link is blamed", working)
			}
			if working {
				ready <- nil
				synctest.Wait()
			}
		}
	})
}

// Someone on the path holds the answers up, and hands over the next question just before the news of the tick.
func TestALinkIsBlamedForATickThoughItsOracleHasJustBeenSetToWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, replica, _ := playWith(t, func(context.Context, seatwire.Question) seatwire.Answer {
			time.Sleep(time.Millisecond)
			return nil
		})
		ask(t, replica, true, 1)
		time.Sleep(time.Second)
		ask(t, replica, false, 1)
		if err := replica.Send(seatwire.Head{Replica: 1, Leader: 1, BlockTime: time.Second, Missed: true}); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if !c.dials.links[0].slow {
			t.Error("the link is still trusted")
		}
		time.Sleep(time.Millisecond)
	})
}

// Otherwise a thief with one replica's key could pose as a link to the leader, and the true link would stand by for ever.
func TestAHeadInAnotherReplicasNameEndsItsConnectionUnheard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, replica, ended := playWith(t, nil)
		err := replica.Send(seatwire.Head{Replica: 2, Leader: 2, Term: 1, BlockTime: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if len(ended) == 0 || c.dials.links[0].head.Replica != 1 {
			t.Error("it plays on, or has taken the head")
		}
	})
}

// The question that begins a turn is held back on one link, and let through once the next turn has begun on another.
func TestATurnOnOneLinkIsOutdatedOnlyByATurnAtALaterBlockOnAnother(t *testing.T) {
	for otherHeight, passes := range map[uint64]bool{4: false, 5: false, 6: true} {
		synctest.Test(t, func(t *testing.T) {
			ready := make(chan struct{})
			c, connect := newPlayer(t, func(context.Context, seatwire.Question) seatwire.Answer {
				<-ready
				return seatwire.Answer{1}
			})
			begin := func(height uint64, questions int) *seatwire.Conn {
				replica, _ := connect()
				go func() { _ = replica.Send(seatwire.Head{Replica: 1, BlockTime: time.Second, Height: height}) }() // The question shows any failure.
				synctest.Wait()
				ask(t, replica, true, questions)
				return replica
			}
			good := begin(5, 3*ahead)
			c.dials.links[0].slow = true // Otherwise the next would stand by.
			hungUp := false
			c.dials.links[0].hangUp = func() { hungUp = true }
			begin(otherHeight, 1)
			close(ready)
			passed := false
			for range 3 * ahead {
				m, err := good.Receive(time.Second)
				if err != nil {
					t.Fatal(err)
				}
				passed = passed || len(m.(seatwire.Answer)) == 0
			}
			if passed != passes || hungUp != (otherHeight >= 5) {
				t.Errorf("after a turn at block %d, it passes questions of block 5: %t; it hangs up: %t", otherHeight, passed, hungUp)
			}
		})
	}
}
