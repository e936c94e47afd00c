package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// direct hands each request to a handler with no socket between, so that a false clock can run.
type direct struct{ http.Handler }

func (d direct) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Del("Connect-Timeout-Ms") // The handler would otherwise race with the caller to time out.
	answer := httptest.NewRecorder()
	d.ServeHTTP(answer, request)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return answer.Result(), nil
}

func dialDirect(t *testing.T, ledger api.LedgerHandler, options ...client.Option) *client.Client {
	_, handler := api.NewLedgerHandler(ledger)
	c, err := client.Dial([]string{"127.0.0.1:1"}, append(options, client.WithHTTPClient(&http.Client{Transport: direct{handler}}))...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		time.Sleep(time.Minute) // The client stops watching its replica.
	})
	return c
}

// reticent is a ledger that notes every move that it is sent, and says that none is saved.
type reticent struct {
	crowded
	answer func(context.Context, chain.MoveID) (*api.SubmitResponse, error)

	mu  sync.Mutex
	ids map[chain.MoveID]bool

	opened sync.Map // the id of each envelope whose signature has been checked
}

func (*reticent) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 20_000}, nil
}

func (*reticent) Attest(context.Context, *api.AttestRequest) (*api.AttestResponse, error) {
	return &api.AttestResponse{Height: 1 << 40}, nil
}

func (l *reticent) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	opened, repeated := l.opened.Load(string(request.Envelope))
	if !repeated {
		e, reason := chain.Open(request.Envelope, chain.ID{})
		if reason != chain.OK {
			return nil, connect.NewError(connect.CodeInvalidArgument, reason)
		}
		opened = e.Entries()[0].ID(e.Chain)
		l.opened.Store(string(request.Envelope), opened)
	}
	id := opened.(chain.MoveID)
	l.mu.Lock()
	l.ids[id] = true
	l.mu.Unlock()
	l.rate.Add(1) // The client is outbid, and signs again.
	return l.answer(ctx, id)
}

// Any of the moves may have been saved, so a second id would be a second payment.
func TestASendSignsOneOrderWhateverItIsToldAndHoweverLongItWaits(t *testing.T) {
	refuse := func(reason chain.Reason) func(context.Context, chain.MoveID) (*api.SubmitResponse, error) {
		return func(_ context.Context, id chain.MoveID) (*api.SubmitResponse, error) {
			return &api.SubmitResponse{Receipts: []*api.Receipt{api.NewReceipt(chain.Receipt{ID: id, Reason: reason})}}, nil
		}
	}
	for name, c := range map[string]struct {
		answer func(context.Context, chain.MoveID) (*api.SubmitResponse, error)
		want   error
	}{
		"silence": {func(ctx context.Context, _ chain.MoveID) (*api.SubmitResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}, context.DeadlineExceeded},
		"a failure": {func(context.Context, chain.MoveID) (*api.SubmitResponse, error) {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("down"))
		}, context.DeadlineExceeded},
		"busy":    {refuse(chain.Busy), context.DeadlineExceeded},
		"expired": {refuse(chain.Expired), client.ErrUnproven},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ledger := &reticent{answer: c.answer, ids: map[chain.MoveID]bool{}}
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
				defer cancel()
				_, err := dialDirect(t, ledger).Send(ctx, payer, chain.Withdraw{Amount: 9})
				if !errors.Is(err, c.want) || len(ledger.ids) != 1 {
					t.Errorf("it signed %d orders, and returned %v", len(ledger.ids), err)
				}
			})
		})
	}
}

func TestHalfABlockFromAFailedReplicaDoesNotSpoilTheNextReplicas(t *testing.T) {
	one := &chain.Block{Header: chain.Header{Height: 1}}
	half := &api.FollowResponse{Block: one.Encode()[:50], Rest: uint32(len(one.Encode()) - 50)}
	whole := []*api.FollowResponse{{Block: one.Encode()}}
	third := &scripted{stream: whole}
	for b, err := range dial(t, &scripted{stream: []*api.FollowResponse{half}}, &scripted{stream: whole}, third).Follow(t.Context(), 1) {
		if err != nil || b.Hash() != one.Hash() {
			t.Errorf("got %v, %v", b, err)
		}
		break
	}
	if third.from.Load() != 0 {
		t.Error("it left a replica that had sent the block")
	}
}

// thrifty is a crowded ledger at which the payer holds $10, and an account costs $1.
type thrifty struct {
	reticent
	recipient *api.Account
}

func (*thrifty) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Constants: &api.Constants{MoveFee: 1}, AccountPrice: 1_00}, nil
}

func (l *thrifty) Account(_ context.Context, request *api.AccountRequest) (*api.AccountResponse, error) {
	if request.GetKey() == chain.KeyOf(payer).String() {
		return &api.AccountResponse{Account: &api.Account{Balance: 10_00}}, nil
	}
	return &api.AccountResponse{Account: l.recipient}, nil
}

func TestAPaymentMayTipAllThatTheLedgerWouldLeaveItsSender(t *testing.T) {
	for name, c := range map[string]struct {
		recipient   *api.Account
		amount, tip uint64
	}{
		"to an account":                 {&api.Account{}, 9_93, 6},
		"to an account, a cent short":   {&api.Account{}, 9_94, 5},
		"to a new address":              {nil, 8_93, 6},
		"to a new address, a cent less": {nil, 8_94, 5},
	} {
		synctest.Test(t, func(t *testing.T) {
			ledger := &thrifty{recipient: c.recipient}
			ledger.rate.Store(6)
			o := client.Order{Sender: chain.KeyOf(payer), Move: chain.Pay{To: chain.Key{1}, Amount: c.amount}}
			bid, err := dialDirect(t, ledger).Bid(t.Context(), payer, o)
			if err != nil {
				t.Fatal(err)
			}
			if limit := bid.Entries()[0].Move.(chain.Pay).MaxAccountFee; bid.Tip != c.tip || limit != 1_25 {
				t.Errorf("%s: it tips %d, and limits an account's price to %d", name, bid.Tip, limit)
			}
		})
	}
}
