package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// PayoutRow is a withdrawal that has a name, as for SendOnce.
type PayoutRow struct {
	Reference string
	To        chain.Key
	Amount    uint64
	Tag       chain.Tag
	// MaxAccountFee is the most to pay for opening the recipient's account. With 0, the recipient must have one.
	MaxAccountFee uint64
	// Since is the height at which the row was first tried, or 0 if that is not known. It is refused as chain.ReferenceForgotten if the ledger's memory is shorter.
	Since uint64
}

// PayoutResult is what has become of a row. It is zero if the row is not known to be saved or refused.
type PayoutResult struct {
	// Receipt is Saved if the ledger has the payment. Its Reason is otherwise the refusal, such as chain.ReferenceTaken for a row that has been changed.
	chain.Receipt
	// Move is what CheckPayout found under the row's reference, or nil.
	Move *api.Move
	// Opens is set by CheckPayout if the row would open its recipient's account.
	Opens bool
}

// Refused reports whether the ledger will not take the row as it is.
func (r PayoutResult) Refused() bool { return !r.Saved() && r.Reason != chain.OK }

func (r PayoutRow) order(sender chain.Key) Order {
	return Order{Sender: sender, Reference: chain.HashReference(sender, r.Reference), Move: chain.Withdraw{To: r.To, Amount: r.Amount, Tag: r.Tag, MaxAccountFee: r.MaxAccountFee}}
}

func checkRows(rows []PayoutRow) error {
	seen := make(map[string]bool, len(rows))
	for i, row := range rows {
		switch {
		case row.Reference == "":
			return fmt.Errorf("rows[%d]: %w", i, errNoReference)
		case row.Amount == 0:
			return fmt.Errorf("rows[%d]: the amount is zero", i)
		case seen[row.Reference]:
			return fmt.Errorf("rows[%d]: an earlier row has the reference %q too", i, row.Reference)
		}
		seen[row.Reference] = true
	}
	return nil
}

const lookupsAtOnce = 4

// CheckPayout says of each row whether it is saved, has been changed since it was, or names a recipient who has no account. It sends nothing.
func (c *Client) CheckPayout(ctx context.Context, sender chain.Key, rows []PayoutRow) ([]PayoutResult, error) {
	if err := checkRows(rows); err != nil {
		return nil, err
	}
	results := make([]PayoutResult, len(rows))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(lookupsAtOnce)
	for first := 0; first < len(rows); first += api.MaxBatch {
		calls.Go(func() error {
			return c.lookUp(ctx, sender, rows[first:min(first+api.MaxBatch, len(rows))], results[first:])
		})
	}
	return results, calls.Wait()
}

func (c *Client) lookUp(ctx context.Context, sender chain.Key, rows []PayoutRow, results []PayoutResult) error {
	request := &api.LookupRequest{Sender: sender.String()}
	for _, row := range rows {
		request.References = append(request.References, row.order(sender).Reference.String())
		request.Keys = append(request.Keys, row.To.String())
	}
	answer, err := query(ctx, c, api.LedgerClient.Lookup, request)
	if err != nil {
		return err
	}
	saved := map[string]*api.Move{}
	for _, m := range answer.Moves {
		saved[m.Reference] = m
	}
	for i, row := range rows {
		m := saved[request.References[i]]
		results[i].Move = m
		switch {
		case m == nil && slices.Contains(answer.UnknownKeys, request.Keys[i]):
			if results[i].Opens = row.MaxAccountFee > 0; !results[i].Opens {
				results[i].Reason = chain.UnknownAccount
			}
		case m == nil:
		case m.Intent != row.order(sender).Intent().String():
			results[i].Reason = chain.ReferenceTaken
		default:
			results[i].Receipt = chain.Receipt{Reason: chain.Duplicate, Height: m.Saved.GetHeight(), Salt: m.Salt}
			if err := results[i].ID.UnmarshalText([]byte(m.Id)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Payout is SendOnce for many withdrawals. Any number of machines may call it with the same rows, at once or in turn, and each row is saved once.
// A row that is refused does not stop the others, so call CheckPayout first to pay all or nothing. It does not know Kestrel's
// balance: a row that this does not cover is saved, and then rejected. After an error the results say what is known; call it again.
//
// Unless onProgress is nil, it is told how many rows have their results, one call at a time.
func (c *Client) Payout(ctx context.Context, signer crypto.Signer, rows []PayoutRow, onProgress func(done int)) ([]PayoutResult, error) {
	results := make([]PayoutResult, len(rows))
	sender, err := KeyOf(signer)
	if err := errors.Join(err, checkRows(rows)); err != nil || len(rows) == 0 {
		return results, err
	}
	first, err := c.Prepare(ctx, sender, rows[0].order(sender).Move)
	if err != nil {
		return results, err
	}
	a, err := c.openAuction(ctx, first)
	if err != nil {
		return results, err
	}
	a.tip = 0
	p := &payout{client: c, signer: signer, auction: a, movedAt: time.Now(), onProgress: onProgress}
	// Two blocks' worth are on their way, so that every block is full and no call waits for long.
	size := int(min(a.constants.BlockMoves, api.MaxBatch))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(min(2*int(a.constants.BlockMoves)/size, mostBatches))
	for first := 0; first < len(rows) && ctx.Err() == nil; first += size {
		calls.Go(func() error { return p.send(ctx, rows[first:min(first+size, len(rows))], results[first:]) })
	}
	stopped := ctx.Err()
	if err := calls.Wait(); err != nil {
		return results, err
	}
	return results, stopped
}

const mostBatches = 32

// payout is the bidding that all of one call's batches share. They fill blocks and so raise the going
// rate, for a later run too. The tip therefore starts at nothing, and rises only while none of them gets in.
// It then matches the best bid that waits, which is a cent below the rate. That bid may be its own, or another machine's for the same rows.
type payout struct {
	client     *Client
	signer     crypto.Signer
	onProgress func(int)

	mu      sync.Mutex // It is held while signing too, since a signer need not be safe for concurrent use.
	auction *auction
	movedAt time.Time // A row last had its result then, or the tip was last considered.
	done    int
}

func (p *payout) patience() time.Duration { return max(rebidBlocks*p.client.pace(), rebidTime) }

// send has each of some rows saved or refused.
//
// The ledger keeps an earlier bid when the money does not cover a later one. So rows that
// are refused for that go back through their earlier tips, and only a refusal with no tip counts.
func (p *payout) send(ctx context.Context, rows []PayoutRow, results []PayoutResult) error {
	orders, open := make([]Order, len(rows)), make([]int, len(rows))
	for i := range open {
		open[i] = i
	}
	for tips, raising := []uint64{0}, true; len(open) > 0; {
		if raising {
			tips = slices.Compact(append(tips, p.tip(ctx)))
		}
		tip, earlier := tips[len(tips)-1], tips[:len(tips)-1]
		envelopes, err := p.sign(ctx, rows, orders, open, tip)
		if err != nil {
			return err
		}
		receipts, outbid, err := p.submit(ctx, envelopes, raising)
		if outbid {
			continue
		} else if err != nil && !errors.Is(err, ErrUndecided) {
			return err
		}
		var again []int
		for at, i := range open {
			switch reason := receipts[at].Reason; {
			case reason == chain.NoFunds && tip > 0:
				again, tips, raising = append(again, i), earlier, false
			case reason == chain.Expired:
				orders[i].Move = nil // Its next try needs the rest.
				fallthrough
			case reason == chain.Busy, reason == chain.OK && receipts[at].Height == 0:
				again = append(again, i)
			default:
				results[i].Receipt = receipts[at]
			}
		}
		p.count(len(open) - len(again))
		if open = again; len(open) > 0 && !wait.For(ctx, p.client.pace()/2) {
			return ctx.Err()
		}
	}
	return nil
}

// sign makes the orders that are missing, and signs those at the open places.
func (p *payout) sign(ctx context.Context, rows []PayoutRow, orders []Order, open []int, tip uint64) (envelopes []chain.Envelope, err error) {
	status, err := p.client.Status(ctx)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.auction
	envelopes = make([]chain.Envelope, len(open))
	for at, i := range open {
		if o := &orders[i]; o.Move == nil {
			expired := *o
			*o = rows[i].order(a.order.Sender)
			o.Chain, o.Salt, o.Expiry = a.order.Chain, rand.Uint64(), status.Height+1+a.constants.MoveLifetime/2
			for _, earlier := range []Order{expired, {Expiry: rows[i].Since}} {
				if earlier.Expiry != 0 {
					*o = o.Retrying(earlier)
				}
			}
		}
		if orders[i], err = orders[i].Seeing(status); err != nil {
			return nil, err
		}
		if envelopes[at], err = orders[i].Sign(p.signer, tip); err != nil {
			return nil, err
		}
	}
	return envelopes, nil
}

// submit gives up on a batch that is still raising its tip, and says so, once the tip has risen above the batch's.
func (p *payout) submit(ctx context.Context, envelopes []chain.Envelope, raising bool) (_ []chain.Receipt, outbid bool, _ error) {
	waiting, stop := context.WithCancel(ctx)
	rose := make(chan bool)
	go func() {
		found := false
		for !found && wait.For(waiting, p.patience()/rebidBlocks) {
			found = raising && p.tip(waiting) > envelopes[0].Tip
		}
		stop()
		rose <- found
	}()
	receipts, err := p.client.SubmitBatch(waiting, envelopes)
	stop()
	return receipts, <-rose && err != nil, err
}

// tip is what to bid now.
func (p *payout) tip(ctx context.Context) uint64 {
	p.mu.Lock()
	now, stalled := *p.auction, time.Since(p.movedAt) > p.patience()
	if stalled {
		p.movedAt = time.Now()
	}
	p.mu.Unlock()
	if !stalled {
		return now.tip
	}
	tip, rate, err := now.currentTip(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if a := p.auction; err == nil && rate > 0 {
		a.tip = max(a.tip, min(tip, max(rate-1, 1)))
	}
	return p.auction.tip
}

func (p *payout) count(done int) {
	if done == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done, p.movedAt = p.done+done, time.Now()
	if p.onProgress != nil {
		p.onProgress(p.done)
	}
}
