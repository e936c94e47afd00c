package drill

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// secretOf derives the key of a party that the drill runs itself.
func (s *stage) secretOf(party string, number int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendf(nil, "kestrel %s %d of seed %d", party, number, s.Seed))
	return ed25519.NewKeyFromSeed(seed[:])
}

// fundProviders gives each provider its key, and its share of what the users will put up for sale.
func (s *stage) fundProviders(users []genesis.Account) (accounts []genesis.Account) {
	if s.Providers.Count == 0 {
		return nil
	}
	capital := uint64(s.Providers.CapitalShare * float64(s.LoadPlan().ForSale(s.Chain, users)))
	for i := range s.Providers.Count {
		secret := s.secretOf("provider", i+1)
		s.layout.ProviderKeys = append(s.layout.ProviderKeys, secret)
		accounts = append(accounts, genesis.Account{Key: chain.KeyOf(secret), Ledger: capital})
	}
	return accounts
}

// Against sybils, the drill plays one more user, who has money only in Kestrel and
// so nothing to bid with. That user asks for a free withdrawal at the worst time.
const (
	freeUser         = "the free withdrawal"
	pennilessBalance = 100_00
	// freePatience is how many blocks that withdrawal may keep a run going.
	freePatience = 2500
)

func (s *stage) pennilessUser() ed25519.PrivateKey { return s.secretOf("penniless user", 1) }

// withdrawForFree waits until the sybils have filled the free queue, or every
// epoch is paid, and then notes how long one free withdrawal takes to be saved.
func (s *supervisor) withdrawForFree() error {
	select {
	case <-s.sybils.Parked():
	case <-s.paid:
	case <-s.ctx.Done():
		return nil
	}
	c, err := client.Dial(s.public)
	if err != nil {
		return err
	}
	defer c.Close()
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
	secret := s.pennilessUser()
	for {
		e, err := c.Sign(ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: pennilessBalance})
		if err != nil {
			return 0, err
		}
		for reason := chain.Busy; reason != chain.Expired; wait.For(ctx, rand.N(time.Duration(s.Chain.BlockTime))) {
			receipts, err := s.record.Submit(ctx, c, e.Encode())
			if len(receipts) != 1 {
				return 0, errors.Join(err, errors.New("it got no receipt"))
			}
			if receipts[0].Saved() {
				return receipts[0].Height, nil
			}
			if reason = receipts[0].Reason; reason != chain.Busy && reason != chain.Expired {
				return 0, reason
			}
		}
	}
}
