package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// mute is a replica that stops answering after its first probes.
type mute struct {
	scripted
	until time.Time
	calls []time.Time // These are the times at which it was asked for the status.
}

func (m *mute) Replica(ctx context.Context, _ *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	if time.Now().Before(m.until) {
		return &api.ReplicaResponse{Serving: true, BlockTimeMs: 1000}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (m *mute) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	m.calls = append(m.calls, time.Now())
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAReplicaThatFallsSilentIsLeftAfterABlockAndThenAfterEverLongerWaitsUpToALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &mute{until: time.Now().Add(5 * time.Second)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := dialDirect(t, m).Status(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		var waits []int
		for i := 1; i < len(m.calls); i++ {
			waits = append(waits, int(m.calls[i].Sub(m.calls[i-1])/time.Second))
		}
		// Each is the patience, and the third of it that comes before a probe.
		if !slices.Equal(waits, []int{6, 2, 5, 10, 13, 13}) {
			t.Errorf("it waited for %v seconds", waits)
		}
	})
}

// forgetful is a replica that has pruned whatever it is asked for.
type forgetful struct{ scripted }

var errOutOfRange = connect.NewError(connect.CodeOutOfRange, errors.New("it keeps a day"))

func (*forgetful) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return nil, errOutOfRange
}

func (*forgetful) Follow(context.Context, *api.FollowRequest, *connect.ServerStream[api.FollowResponse]) error {
	return errOutOfRange
}

func TestWhatOneReplicaHasPrunedIsAskedOfEachOtherAndThenSaidToBePruned(t *testing.T) {
	block := &chain.Block{Header: chain.Header{Height: 7}}
	keeper := &scripted{height: 7, stream: []*api.FollowResponse{{Block: block.Encode()}}}
	for last, want := range map[api.LedgerHandler]error{keeper: nil, new(forgetful): client.ErrPruned} {
		c := dial(t, new(forgetful), new(forgetful), last)
		if _, err := c.Status(t.Context()); !errors.Is(err, want) {
			t.Errorf("a call ends with %v, and not %v", err, want)
		}
		for _, err := range c.Follow(t.Context(), 7) {
			if !errors.Is(err, want) {
				t.Errorf("a stream gives %v, and not %v", err, want)
			}
			break
		}
	}
	if keeper.from.Load() != 7 {
		t.Errorf("the blocks were asked for from %d", keeper.from.Load())
	}
}

// shaky is a replica that is first silent, then cannot serve, and then answers.
type shaky struct {
	scripted
	asked atomic.Int32
}

func (s *shaky) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	switch s.asked.Add(1) {
	case 1:
		<-ctx.Done()
		return nil, ctx.Err()
	case 2:
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("an election is under way"))
	}
	return &api.StatusResponse{Height: 7}, nil
}

func TestAReplicaThatCannotAnswerForAMomentIsNotTakenToHavePruned(t *testing.T) {
	if status, err := dial(t, new(forgetful), new(shaky), new(forgetful)).Status(t.Context()); status.GetHeight() != 7 {
		t.Errorf("got %v, %v", status, err)
	}
}

// A watcher once told its callers of a gap for good, when strangers had only used up their time.
func TestACallThatRunsOutOfTimeWhileOthersAreAskedIsNotSaidToBePruned(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := dial(t, new(forgetful), new(shaky)).Status(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it ends with %v", err)
	}
}

// failing is a forgetful replica that loses another call before it answers a stream.
type failing struct {
	forgetful
	meanwhile func()
}

func (*failing) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("down"))
}

func (f *failing) Follow(context.Context, *api.FollowRequest, *connect.ServerStream[api.FollowResponse]) error {
	f.meanwhile()
	return errOutOfRange
}

func TestTheReplicaThatKeepsMoreIsAskedThoughAnotherCallHasMovedOnToIt(t *testing.T) {
	block, first := &chain.Block{Header: chain.Header{Height: 7}}, new(failing)
	c := dial(t, first, &scripted{height: 7, stream: []*api.FollowResponse{{Block: block.Encode()}}})
	first.meanwhile = func() { _, _ = c.Status(t.Context()) } // It is wanted only for moving the client on.
	for _, err := range c.Follow(t.Context(), 7) {
		if err != nil {
			t.Error(err)
		}
		break
	}
}

// named is a replica of one chain.
type named struct {
	scripted
	id chain.ID
}

func (n *named) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Chain: n.id.String()}, nil
}

func TestNoOrderIsPreparedForAnotherChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours := chain.ID{1}
		for _, id := range []chain.ID{ours, {2}} {
			o, err := dialDirect(t, &named{id: id}, client.WithChain(ours)).Prepare(t.Context(), chain.KeyOf(payer), chain.Stake{})
			if (err == nil) != (id == ours) || err == nil && o.Chain != ours {
				t.Errorf("a replica of chain %s gives %+v, %v", id, o, err)
			}
		}
	})
}

func TestOnlyThisMachineIsDialledWithoutTLS(t *testing.T) {
	for addr, want := range map[string]string{
		"localhost:1": "http://localhost:1", "127.0.0.2:1": "http://127.0.0.2:1", ":1": "http://:1",
		"192.0.2.1:1": "https://192.0.2.1:1", "localhost.example:1": "https://localhost.example:1", "[": "https://[",
	} {
		if got := client.URL(addr); got != want {
			t.Errorf("%s is dialled as %s", addr, got)
		}
	}
	for _, address := range []string{"http://192.0.2.1:1", "http://["} {
		if client.RefusePlainText(address) == nil {
			t.Errorf("%s is not refused", address)
		}
	}
}

// punctual is a replica whose blocks come every two seconds. It counts the probes that it is sent.
type punctual struct {
	crowded
	saveTakes time.Duration
	probes    atomic.Int32
}

func (p *punctual) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	p.probes.Add(1)
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 2000}, nil
}

func (p *punctual) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Constants: api.NewConstants(chain.Reference())}, nil
}

func (p *punctual) Submit(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	time.Sleep(p.saveTakes)
	e, _ := chain.DecodeEnvelope(request.Envelope)
	return &api.SubmitResponse{Receipts: []*api.Receipt{api.NewReceipt(chain.Receipt{ID: e.Entries()[0].ID(e.Chain), Height: 1})}}, nil
}

// A probe takes a second connection, with which a user costs a replica more than the hosts of a flood do.
func TestOnlyAWithdrawalThatIsLateOrNotAloneIsProbed(t *testing.T) {
	for _, c := range []struct {
		withdrawals int
		saveTakes   time.Duration
		probed      bool
	}{{1, 2200 * time.Millisecond, false}, {1, 3 * time.Second, true}, {2, time.Second, true}} {
		synctest.Test(t, func(t *testing.T) {
			p := &punctual{saveTakes: c.saveTakes}
			ledger := dialDirect(t, p)
			for range c.withdrawals {
				go func() {
					if _, err := ledger.Send(t.Context(), payer, chain.Withdraw{Amount: 1}); err != nil {
						t.Error(err)
					}
				}()
			}
			time.Sleep(time.Minute)
			if probes := p.probes.Load(); (probes > 0) != c.probed {
				t.Errorf("%+v: there were %d probes", c, probes)
			}
		})
	}
}

// unheard is a replica that answers nothing, and counts the probes that it is sent.
type unheard struct {
	mute
	probes atomic.Int32
}

func (u *unheard) Replica(ctx context.Context, r *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	u.probes.Add(1)
	return u.mute.Replica(ctx, r)
}

func TestACallerWhoGivesUpOnEachCallBeforeItIsLateStillHasTheReplicaProbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := new(unheard)
		ledger := dialDirect(t, u)
		for range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
			_, _ = ledger.Status(ctx) // It can only run out of time.
			cancel()
			synctest.Wait()
		}
		if u.probes.Load() == 0 {
			t.Error("the client would stay at a silent replica for ever")
		}
	})
}

// distant is a replica that answers probes at once, but needs 0.7 s to hear from a majority before anything else.
type distant struct{ api.UnimplementedLedgerHandler }

func (distant) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 400}, nil
}

func (distant) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	wait.For(ctx, 700*time.Millisecond)
	return &api.StatusResponse{}, ctx.Err()
}

func (distant) Follow(ctx context.Context, _ *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
	if !wait.For(ctx, 700*time.Millisecond) {
		return ctx.Err()
	}
	block := &chain.Block{Header: chain.Header{Height: 7}}
	return stream.Send(&api.FollowResponse{Block: block.Encode(), Head: 7, BlockTimeMs: 400})
}

// Bug 312: the probes for other calls were answered, so the patience for a stream never grew.
func TestAStreamBeginsThoughEveryReplicaIsSlowToHearFromAMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, handler := api.NewLedgerHandler(distant{})
		c, err := client.Dial([]string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, client.WithHTTPClient(&http.Client{Transport: direct{handler}}))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			c.Close()
			time.Sleep(time.Minute) // The client stops watching its replica.
		})
		go func() {
			for wait.For(ctx, time.Millisecond) {
				_, _ = c.Status(ctx) // It only keeps the probes going.
			}
		}()
		time.Sleep(5 * time.Second)
		for _, err := range c.Follow(ctx, 7) {
			if err != nil {
				t.Errorf("no block came: %v", err)
			}
			break
		}
	})
}

// Bug 157: the search for a replica that keeps more never waited longer, and so said that nobody did.
func TestAReplicaThatKeepsMoreIsHeardThoughItIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, near := api.NewLedgerHandler(quickAndForgetful{})
		_, far := api.NewLedgerHandler(distant{})
		both := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Port() == "1" {
				near.ServeHTTP(w, r)
			} else {
				far.ServeHTTP(w, r)
			}
		})
		c, err := client.Dial([]string{"127.0.0.1:1", "127.0.0.1:2"}, client.InOrder(), client.WithHTTPClient(&http.Client{Transport: direct{both}}))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			c.Close()
			time.Sleep(time.Minute) // The client stops watching its replica.
		})
		for range 2 { // It learns the block time during the first.
			_, err = c.Status(t.Context())
			if err != nil {
				t.Error(err)
			}
		}
	})
}

type quickAndForgetful struct{ distant }

func (quickAndForgetful) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return nil, errOutOfRange
}

func TestADeadReplicasCallersSpreadOverTheOthers(t *testing.T) { // bug 1403
	addrs, neighbours := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4", "127.0.0.1:5"}, map[string]bool{}
	for range 200 {
		synctest.Test(t, func(t *testing.T) {
			dialled := make(chan string, len(addrs))
			c, err := client.Dial(addrs, client.WithDialer(func(_ context.Context, _, addr string) (net.Conn, error) {
				dialled <- addr
				return nil, net.ErrClosed
			}))
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			oneRound, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			_, _ = c.Status(oneRound) // Only its dialling matters.
			var order []string
			for range addrs {
				order = append(order, <-dialled)
			}
			neighbours[order[(slices.Index(order, addrs[0])+1)%len(addrs)]] = true
		})
	}
	if len(neighbours) != len(addrs)-1 {
		t.Errorf("they went on to %v", neighbours)
	}
}

// Otherwise one dead replica would send it back to the liar each time (bug 1520).
func TestAClientThatStartsAfreshAsksTheLiarLast(t *testing.T) {
	addrs := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}
	for range 50 {
		synctest.Test(t, func(t *testing.T) {
			dialled := make(chan string, len(addrs))
			c, err := client.Dial(addrs, client.WithDialer(func(_ context.Context, _, addr string) (net.Conn, error) {
				dialled <- addr
				return nil, net.ErrClosed
			}))
			if err != nil {
				t.Fatal(err)
			}
			liar, fresh := c.Addr(), c.Afresh()
			defer fresh.Close()
			oneRound, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			_, _ = fresh.Status(oneRound) // Only its dialling matters.
			if order := []string{<-dialled, <-dialled, <-dialled}; order[2] != liar {
				t.Fatalf("it left %s, and then asked %v", liar, order)
			}
		})
	}
}
