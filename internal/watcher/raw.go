package watcher

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/watcher/rawguest"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

// executeEach is execute for a raw guest.
func (e *executor) executeEach(ctx context.Context, messages []chain.Hash) error {
	t := tracer.New(e.live, e.balances.of)
	for _, chunk := range messages {
		if e.live.Messages() == 0 {
			if err := t.Run(ctx); err != nil {
				return err
			}
			e.open.note(0, chain.Message{}, 0, t.Deltas)
		}
		e.live.Append(chunk)
		if err := t.Run(ctx); err != nil {
			return err
		}
		m := chain.ParseMessage(chunk)
		if !m.NamesAccounts() {
			m = chain.Message{}
		}
		if t.GaveResult {
			e.noteResult(m)
		}
		found := rawguest.Turn{
			Message: m, Live: e.live, Trace: t, Deposits: uint32(len(e.open.deposits)), Withdrawals: e.open.withdrawals, Fee: e.guestFee,
		}.Judge()
		if found.Mishandled != "" {
			e.open.mishandle(e.live.Messages()-1, e.balances.assetOf(m.To), found.Amount, found.Mishandled)
		}
		e.open.refunds += found.Refund
		e.open.count(e.live.Messages()-1, m)
		e.open.verdicts = append(e.open.verdicts, found.Verdict)
		e.open.note(e.live.Messages(), m, found.Verdict, t.Deltas)
	}
	return nil
}
