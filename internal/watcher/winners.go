package watcher

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// The epochs that were pending in a backup are played again after a restore, and have the same ends. If they are recorded
// before the watcher is back, it has no state from which to hash them again. So it remembers their true winners.

// trueWinner is an epoch whose history has been checked.
type trueWinner struct {
	epoch           uint64
	inputs, history chain.Hash // Both are digests.
}

// mostWinners take 72 KiB. They cover six weeks of hourly epochs, or over an hour of the shortest.
const mostWinners = 1 << 10

func winnerOf(e *api.Epoch) trueWinner {
	inputs := fmt.Appendln(nil, e.Start, e.Inbox, e.End, e.Closed, e.Installs, e.GetConstants().GetRules(), e.GetConstants().GetSplitLevels())
	return trueWinner{e.Number, sha256.Sum256(inputs), sha256.Sum256([]byte(e.Span))}
}

// trueWinners are in the order in which they were checked, and are never changed in place.
type trueWinners []trueWinner

func (ws trueWinners) with(next trueWinner) trueWinners {
	others := slices.DeleteFunc(slices.Clone(ws), func(w trueWinner) bool { return w.epoch == next.epoch })
	return append(others[max(len(others)+1-mostWinners, 0):], next)
}

// compareWinners looks for another winner among the epochs that can have been pending together with one.
func (p past) compareWinners(ctx context.Context, known trueWinners, last uint64) error {
	p.ledger.Forget() // The ledger may have been restored.
	for _, w := range known {
		if w.epoch > last || w.epoch+chain.MaxUnpaid <= last {
			continue
		}
		answer, err := p.ledger.Epoch(ctx, w.epoch)
		if errors.Is(err, client.ErrPruned) || errors.Is(err, client.ErrUnheard) || err == nil && answer.Epoch.GetConfirmed() == 0 {
			continue
		} else if err != nil {
			return fmt.Errorf("looking up epoch %d: %w", w.epoch, err)
		}
		if now := winnerOf(answer.Epoch); now.inputs == w.inputs && now != w && answer.Epoch.Span != "" { // A settled epoch has no winner.
			if err := p.falseHistory(ctx, answer.Epoch); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f checkpointFile) winnersPath() string { return f.path + ".winners.v1" }

func (f checkpointFile) writeWinners(ws trueWinners) error {
	if len(ws) == 0 {
		return nil
	}
	var out wire.Writer
	wire.WriteList(&out, ws, func(w trueWinner, out *wire.Writer) { out.U64(w.epoch); out.B32(w.inputs); out.B32(w.history) })
	return storage.Write(f.env.Disk(), f.winnersPath(), out)
}

// readWinners returns none if the file is lost.
func (f checkpointFile) readWinners() trueWinners {
	data, err := storage.Read(f.env.Disk(), f.winnersPath())
	if err != nil {
		return nil
	}
	return wire.ReadList(wire.NewReader(data), 8+2*32, func(r *wire.Reader) trueWinner { return trueWinner{r.U64(), r.B32(), r.B32()} })
}
