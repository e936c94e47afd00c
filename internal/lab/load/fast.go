package load

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// backgroundSale is the amount of a withdrawal in the background that is for sale.
const backgroundSale = 1_00

// nextIsFast spreads FastShare evenly over the withdrawals.
func (a *author) nextIsFast() bool {
	a.fastDue += a.FastShare
	if a.fastDue < 0.5 {
		return false
	}
	a.fastDue--
	return true
}

// sellable reports whether the usual fees would leave something of an amount.
func (a *author) sellable(amount uint64) bool {
	const risingRate = 3 // cents by which a wallet's tip may pass the plan's
	return amount > market.DefaultFees.Of(amount, 1)+a.limits.MoveFee+a.Tip+risingRate
}

// castCheats gives the script's overdrafts to accounts that do nothing else, as long as
// there are any. An overdraft voids its sender's quotes, so a cheat would not risk an honest
// exit. One that is for sale is covered when its quotes are got, and then its sender
// moves the money away: all of it, or just one cent too much.
func (a *author) castCheats(script []epochScript) {
	first, tried := a.random.IntN(a.Accounts), 0
	idleUser := func() (int, bool) {
		for tried < a.Accounts {
			user := (first + tried) % a.Accounts
			tried++
			if a.purses[user] == nil {
				return user, true
			}
		}
		return 0, false
	}
	accomplice, _ := idleUser()
	for _, s := range script {
		for _, r := range s.requests {
			if r.role != overdraft {
				continue
			}
			cheat, found := idleUser()
			if !found {
				return
			}
			w, balance := r.move.(chain.Withdraw), a.accounts[cheat].Kestrel
			r.from, w.Amount = cheat, max(w.Amount, balance+1)
			if r.fast {
				w.Amount = min(lognormal(a.random, medianAmount), balance)
				r.spend = a.newRequest(transfer, cheat)
				r.spend.move = chain.Transfer{To: a.accounts[accomplice].Key, Amount: balance - (w.Amount-1)*a.random.Uint64N(2)}
			}
			r.move = w
		}
	}
}

// ForSale adds up the valid withdrawals that will be for sale, given the plan's
// Users. It counts the background for as long as a game can last.
func (p Plan) ForSale(c chain.Constants, users []genesis.Account) (sum uint64) {
	a := newAuthor(p, &genesis.Genesis{Constants: c, Accounts: users})
	a.write()
	for _, r := range a.valid {
		if r.fast {
			sum += r.move.(chain.Withdraw).Amount
		}
	}
	background := uint64(p.Background) * (c.Window + c.Bounds().DrillBound)
	return sum + uint64(p.FastShare*float64(background))*backgroundSale
}

// Market is the providers whom the users know. Cheats ask only the honest ones,
// since it shows nothing to defraud a provider that executes no block.
type Market struct{ Honest, Hostile []*client.Provider }

// SellTo names the providers. Without any, what is for sale goes the usual way. Call it before Run.
func (l *Load) SellTo(m Market) { l.market = m }

// sell tries to sell a withdrawal as a wallet does, and returns a receipt that is Saved if it
// did. The users are each a wallet with no memory, so none learns from another whom to distrust.
func (r *loader) sell(ctx context.Context, c *client.Client, d dispatch, e chain.Envelope) chain.Receipt {
	w := d.move.(chain.Withdraw)
	exit := client.FastExit{
		Chain: r.chain, Constants: r.director.author.limits.Constants, Seller: chain.Account(d.from), Amount: w.Amount,
		Providers: r.market.Honest, MostCost: client.DefaultMostCost(w.Amount) + r.tip, LeastTip: r.tip, AccountFee: w.MaxAccountFee,
	}
	asked := record.FastExit{ID: e.Entries()[0].ID(r.chain), Asked: time.Now()}
	send := func(ctx context.Context, terms client.Terms) (chain.Receipt, error) {
		asked.Tries, w.Quotes = terms.Try, terms.Quotes
		e.Tip, e.Moves = terms.Tip, []chain.Move{w}
		receipts, err := r.writer.Submit(ctx, c, e.Sign(Secret(r.seed, d.from)).Encode())
		if len(receipts) != 1 {
			return chain.Receipt{}, errors.Join(err, errors.New("it got no receipt"))
		}
		return receipts[0], nil
	}
	// Whatever goes wrong, the receipt is not Saved, and the withdrawal then goes the usual way.
	var receipt chain.Receipt
	if d.role == overdraft {
		terms, err := exit.Gather(ctx, r.tip+1)
		if d.spend != nil {
			spend := dispatch{request: d.spend, expiry: d.expiry}
			r.deliver(ctx, spend, r.sign(spend))
		}
		if err == nil {
			receipt, _ = send(ctx, terms)
		}
		return receipt
	}
	exit.Providers = slices.Concat(r.market.Hostile, r.market.Honest)
	receipt, err := c.Sell(ctx, exit, send)
	if err != nil {
		asked.Unsold = err.Error()
	}
	r.writer.FastExit(asked)
	return receipt
}
