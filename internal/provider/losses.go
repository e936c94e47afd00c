package provider

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// A guest that has cost a provider money once can be made to do so again, so the provider then stops until its operator
// accepts the loss. A loss follows from an epoch's blocks and its end state, and is worked out whenever an epoch is
// executed. A provider buys only once it has executed them all, so an empty disk hides no loss from it.

var errLostMoney = errors.New("it has lost money")

// losses is what a provider knows of the epochs in which the escrow did not repay it.
type losses struct {
	newest uint64 // It is 0 if there is no such epoch.
	// live says that one closed while this process was following the blocks. Its settings are older than that loss.
	live bool
}

// whyStopped is nil unless it knows of a loss that its operator has not accepted.
func (p *provider) whyStopped() error {
	known, _ := p.losses.Get()
	if !known.live && known.newest <= p.acceptedUpTo {
		return nil
	}
	return fmt.Errorf("%w in epoch %d; once the cause is mended, its operator may set accept_losses_up_to = %[2]d, and restart it",
		errLostMoney, known.newest)
}

// noteLoss may be called by any goroutine.
func (p *provider) noteLoss(epoch uint64, live bool) {
	p.losses.Update(func(known *losses) { *known = losses{max(known.newest, epoch), known.live || live} })
}

// checkRepaid notes a loss if a closed epoch does not repay all that the provider bought in it.
func (p *provider) checkRepaid(e epoch, live bool) {
	if lost := e.unrepaid(); lost > 0 {
		p.noteLoss(e.number, live)
		p.log.Error("ALARM: the escrow does not repay withdrawals that it bought", "epoch", e.number, "lost", phrase.Dollars(lost))
	}
}

// unrepaid sums up the prices of the purchases whose records are not the withdrawals that were sold.
func (e epoch) unrepaid() (cents uint64) {
	page := new(chain.Page)
	for _, s := range e.purchases {
		e.end.Read(abi.Outbox+uint64(s.Number)*abi.RecordSize, page[:abi.RecordSize])
		if !s.RepaidBy(chain.RecordAt(page, 0, e.stamp)) {
			cents += s.Price
		}
	}
	return cents
}

// addPurchases adds to an epoch what the provider bought in one of its blocks.
func (p *provider) addPurchases(e *epoch, b *chain.Block) {
	me := p.account.Load()
	if me == nil {
		return
	}
	for _, s := range b.Outcome.Sales {
		if s.Buyer == *me && s.Epoch == e.number {
			e.purchases = append(e.purchases, s)
		}
	}
}

// findPurchases reads them from the blocks of an epoch that was joined, since an inbox does not say who bought what.
// The built-in guest accepts every withdrawal that a quote covers, so under it a start is spared that reading.
func (p *provider) findPurchases(ctx context.Context, e *epoch, last *chain.Block) error {
	if !p.buys() || !e.traced || e.withdrawals == 0 {
		return nil
	}
	err := p.readJoined(ctx, e.number, func(b *chain.Block) (done bool, _ error) {
		p.addPurchases(e, b)
		if b.Height == last.Height && b.Hash() != last.Hash() {
			return true, errRestored
		}
		return b.Outcome.Closed != nil || b.Height >= last.Height, nil
	})
	if err == nil && e.end != nil {
		p.checkRepaid(*e, false)
	}
	return err
}
