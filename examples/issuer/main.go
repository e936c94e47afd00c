// Issuer mints an asset against a token that is locked elsewhere, and burns what is redeemed,
// exactly once however often it is killed. README.md says why that holds.
package main

import (
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/big"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

const (
	outsideDecimals = 18
	mostForAccounts = 5_00 // It pays up to so many cents to open a customer's accounts.
)

// lock is an entry of locks.json, which stands in for the outside world.
type lock struct {
	To  chain.Key
	Wei *big.Int
}

type redemption struct {
	Name  string // This names its burn.
	To    string // This is the payment's tag, which names an address outside.
	Units uint64
}

type release struct {
	To  string
	Wei *big.Int
}

// books holds only what the issuer's feed has said, up to Cursor.
type books struct {
	Chain    chain.ID
	Asset    chain.Denomination
	Cursor   string
	Minted   map[string]bool       // These three are by the reference of the mint or the burn.
	Due      map[string]redemption // These are yet to be burned.
	Releases map[string]release    // The outside world pays each of these once.
}

type issuer struct {
	books
	ledger  *client.Client
	signer  crypto.Signer
	key     chain.Key
	savedAt time.Time
}

func main() {
	replicas := flag.String("replicas", cmp.Or(os.Getenv("KESTREL_REPLICAS"), "127.0.0.1:7401"), "the ledger's replicas")
	keyFile := flag.String("key", "issuer.key", "the issuer's key")
	asset := flag.String("asset", "", "the asset's symbol or id")
	var id chain.ID
	flag.TextVar(&id, "chain", chain.ID{}, "the chain's id")
	flag.Parse()
	var (
		s               issuer
		keyErr, dialErr error
	)
	s.signer, keyErr = client.ReadKey(*keyFile)
	s.ledger, dialErr = client.Dial(strings.Split(*replicas, ","), client.WithChain(id))
	must(errors.Join(keyErr, dialErr, lockDirectory()))
	must(s.open(context.Background(), id, *asset))

	for logged := ""; ; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		err := s.round(ctx)
		cancel()
		if errors.Is(err, client.ErrUndone) {
			log.Fatalf("a person must compare the books with the feed, since %v", err)
		} else if err != nil && err.Error() != logged {
			logged = err.Error()
			log.Print(logged)
		}
	}
}

func (s *issuer) open(ctx context.Context, id chain.ID, name string) error {
	listed, err := s.ledger.Asset(ctx, name)
	if err != nil {
		return err
	}
	asset := listed.Denomination.Chain()
	s.books = books{id, asset, "", map[string]bool{}, map[string]redemption{}, map[string]release{}}
	if s.key, err = client.KeyOf(s.signer); err != nil {
		return err
	}
	if err := load("books.json", &s.books); err != nil {
		return err
	}
	if id == (chain.ID{}) || s.Chain != id || s.Asset != asset || asset.IsDollars() || listed.Issuer != s.key.String() {
		return errors.New("give -chain, -asset and its issuer's -key; they must stay what these books were begun with")
	}
	if listed.FirstIssuer != listed.Issuer { // A reference belongs to one key, and so does a feed.
		return errors.New("this key is not the asset's first issuer, so it cannot tell which locks were minted before it, and would mint them again")
	}
	if purse, err := s.ledger.Purse(ctx, s.key, asset.ID); err != nil || purse.Account == nil {
		return cmp.Or(err, errors.New("the issuer has no account in the asset, and so no feed of its mints; mint it one unit, and burn that"))
	}
	if s.Cursor == "" { // An empty cursor would pass over whatever has been pruned.
		s.Cursor, err = s.ledger.CursorAt(ctx, "", listed.Listed)
	}
	return err
}

// round sends each move that the feed does not yet show. A move is named after its cause, so sending it again does nothing.
func (s *issuer) round(ctx context.Context) error {
	if err := s.readFeed(ctx); err != nil {
		return err
	}
	burns := map[string]chain.Move{}
	for _, r := range s.Due {
		burns[r.Name] = chain.Burn{Sum: s.Asset.Of(r.Units).Sum()}
	}
	burned := make(chan error) // Anyone can redeem in many small sums, so the mints do not wait for the burns.
	go func() { burned <- s.sendEach(ctx, burns) }()
	mints, unread := s.mintsDue()
	return errors.Join(unread, s.sendEach(ctx, mints), <-burned)
}

// mintsDue lists the mints that the feed does not show, by their names. The error tells of the locks that it has left out.
func (s *issuer) mintsDue() (map[string]chain.Move, error) {
	var locks map[string]json.RawMessage
	if err := load("locks.json", &locks); err != nil {
		return nil, err
	}
	var errs []error
	mints := map[string]chain.Move{}
	for _, id := range slices.Sorted(maps.Keys(locks)) {
		name := "lock " + id
		if s.Minted[s.reference(name)] {
			continue
		}
		var l lock
		if err := json.Unmarshal(locks[id], &l); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
			continue
		}
		// Rounding down leaves what is locked to cover the supply.
		if units := new(big.Int).Div(cmp.Or(l.Wei, new(big.Int)), s.weiPerUnit()); units.Sign() > 0 && units.IsUint64() && l.To != (chain.Key{}) {
			mints[name] = chain.Mint{To: l.To, Sum: s.Asset.Of(units.Uint64()).Sum(), MaxAccountFee: mostForAccounts}
		} else {
			errs = append(errs, fmt.Errorf("%s: it has no recipient, or its sum cannot be minted", name))
		}
	}
	return mints, errors.Join(errs...)
}

// sendEach lets one failure hold up no other move. It stops at a restore, since the books may then be undone.
func (s *issuer) sendEach(ctx context.Context, moves map[string]chain.Move) error {
	var errs []error
	for name, move := range moves { // The order varies, so that no move is last in every round.
		err := s.send(ctx, name, move)
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		}
		if errors.Is(err, client.ErrRestored) || errors.Is(err, client.ErrUndone) || ctx.Err() != nil {
			break
		}
	}
	slices.SortFunc(errs, func(a, b error) int { return cmp.Compare(a.Error(), b.Error()) }) // The same failures are logged only once.
	return errors.Join(errs...)
}

// send checks the books' cursor after a move is signed. The signature is good only in the history of the block that it names, so no later restore can slip in.
func (s *issuer) send(ctx context.Context, name string, move chain.Move) error {
	order, err := s.ledger.PrepareOnce(ctx, s.key, name, move)
	if err != nil {
		return err
	}
	_, err = s.ledger.SendOrderWith(ctx, s.signer, order, func(ctx context.Context, signed chain.Envelope) (chain.Receipt, error) {
		if _, err := s.ledger.History(ctx, s.Cursor); err != nil {
			return chain.Receipt{}, err
		}
		return s.ledger.Deliver(ctx, signed)
	})
	return err
}

// readFeed books the feed to its end, and saves each page together with its cursor.
func (s *issuer) readFeed(ctx context.Context) error {
	for {
		page, err := s.ledger.Feed(ctx, &api.FeedRequest{Key: s.key.String(), Asset: s.Asset.ID.String(), Cursor: s.Cursor})
		if err != nil {
			return err
		}
		for _, e := range page.Events {
			s.book(e)
		}
		// A cursor alone is saved now and then, so that it stays above the ledger's floor.
		if s.Cursor = page.Cursor; len(page.Events) > 0 || time.Since(s.savedAt) > time.Minute {
			s.save()
			s.savedAt = time.Now()
		}
		if !page.More {
			return nil
		}
	}
}

func (s *issuer) book(e *api.Event) {
	move := e.GetMove()
	own, reference := move.GetSender() == s.key.String(), move.GetReference()
	r, due := s.Due[reference]
	switch kind := move.PlainKind(); {
	case own && kind == chain.KindMint.String():
		s.Minted[reference] = true
	case own && kind == chain.KindBurn.String() && due && move.Value().Units == r.Units:
		s.Releases[reference] = release{r.To, new(big.Int).Mul(new(big.Int).SetUint64(r.Units), s.weiPerUnit())}
		delete(s.Due, reference)
	case e.Kind == api.EventKind_EVENT_KIND_PAYMENT && move.GetTag() != "":
		if name, units := "redeem "+move.Id, e.CreditValue(s.key).Units; units > 0 {
			s.Due[s.reference(name)] = redemption{name, move.Tag, units}
		}
	}
}

// reference is a move's name as the feed shows it.
func (s *issuer) reference(name string) string { return client.FirstReference(s.key, name).String() }

func (s *issuer) weiPerUnit() *big.Int {
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(outsideDecimals-s.Asset.Places())), nil)
}
