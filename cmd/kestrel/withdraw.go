package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type withdrawCmd struct {
	Amount uint64     `arg:"" type:"amount_or_all" help:"In dollars, such as 25.00, or all."`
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
	MaxCost   uint64   `type:"amount" placeholder:"DOLLARS" help:"The most that --fast gives up, fee and tip included, besides the price of a new account. By default 0.25 and 1% of the amount."`
	recipientFlags
	feeFlag
	signFlags
}

func (c *withdrawCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	w.FeeFromKestrel = c.FeeFromKestrel
	to, err := c.orOwn(c.To)
	if err != nil {
		return err
	}
	move := chain.Withdraw{To: to, Amount: c.Amount, Tag: c.use(w)}
	if move.Amount == 0 {
		if move.Amount, err = w.WholeBalance(ctx); err != nil {
			return err
		} else if move.Amount == 0 {
			return w.NothingToWithdraw(ctx, move, c.Wait)
		}
	}
	if !c.Fast {
		return w.Withdraw(ctx, move, c.Wait)
	}
	trust, err := client.WithCAFile(c.CA)
	if err != nil {
		return err
	}
	return w.WithdrawFast(ctx, move, dialEach(c.Providers, client.DialProvider, trust, client.WithChainOf(w.Ledger)), c.MaxCost, c.Wait)
}
