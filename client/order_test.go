package client_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

var payer = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func orderOf(move chain.Move) client.Order {
	return client.Order{Chain: chain.ID{1}, Sender: chain.KeyOf(payer), Expiry: 500, Salt: 1<<63 + 1, Move: move}
}

func TestAnOrderIsReadBackWholeOrNotAtAll(t *testing.T) {
	to := chain.KeyOf(payer)
	for _, move := range []chain.Move{
		chain.Pay{To: to, Amount: 77}, chain.Deposit{To: to, Amount: 77}, chain.Transfer{To: to, Amount: 77}, chain.Withdraw{To: to, Amount: 77},
		chain.Stake{Amount: 77}, chain.Unstake{Amount: 77}, chain.Rekey{Key: chain.Key{7}}, chain.Call{Allowance: 77, Seed: 2},
	} {
		var read client.Order
		text, err := json.Marshal(orderOf(move))
		if err := errors.Join(err, json.Unmarshal(text, &read)); err != nil || !reflect.DeepEqual(read, orderOf(move)) {
			t.Errorf("%s is read as %+v: %v", text, read, err)
		}
		for old, changed := range map[string]string{`"77"`: `"78"`, `"500"`: `"501"`, `"salt"`: `"pepper"`, `"kind":"`: `"kind":"x`, chain.Key{7}.String(): to.String()} {
			if strings.Contains(string(text), old) && json.Unmarshal([]byte(strings.Replace(string(text), old, changed, 1)), &read) == nil {
				t.Errorf("a %s is read with %s in place of %s", move.Kind(), changed, old)
			}
		}
	}
}

func TestAReceiptForAnotherMoveIsNotBelieved(t *testing.T) {
	r := &scripted{answers: make(chan chain.Receipt, 1)}
	r.answers <- chain.Receipt{ID: chain.MoveID{1}, Height: 4}
	if got, err := dial(t, r).Deliver(t.Context(), signed(t, orderOf(chain.Stake{}), payer, 0)); err == nil || got.Saved() {
		t.Errorf("got %v, %v", got, err)
	}
}

// crowded is a ledger whose going rate the test sets.
type crowded struct {
	scripted
	rate atomic.Uint64
}

func (*crowded) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Constants: &api.Constants{BlockTimeNs: uint64(time.Millisecond)}}, nil
}

func (*crowded) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Account: &api.Account{Balance: 50, FreeWithdrawal: true}}, nil
}

func (l *crowded) Rates(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
	return &api.RatesResponse{Slot: l.rate.Load()}, nil
}

func TestAnOrderIsSignedAgainAsTheRateMoves(t *testing.T) {
	for name, c := range map[string]struct {
		rates   []uint64 // as each bid is chosen
		refused uint64   // a tip that the ledger refuses
		tips    []uint64
	}{
		"it is outbid twice":             {[]uint64{2, 3, 4}, 99, []uint64{2, 3, 8}},
		"it can no longer meet the rate": {[]uint64{2, 51}, 99, []uint64{2, 0}},
		"the higher bid is refused":      {[]uint64{2, 3, 3}, 3, []uint64{2, 3, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger, o := new(crowded), orderOf(chain.Withdraw{Amount: 9})
			ledger.rate.Store(c.rates[0])
			var tips []uint64
			_, err := dial(t, ledger).SendOrderWith(t.Context(), payer, o, func(ctx context.Context, e chain.Envelope) (chain.Receipt, error) {
				if e.Entries()[0].ID(e.Chain) != o.ID() {
					t.Error("a bid has another id")
				}
				tips = append(tips, e.Tip)
				switch {
				case len(tips) == len(c.rates):
					return chain.Receipt{Height: 1}, nil
				case e.Tip == c.refused:
					return chain.Receipt{}, chain.NoFunds
				}
				ledger.rate.Store(c.rates[len(tips)])
				<-ctx.Done()
				return chain.Receipt{}, ctx.Err()
			})
			if err != nil || !slices.Equal(tips, c.tips) {
				t.Errorf("it bid %v, and returned %v", tips, err)
			}
		})
	}
}

func TestABidIsNotLoweredWhenTheRateFalls(t *testing.T) {
	t.Parallel()
	ledger := new(crowded)
	ledger.rate.Store(2)
	_, err := dial(t, ledger).SendOrderWith(t.Context(), payer, orderOf(chain.Withdraw{Amount: 9}), func(ctx context.Context, e chain.Envelope) (chain.Receipt, error) {
		ledger.rate.Store(0)
		if e.Tip != 2 || !wait.For(ctx, 1500*time.Millisecond) {
			t.Errorf("the bid of %d was made or given up", e.Tip)
		}
		return chain.Receipt{Height: 1}, nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestARedirectionDoesNotLeadIntoPlainText(t *testing.T) {
	needs.RealClock(t)
	server := httptest.NewUnstartedServer(http.RedirectHandler("http://192.0.2.1/", http.StatusTemporaryRedirect))
	server.Config.Protocols = client.NewTransport().Protocols
	server.Start()
	defer server.Close()
	if _, err := client.DialWatcher(server.URL).Status(t.Context()); err == nil || !strings.Contains(err.Error(), "without TLS") {
		t.Errorf("the call gives %v", err)
	}
}

func signed(t testing.TB, o client.Order, signer crypto.Signer, tip uint64) chain.Envelope {
	t.Helper()
	e, err := o.Sign(signer, tip)
	if err != nil {
		t.Fatal(err)
	}
	return e
}

// module stands for a key that never leaves its hardware.
type module struct {
	public crypto.PublicKey
	sign   func(message []byte) ([]byte, error)
}

func (m module) Public() crypto.PublicKey { return m.public }

func (m module) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return m.sign(message)
}

func TestAnOrderIsSignedByAnySignerThatHoldsItsSendersKey(t *testing.T) {
	o := orderOf(chain.Stake{Amount: 5})
	plain := func(message []byte) ([]byte, error) { return ed25519.Sign(payer, message), nil }
	if e, reason := chain.Open(signed(t, o, module{payer.Public(), plain}, 3).Encode(), o.Chain); reason != chain.OK || e.Tip != 3 {
		t.Errorf("the module's envelope opens as %+v, %v", e, reason)
	}
	for want, m := range map[string]module{
		"not one of Ed25519": {"some other kind", plain},
		"the order is from":  {make(ed25519.PublicKey, ed25519.PublicKeySize), plain},
		"it is locked":       {payer.Public(), func([]byte) ([]byte, error) { return nil, errors.New("it is locked") }},
		"does not hold":      {payer.Public(), func(message []byte) ([]byte, error) { return plain(message[1:]) }},
	} {
		if _, err := o.Sign(m, 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, and should say %q", err, want)
		}
	}
}
