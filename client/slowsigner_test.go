package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// ticking is a ledger that makes a block every two seconds, and whose orders last for 172 s.
type ticking struct {
	market
	began time.Time
	saved atomic.Int64
}

func (l *ticking) height() uint64 { return 1 + uint64(time.Since(l.began)/(2*time.Second)) }

func (l *ticking) Status(ctx context.Context, r *api.StatusRequest) (*api.StatusResponse, error) {
	status, err := l.market.Status(ctx, r)
	status.Height, status.Constants.MoveLifetime = l.height(), 170
	return status, err
}

func (l *ticking) Lookup(context.Context, *api.LookupRequest) (*api.LookupResponse, error) {
	return &api.LookupResponse{Height: l.height()}, nil
}

func (l *ticking) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Height: l.height(), Account: &api.Account{Balance: 1000_00}}, nil
}

func (l *ticking) Rates(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
	return &api.RatesResponse{Height: l.height()}, nil
}

func (l *ticking) SubmitBatch(_ context.Context, request *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
	time.Sleep(2 * time.Second)
	answer := new(api.SubmitBatchResponse)
	for _, encoded := range request.Envelopes {
		e, _ := chain.DecodeEnvelope(encoded)
		receipt := chain.Receipt{ID: e.Entries()[0].ID(e.Chain), Reason: chain.Expired}
		if l.height() <= e.Expiry {
			receipt.Reason, receipt.Height = chain.OK, l.height()
			l.saved.Add(1)
		}
		answer.Answers = append(answer.Answers, &api.SubmitResponse{Height: l.height(), Receipts: []*api.Receipt{api.NewReceipt(receipt)}})
	}
	return answer, nil
}

func TestASlowSignersRowsAreSentInTimeOrThePayoutSaysWhy(t *testing.T) { // bug 5034
	for _, c := range []struct {
		rows         int
		first, later time.Duration // what a signature takes
		most         int           // signatures
		err          error
	}{
		{180, time.Second, time.Second, 180, nil},
		{600, 4 * time.Second, 4 * time.Second, 600, nil},
		{3, 160 * time.Second, 160 * time.Second, 3, nil},
		{20, 300 * time.Second, time.Millisecond, 21, nil}, // Somebody looks for the PIN.
		{20, 180 * time.Second, 180 * time.Second, 2, client.ErrSlowSigner},
		{600, 180 * time.Second, 180 * time.Second, 3, client.ErrSlowSigner},
	} {
		synctest.Test(t, func(t *testing.T) {
			var rows []client.PayoutRow
			for i := range c.rows {
				rows = append(rows, client.PayoutRow{Reference: fmt.Sprint(i), Amount: 1})
			}
			signer := &countedSigner{Signer: payer, after: func(asked int) error {
				if asked > c.most {
					return errors.New("it has signed too often")
				} else if asked == 1 {
					time.Sleep(c.first - c.later)
				}
				time.Sleep(c.later)
				return nil
			}}
			ledger := &ticking{began: time.Now()}
			results, err := dialDirect(t, ledger).Payout(t.Context(), signer, rows, nil)
			unsaved := slices.ContainsFunc(results, func(r client.PayoutResult) bool { return !r.Saved() })
			if !errors.Is(err, c.err) || err == nil && (unsaved || ledger.saved.Load() != int64(c.rows)) {
				t.Errorf("%+v: after %d signatures it has saved %d rows, and returns %v", c, signer.asked, ledger.saved.Load(), err)
			}
		})
	}
}
