package main

import (
	"context"
	"fmt"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type withdrawCmd struct {
	Amount amount     `arg:"" help:"Such as 25.00, in dollars or in --asset, or the word all."`
	To     *chain.Key `placeholder:"ADDRESS" env:"-" help:"Whom to pay on the ledger, if not yourself."`

	// Wait follows the withdrawal to its end, and makes it no quicker. It is off by default because a payout comes at least 302 blocks
	// after the epoch's close, at the reference constants, unless the withdrawal is sold. Turn it on if your next step needs the
	// money. No gain was measured. For a wait that is interrupted, see journal/mistakes.md.
	Wait bool `help:"Show each stage until it is paid or rejected."`

	// Fast brings the money in a block. In the drill fast.toml that took 1,182 ms at the median and 1,969 ms at the 99th percentile,
	// where the usual way takes at least 302 blocks, or 604 s, after the epoch's close (docs/results.md). It is off by default because
	// the provider takes a fee, of at most MaxCost. Turn it on when the time is worth that. See journal/quotes.md.
	Fast bool `help:"Sell it to the provider who quotes the best price, and have the money in the next block."`

	Providers []string `default:"127.0.0.1:7801" placeholder:"ADDR" help:"Whom --fast asks for quotes. By default, ${default}."`
	MaxCost   *amount  `placeholder:"AMOUNT" help:"The most that --fast gives up, fee and tip included, besides the price of a new account. By default 0.25 and 1% of the amount. With --asset it is the provider's share alone, by default 1%, and its variable is not read."`
	assetFlag
	recipientFlags
	feeFlag
	signFlags
}

func (c *withdrawCmd) all() bool { return trimmed(string(c.Amount)) == "all" }

func (c *withdrawCmd) Validate() error {
	if c.MaxCost != nil {
		if err := c.check(*c.MaxCost); err != nil {
			return fmt.Errorf("--max-cost: %w", err)
		}
	}
	if c.all() {
		return nil
	}
	return c.check(c.Amount)
}

// mostCost is 0 for the default. A limit in the environment is meant for dollars.
func (c *withdrawCmd) mostCost(typed *kong.Context, d chain.Denomination) (uint64, error) {
	if c.MaxCost == nil || !d.IsDollars() && !onLine(typed, "max-cost") {
		return 0, nil
	}
	most, err := c.MaxCost.positive(d)
	if err != nil {
		return 0, fmt.Errorf("--max-cost: %w", err)
	}
	return most.Units, nil
}

// sum is 0 only if the account has nothing to withdraw.
func (c *withdrawCmd) sum(ctx context.Context, w *wallet.Wallet) (chain.Sum, error) {
	switch err := c.useAsset(ctx, w); {
	case err != nil:
		return chain.Sum{}, fmt.Errorf("this run sent nothing: %w", err)
	case !c.all():
		return c.Amount.positive(w.Asset)
	}
	units, err := w.WholeBalance(ctx)
	return w.Asset.Of(units).Sum(), err
}

func (c *withdrawCmd) Run(ctx context.Context, typed *kong.Context, w *wallet.Wallet) error {
	w.FeeFromKestrel = c.FeeFromKestrel
	to := orSigner(c.To, w)
	sum, err := c.sum(ctx, w)
	if err != nil {
		return err
	}
	move := chain.WithSum(chain.Withdraw{To: to, Tag: c.use(w)}, sum).(chain.Withdraw)
	if sum.Units == 0 {
		return w.NothingToWithdraw(ctx, move, c.Wait)
	}
	if !c.Fast {
		return w.Withdraw(ctx, move, c.Wait)
	}
	trust, err := client.WithCAFile(c.CA)
	if err != nil {
		return err
	}
	mostCost, err := c.mostCost(typed, w.Asset)
	if err != nil {
		return err
	}
	return w.WithdrawFast(ctx, move, dialEach(c.Providers, client.DialProvider, trust, client.WithChainOf(w.Ledger)), mostCost, c.Wait)
}
