package replica

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// waiter is one call of AwaitWithdrawal. Read its fields once done is closed.
type waiter struct {
	done   chan struct{}
	stages []api.Stage
	last   *api.Withdrawal
	err    error
	at     time.Time
}

func (c *cluster) startWaiting(id chain.MoveID, at ...*member) *waiter {
	w, cl := &waiter{done: make(chan struct{})}, c.dial(at...)
	go func() {
		defer close(w.done)
		w.last, w.err = cl.AwaitWithdrawal(c.ctx, id, func(d *api.Withdrawal) { w.stages = append(w.stages, d.Stage) })
		w.at = time.Now()
	}()
	return w
}

func (c *cluster) withdraw(user int, amount uint64) chain.MoveID {
	receipt, err := c.dial().Send(c.ctx, secret(user), chain.Withdraw{To: account(user), Amount: amount})
	must(c.t, err)
	return receipt.ID
}

func (c *cluster) awaitHeld(m *member, calls string) {
	c.await(calls+" held calls at "+m.name, func() bool {
		return strings.Contains(c.stranger().Get(c.t, m.cfg.Listen, "/metrics"), "followed_withdrawals "+calls+"\n")
	})
}

// followAt makes one call of FollowWithdrawal, with no failover.
func (c *cluster) followAt(ctx context.Context, m *member, id string) *connect.ServerStreamForClient[api.FollowWithdrawalResponse] {
	web := &http.Client{Transport: &http.Transport{DialContext: c.network.machine("client").Dial, DisableKeepAlives: true}}
	stream, err := api.NewLedgerClient(web, "http://"+m.cfg.Listen).FollowWithdrawal(ctx, &api.FollowWithdrawalRequest{Id: id})
	must(c.t, err)
	c.t.Cleanup(func() { _ = stream.Close() })
	return stream
}

// besideAHoldout is a stream in which one seat never votes, so that the first withdrawals wait for a window.
func besideAHoldout(t *testing.T) votingStream {
	s := newVotingStream(t)
	s.votes = func(seat int) chain.Vote {
		if seat == 1 {
			return chain.Vote{}
		}
		return s.trueVote()
	}
	s.connect(streamSeats)
	return s
}

func TestAHeldCallTellsAtOnceWhatAPollWould(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := besideAHoldout(t)
		want := map[chain.MoveID]api.Stage{s.withdraw(1, 25): api.Stage_STAGE_PAID, s.withdraw(2, 2*testFunds): api.Stage_STAGE_REJECTED}
		waiters, came := map[*waiter]chain.MoveID{}, map[uint64]time.Time{}
		for id := range want {
			for _, m := range s.members {
				waiters[s.startWaiting(id, m)] = id
			}
		}
		s.onBlock = func(b *chain.Block) { came[b.Height] = time.Now() }
		s.run(10)
		s.awaitHeld(s.followers[0], "2")
		s.run(votingWindow + 5)
		for w, id := range waiters {
			<-w.done
			must(t, w.err)
			polled, err := s.dial().Withdrawal(s.ctx, id)
			must(t, err)
			if !proto.Equal(w.last, polled.Withdrawal) || w.last.Stage != want[id] {
				t.Errorf("a held call says %v, and a poll says %v", w.last, polled.Withdrawal)
			}
			if late := w.at.Sub(came[w.last.Settled.Height]); late > 100*time.Millisecond {
				t.Errorf("a wallet hears %v after the block", late)
			}
			if !slices.IsSorted(w.stages) || !slices.Contains(w.stages, api.Stage_STAGE_CLAIMED) {
				t.Errorf("a wallet sees the stages %v", w.stages)
			}
		}
		s.awaitHeld(s.followers[0], "0")
	})
}

func TestAWalletLeavesAReplicaThatFailsWhileItHoldsTheCall(t *testing.T) {
	for name, fail := range map[string]func(*cluster, *member){
		"it is cut off from its peers": (*cluster).isolate,
		"it is frozen":                 func(c *cluster, m *member) { c.silence(m) },
		"it loses power":               func(c *cluster, m *member) { c.cutPower(m) },
		"its disk hangs": func(c *cluster, m *member) {
			m.hung.Lock()
			c.t.Cleanup(m.hung.Unlock)
		},
	} {
		simulateCase(t, name, func(t *testing.T) {
			s := besideAHoldout(t)
			w := s.startWaiting(s.withdraw(1, 25), s.followers[0], s.followers[1])
			s.run(3)
			s.awaitHeld(s.followers[0], "1")
			fail(s.cluster, s.followers[0])
			s.run(8)
			if page := s.cluster.stranger().Get(t, s.followers[1].cfg.Listen, "/metrics"); !strings.Contains(page, "followed_withdrawals 1\n") {
				t.Error("after 16 s the next replica does not hold the call")
			}
			s.run(votingWindow + 10)
			if <-w.done; w.err != nil || w.last.Stage != api.Stage_STAGE_PAID {
				t.Errorf("the wallet is told %v, %v", w.last, w.err)
			}
		})
	}
}

func TestBlocksWithNoNewsSendOnlyHeartbeatsAndThoseStopWhenTheReplicaIsCutOff(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, testConstants())
		_, followers := c.roles()
		stream := c.followAt(c.ctx, followers[0], c.withdraw(1, 25).String())
		if !stream.Receive() || stream.Msg().Withdrawal.GetStage() != api.Stage_STAGE_SAVED {
			t.Fatalf("the first message is %v, %v", stream.Msg(), stream.Err())
		}
		for range 2 {
			if began := time.Now(); !stream.Receive() || !stream.Msg().Heartbeat || (time.Since(began)-api.WithdrawalHeartbeat).Abs() > 100*time.Millisecond {
				t.Fatalf("after %v comes %v, %v", time.Since(began), stream.Msg(), stream.Err())
			}
		}
		c.isolate(followers[0])
		if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeUnavailable {
			t.Errorf("a replica that is cut off sends %v, %v", stream.Msg(), stream.Err())
		}
	})
}

func TestOnlyASavedWithdrawalIsHeldAndOnlyUntilItsCallerHangsUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, testConstants())
		m := c.members[0]
		payment, err := c.dial().Send(c.ctx, secret(1), chain.Pay{To: account(2), Amount: 1})
		must(t, err)
		for _, id := range []chain.MoveID{{1}, payment.ID} {
			stream := c.followAt(c.ctx, m, id.String())
			if !stream.Receive() || stream.Msg().Withdrawal != nil || stream.Msg().Height < payment.Height || stream.Receive() || stream.Err() != nil {
				t.Errorf("for no withdrawal the stream has %v, %v", stream.Msg(), stream.Err())
			}
		}
		if stream := c.followAt(c.ctx, m, "nonsense"); stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeInvalidArgument {
			t.Errorf("a malformed id gives %v", stream.Err())
		}
		ctx, hangUp := context.WithCancel(c.ctx)
		c.followAt(ctx, m, c.withdraw(1, 25).String())
		c.awaitHeld(m, "1")
		hangUp()
		c.awaitHeld(m, "0")
	})
}

func TestAWalletWhoseCallIsHeldHearsThatARestoreHasUndoneItsWithdrawal(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, testConstants())
		c.roles()
		before := c.images()
		w := c.startWaiting(c.withdraw(1, 25))
		c.awaitHeld(c.members[0], "1")
		c.restoreImages(before, true)
		if <-w.done; !errors.Is(w.err, client.ErrRestored) {
			t.Errorf("the wallet is told %v, %v", w.last, w.err)
		}
	})
}
