package provider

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
)

// A file of verdicts may be damaged or deleted long after its epoch was checked. The only older state that a watcher can
// have is the first. So once a call finds such a file, it executes the chain from the genesis, and serves meanwhile.
// It goes on past that file, since later ones may be lost too, and each would otherwise begin at the genesis again.

// mending says which verdicts are to be worked out again. It is safe for concurrent use.
type mending struct {
	mu       sync.Mutex          // It is held for each change.
	wanted   wait.Latest[uint64] // The epochs up to this one are to be executed. It is 0 if none is.
	hopeless uint64              // Neither this epoch nor any later one can be reached. It is 0 until that has been found.
}

// want asks for the epochs up to the last to be executed again, and reports whether one of them may be reached.
func (m *mending) want(epoch, last uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.hopeless > 0 && epoch >= m.hopeless {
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

func (m *mending) giveUp(from uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hopeless = from
	m.wanted.Set(0)
}

// keepMending returns when ctx ends. It raises no alarm, since the audit has checked these epochs, or will say that it has not.
func (p *provider) keepMending(ctx context.Context, ledger *client.Client) {
	var last epoch
	for ctx.Err() == nil && p.mending.wanted.Await(ctx, func(epoch uint64) bool { return epoch > 0 }) == nil {
		if last.end == nil {
			p.log.Warn("a file of verdicts is damaged or gone, so it executes the chain from its genesis to work them out again")
		}
		v, _ := p.view.Get()
		next, err := p.replayNext(ctx, ledger, last, v)
		switch {
		case err == nil && !p.mending.reached(next.number):
			last = next
			continue
		case err == nil, errors.Is(err, errOtherStart):
			last = epoch{}
		case errors.Is(err, errRestored):
			p.mending.reached(math.MaxUint64) // The epoch that was wanted has been undone.
			last = epoch{}
		case errors.Is(err, errFalseConfirmed), errors.Is(err, client.ErrPruned), errors.Is(err, errNoGenesis):
			p.log.Warn("cannot work out again the verdicts that its disk has lost", "from_epoch", last.number+1, "error", err)
			p.mending.giveUp(last.number + 1)
			last = epoch{}
		case ctx.Err() == nil:
			p.log.Warn("cannot execute an old epoch for its verdicts, and will try again", "epoch", last.number+1, "error", err)
		}
		wait.For(ctx, max(p.blockTime(), restartPause))
	}
}

// mend is called for a message whose verdict the disk has lost. It returns nil if that can never be had again, and otherwise the answer for now.
func (w watcher) mend(ctx context.Context, v view, m *api.MessageID) error {
	if gap := w.audit.trusted.Load(); gap != nil && gap == w.audit.hopeless.Load() {
		return nil
	}
	// A sound file also ends before a message that never was, and a stranger must not start a replay by asking about one.
	said, err := w.lookUpEpoch(ctx, m.Epoch)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, errors.New("it is busy, or cannot reach the ledger"))
	}
	if m.Number >= said.GetMessages() || !w.mending.want(m.Epoch, v.confirmed.number-1) {
		return nil
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("has lost the verdicts of epoch %d, and is working them out again", m.Epoch))
}
