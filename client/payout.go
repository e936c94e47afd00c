package client

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client/once"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// PayoutRow is a withdrawal that has a name, as for SendOnce.
type PayoutRow struct {
	Reference string
	To        chain.Key
	Amount    uint64 // in cents
	Tag       chain.Tag
	// MaxAccountFee is the most to pay for opening the recipient's account. With 0, the recipient must have one.
	MaxAccountFee uint64
	// Since and Cursor are the height and the cursor of the ledger's status when the row was first tried, or zero if they
	// are not known. Unless the ledger has the row, its Reason is chain.ReferenceForgotten if the ledger's memory is shorter.
	Since  uint64
	Cursor string
	// InAsset takes the place of Amount if the asset is not dollars. All the rows of one call must be of the same asset.
	InAsset chain.Sum
}

// Sum is the row's money, in any asset.
func (r PayoutRow) Sum() chain.Sum { return chain.SumOf(r.move()) }

// WithSum returns the row with other money, of any asset.
func (r PayoutRow) WithSum(sum chain.Sum) PayoutRow {
	move := chain.WithSum(chain.Withdraw{}, sum).(chain.Withdraw)
	r.Amount, r.InAsset = move.Amount, move.InAsset
	return r
}

func (r PayoutRow) move() chain.Withdraw {
	return chain.Withdraw{To: r.To, Amount: r.Amount, InAsset: r.InAsset, Tag: r.Tag, MaxAccountFee: r.MaxAccountFee}
}

// PayoutResult is what has become of a row. It is zero if the row is not known to be saved or refused.
type PayoutResult struct {
	// Receipt is Saved if the ledger has the payment. Its Reason is otherwise the refusal, such as chain.ReferenceTaken for a row that has been changed.
	chain.Receipt
	// Move is what CheckPayout found under the row's reference, or nil.
	Move *api.Move
	// NamedAt is set with Move. The name finds that for as long as the ledger remembers this block, so keep it as the row's Since.
	NamedAt uint64
	// OddName is set, with the Reason chain.Malformed, if the ledger lacks the row and CheckName refuses its reference.
	OddName error
	// Opens is set by CheckPayout if the row would open its recipient's account.
	Opens bool
	// NewAccounts is then how many accounts that takes, as in AccountsToOpen.
	NewAccounts uint64

	since *uint64 // the first block that may hold an earlier try, if there was one
}

// Refused reports whether the ledger will not take the row as it is.
func (r PayoutResult) Refused() bool { return !r.Saved() && r.Reason != chain.OK && !r.Forgotten() }

// Forgotten reports whether the row may have been paid longer ago than the ledger remembers. It is neither saved nor refused.
func (r PayoutResult) Forgotten() bool { return r.Reason == chain.ReferenceForgotten }

func (r PayoutRow) order(sender chain.Key) Order {
	return Order{Sender: sender, Reference: FirstReference(sender, r.Reference), Move: r.move()}
}

func checkRows(rows []PayoutRow) error {
	seen := make(map[string]bool, len(rows))
	for i, row := range rows {
		name := Spellings(row.Reference)[0]
		switch err := chain.CheckFields(row.move()); {
		case err != nil:
			return fmt.Errorf("rows[%d]: %w", i, err)
		case name == "":
			return fmt.Errorf("rows[%d]: %w", i, errNoReference)
		case row.Sum().Asset != rows[0].Sum().Asset:
			return fmt.Errorf("rows[%d]: it is of another asset than the first row; pay each asset in a call of its own", i)
		case row.Sum().Units == 0:
			return fmt.Errorf("rows[%d]: the amount is zero", i)
		case seen[name]:
			return fmt.Errorf("rows[%d]: an earlier row has the reference %q too", i, row.Reference)
		}
		seen[name] = true
	}
	return nil
}

const lookupsAtOnce = 4

// CheckPayout says of each row whether it is saved, has been changed since it was, may have been forgotten, has an odd
// name, or names a recipient who has no account or can have none. It sends nothing.
func (c *Client) CheckPayout(ctx context.Context, sender chain.Key, rows []PayoutRow) ([]PayoutResult, error) {
	if err := checkRows(rows); err != nil {
		return nil, err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	results, memory := make([]PayoutResult, len(rows)), c.Memory(status)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(lookupsAtOnce)
	for first := 0; first < len(rows); first += api.MaxBatch {
		calls.Go(func() error {
			return c.lookUp(ctx, memory, sender, rows[first:min(first+api.MaxBatch, len(rows))], results[first:])
		})
	}
	return results, calls.Wait()
}

func (c *Client) lookUp(ctx context.Context, memory *Memory, sender chain.Key, rows []PayoutRow, results []PayoutResult) error {
	payments, to := make([]*Payment, len(rows)), recipients{make([]string, len(rows)), rows[0].Sum().Asset}
	for i, row := range rows {
		payments[i], to.addresses[i] = paymentNamed(sender, row.Reference), row.To.String()
	}
	toOpen, err := c.findPayments(ctx, sender, payments, to)
	for i := 0; i < len(rows) && err == nil; i++ {
		results[i], err = rows[i].result(ctx, memory, sender, payments[i], toOpen[to.addresses[i]])
	}
	return err
}

// result is what can be said of a row before it is sent.
func (r PayoutRow) result(ctx context.Context, memory *Memory, sender chain.Key, p *Payment, toOpen uint64) (result PayoutResult, err error) {
	order, try := r.order(sender), Try{r.Since, r.Cursor}
	facts := p.facts(r.Reference, order)
	if facts.Tried = try != (Try{}); facts.Tried && p.Move == nil {
		since, _, err := memory.Since(ctx, try)
		if facts.Forgotten = errors.Is(err, chain.ReferenceForgotten); err != nil && !facts.Forgotten {
			return result, err
		}
		result.since = &since
	}
	switch d := once.Decide(facts); {
	case d.Why == once.MaybePaid:
		return PayoutResult{Receipt: chain.Receipt{Reason: chain.ReferenceForgotten}}, nil
	case d.Why == once.Odd:
		result.Reason, result.OddName = chain.Malformed, CheckName(r.Reference)
	case d.Action != once.Send:
		result.Move, result.NamedAt = p.Move, p.namedAt
		result.Receipt, err = receiptFor(order, p.Move)
	case toOpen == 0:
	case r.To.SmallOrder():
		result.Reason = chain.UnsafeKey
	case r.MaxAccountFee == 0:
		result.Reason = chain.UnknownAccount
	default:
		result.Opens, result.NewAccounts = true, toOpen
	}
	return result, err
}

// Payout is SendOnce for many withdrawals. Any number of machines may call it with the same rows, at once or in turn, and each row is saved once.
// A row that is refused does not stop the others, so call CheckPayout first to pay all or nothing. It does not know Kestrel's
// balance: a row that this does not cover is saved, and then rejected. After an error the results say what is known; call it again.
//
// Unless onProgress is nil, it is told how many rows have their results, one call at a time.
func (c *Client) Payout(ctx context.Context, signer crypto.Signer, rows []PayoutRow, onProgress func(done int)) ([]PayoutResult, error) {
	return c.PayoutAtFee(ctx, signer, rows, math.MaxUint64, onProgress)
}

// PayoutAtFee is Payout for a caller who has agreed to a fee for each row. It fails with chain.FeeRaised if a move now costs more.
func (c *Client) PayoutAtFee(ctx context.Context, signer crypto.Signer, rows []PayoutRow, moveFee uint64, onProgress func(done int)) ([]PayoutResult, error) {
	results := make([]PayoutResult, len(rows))
	sender, err := KeyOf(signer)
	if err := errors.Join(err, checkRows(rows)); err != nil || len(rows) == 0 {
		return results, err
	}
	for i, row := range rows {
		if err := CheckTag(signer, row.Tag); err != nil {
			return results, fmt.Errorf("rows[%d]: %w", i, err)
		}
	}
	first, err := c.Prepare(ctx, sender, rows[0].order(sender).Move)
	if err != nil {
		return results, err
	} else if first.MoveFee > moveFee {
		return results, chain.FeeRaised
	}
	a, err := c.openAuction(ctx, first)
	if err != nil {
		return results, err
	}
	p := &payout{client: c, signer: signer, memory: c.Memory(a.status), auction: a, movedAt: time.Now(), onProgress: onProgress, opening: map[chain.Key]chan struct{}{}}
	p.turn, p.lifetime = make(chan struct{}, 1), time.Duration(a.constants.MoveLifetime/2+1)*time.Duration(a.constants.BlockTime)
	// Two blocks' worth are on their way, so that every block is full and no call waits for long.
	size := int(min(a.constants.BlockMoves, api.MaxBatch))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(min(2*int(a.constants.BlockMoves)/size, mostBatches))
	for first := 0; first < len(rows) && ctx.Err() == nil; first += size {
		calls.Go(func() error { return p.pay(ctx, rows[first:min(first+size, len(rows))], results[first:]) })
	}
	stopped := ctx.Err()
	if err := calls.Wait(); err != nil {
		return results, err
	}
	return results, stopped
}

// mostBatches fill a default chain's block.
const mostBatches = 96

// payout is the bidding that all of one call's batches share. They fill blocks and so raise the going
// rate, for a later run too. The tip therefore starts at nothing, and rises only while none of them gets in.
// It then matches the best bid that waits, which is a cent below the rate. That bid may be its own, or another machine's for the same rows.
type payout struct {
	client     *Client
	signer     crypto.Signer
	memory     *Memory
	onProgress func(int)

	lifetime time.Duration // how long an order lasts

	turn chan struct{} // A batch fills it while it signs, since a signer need not be safe for concurrent use.
	// unsigned is why a signature has failed. No batch asks for another, since a module locks after a few wrong PINs.
	unsigned error

	auction *auction // It is for the first row, and never changes.

	mu      sync.Mutex
	bid     payoutBid
	movedAt time.Time // A row last had its result then, or the tip was last considered.
	// opening has each recipient who had no account. The channel is closed once the row that opens it has its result.
	opening map[chain.Key]chan struct{}
	done    int
	// signedLate says that rows have expired after slow signing, and that none has had a result since.
	signedLate bool
}

// payoutBid is the tips of a payout's rows. One that opens a purse has another rate to meet than the rest.
type payoutBid struct{ usual, opening uint64 }

func (b payoutBid) tipFor(row PayoutRow, found PayoutResult) uint64 {
	if found.Opens && !row.InAsset.Asset.IsZero() {
		return b.opening
	}
	return b.usual
}

// ErrSlowSigner ends a payout whose rows expire before they are signed and sent.
var ErrSlowSigner = errors.New("the signer is too slow")

func (p *payout) patience() time.Duration { return max(rebidBlocks*p.client.pace(), rebidTime) }

// pay looks some rows up, and sends those that are due. The ledger sets aside the price of an account
// for each waiting row that may open it, so of the rows to one new recipient, one goes before the others.
func (p *payout) pay(ctx context.Context, rows []PayoutRow, results []PayoutResult) error {
	found := make([]PayoutResult, len(rows))
	if err := p.client.lookUp(ctx, p.memory, p.auction.order.Sender, rows, found); err != nil {
		return err
	}
	var now, later []int
	sent, awaited := make(chan struct{}), []chan struct{}{}
	p.mu.Lock()
	for i, f := range found {
		opened := p.opening[rows[i].To]
		switch {
		case f.Move != nil || f.Forgotten() || f.OddName != nil:
			results[i].Receipt, results[i].OddName = f.Receipt, f.OddName
		case opened != nil && (f.Opens || f.Reason == chain.UnknownAccount):
			later, awaited = append(later, i), append(awaited, opened)
		case f.Opens:
			p.opening[rows[i].To] = sent
			fallthrough
		default:
			now = append(now, i)
		}
	}
	p.mu.Unlock()
	p.count(len(rows) - len(now) - len(later))
	if err := p.send(ctx, rows, found, now, results); err != nil {
		return err // That ends the context of whoever waits.
	}
	close(sent)
	for _, opened := range awaited {
		select {
		case <-opened:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if slices.ContainsFunc(later, func(i int) bool { return found[i].Opens }) {
		since := make([]PayoutResult, len(rows))
		if err := p.client.lookUp(ctx, p.memory, p.auction.order.Sender, rows, since); err != nil {
			return err
		}
		for _, i := range later {
			found[i].Opens = since[i].Opens // An earlier row has opened the account, unless it was refused.
		}
	}
	return p.send(ctx, rows, found, later, results)
}

// send has the rows at the open places saved or refused.
//
// The ledger keeps an earlier bid when the money does not cover a later one. So rows that
// are refused for that go back through their earlier tips, and only a refusal with no tip counts.
func (p *payout) send(ctx context.Context, rows []PayoutRow, found []PayoutResult, open []int, results []PayoutResult) error {
	orders := make([]Order, len(rows))
	for bids, raising := []payoutBid{{}}, true; len(open) > 0; {
		if raising {
			bids = slices.Compact(append(bids, p.currentBid(ctx)))
		}
		bid, earlier := bids[len(bids)-1], bids[:len(bids)-1]
		envelopes, took, err := p.sign(ctx, rows, found, orders, open, bid)
		if err != nil {
			return err
		}
		receipts, outbid, err := p.submit(ctx, envelopes, bid, raising)
		if outbid {
			continue
		} else if err != nil && !errors.Is(err, ErrUndecided) {
			return err
		}
		var again []int
		for at, i := range open[:len(envelopes)] {
			switch reason := receipts[at].Reason; {
			case reason == chain.NoFunds && len(earlier) > 0:
				again, bids, raising = append(again, i), earlier, false
			case reason == chain.Expired:
				orders[i].Move = nil // Its next try needs the rest.
				fallthrough
			case reason == chain.Busy, reason == chain.OK && receipts[at].Height == 0:
				again = append(again, i)
			default:
				results[i].Receipt = receipts[at]
			}
		}
		p.count(len(envelopes) - len(again))
		if slices.ContainsFunc(receipts, func(r chain.Receipt) bool { return r.Reason == chain.Expired }) {
			if err := p.blameSigner(took); err != nil {
				return err
			}
		}
		if open = append(again, open[len(envelopes):]...); len(again) > 0 && !wait.For(ctx, p.client.pace()/2) {
			return ctx.Err()
		}
	}
	return nil
}

// blameSigner is for rows that have expired. It fails if their signing took most of their
// lifetime, for the second time in a row. The first may have been a wait for somebody's PIN.
func (p *payout) blameSigner(took time.Duration) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if took <= p.lifetime/2 {
		return nil
	} else if !p.signedLate {
		p.signedLate = true
		return nil
	}
	return fmt.Errorf("%w: it took %s, and an order on this chain must be signed and saved within %s", ErrSlowSigner, took.Round(time.Millisecond), p.lifetime)
}

// signingShare is the part of an order's lifetime after which the rows that are signed are sent without the others.
const signingShare = 8

// sign signs the orders at the first of the open places, as many as it has time for and at least one. It makes those that are missing.
func (p *payout) sign(
	ctx context.Context, rows []PayoutRow, found []PayoutResult, orders []Order, open []int, bid payoutBid,
) (envelopes []chain.Envelope, took time.Duration, err error) {
	status, err := p.client.Status(ctx)
	if err != nil {
		return nil, 0, err
	}
	asked := time.Now()
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
	// A slow signer can keep a batch waiting behind the others for longer than an order lasts.
	if time.Since(asked) > min(p.patience(), p.lifetime/signingShare) {
		if status, err = p.client.Status(ctx); err != nil {
			return nil, 0, err
		}
	}
	for began := time.Now(); len(envelopes) < len(open) && took <= p.lifetime/signingShare; took = time.Since(began) {
		if err := cmp.Or(p.unsigned, ctx.Err()); err != nil {
			return nil, 0, err
		}
		i := open[len(envelopes)]
		if orders[i], err = p.orderFor(rows[i], found[i], orders[i], status); err != nil {
			return nil, 0, err
		}
		var e chain.Envelope
		if e, p.unsigned = orders[i].Sign(p.signer, bid.tipFor(rows[i], found[i])); p.unsigned != nil {
			return nil, 0, p.unsigned
		}
		envelopes = append(envelopes, e)
	}
	return envelopes, took, nil
}

// orderFor is a row's last order as of a status. If that has no move, since it has expired or there was none, it is a new one.
func (p *payout) orderFor(row PayoutRow, found PayoutResult, last Order, status *api.StatusResponse) (Order, error) {
	if last.Move != nil {
		return last.Seeing(status)
	}
	first := &p.auction.order
	o := row.order(first.Sender)
	o.Chain, o.Salt, o.MoveFee = first.Chain, rand.Uint64(), first.MoveFee
	o, err := o.datedBy(status)
	if err != nil {
		return o, err
	}
	if last.Expiry != 0 {
		o = o.Retrying(last)
	}
	if found.since != nil {
		o = o.RetryingSince(*found.since, status.Constants)
	}
	return o.Seeing(status)
}

// submit gives up on a batch that is still raising its tip, and says so, once the tip has risen above the batch's.
func (p *payout) submit(ctx context.Context, envelopes []chain.Envelope, bid payoutBid, raising bool) (_ []chain.Receipt, outbid bool, _ error) {
	waiting, stop := context.WithCancel(ctx)
	rose := make(chan bool)
	go func() {
		found := false
		for !found && wait.For(waiting, p.patience()/rebidBlocks) {
			found = raising && p.currentBid(waiting) != bid
		}
		stop()
		rose <- found
	}()
	receipts, err := p.client.SubmitBatch(waiting, envelopes)
	stop()
	return receipts, <-rose && err != nil, err
}

// currentBid is what to tip now.
func (p *payout) currentBid(ctx context.Context) payoutBid {
	p.mu.Lock()
	bid, stalled := p.bid, time.Since(p.movedAt) > p.patience()
	if stalled {
		p.movedAt = time.Now()
	}
	p.mu.Unlock()
	if !stalled {
		return bid
	}
	a := p.auction
	payer, rates, err := a.market(ctx)
	match := func(accountFee uint64) uint64 {
		move := WithAccountFeeLimit(a.order.Move, accountFee)
		return min(chooseTip(a.constants, rates, payer, move, a.client.maxTip, 0), max(rateFor(rates, move), 2)-1)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil {
		p.bid = payoutBid{max(p.bid.usual, match(0)), max(p.bid.opening, match(max(a.price, 1)))}
	}
	return p.bid
}

func (p *payout) count(done int) {
	if done == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done, p.movedAt, p.signedLate = p.done+done, time.Now(), false
	if p.onProgress != nil {
		p.onProgress(p.done)
	}
}
