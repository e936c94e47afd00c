package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// FastExit is a withdrawal that is to be sold, and those who may buy it.
type FastExit struct {
	Chain     chain.ID
	Constants chain.Constants
	Seller    chain.Account // the index of its sender
	Amount    uint64
	Providers []*Provider

	// AccountFee is the most to pay for opening the recipient's account, on top of MostCost. It must be the withdrawal's MaxAccountFee.
	AccountFee uint64
	// MostCost is the most by which what arrives may fall short of the amount. With 0 it is DefaultMostCost.
	MostCost uint64
	// LeastTip is bid even if the going rate, or the client's limit on tips, is lower.
	// It is 0 by default, so that the limit on tips holds. Set it to bid a fixed amount at the least, as the lab's load does. The gain
	// was not measured, and no journal entry covers it.
	LeastTip uint64

	// InAsset takes the place of Amount if the asset is not dollars, and Seller is then the index of the sender's purse.
	// The sender pays the fee, the tip and any account from its dollars on the ledger, and the recipient gets the whole price.
	InAsset chain.Amount
	// MostCostUnits then takes the place of MostCost. With 0 it is a hundredth of the amount, rounded down.
	MostCostUnits uint64
}

// amount is the withdrawal's, in any asset.
func (x FastExit) amount() chain.Amount {
	if x.InAsset.Asset.IsDollars() {
		return chain.Amount{Units: x.Amount}
	}
	return x.InAsset
}

// mostCost is in the withdrawal's asset, and always leaves something to arrive.
func (x FastExit) mostCost() uint64 {
	if a := x.InAsset; !a.Asset.IsDollars() {
		return min(cmp.Or(x.MostCostUnits, a.Units/100), a.Units-1)
	}
	return min(min(cmp.Or(x.MostCost, DefaultMostCost(x.Amount)), x.Amount)+x.AccountFee, x.Amount-1)
}

// DefaultMostCost is 25 cents and a hundredth of the amount. A provider with the
// default settings stays within that to its last dollar.
func DefaultMostCost(amount uint64) uint64 { return 25 + amount/100 }

// Terms are what one try at a fast exit is signed with.
type Terms struct {
	Try    int           // counting from 1
	Quotes []chain.Quote // best first
	Tip    uint64
	// Least is what arrives if the worst of the quotes is taken. It is the amount to show.
	Least uint64
	// LeastUnits takes its place if the asset is not dollars.
	LeastUnits uint64
}

// Unsold says why a withdrawal has not been sold so far. It is not final: until the order
// expires, any copy that was ever sent may still be saved, so prepare no other. The same order may
// be sent without quotes. If an earlier call sold it, it now looks like an overdraft, so look its id up.
type Unsold struct {
	// Overdraft says that every provider calls the withdrawal one, and has executed all the blocks from before the
	// sale began. A liar may choose a moment when the others are silent.
	Overdraft bool
	// Why has a sentence for each provider.
	Why []string

	sent bool // This call has sent a copy.
}

func (u *Unsold) Error() string {
	text := "no provider bought the withdrawal: " + cmp.Or(strings.Join(u.Why, " "), "none is named")
	if u.sent {
		text += " It is signed, and may yet be made until its order expires."
	}
	return text
}

// maxFailures is how often one provider may fail a fast exit before it is asked no more.
// An honest one fails now and then, when others are quicker to spend its money.
const maxFailures = 5

// Sell gathers quotes for a withdrawal, and has send sign it with them and submit it once.
// When it is outbid, or none of its quotes holds, it tries again with fresh ones. Each copy
// must have the same expiry and salt, so that at most one is applied.
//
// The error is nil if the move is saved, an *Unsold if there is nobody left to try, and
// otherwise whatever ended send or ctx. If an earlier copy without quotes was still
// waiting, that may be the one which is saved.
//
// If the client's latest Status has a higher fee than x.Constants, it counts that, since a newly prepared order accepts it.
func (c *Client) Sell(ctx context.Context, x FastExit, send func(context.Context, Terms) (chain.Receipt, error)) (chain.Receipt, error) {
	if fee := c.moveFee.Load(); fee != nil {
		x.Constants.MoveFee = max(x.Constants.MoveFee, *fee)
	}
	return c.sell(ctx, x, send)
}

// sell is Sell for constants whose fee is the order's.
func (c *Client) sell(ctx context.Context, x FastExit, send func(context.Context, Terms) (chain.Receipt, error)) (chain.Receipt, error) {
	s := newSelling(x)
	maxTip, err := c.mostTipFor(ctx, x)
	if err != nil {
		return chain.Receipt{}, err
	}
	for try := 1; ; try++ {
		rates, err := c.Rates(ctx)
		if err != nil {
			return chain.Receipt{}, fmt.Errorf("asking for the going rate: %w", err)
		}
		s.began = cmp.Or(s.began, rates.Height)
		terms, carried := s.choose(s.gather(ctx, try), rates.Height, s.tip(rates, maxTip))
		if len(carried) > 0 {
			terms.Try, s.sent = try, true
			receipt, err := send(ctx, terms)
			if err != nil || receipt.Saved() {
				return receipt, err
			}
			if receipt.Reason != chain.Busy && !receipt.Reason.QuoteFailed() {
				return receipt, receipt.Reason
			}
			s.refused(carried, receipt.Reason)
		}
		if !slices.ContainsFunc(s.bidders, (*bidder).worthWaitingFor) && ctx.Err() == nil {
			return chain.Receipt{}, s.unsold()
		}
		// Providers need a moment to execute a block, and this still leaves time to reach the next.
		if !wait.For(ctx, max(time.Duration(x.Constants.BlockTime)/2, 20*time.Millisecond)) {
			return chain.Receipt{}, ctx.Err()
		}
	}
}

// mostTipFor is the client's limit, as far as the seller of another asset has the dollars. It is an *Unsold if those do not even pay the fee.
func (c *Client) mostTipFor(ctx context.Context, x FastExit) (uint64, error) {
	if x.InAsset.Asset.IsDollars() {
		return c.maxTip, nil
	}
	var seller chain.Key
	purse, err := c.AccountAt(ctx, x.Seller)
	if err := cmp.Or(err, seller.UnmarshalText([]byte(purse.GetAccount().GetKey()))); err != nil {
		return 0, fmt.Errorf("asking who the seller is: %w", err)
	}
	payer, err := c.Account(ctx, seller)
	if err != nil {
		return 0, fmt.Errorf("asking for the seller's dollars: %w", err)
	}
	balance := payer.Account.GetBalance()
	if balance < x.Constants.MoveFee {
		why := fmt.Sprintf("A fast exit of %s has a fee of %s, and the ledger balance is %s.", x.InAsset.Asset.Symbol, dollars(x.Constants.MoveFee), dollars(balance))
		return 0, &Unsold{Why: []string{why}}
	}
	spare := balance - x.Constants.MoveFee
	return min(c.maxTip, spare-min(spare, x.AccountFee)), nil
}

// Gather is the terms of a first try, with a given tip. It sends nothing, so it serves to
// show a price. The error is an *Unsold. It does not ask the ledger, and so cannot tell whether a provider is behind.
func (x FastExit) Gather(ctx context.Context, tip uint64) (Terms, error) {
	s := newSelling(x)
	terms, carried := s.choose(s.gather(ctx, 1), 0, tip)
	if len(carried) == 0 {
		return Terms{}, s.unsold()
	}
	terms.Try = 1
	return terms, nil
}

// selling is what one fast exit has learnt so far.
type selling struct {
	FastExit
	bidders []*bidder
	began   uint64 // the ledger's height at the first try
	outbid  bool
	sent    bool
}

// bidder is a provider, as one fast exit sees it. It is known by its address, since keys are free.
type bidder struct {
	*Provider
	failures int // how often its quote was carried in vain
	misses   int // how often it gave no quote that would do, or the block was full

	// These are of the latest try.
	quote     chain.Quote
	why       string // it has not bought
	overdraft bool
	hopeful   bool // the next try could go better
}

func (b *bidder) worthAsking() bool { return b.failures+b.misses < maxFailures }

func (b *bidder) worthWaitingFor() bool { return b.hopeful && b.worthAsking() }

// reply is a provider's answer, or else why there is none.
type reply struct {
	*api.QuoteResponse
	err error
}

func newSelling(x FastExit) *selling {
	s := &selling{FastExit: x}
	for _, p := range x.Providers {
		s.bidders = append(s.bidders, &bidder{Provider: p})
	}
	return s
}

// tip is a cent above the going rate, since a quoted withdrawal bids for the next block only.
func (s *selling) tip(rates *api.RatesResponse, maxTip uint64) uint64 {
	rate := rates.ForMove(chain.KindWithdraw, s.AccountFee > 0 && !s.InAsset.Asset.IsDollars())
	if s.outbid {
		rate = max(rate, rates.UrgentSlot)
	}
	return max(min(rate+1, maxTip), s.LeastTip)
}

// gather asks every provider at once. One that hangs must not hold up the exit, and
// one that is quick with bait must not shut the others out. So once any provider gives a
// quote, the rest have a quarter of a block time more, and twice as long with each try.
func (s *selling) gather(ctx context.Context, try int) map[*bidder]reply {
	blockTime := time.Duration(s.Constants.BlockTime)
	ctx, cancel := context.WithTimeout(ctx, max(blockTime, 2*time.Second))
	defer cancel()
	type arrival struct {
		from *bidder
		reply
	}
	arrivals, asked := make(chan arrival, len(s.bidders)), 0
	for _, b := range s.bidders {
		if b.worthAsking() {
			asked++
			go func() {
				answer, err := b.QuoteOf(ctx, s.Chain, s.Seller, s.amount().Sum())
				arrivals <- arrival{b, reply{answer, err}}
			}()
		}
	}
	replies := map[*bidder]reply{}
	var grace *time.Timer
	for range asked {
		a := <-arrivals
		replies[a.from] = a.reply
		if grace == nil && a.GetQuote() != nil {
			grace = time.AfterFunc(max(blockTime/4, 50*time.Millisecond)<<min(try-1, maxFailures), cancel)
			defer grace.Stop()
		}
	}
	return replies
}

// usable returns the quote in a reply, or else a sentence on why it has none that will do.
func (s *selling) usable(r reply, tip uint64) (chain.Quote, string) {
	switch {
	case r.err != nil:
		return chain.Quote{}, fmt.Sprintf("gave no quote: %v.", r.err)
	case r.Quote == nil && r.Overdraft && r.Height < s.began:
		return chain.Quote{}, fmt.Sprintf("is behind: it has executed up to block %d of %d, and has not seen the money there.", r.Height, s.began)
	case r.Quote == nil:
		return chain.Quote{}, fmt.Sprintf("says: %.300q", r.Why)
	}
	q, err := r.Quote.Chain()
	amount := s.amount()
	if err != nil || q.Seller != s.Seller || q.Price > amount.Units {
		return q, "gave a quote that is not for this withdrawal."
	}
	switch cost, d := amount.Units-s.arrives(q, tip), amount.Asset; {
	case cost <= s.mostCost():
		return q, ""
	case d.IsDollars():
		return q, fmt.Sprintf("would cost %s, fee and tip included, and the limit is %s.", d.Of(cost), d.Of(s.mostCost()))
	default:
		return q, fmt.Sprintf("would keep %s, and the limit is %s.", d.Of(cost), d.Of(s.mostCost()))
	}
}

func (s *selling) arrives(q chain.Quote, tip uint64) uint64 {
	if !s.InAsset.Asset.IsDollars() {
		return q.Price
	}
	rest := q.Price - min(q.Price, s.Constants.MoveFee)
	rest -= min(rest, s.AccountFee)
	return rest - min(rest, tip)
}

func dollars(cents uint64) string { return chain.Denomination{}.Format(cents) }

// choose picks the quotes to carry, given the ledger's height. Those providers that have
// failed least go in, however cheap the others are, so bait can waste only a few tries.
func (s *selling) choose(replies map[*bidder]reply, height, tip uint64) (Terms, []*bidder) {
	var carried []*bidder
	for _, b := range s.bidders {
		r, asked := replies[b]
		if !asked {
			continue
		}
		b.quote, b.why = s.usable(r, tip)
		if b.why == "" && !b.quote.VerifySum(s.Chain, s.amount().Sum()) {
			b.why = "gave a quote with a false signature."
		}
		// Its answer may have been late or lost, or it may have yet to see the block that funds the seller.
		b.hopeful = b.why == "" || r.err != nil || r.Quote == nil && r.Height < height
		b.overdraft = r.GetOverdraft() && r.Height >= s.began
		if b.why == "" {
			carried = append(carried, b)
		} else {
			b.misses++ // A plain refusal counts too, or providers could take turns to keep the seller waiting.
		}
	}
	byPrice := func(a, b *bidder) int { return cmp.Compare(b.quote.Price, a.quote.Price) }
	slices.SortStableFunc(carried, func(a, b *bidder) int { return cmp.Or(cmp.Compare(a.failures, b.failures), byPrice(a, b)) })
	carried = carried[:min(len(carried), chain.MaxQuotes)]
	slices.SortStableFunc(carried, byPrice)
	terms := Terms{Tip: tip}
	for _, b := range carried {
		terms.Quotes = append(terms.Quotes, b.quote)
		terms.Least, terms.LeastUnits = api.NewDenomination(s.InAsset.Asset).Split(s.arrives(b.quote, tip))
	}
	return terms, carried
}

// refused holds a refusal against each provider whose quote was carried. Being outbid is
// no fault of theirs, and must not give their places to dearer ones.
func (s *selling) refused(carried []*bidder, reason chain.Reason) {
	s.outbid = s.outbid || reason == chain.Busy
	for _, b := range carried {
		if reason == chain.Busy {
			b.misses++
		} else {
			b.failures++
		}
		b.why = fmt.Sprintf("gave a quote, but the ledger answered %s.", reason.Error())
	}
}

func (s *selling) unsold() *Unsold {
	unsold := &Unsold{Overdraft: len(s.bidders) > 0, sent: s.sent}
	for _, b := range s.bidders {
		unsold.Why = append(unsold.Why, b.addr+" "+b.why)
		unsold.Overdraft = unsold.Overdraft && b.overdraft
	}
	return unsold
}
