package client_test

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// market is a ledger where others wait with some bid. Its rate outbids them, and whatever else it has left waiting.
type market struct {
	api.UnimplementedLedgerHandler
	others uint64
	shut   bool

	mu     sync.Mutex
	tips   []uint64
	tricks []func(*api.SubmitResponse) // Each changes the answer to the first envelope of one batch.
}

func (*market) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Height: 1, Head: chain.Hash{1}.String(), Constants: api.NewConstants(chain.Reference())}, nil
}

func (*market) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 2000}, nil
}

func (*market) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Height: 1, Account: &api.Account{Balance: 1000_00}}, nil
}

func (*market) Lookup(context.Context, *api.LookupRequest) (*api.LookupResponse, error) {
	return &api.LookupResponse{Height: 1}, nil
}

func (l *market) Rates(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &api.RatesResponse{Height: 1, Slot: slices.Max(append([]uint64{l.others}, l.tips...)) + 1}, nil
}

func (l *market) SubmitBatch(ctx context.Context, request *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
	answer, tip := new(api.SubmitBatchResponse), uint64(0)
	for _, encoded := range request.Envelopes {
		e, _ := chain.DecodeEnvelope(encoded)
		receipt := api.NewReceipt(chain.Receipt{ID: e.Entries()[0].ID(e.Chain), Height: 1})
		answer.Answers, tip = append(answer.Answers, &api.SubmitResponse{Height: 1, Receipts: []*api.Receipt{receipt}}), e.Tip
	}
	l.mu.Lock()
	l.tips = slices.Compact(append(l.tips, tip))
	if len(l.tricks) > 0 {
		l.tricks[0](answer.Answers[0])
		l.tricks = l.tricks[1:]
	}
	l.mu.Unlock()
	if l.shut || tip < l.others {
		<-ctx.Done()
	}
	return answer, ctx.Err()
}

func TestAPayoutMatchesOthersBidsAndNeverOutbidsItsOwn(t *testing.T) {
	refuse := func(reason chain.Reason) func(*api.SubmitResponse) {
		return func(a *api.SubmitResponse) { a.Receipts[0].Reason, a.Receipts[0].Height = reason.String(), 0 }
	}
	prune := func(a *api.SubmitResponse) { a.Receipts, a.Pruned = nil, true }
	for name, c := range map[string]struct {
		ledger *market
		tips   []uint64
		err    error
	}{
		"room":           {&market{}, []uint64{0}, nil},
		"a crowd":        {&market{others: 7}, []uint64{0, 7}, nil},
		"a dearer crowd": {&market{others: 500}, []uint64{0, client.DefaultMaxTip}, context.DeadlineExceeded},
		"a full inbox":   {&market{shut: true}, []uint64{0, 1}, context.DeadlineExceeded},
		"setbacks":       {&market{tricks: []func(*api.SubmitResponse){prune, refuse(chain.Busy), refuse(chain.Expired)}}, []uint64{0}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var rows []client.PayoutRow
				for i := range 3 {
					rows = append(rows, client.PayoutRow{Reference: fmt.Sprint(i), Amount: 1})
				}
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
				defer cancel()
				results, err := dialDirect(t, c.ledger).Payout(ctx, payer, rows, nil)
				if !errors.Is(err, c.err) || !slices.Equal(c.ledger.tips, c.tips) {
					t.Errorf("it bid %v, and returned %v", c.ledger.tips, err)
				}
				if slices.ContainsFunc(results, func(r client.PayoutResult) bool { return r.Saved() != (c.err == nil) || r.Refused() }) {
					t.Errorf("the results are %+v", results)
				}
			})
		})
	}
}

func TestAPayoutWithABadRowSendsNothing(t *testing.T) { // bugs 2031 and 2193
	for name, bad := range map[string]client.PayoutRow{
		"a tag":                        {Reference: "other", Amount: 1, Tag: "two words"},
		"another form of row 0's name": {Reference: "e\u03010", Amount: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var rows []client.PayoutRow
			for i := range api.MaxBatch {
				rows = append(rows, client.PayoutRow{Reference: fmt.Sprint("\u00e9", i), Amount: 1})
			}
			rows = append(rows, bad)
			ledger := new(market)
			c := dialDirect(t, ledger)
			_, checking := c.CheckPayout(t.Context(), chain.KeyOf(payer), rows)
			if _, paying := c.Payout(t.Context(), payer, rows, nil); checking == nil || paying == nil || len(ledger.tips) > 0 {
				t.Errorf("%s: the check gives %v, and the payout %v after %d bids", name, checking, paying, len(ledger.tips))
			}
		})
	}
}

// countedSigner lets the other batches run while it works, and has after decide what each signature comes to.
type countedSigner struct {
	crypto.Signer
	asked int
	after func(asked int) error
}

func (s *countedSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	s.asked++
	for range 1000 {
		runtime.Gosched()
	}
	if err := s.after(s.asked); err != nil {
		return nil, err
	}
	return s.Signer.Sign(random, message, options)
}

func TestAPayoutThatHasEndedAsksItsSignerNoMore(t *testing.T) { // bug 4020
	wrongPIN := errors.New("wrong PIN")
	var rows []client.PayoutRow
	for i := range 8 * api.MaxBatch {
		rows = append(rows, client.PayoutRow{Reference: fmt.Sprint(i), Amount: 1})
	}
	for _, want := range []error{wrongPIN, context.Canceled} {
		synctest.Test(t, func(t *testing.T) {
			const last = 200
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			signer := &countedSigner{Signer: payer, after: func(asked int) error {
				if asked >= last && errors.Is(want, wrongPIN) {
					return wrongPIN
				} else if asked == last {
					cancel()
				}
				return nil
			}}
			if _, err := dialDirect(t, new(market)).Payout(ctx, signer, rows, nil); !errors.Is(err, want) || signer.asked != last {
				t.Errorf("after %q at signature %d, it asked for %d more, and returned %v", want, last, signer.asked-last, err)
			}
		})
	}
}
