package replica

import (
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
)

func (c *cluster) doors() (addrs []string) {
	for _, m := range c.members {
		addrs = append(addrs, m.doorAddr)
	}
	return addrs
}

func (c *cluster) dialSeat(account int) *seat.Client {
	s, err := seat.Dial(seat.Config{Secret: secret(account), Genesis: c.genesis, Doors: c.doors()})
	must(c.t, err)
	c.t.Cleanup(s.Close)
	return s
}

// startGame starts a cluster, and returns once its first epoch has closed.
func startGame(t *testing.T, size int) *cluster {
	constants := testConstants()
	constants.EpochBlocks, constants.Bond, constants.Window = 1, 10, 1<<20
	c := startCluster(t, size, constants)
	_, err := c.dial().Deliver(c.ctx, c.sign(1, chain.Withdraw{To: account(1), Amount: 1}))
	must(t, err)
	return c
}

func (c *cluster) claim(end chain.StateRoot) chain.Claim {
	return overlay.BlankClaim(c.genesis.Constants, 1, end)
}

// play submits one move by the seats' port, and returns its receipt.
func (c *cluster) play(s *seat.Client, m chain.Move) chain.Receipt {
	c.t.Helper()
	answer, err := s.Submit(c.ctx, chain.Envelope{Expiry: s.Height() + c.genesis.Constants.MoveLifetime, Moves: []chain.Move{m}})
	must(c.t, err)
	return answer.Receipts[0]
}

// confirmFirst has the first epoch confirmed, with one withdrawal and a given end
// state, and returns the height at which it was.
func (c *cluster) confirmFirst(end chain.StateRoot) uint64 {
	cl := c.dial()
	_, err := cl.Deliver(c.ctx, c.sign(1, chain.Withdraw{To: account(1), Amount: 1}))
	must(c.t, err)
	claimed := c.play(c.dialSeat(seated), c.claim(end))
	for b, err := range cl.Follow(c.ctx, claimed.Height) {
		if must(c.t, err); b.Outcome.Confirmed != nil {
			return b.Height
		}
	}
	return 0
}

// holds fails the test unless a block holds a move of a name.
func (c *cluster) holds(height uint64, name chain.Name) {
	c.t.Helper()
	for _, e := range c.blocks(c.dial(), height)[height-1].Entries {
		if chain.NameOf(e.Move) == name {
			return
		}
	}
	c.t.Errorf("block %d does not hold %+v", height, name)
}

func TestAKeyIsUnbondedUntilItStakes(t *testing.T) {
	c := startGame(t, 3)
	const newcomer = 5
	claim := c.claim(chain.StateRoot{1})
	if _, err := c.dialSeat(newcomer).Submit(c.ctx, c.sign(newcomer, claim)); !errors.Is(err, chain.Unbonded) {
		t.Fatalf("a key without a seat got %v", err)
	}
	_, err := c.dial().Deliver(c.ctx, c.sign(newcomer, chain.Stake{Amount: c.genesis.Constants.Bond}))
	must(t, err)
	s := c.dialSeat(newcomer)
	receipt := c.play(s, claim)
	if !receipt.Saved() {
		t.Fatalf("got %+v", receipt)
	}
	c.holds(receipt.Height, chain.NameOf(claim))
	for want, m := range map[chain.Reason]chain.Move{
		chain.Duplicate: claim, chain.Unbonded: c.claim(chain.StateRoot{2}), chain.Early: chain.PayPage{Epoch: 1, Page: new(chain.Page)},
	} {
		if got := c.play(s, m).Reason; got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestASeatThatCannotReachTheLeaderIsPassedThrough(t *testing.T) {
	c := startGame(t, 3)
	leader, _ := c.roles()
	c.network.SetRule(func(from, to string) bool {
		return (from != "seat" || to != leader.name) && (to != "seat" || from != leader.name)
	})
	claim := c.claim(chain.StateRoot{1})
	receipt := c.play(c.dialSeat(seated), claim)
	if !receipt.Saved() {
		t.Fatalf("got %+v", receipt)
	}
	c.holds(receipt.Height, chain.NameOf(claim))
}

func TestASeatIsSentEveryBlockAcrossLeaders(t *testing.T) {
	c := startGame(t, 3)
	s, next := c.dialSeat(seated), uint64(1)
	c.await("blocks that are no longer written at once", func() bool { return s.Height() > 10 })
	var stopAt uint64
	for b, err := range s.Follow(c.ctx, 1) {
		must(t, err)
		if b.Height != next {
			t.Fatalf("got block %d, want %d", b.Height, next)
		}
		if next++; stopAt == 0 && b.Height >= s.Height() {
			leader, _ := c.roles()
			leader.stop()
			stopAt = s.Height() + 10
		} else if b.Height == stopAt {
			break
		}
	}
}

// Every line is sent every block, so whole payouts would keep the honest seat from its blocks.
func TestASeatIsSentOnePayoutOfEachPage(t *testing.T) {
	b := &chain.Block{Outcome: chain.Outcome{Payouts: make([]chain.Payout, 2*abi.PageRecords+1)}}
	for i := range b.Outcome.Payouts {
		b.Outcome.Payouts[i].Number = uint32(i)
	}
	cache := newBlockCache(nil)
	cache.applied.add(1, b.Encode())
	for f, want := range map[form]int{gameOnly: len(b.Outcome.Payouts), forSeats: 3} {
		encoded, err := cache.load(1, f)
		must(t, err)
		sent, err := chain.DecodeBlock(encoded)
		must(t, err)
		if got := sent.Outcome.Payouts; len(got) != want || got[want-1].Number != 2*abi.PageRecords {
			t.Errorf("form %d has %d payouts", f, len(got))
		}
	}
}

func TestOnlyASeatCanQueryOnTheSeatsPort(t *testing.T) {
	c := startGame(t, 1)
	c.play(c.dialSeat(seated), c.claim(chain.StateRoot{1}))
	dial := func(account int) *client.Client {
		h, err := seat.NewHTTPClient(secret(account), c.genesis.Authority)
		must(t, err)
		cl, err := client.Dial(seat.URLs(c.doors()), client.WithHTTPClient(h))
		must(t, err)
		t.Cleanup(cl.Close)
		return cl
	}
	cl := dial(seated)
	for range 2 {
		answer, err := cl.GameGraph(c.ctx)
		if must(t, err); len(answer.Game.Claims) != 1 || len(answer.Game.Graph) == 0 {
			t.Errorf("got %v", answer)
		}
	}
	if messages, err := cl.Messages(c.ctx, 1); err != nil || len(messages) != 1 {
		t.Errorf("got %v, %v", messages, err)
	}
	c.blocks(cl, 3)
	if answer, err := dial(1).Replica(c.ctx); err == nil {
		t.Errorf("a key without a seat got %v", answer)
	}
}
