package watcher

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// A guest that has cost a provider money once can be made to do so again, so the provider then stops until its operator
// accepts the loss. A loss follows from executing an epoch's blocks. So an empty disk hides none, as long as the provider
// buys only once each epoch has been executed or accepted.

var errLostMoney = errors.New("it has lost money")

// whyStopped is nil unless it knows of a loss that its operator has not accepted.
func (p *process) whyStopped() error {
	lost, _ := p.lastLoss.Get()
	if lost <= p.acceptedUpTo {
		return nil
	}
	return fmt.Errorf("%w in epoch %d; once the cause is mended, its operator may set accept_losses_up_to = %[2]d, and restart it",
		errLostMoney, lost)
}

// lossDoubt is nil only if its operator has accepted every loss that it may have had, and none that is yet to come.
func (p *process) lossDoubt(v view) error {
	unexecuted := p.auditProgress().trustedEpoch(v) // The auditor notes a loss before it moves on, so this is read first.
	switch err := p.whyStopped(); {
	case err != nil:
		return err
	case p.acceptedUpTo >= v.open.number:
		return fmt.Errorf("accept_losses_up_to names epoch %d, which has yet to close, so a new loss would count as accepted", p.acceptedUpTo)
	case unexecuted > p.acceptedUpTo && !guest.KeepsMoney(v.open.terms.Guest):
		return fmt.Errorf("it has not executed all epochs up to %d, and may have lost money in one; "+
			"if it has not, or the cause is mended, its operator may set accept_losses_up_to = %[1]d", unexecuted)
	}
	return nil
}

// noteLoss may be called by any goroutine.
func (p *process) noteLoss(epoch uint64) {
	p.lastLoss.Update(func(last *uint64) { *last = max(*last, epoch) })
}

// backdateUndoneLoss moves a loss that a restore has undone to the last closed epoch. Its cause remains, so it must still be
// accepted, and only a closed epoch can be.
func (p *process) backdateUndoneLoss(open uint64) {
	if lost, _ := p.lastLoss.Get(); lost > open {
		p.lastLoss.Set(open - 1)
	}
}

// checkRepaid notes a loss unless a memory has the records of some of an epoch's purchases. A guest must write a record
// with its message, so an epoch that is still open shows a loss too.
func (p *process) checkRepaid(e epoch, purchases []chain.Sale, records machine.Memory) {
	var lost audit.Sums
	page, assets := new(chain.Page), audit.AssetsIn(records, e.hasKernel())
	for _, s := range purchases {
		records.Read(abi.Outbox+uint64(s.Number)*abi.RecordSize, page[:abi.RecordSize])
		if !s.RepaidBy(chain.RecordAt(page, 0, e.stamp)) {
			lost.Add(assets(s.Buyer), s.Price)
		}
	}
	for asset, units := range lost {
		if units > 0 {
			p.noteLoss(e.number)
			p.log.Error("ALARM: the escrow does not repay withdrawals that it bought", "epoch", e.number, "lost", sumOf(chain.AssetNumber(asset), units))
		}
	}
}

// checkClosed does so for all of a closed epoch, since a guest may have changed a record after writing it.
func (p *process) checkClosed(e epoch) { p.checkRepaid(e, e.purchases, e.end) }

// addPurchases adds to an epoch what the provider bought in one of its blocks.
func (p *process) addPurchases(e *epoch, b *chain.Block) {
	mine := p.accounts.Load()
	if mine == nil {
		return
	}
	for _, s := range b.Outcome.Sales {
		if s.Epoch == e.number && slices.Contains(*mine, s.Buyer) {
			e.purchases = append(e.purchases, s)
		}
	}
}

// findPurchases reads them from the blocks of an epoch that was joined, since an inbox does not say who bought what.
// The built-in guest accepts every withdrawal that a quote covers, so under it a start is spared that reading.
func (p *process) findPurchases(ctx context.Context, e *epoch, last *chain.Block) error {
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
		p.checkClosed(*e)
	}
	return err
}
