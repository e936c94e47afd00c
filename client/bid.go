package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// A tip is signed, so a higher bid is another move with another id, and the
// ledger would apply both. A move is therefore signed again only once the ledger
// has said that the last copy expired unsaved. To make that quick, a bid that could
// still be raised expires within seconds.
//
// Whoever can forge that answer could deliver every copy, and be paid for each. So
// across a network without TLS a move is signed once, and lasts long.

// ErrUnproven says that a move was reported to have expired, by an answer that could be forged.
var ErrUnproven = errors.New("the move is said to have expired, but that answer came without TLS and could be forged, so it is not signed again")

// WithTrustedNetwork says that nobody can forge the replicas' answers, although they come without TLS.
func WithTrustedNetwork(trusted bool) Option { return func(l *link) { l.trusted = trusted } }

// Trusted reports whether the replicas' answers are a safe ground for signing a move
// again: each is reached with TLS, on this machine, or WithTrustedNetwork.
func (c *Client) Trusted() bool { return c.trusted }

// DefaultMaxTip is the most that a Client tips for one move, in cents, unless it is told otherwise.
const DefaultMaxTip = 100

// A bid that could still be raised lasts this many blocks after the next, and at
// least this long. While blocks have room it is seldom outbid, so it lasts
// longer, and outlives a change of leader.
const (
	briefBlocks = 2
	briefTime   = 4 * time.Second
	calmTime    = 30 * time.Second
)

// WithMaxTip limits what Bid and Send tip for one move, in cents. With 0 they never tip.
func WithMaxTip(cents uint64) Option { return func(l *link) { l.maxTip = cents } }

// Send makes a user's move at the going rate, and bids again whenever it expires
// unsaved, until ctx ends. It returns what Deliver does for the last copy.
// Unless the client is Trusted, the first expiry ends it with ErrUnproven.
func (c *Client) Send(ctx context.Context, secret ed25519.PrivateKey, move chain.Move) (chain.Receipt, error) {
	for expired := 0; ; expired++ {
		e, err := c.Bid(ctx, secret, move, expired)
		if err != nil {
			return chain.Receipt{}, err
		}
		if receipt, err := c.Deliver(ctx, e); !errors.Is(err, chain.Expired) {
			return receipt, err
		} else if !c.trusted {
			return receipt, ErrUnproven
		}
	}
}

// Bid signs a move with the going rate as its tip, as far as the client's limit
// and the sender's ledger balance allow. A withdrawal that cannot meet the rate
// goes as the account's free one, if it has one. Expired counts the copies that
// have expired unsaved; sign no copy while an earlier one could still be applied.
func (c *Client) Bid(ctx context.Context, secret ed25519.PrivateKey, move chain.Move, expired int) (chain.Envelope, error) {
	if move.Kind().Game() {
		return c.Sign(ctx, secret, move)
	}
	account, err := c.Account(ctx, chain.KeyOf(secret))
	if err != nil {
		return chain.Envelope{}, err
	}
	rates, err := c.Rates(ctx)
	if err != nil {
		return chain.Envelope{}, err
	}
	status, err := c.Status(ctx) // last, since the expiry counts from it
	if err != nil {
		return chain.Envelope{}, err
	}
	b := chooseBid(status.Constants.Chain(), rates, account.Account, move, c.maxTip, expired)
	if !c.trusted {
		b.blocks = status.Constants.GetMoveLifetime() / 2
	}
	return sign(status, secret, b, move)
}

// bid is a tip, and for how many blocks after the next it holds.
type bid struct{ tip, blocks uint64 }

func chooseBid(c chain.Constants, rates *api.RatesResponse, sender *api.Account, move chain.Move, maxTip uint64, expired int) bid {
	rate, lasts, blocks := rates.Slot, briefTime, uint64(0)
	if call, ok := move.(chain.Call); ok {
		rate, blocks = rates.CallUnit, uint64(call.Allowance)/max(c.ReleasedSteps(1), 1) // until its steps are released
	}
	if rate == 0 {
		lasts = calmTime
	}
	blocks += max(briefBlocks, uint64(lasts/time.Duration(max(c.BlockTime, 1))))
	// A copy expires because others raised their bids, or because this client is
	// slow. So each one after the second bids twice as much, and lasts twice as long.
	doublings := min(max(expired-1, 0), 16)
	units, longest := chain.Units(move), c.MoveLifetime/2
	most := min(maxTip, sender.GetBalance()-min(sender.GetBalance(), mostCost(c, move)))
	if rate > most/units {
		if move.Kind() == chain.KindWithdraw && sender.GetFreeWithdrawal() {
			return bid{0, longest}
		}
		return bid{most, longest}
	}
	if most == 0 {
		return bid{0, longest} // it will never be raised, so it may as well keep its place
	}
	tip := most
	if rate*units <= most>>doublings {
		tip = rate * units << doublings
	}
	return bid{tip, min(blocks<<doublings, longest)}
}

// mostCost is the most that a move takes from its sender's ledger balance, besides its tip.
func mostCost(c chain.Constants, move chain.Move) uint64 {
	fee := c.MoveFee * chain.Units(move)
	_, amount := chain.Money(move)
	switch move.Kind() {
	case chain.KindPay:
		return max(amount+fee+c.AccountFee, amount)
	case chain.KindDeposit, chain.KindStake:
		return max(amount+fee, amount)
	}
	return fee
}
