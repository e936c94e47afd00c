package attack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// envelopeBytes leaves room in an envelope for its largest move and its signature.
const envelopeBytes = chain.MaxEnvelopeSize - 2*chain.MaxProofSize

// sender carries orders out. The game bounds how many are under way,
// since a campaign gives no order for a move that is.
type sender struct {
	*Attacker
	client  *client.Client
	seats   *seats
	sending sync.WaitGroup
	cores   chan struct{} // holds a token for each move that is being worked out
}

func (s *sender) dispatch(ctx context.Context, orders []order) {
	for _, o := range orders {
		s.sending.Go(func() {
			if o.bare {
				s.sendBare(ctx, o)
			} else {
				s.send(ctx, o)
			}
		})
	}
}

// send works out an order's moves, and passes them on.
func (s *sender) send(ctx context.Context, o order) {
	moves := make([]chain.Move, len(o.tasks))
	for i, t := range o.tasks {
		s.cores <- struct{}{}
		moves[i] = t.move()
		<-s.cores
	}
	s.update(func() {
		o.campaign.deal(o, moves)
		s.seats.backOne(way{signer: o.signer})
	})
	if !o.plays() {
		s.submitAll(ctx, o, moves)
	}
}

// submitAll sends moves to the public port, in as few envelopes as it can.
func (s *sender) submitAll(ctx context.Context, o order, moves []chain.Move) {
	var wg sync.WaitGroup
	defer wg.Wait()
	first, size := 0, 0
	for i, m := range moves {
		size += chain.Size(m)
		batch := moves[first : i+1]
		// A user's move travels alone, and so comes first in an order.
		if !m.Kind().Game() || i == len(moves)-1 || len(batch) == chain.MaxEnvelopeMoves || size > envelopeBytes {
			wg.Go(func() { s.submit(ctx, o, batch) })
			first, size = i+1, 0
		}
	}
}

func (s *sender) submit(ctx context.Context, o order, moves []chain.Move) {
	receipts, err := s.record.Submit(ctx, s.client, s.sign(o.signer, o.expiry, moves...).Encode())
	var refusal chain.Reason
	if err != nil && !errors.As(err, &refusal) {
		if ctx.Err() == nil {
			s.log.Warn("an envelope got no answer", "error", err)
		}
		return
	}
	s.update(func() {
		for i, m := range moves {
			if i < len(receipts) {
				refusal = receipts[i].Reason
			}
			o.campaign.answered(o, m, refusal)
		}
	})
}

func (s *sender) sign(signer int, expiry uint64, moves ...chain.Move) chain.Envelope {
	e := chain.Envelope{Chain: s.chain, Expiry: expiry, Salt: rand.Uint64(), Moves: moves}
	return e.Sign(s.keys[signer].secret)
}

// sendBare sends an order while its signer has only locked bonds.
func (s *sender) sendBare(ctx context.Context, o order) {
	k := s.keys[o.signer]
	k.bare.Lock()
	defer k.bare.Unlock()
	answer, err := s.client.Account(ctx, chain.KeyOf(k.secret))
	seat := answer.GetAccount().GetSeat()
	if err != nil || seat.GetLocked() == 0 {
		return
	}
	free := seat.Stake - seat.Locked
	if free > 0 && s.move(ctx, o.signer, chain.Unstake{Amount: free}) != nil {
		return
	}
	s.send(ctx, o)
	if len(o.tasks) > 1 {
		// With its stake back the signer could be asked for the claims, and they would be legal.
		wait.For(ctx, illegalBlocks*s.blockTime())
		s.update(func() { o.campaign.hand(way{o.signer, true}).cards = nil })
		wait.For(ctx, s.blockTime())
	}
	if free > 0 {
		if err := s.move(ctx, o.signer, chain.Stake{Amount: free}); err != nil && ctx.Err() == nil {
			s.log.Warn("a validator could not restore its stake", "validator", o.signer, "error", err)
		}
	}
}

// move sends one move of the users' lane, and returns nil once it is saved.
func (s *sender) move(ctx context.Context, signer int, m chain.Move) error {
	for {
		receipts, err := s.record.Submit(ctx, s.client, s.sign(signer, expiry(s.constants, s.client.Height()), m).Encode())
		if err == nil && !receipts[0].Saved() {
			err = receipts[0].Reason
		}
		if !errors.Is(err, chain.Busy) && !errors.Is(err, chain.Expired) {
			return err
		}
		wait.For(ctx, s.blockTime())
	}
}

// stake tops up the seats that hold too few bonds for the plan, which happens
// if the genesis was made for another.
func (s *sender) stake(ctx context.Context) error {
	seats, err := s.client.Seats(ctx)
	if err != nil {
		return err
	}
	free := map[string]uint64{}
	for _, seat := range seats.Seats {
		free[seat.Key] = seat.Stake - seat.Locked
	}
	var wg sync.WaitGroup
	errs := make([]error, s.plan.Dishonest)
	for i, bonds := range s.plan.bonds(s.constants) {
		need, has := bonds*s.constants.Bond, free[chain.KeyOf(s.keys[i].secret).String()]
		if need <= has {
			continue
		}
		wg.Go(func() {
			if err := s.move(ctx, i, chain.Stake{Amount: need - has}); err != nil {
				errs[i] = fmt.Errorf("dishonest validator %d cannot stake for its claims: %w", i, err)
			}
		})
	}
	wg.Wait()
	return cmp.Or(errs...)
}

func (s *sender) blockTime() time.Duration { return time.Duration(s.constants.BlockTime) }
