package watcher

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
)

// A file of verdicts may be damaged or deleted long after its epoch was checked. A watcher keeps no older state.
// So once a call finds such a file, it executes the chain from the genesis or the replicas' oldest state, and serves meanwhile.
// It goes on past that file, since later ones may be lost too, and each would otherwise begin at the genesis again.

// mending says which verdicts are to be worked out again. It is safe for concurrent use.
type mending struct {
	mu       sync.Mutex          // It is held for each change.
	wanted   wait.Latest[uint64] // The epochs up to this one are to be executed. It is 0 if none is.
	first    uint64              // No epoch before this one can be reached.
	hopeless uint64              // Neither this epoch nor any later one can be reached. It is 0 until that has been found.
}

// want asks for the epochs up to the last to be executed again, and reports whether one of them may be reached.
func (m *mending) want(epoch, last uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if epoch < m.first || m.hopeless > 0 && epoch >= m.hopeless {
		return false
	}
	if wanted, _ := m.wanted.Get(); last > wanted {
		m.wanted.Set(last)
	}
	return true
}

// reached notes that an epoch has been executed, and reports whether no later one is wanted.
func (m *mending) reached(epoch uint64) (done bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if wanted, _ := m.wanted.Get(); wanted > epoch {
		return false
	}
	m.wanted.Set(0)
	return true
}

func (m *mending) beginAt(epoch uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.first = epoch
}

func (m *mending) giveUp(from uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hopeless = from
	m.wanted.Set(0)
}

// keepMending returns when ctx ends. It reports no lie, since the auditor has checked these epochs, or says that it has not.
func (p *process) keepMending(ctx context.Context, ledger *client.Client) {
	var cursor audit.Cursor
	for ctx.Err() == nil && p.mending.wanted.Await(ctx, func(epoch uint64) bool { return epoch > 0 }) == nil {
		if cursor.End == nil {
			p.log.Warn("a file of verdicts is damaged or gone, so it executes the chain from its oldest state to work them out again")
		}
		v, _ := p.view.Get()
		switch err := (past{p, ledger}).mendNext(ctx, &cursor, v); {
		case err == nil && !p.mending.reached(cursor.Epoch):
			continue
		case err == nil, errors.Is(err, audit.ErrOtherStart):
			cursor = audit.Cursor{}
		case errors.Is(err, errRestored):
			p.mending.reached(math.MaxUint64) // The epoch that was wanted has been undone.
			cursor = audit.Cursor{}
		case unreachable(err):
			p.log.Warn("cannot work out again the verdicts that its disk has lost", "from_epoch", cursor.Epoch+1, "error", err)
			p.mending.giveUp(cursor.Epoch + 1)
			cursor = audit.Cursor{}
		case ctx.Err() == nil:
			p.log.Warn("cannot execute an old epoch for its verdicts, and will try again", "epoch", cursor.Epoch+1, "error", err)
		}
		wait.For(ctx, max(p.blockTime(), restartPause))
	}
}

// mendNext executes the epoch after a cursor. If it cannot, it moves the cursor to the replicas' next old state, if they have one.
func (p past) mendNext(ctx context.Context, cursor *audit.Cursor, v view) error {
	stuck := p.advance(ctx, cursor, v)
	if !errors.Is(stuck, client.ErrPruned) && !errors.Is(stuck, errNoGenesis) {
		return stuck
	}
	later, err := p.oldestBetween(ctx, cursor.Epoch, v.confirmed.number)
	if errors.Is(err, errNoOldState) {
		return stuck
	}
	if err == nil {
		*cursor = later
		p.mending.beginAt(later.Epoch + 1)
	}
	return err
}

// mend is called for a message whose verdict the disk has lost. It returns nil if that can never be had again, and otherwise the answer for now.
func (w watcher) mend(ctx context.Context, v view, m *api.MessageID) error {
	// A sound file also ends before a message that never was, and a stranger must not start a replay by asking about one.
	said, err := w.lookUpEpoch(ctx, m.Epoch)
	if prunedByAll(err) {
		return nil
	}
	if err != nil {
		return errBusy()
	}
	if m.Number >= said.GetMessages() || !w.mending.want(m.Epoch, max(m.Epoch, v.confirmed.number-1)) {
		return nil
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("has lost the verdicts of epoch %d, and is working them out again", m.Epoch))
}
