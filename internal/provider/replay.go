package provider

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The audit needs a checked state to go on from. A watcher has none if its disk is empty, damaged or hung, or if a restore has undone
// that state. It then takes one on the ledger's word, says so in its status, and executes the whole chain again from the genesis.
// That can take hours, and a watcher must recover by being started, so it serves meanwhile. It gives up once every replica has pruned the first block.

// trust is a state that has been taken on the ledger's word. Each is a new value, so that a replay closes only the gap that it has looked at.
type trust struct{ epoch uint64 }

// takeOnTrust notes that nothing leads up to the state after an epoch. The genesis needs nothing.
func (a *audit) takeOnTrust(epoch uint64) {
	if epoch == 0 {
		a.trusted.Store(nil)
	} else {
		a.trusted.Store(&trust{epoch})
	}
}

func (t *trust) upTo() uint64 {
	if t == nil {
		return 0
	}
	return t.epoch
}

// trustedEpoch is the newest epoch whose end a view has only the ledger's word for.
func (a *audit) trustedEpoch(v view) uint64 {
	if v.ends == nil || a.joined.Load() != v.ends {
		return v.from
	}
	return a.trusted.Load().upTo()
}

var (
	errOtherStart = errors.New("the ledger begins the epoch from another state")
	errNoGenesis  = errors.New("it cannot make the first state")
)

// keepReplaying returns when ctx ends, or it has found a false claim. Nothing waits for it.
func (p *provider) keepReplaying(ctx context.Context, ledger *client.Client) {
	a := &p.audit
	var last epoch
	var session *sync.Map
	var reached <-chan struct{}
	var warned *trust // A replica may stay away for days, so the log says only once that this gap waits for one.
	for pause := false; ctx.Err() == nil; {
		if pause {
			select {
			case <-reached:
			case <-time.After(max(p.blockTime(), restartPause)):
			case <-ctx.Done():
			}
		}
		_, reached = a.checked.Get()
		v, _ := p.view.Get()
		if a.stalled.Load() && v.ends != nil && v.ends != session {
			session = v.ends
			a.takeOnTrust(v.from)
		}
		gap := a.trusted.Load()
		if gap == nil || gap == a.hopeless.Load() || last.number >= gap.epoch {
			last = epoch{}
		}
		pause = gap == nil || gap == a.hopeless.Load() || v.ends == nil || errors.Is(v.unready, errFalseConfirmed)
		if pause {
			continue
		}
		next, err := p.replayNext(ctx, ledger, last, v)
		switch {
		case err == nil && next.number == gap.epoch:
			if a.trusted.CompareAndSwap(gap, nil) {
				p.log.Info("has executed every epoch since the genesis", "up_to", gap.epoch)
			}
			last = next
		case err == nil:
			last = next
		case errors.Is(err, errFalseConfirmed) && !p.knowsOf(err):
			a.found.Store(&err)
			return
		case errors.Is(err, errFalseConfirmed), errors.Is(err, client.ErrPruned), errors.Is(err, errNoGenesis):
			p.log.Warn("cannot check the chain from its genesis, so it takes a state on the ledger's word", "epoch", gap.epoch, "error", err)
			a.hopeless.Store(gap)
		case errors.Is(err, errOtherStart):
			last, pause = epoch{}, true
		case errors.Is(err, errKeeperAway) && warned == gap:
			pause = true
		default:
			p.log.Warn("cannot check an old epoch, and will try again", "epoch", last.number+1, "error", err)
			if errors.Is(err, errKeeperAway) {
				warned = gap
			}
			pause = true
		}
	}
}

// replayNext checks the epoch after last, or the first if last is zero.
func (p *provider) replayNext(ctx context.Context, ledger *client.Client, last epoch, v view) (epoch, error) {
	ledger.Forget() // The ledger may have been restored.
	if last.end == nil {
		// Making the first state takes seconds, and on an old chain it would be for nothing.
		for _, err := range ledger.Follow(ctx, 1, client.GameOnly()) {
			if err != nil {
				return epoch{}, fmt.Errorf("asking for the first block: %w", unlessKeeperAway(err))
			}
			break
		}
		first, err := p.firstState()
		if err != nil {
			return epoch{}, fmt.Errorf("%w: %w", errNoGenesis, err)
		}
		last.end = first
	}
	return p.checkNext(ctx, ledger, last, v)
}

// firstStateIn makes the state before the first epoch from a genesis directory.
func firstStateIn(dir string) (*machine.State, error) {
	g, err := genesisdir.Read(dir)
	if err != nil {
		return nil, err
	}
	first, _, err := machine.Genesis(g.Guest, g.Balances())
	if err == nil && first.Root() != g.Start {
		err = errors.New("the guest and the accounts do not give it")
	}
	return first, err
}

// knownFile is a copy of the last alarm, which stays when an operator deletes the alarm. A replay would otherwise raise that again.
const knownFile = "last-false-claim"

func (p *provider) knownPath() string { return filepath.Join(filepath.Dir(p.alarmPath), knownFile) }

// knowsOf reports whether an operator has cleared this very alarm.
func (p *provider) knowsOf(alarm error) bool {
	// A disk that hangs must not keep the alarm back.
	read := make(chan bool, 1)
	go func() {
		text, err := storage.Read(vfs.Default, p.knownPath())
		read <- err == nil && string(text) == alarm.Error()
	}()
	select {
	case known := <-read:
		return known
	case <-time.After(readPatience):
		return false
	}
}
