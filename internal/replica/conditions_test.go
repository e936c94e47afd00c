package replica

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/references"
)

func (c *cluster) namedOrder(name string, move chain.Move) client.Order {
	o, err := c.dial().PrepareOnce(c.ctx, account(1), name, move)
	must(c.t, err)
	return o
}

// deliverAsItIs signs an order with the conditions that it has.
func (c *cluster) deliverAsItIs(m *member, o client.Order) error {
	e, err := o.Sign(secret(1), 0)
	must(c.t, err)
	_, err = c.dial(m).Deliver(c.ctx, e)
	return err
}

func TestAMoveIsTakenOnlyWithinALifetimeOfTheBlockThatItsSignerSaw(t *testing.T) { // bug 726
	simulate(t, func(t *testing.T) {
		constants := testConstants()
		constants.MoveLifetime = 3 * chain.QuoteBlocks
		c := startCluster(t, 3, constants)
		_, followers := c.roles()
		old := c.status()
		c.awaitBlocks(chain.QuoteBlocks + 1) // Only the archive now has its hash.
		for name, test := range map[string]struct {
			change func(o *client.Order)
			want   error
		}{
			"as it was seen":        {func(*client.Order) {}, nil},
			"another hash":          {func(o *client.Order) { o.Conditions.SeenHash[0]++ }, chain.UnknownBlock},
			"another height":        {func(o *client.Order) { o.Conditions.SeenHeight++ }, chain.UnknownBlock},
			"the newest height":     {func(o *client.Order) { o.Conditions.SeenHeight = c.status().Height }, chain.UnknownBlock},
			"a block to come":       {func(o *client.Order) { o.Conditions.SeenHeight = math.MaxUint64 }, chain.UnknownBlock},
			"dated beyond its life": {func(o *client.Order) { o.Expiry++ }, chain.FarExpiry},
		} {
			o, err := c.namedOrder(name, chain.Pay{To: account(2), Amount: 1}).Seeing(old)
			must(t, err)
			o.Expiry = old.Height + 1 + constants.MoveLifetime
			test.change(&o)
			if err := c.deliverAsItIs(followers[0], o); !errors.Is(err, test.want) || (len(c.paidUnder()[o.Reference]) == 1) != (test.want == nil) {
				t.Errorf("%s: it gives %v, want %v", name, err, test.want)
			}
		}
	})
}

// The first try dates from the chain's start. The replicas keep everything, and are then told to keep little.
func TestARetryIsRefusedOnceTheMemoryHasShrunkPastItsFirstTry(t *testing.T) { // bug 820
	simulate(t, func(t *testing.T) {
		c := startAgedKeeping(t, applied.Forever, applied.Forever, applied.Forever)
		pay := chain.Pay{To: account(2), Amount: 1}
		first := c.namedOrder("row-17", pay)
		first.Expiry = 1 + c.genesis.Constants.MoveLifetime
		c.awaitReferenceBlocks(c.members[0], applied.DefaultRetention.Span(c.genesis.Constants))
		_, err := c.dial().SendOrder(c.ctx, secret(1), c.namedOrder("row-18", pay).Retrying(first))
		must(t, err)

		for _, m := range c.members {
			m.cfg.Retention = brief
			c.restart(m, m.disk)
			c.awaitFloor(m, true)
		}
		c.awaitBlocks(uint64(2 * references.AskEvery / time.Duration(c.genesis.Constants.BlockTime)))
		for _, m := range c.members {
			retry := c.namedOrder("row-17", pay).Retrying(first)
			if receipt, err := c.dial(m).SendOrder(c.ctx, secret(1), retry); !errors.Is(err, chain.ReferenceForgotten) {
				t.Errorf("%s answers %+v, %v", m.name, receipt, err)
			}
		}
		edge := c.namedOrder("row-19", pay)
		edge.Conditions.RetrySpan = c.status().ReferenceBlocks - c.genesis.Constants.MoveLifetime + 1
		if err := c.deliverAsItIs(c.members[0], edge); !errors.Is(err, chain.ReferenceForgotten) {
			t.Errorf("one block past the memory gives %v", err)
		}
		edge.Conditions.RetrySpan--
		must(t, c.deliverAsItIs(c.members[0], edge))
	})
}

func TestOfTwoWithdrawalsThatAreSignedAsFreeOneIsRefused(t *testing.T) { // bug 606
	simulate(t, func(t *testing.T) {
		constants := testConstants()
		constants.EpochBlocks = 300
		c := startCluster(t, 3, constants)
		_, followers := c.roles()
		answers := make(chan error)
		for _, name := range []string{"one", "two"} {
			o := c.namedOrder(name, chain.Withdraw{To: account(2), Amount: 1})
			o.Conditions.Free = true
			go func() { answers <- c.deliverAsItIs(followers[0], o) }()
		}
		a, b := <-answers, <-answers
		sender, err := c.dial().Account(c.ctx, account(1))
		must(t, err)
		if (a == nil) == (b == nil) || !errors.Is(errors.Join(a, b), chain.NotFree) || sender.Account.Balance != testFunds {
			t.Errorf("they give %v and %v, and leave %d", a, b, sender.Account.Balance)
		}
	})
}
