package drill

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/undercut"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// secretOf derives the key of a party that the drill runs itself.
func (s *stage) secretOf(party string, number int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendf(nil, "kestrel %s %d of seed %d", party, number, s.Seed))
	return ed25519.NewKeyFromSeed(seed[:])
}

// fundProviders gives each provider its key, and each honest one its share of what the users will put up for sale.
func (s *stage) fundProviders(users []genesis.Account) (accounts []genesis.Account) {
	var capital uint64
	if s.Providers.Count > 0 {
		capital = uint64(s.Providers.CapitalShare * float64(s.LoadPlan().ForSale(s.Chain, users)))
	}
	if s.Stuffing.Accounts > 0 {
		capital += 10 * pennilessBalance
	}
	for i := range s.Providers.Count {
		secret := s.secretOf("provider", i+1)
		s.buyers = append(s.buyers, secret)
		accounts = append(accounts, genesis.Account{Key: chain.KeyOf(secret), Ledger: capital})
	}
	for i := range s.Providers.Hostile {
		accounts = append(accounts, undercut.Account(s.secretOf(hostileProvider, i+1)))
	}
	return accounts
}

const hostileProvider = "hostile provider"

// openMarket tells the users where the providers are. Their links to the honest ones can fail.
func (s *stage) openMarket() error {
	for _, node := range s.cluster.Providers {
		addr, err := s.link(clients, node.Name, node.API)
		if err != nil {
			return err
		}
		s.market.Honest = append(s.market.Honest, client.DialProvider(s.dialled(addr), client.AsExempt()))
	}
	for range s.Providers.Hostile {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return fmt.Errorf("opening a hostile provider's port: %w", err)
		}
		s.onClose(func() { listener.Close() })
		s.hostile, s.market.Hostile = append(s.hostile, listener), append(s.market.Hostile, client.DialProvider(listener.Addr().String(), client.AsExempt()))
	}
	for _, p := range slices.Concat(s.market.Honest, s.market.Hostile) {
		s.onClose(p.Close)
	}
	s.load.SellTo(s.market)
	return nil
}

// undercut runs the i'th hostile provider, counting from 0. It withdraws in every block,
// so a continuous chain would never have paid everything if it stayed once the users have their answers.
func (s *supervisor) undercut(i int) error {
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	go func() {
		for s.flow != nil && wait.For(ctx, pollTime) {
			if sent := s.load.Progress(); sent.Saved+sent.Refused >= sent.Planned {
				stop()
			}
		}
	}()
	return undercut.New(s.genesis, s.secretOf(hostileProvider, i+1), s.record).Run(ctx, s.hostile[i], s.public)
}

// Against sybils, the drill plays two more users, who have money only in Kestrel and so nothing
// to bid with. At the worst time, one asks for a free withdrawal and the other for a fast exit.
const (
	freeUser         = "the free withdrawal"
	fastUser         = "the penniless fast exit"
	pennilessBalance = 100_00
	// freePatience is how many blocks that withdrawal may keep a run going.
	freePatience = 2500
)

func (s *stage) pennilessUser(number int) ed25519.PrivateKey {
	return s.secretOf("penniless user", number)
}

// behindSybils has a user act once the sybils have filled the free queue, or every epoch is paid.
func (s *supervisor) behindSybils(act func(*client.Client) error) error {
	select {
	case <-s.sybils.Parked():
	case <-s.paid:
	case <-s.ctx.Done():
	}
	if s.ctx.Err() != nil {
		return nil
	}
	c, err := client.Dial(s.public)
	if err != nil {
		return err
	}
	defer c.Close()
	return act(c)
}

// submit sends one move once, and records the answer.
func (s *stage) submit(ctx context.Context, c *client.Client, e chain.Envelope) (chain.Receipt, error) {
	receipts, err := s.record.Submit(ctx, c, e.Encode())
	if len(receipts) != 1 {
		return chain.Receipt{}, cmp.Or(err, errors.New("it got no receipt"))
	}
	return receipts[0], nil
}

// sellWithNothing notes how many blocks the second penniless user waits for the money.
func (s *supervisor) sellWithNothing(c *client.Client) error {
	secret, began := s.pennilessUser(2), s.height()
	account, err := c.Account(s.ctx, chain.KeyOf(secret))
	if err != nil {
		return err
	}
	exit := client.FastExit{
		Chain: s.genesis.ID(), Constants: s.Chain, Seller: chain.Account(account.Account.GetIndex()), Amount: pennilessBalance,
		Providers: slices.Concat(s.market.Hostile, s.market.Honest),
	}
	receipt, err := c.Sell(s.ctx, exit, func(ctx context.Context, terms client.Terms) (chain.Receipt, error) {
		move := chain.Withdraw{To: chain.KeyOf(secret), Amount: pennilessBalance, Quotes: terms.Quotes}
		e := chain.Envelope{Chain: exit.Chain, Expiry: began + s.Chain.MoveLifetime, Tip: terms.Tip, Moves: []chain.Move{move}}
		return s.submit(ctx, c, e.Sign(secret))
	})

	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil { // which a scenario's faults may rightly cause
		s.pennilessCash = freePatience
		s.note("the penniless user's fast exit failed, and counts as %d blocks: %v", freePatience, err)
		return nil
	}
	s.pennilessCash = receipt.Height - began
	s.narrator.say(receipt.Height, users, "a second user with nothing to bid has sold a withdrawal, and has the money after %s", phrase.Count(int(s.pennilessCash), "block"))
	return nil
}

// withdrawForFree notes how long the first penniless user's free withdrawal takes to be saved.
func (s *supervisor) withdrawForFree(c *client.Client) error {
	began := s.height()
	s.narrator.say(began, users, "a user with nothing to bid asks for a free withdrawal, behind the sybils' overdrafts")
	ctx, giveUp := context.WithCancel(s.ctx)
	defer giveUp()
	go func() {
		for s.height() < began+freePatience && wait.For(ctx, pollTime) {
		}
		giveUp()
	}()
	saved, err := s.sendUntilSaved(ctx, c)

	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() != nil {
		s.freeWait = s.now.height - began
		s.note("the free withdrawal was still not saved after %d blocks", s.freeWait)
		return nil
	}
	if err == nil {
		s.freeWait = saved - began
		s.narrator.say(saved, users, "the free withdrawal is saved, after %d blocks", s.freeWait)
	}
	return err
}

// sendUntilSaved does as a wallet does: it sends the withdrawal again while the
// ledger is busy, and orders it anew when it has expired. It returns the block that holds it.
func (s *stage) sendUntilSaved(ctx context.Context, c *client.Client) (uint64, error) {
	secret := s.pennilessUser(1)
	for {
		e, err := c.Sign(ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: pennilessBalance})
		if err != nil {
			return 0, err
		}
		for reason := chain.Busy; reason != chain.Expired; wait.For(ctx, rand.N(time.Duration(s.Chain.BlockTime))) {
			receipt, err := s.submit(ctx, c, e)
			if err != nil || receipt.Saved() {
				return receipt.Height, err
			}
			reason = receipt.Reason
			if reason != chain.Busy && reason != chain.Expired {
				return 0, reason
			}
		}
	}
}
