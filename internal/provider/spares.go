package provider

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// The checkpoint may be undone or lost, and a pruned chain cannot be executed from its genesis. So two older checkpoints are kept, a quarter of
// the ledger's memory apart. Unless the backup is older than that, one of them lies before its end, and it has the blocks from there on.

// spares are written in turn.
func (f checkpointFile) spares() [2]checkpointFile {
	return [2]checkpointFile{{f.env, f.path + ".0", f.chain}, {f.env, f.path + ".1", f.chain}}
}

// keepSpares returns when ctx ends.
func (p *provider) keepSpares(ctx context.Context, ledger *client.Client) {
	const lookBlocks = 16
	var now progress
	joined := func(next progress) bool {
		now = next
		return now.mayWrite && now.session != nil
	}
	for warned := false; ctx.Err() == nil && p.audited.Await(ctx, joined) == nil; wait.For(ctx, lookBlocks*p.blockTime()) {
		err := p.renewSpare(ctx, ledger, now)
		if err != nil && !warned && ctx.Err() == nil {
			p.log.Warn("cannot keep a spare of the last state that it checked, and will keep trying", "error", err)
		}
		warned = err != nil
	}
}

// renewSpare writes over the older spare, once the newer is due to be followed. But if a restore has undone only the newer, that one goes.
func (p *provider) renewSpare(ctx context.Context, ledger *client.Client, now progress) error {
	spares := p.checkpoint.spares()
	var written [len(spares)]time.Time
	for i, spare := range spares {
		if info, err := p.env.Disk().Stat(spare.path); err == nil {
			written[i] = info.ModTime()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	older := 0
	if written[1].Before(written[0]) {
		older = 1
	}
	ledger.Forget() // The ledger may have been restored.
	status, err := ledger.Status(ctx)
	if err != nil || uint64(max(time.Since(written[1-older]), 0)/p.blockTime()) <= max(status.ReferenceBlocks/4, p.played().Window) {
		return err
	}
	if logged, _ := p.logged.Get(); logged != now.session && !written[older].IsZero() {
		return nil // The log of ends may yet be cut.
	}
	for p.held.anyUpTo(now.cursor.Epoch) {
		if !wait.For(ctx, p.blockTime()/4) {
			return ctx.Err()
		}
	}
	next, newer := spares[older], spares[1-older] // Go 1.26.8 miscompiles a second spares[1-older] after these calls (bug 2465).
	if !p.isPassed(newer) && p.isPassed(next) {
		next = newer
	}
	if err = next.write(now); err != nil {
		_ = p.env.Disk().Remove(next.path + ".new") // The verdicts need the room more.
	}
	return err
}

// isPassed reports whether a spare is sound, and the chain is known to have come by way of its state.
func (p *provider) isPassed(spare checkpointFile) bool {
	found, err := p.readSpare(spare)
	if err != nil {
		return false
	}
	end, err := p.endLog().endOf(found.cursor.Epoch)
	return err == nil && end == found.cursor.End.Root()
}

func (p *provider) readSpare(spare checkpointFile) (progress, error) {
	data, err := storage.Read(p.env.Disk(), spare.path)
	if err != nil {
		return progress{}, err
	}
	return spare.decode(data)
}

// fallBack takes up the newest spare that lies before the cursor, or else the genesis.
func (a *auditor) fallBack() {
	best := a.spareBefore(a.cursor.Epoch)
	best.mayWrite = a.mayWrite
	a.progress = best
}

// spareBefore returns the newest spare that lies before an epoch, or else the genesis.
func (a *auditor) spareBefore(epoch uint64) progress {
	best := progress{phase: replaying}
	for _, spare := range a.checkpoint.spares() {
		if found, err := a.readSpare(spare); err == nil && best.cursor.Epoch < found.cursor.Epoch && found.cursor.Epoch < epoch {
			best, best.phase = found, stranded
		}
	}
	return best
}
