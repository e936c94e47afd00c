package client

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// remembering is a ledger that answers each submission with the next of some reasons, and may hold one move.
type remembering struct {
	*bazaar
	saved   *api.Move
	reasons []chain.Reason
	taken   []chain.Entry
	notes   map[string]string
}

func (r *remembering) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Height: 9, Head: chain.Hash{9}.String(), Chain: r.exit.Chain.String(), Constants: api.NewConstants(r.exit.Constants)}, nil
}

func (*remembering) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Height: 9}, nil
}

func (r *remembering) Lookup(_ context.Context, request *api.LookupRequest) (*api.LookupResponse, error) {
	if slices.Contains(request.References, r.saved.GetReference()) {
		return &api.LookupResponse{Height: 9, Moves: []*api.Move{r.saved}}, nil
	}
	return &api.LookupResponse{Height: 9, Replaced: r.notes}, nil
}

func (r *remembering) Submit(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	e, _ := chain.Open(request.Envelope, r.exit.Chain)
	receipt := chain.Receipt{ID: e.Entries()[0].ID(e.Chain), Reason: r.reasons[len(r.taken)]}
	if receipt.Reason == chain.OK {
		receipt.Height = 9
	}
	r.taken = append(r.taken, e.Entries()...)
	return &api.SubmitResponse{Height: 9, Receipts: []*api.Receipt{api.NewReceipt(receipt)}}, nil
}

func (r *remembering) dial() *Client {
	_, handler := api.NewLedgerHandler(r)
	c, err := Dial([]string{r.serve(handler)})
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(c.Close)
	return c
}

var seller = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func TestANamedPaymentIsSignedAgainAfterItExpires(t *testing.T) {
	r := &remembering{bazaar: newBazaar(t), reasons: []chain.Reason{chain.Expired, chain.OK}}
	c, want := r.dial(), chain.HashReference(chain.KeyOf(seller), "row-17")
	if _, err := c.SendOnce(t.Context(), seller, "", chain.Stake{Amount: 1}); !errors.Is(err, errNoReference) {
		t.Errorf("with no name it gives %v", err)
	}
	receipt, err := c.SendOnce(t.Context(), seller, "row-17", chain.Stake{Amount: 1})
	if err != nil || !receipt.Saved() || len(r.taken) != 2 || r.taken[0].Reference != want || r.taken[1].Reference != want {
		t.Errorf("it gives %+v, %v, after %+v", receipt, err, r.taken)
	}
	for _, taken := range r.taken {
		if taken.Conditions != (chain.Conditions{SeenHeight: 9, SeenHash: chain.Hash{9}}) {
			t.Errorf("it signed the conditions %+v", taken.Conditions)
		}
	}
}

func TestARetrySpansEveryEarlierTry(t *testing.T) {
	for _, c := range []struct {
		expiries []uint64
		want     uint64
	}{{[]uint64{100}, 0}, {[]uint64{100, 130, 190}, 90}, {[]uint64{900, 100}, 800}, {[]uint64{0, math.MaxUint64, 0}, math.MaxUint64}} {
		o := Order{Expiry: c.expiries[0]}
		for _, expiry := range c.expiries[1:] {
			o = Order{Expiry: expiry}.Retrying(o)
		}
		if o.Conditions.RetrySpan != c.want {
			t.Errorf("tries that expire at %v span %d", c.expiries, o.Conditions.RetrySpan)
		}
	}
}

func TestANamedSaleIsFoundThoughNobodyWouldBuyItAgain(t *testing.T) {
	to := chain.Key{5}
	r := &remembering{bazaar: newBazaar(t), reasons: []chain.Reason{chain.OK}}
	r.add(99_85, true, honestly)
	if _, err := r.dial().SellOnce(t.Context(), seller, "row-17", to, r.exit); err != nil || len(r.taken) != 1 || r.taken[0].Reference.IsZero() {
		t.Fatalf("the first sale gives %v, after %+v", err, r.taken)
	}
	first := r.taken[0]
	r.exit.Providers = nil
	r.add(0, false, func(_ context.Context, q *api.QuoteResponse) { q.Quote, q.Overdraft = nil, true })
	_, err := r.dial().SellOnce(t.Context(), seller, "row-17", to, r.exit)
	if _, unsold := errors.AsType[*Unsold](err); !unsold {
		t.Errorf("while no block holds it: %v", err)
	}
	want := chain.Receipt{ID: first.ID(r.exit.Chain), Reason: chain.Duplicate, Height: 9, Salt: first.Salt}
	r.saved = &api.Move{Id: want.ID.String(), Reference: first.Reference.String(), Intent: first.Intent().String(), Salt: first.Salt, Saved: &api.Moment{Height: 9}}
	if got, err := r.dial().SellOnce(t.Context(), seller, "row-17", to, r.exit); got != want || err != nil {
		t.Errorf("once a block does: %+v, %v", got, err)
	}
	if _, err := r.dial().SellOnce(t.Context(), seller, "row-17", chain.Key{6}, r.exit); !errors.Is(err, chain.ReferenceTaken) {
		t.Errorf("to another recipient: %v", err)
	}
}

func TestASaleKeepsItsLimitThoughTheFeeHasRisenSinceItsConstantsWereRead(t *testing.T) { // bug 5323
	for name, sell := range map[string]func(*Client, FastExit) error{
		"SellOnce": func(c *Client, x FastExit) error {
			_, err := c.SellOnce(t.Context(), seller, "row-17", chain.Key{5}, x)
			return err
		},
		"Sell": func(c *Client, x FastExit) error {
			if _, err := c.Prepare(t.Context(), chain.KeyOf(seller), chain.Withdraw{To: chain.Key{5}, Amount: x.Amount}); err != nil {
				return err
			}
			_, err := c.Sell(t.Context(), x, func(context.Context, Terms) (chain.Receipt, error) { return chain.Receipt{Height: 9}, nil })
			return err
		},
	} {
		r := &remembering{bazaar: newBazaar(t), reasons: []chain.Reason{chain.OK}}
		r.add(99_85, true, honestly)
		stale := r.exit
		stale.MostCost, r.exit.Constants.MoveFee = 25, 1_00
		if err := sell(r.dial(), stale); err == nil || !strings.Contains(err.Error(), "would cost $1.18") {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestAStoredOrderKeepsItsReference(t *testing.T) {
	o := Order{Move: chain.Withdraw{Amount: 1}, Reference: chain.ReferenceHash{17}}
	text, err := json.Marshal(o)
	var read Order
	var head struct{ Format int }
	if err := errors.Join(err, json.Unmarshal(text, &read), json.Unmarshal(text, &head)); err != nil || read.ID() != o.ID() || read.Reference != o.Reference || head.Format != 5 {
		t.Errorf("%s is read as %+v, %v", text, read, err)
	}
}

func TestAPreparedOrderNamesItsBlockAndIsStillToldApartByItsSalt(t *testing.T) { // bug 2004
	o, err := (&remembering{bazaar: newBazaar(t)}).dial().Prepare(t.Context(), chain.KeyOf(seller), chain.Stake{Amount: 1})
	text, marshalling := json.Marshal(o)
	var read Order
	if err := errors.Join(err, marshalling, json.Unmarshal(text, &read)); err != nil || read != o {
		t.Fatalf("%s is read as %+v, %v", text, read, err)
	}
	read.Salt++
	first, _ := o.Sign(seller, 0)
	second, _ := read.Sign(seller, 0)
	if first.Conditions.SeenHash != (chain.Hash{9}) || OrderOf(first).ID() != o.ID() || first.Reference == second.Reference {
		t.Errorf("it signs %+v, and with another salt %+v", first, second)
	}
}

func TestAnOrderIsNotSignedAgainPastARiseOfTheFee(t *testing.T) { // bug 2011
	r := &remembering{bazaar: newBazaar(t)}
	o := Order{Reference: chain.ReferenceHash{1}, Move: chain.Stake{Amount: 1}, Conditions: chain.Conditions{SeenHeight: 3, SeenHash: chain.Hash{3}}, Cursor: "3"}
	status, _ := r.Status(t.Context(), nil)
	if seen, err := o.Seeing(status); err != nil || seen != o {
		t.Errorf("it becomes %+v, %v", seen, err)
	}
	if _, err := r.dial().Renew(t.Context(), o); !errors.Is(err, chain.FeeRaised) {
		t.Errorf("renewing it gives %v", err)
	}
}
