package validator

import (
	"context"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// previewSlice is how many steps are executed for users before checking again that
// the defence has no work. They take a few milliseconds of one core.
const previewSlice = 1 << 20

// defenceIdle reports whether the defence has nothing to compute: no state to
// restore, no closed epoch to finish, and no move to work out.
func (w view) defenceIdle() bool {
	inDispute := w.inboxes.closed.epoch == w.confirmed+1
	return w.state != nil && w.caughtUp && w.pending == 0 && (!inDispute || w.span != nil)
}

// hasSpareCore reports whether a core may be spent on users now. A watcher defends
// nothing, so it always may.
func (d *verdicts) hasSpareCore(w view) bool { return d.v.Secret == nil || w.defenceIdle() }

// preview executes the epochs after the confirmed one as their messages arrive.
// A validator with a key does so only once somebody has asked it for a verdict
// or an unconfirmed balance. It returns nil if it falls behind the confirmed state,
// to start again from that.
func (d *verdicts) preview(ctx context.Context) error {
	if err := d.asked.Await(ctx, func(asked bool) bool { return asked || d.v.Secret == nil }); err != nil {
		return err
	}
	w, err := d.await(ctx, func(w view) bool { return w.state != nil && d.hasSpareCore(w) })
	if err != nil {
		return err
	}
	live, err := machine.NewLive(w.state, d.v.Genesis.Program, d.v.Genesis.Constants.TraceBits)
	if err != nil {
		return err
	}
	var statuses []byte
	defer d.newest.takeBack()
	for epoch := w.confirmed + 1; ; {
		if open := w.inboxes.open; open.epoch == epoch && open.count == live.Messages() {
			d.newest.lend(live, epoch, w.height)
		}
		w, err = d.await(ctx, func(w view) bool {
			in := w.inboxes.of(epoch)
			return w.confirmed >= epoch || d.hasSpareCore(w) && (in.count > live.Messages() || in.close != nil)
		})
		if err != nil || w.confirmed >= epoch {
			return err
		}
		d.newest.takeBack()
		in := w.inboxes.of(epoch)
		if err := d.execute(ctx, live, in); err != nil {
			return err
		}
		statuses = append(statuses, machine.Verdicts(live, uint32(len(statuses)), live.Messages())...)
		d.show(epoch, statuses)
		if in.close != nil {
			live.NextEpoch()
			epoch, statuses = epoch+1, nil
		}
	}
}

// execute brings live up to an inbox, and pauses whenever the defence has work.
func (d *verdicts) execute(ctx context.Context, live *machine.Live, in inbox) error {
	if fed := live.Messages(); in.count > fed {
		messages, err := in.read(ctx, d.v.Ledger, fed)
		if err != nil {
			return err
		}
		live.Append(messages...)
	}
	if in.close != nil {
		live.CloseInbox()
	}
	for !live.Run(previewSlice) {
		if _, err := d.await(ctx, d.hasSpareCore); err != nil || ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// refill waits until a file of verdicts is missed, and then writes them all
// again. Only the genesis is sure to be at hand, so it executes every epoch.
func (d *verdicts) refill(ctx context.Context) error {
	if err := d.lacking.Await(ctx, func(epoch uint64) bool { return epoch > 0 }); err != nil {
		return err
	}
	g := d.v.Genesis
	balances, err := d.v.Balances()
	if err != nil {
		return err
	}
	start, _, err := machine.Genesis(g.Guest, balances)
	if err != nil {
		return err
	}
	live, err := machine.NewLive(start, g.Program, g.Constants.TraceBits)
	if err != nil {
		return err
	}
	w, err := d.await(ctx, func(w view) bool { return w.state != nil })
	for epoch := uint64(1); err == nil && epoch <= w.confirmed; epoch++ {
		err = d.executeAgain(ctx, live, epoch)
	}
	d.lacking.Set(0)
	return err
}

func (d *verdicts) executeAgain(ctx context.Context, live *machine.Live, epoch uint64) error {
	closed, _, err := d.v.Ledger.Decided(ctx, epoch)
	if err != nil {
		return err
	}
	messages, err := readInbox(ctx, d.v.Ledger, epoch, 0, closed.Messages)
	if err != nil {
		return err
	}
	if batchhash.Root(messages, trace.InboxHeight) != closed.Inbox {
		return wrongInbox(epoch)
	}
	live.Append(messages...)
	live.CloseInbox()
	if err := live.CatchUp(ctx); err != nil {
		return err
	}
	defer live.NextEpoch()
	return d.files.write(epoch, machine.Verdicts(live, 0, closed.Messages))
}
