package explorer

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

const (
	// One look replays blocks for about replaySlice, and then shows how far it has come.
	replaySlice = 250 * time.Millisecond
	// A replay gives way to another once nobody has taken it further for yieldAfter.
	yieldAfter = 3 * time.Second
	// The mirrors are dropped once nobody has looked at either for forgetAfter.
	forgetAfter = time.Minute
)

// Why a game cannot be shown.
var (
	errNoGame = errors.New("that epoch has not closed, so it has no game yet")
	errBusy   = errors.New("another old game is being replayed; this one is next")
)

// viewing is a place for a mirror, which moves on only when someone looks. There is one for the
// live epoch, and one for whichever other epoch was asked for last, so nobody can
// push the live game out by asking for others. Only the worker's jobs touch a viewing.
type viewing struct {
	*mirror             // It is nil while the viewing is empty.
	replayed  time.Time // This is when a look last left its replay unfinished.
	described document  // This is empty until the game has been described at its present height.
}

// look brings an epoch's mirror up to the ledger's height, or a slice nearer, and has the worker describe it.
func (e *Explorer) look(ctx context.Context, epoch uint64, describe func(*viewing) (document, error)) (document, error) {
	status, stalled := e.chainStatus()
	e.idle.Reset(forgetAfter)
	return e.worker.do(ctx, func(ctx context.Context) (document, error) {
		v, err := e.viewingOf(ctx, status, epoch)
		if err != nil {
			return document{}, err
		}
		if !v.replaying() {
			v.present = max(v.present, status.GetHeight())
		}
		began, from := time.Now(), v.height
		ctx, cancel := context.WithTimeout(e.ctx, patience)
		defer cancel()
		err = v.replay(ctx, e.Ledger, func() bool { return stalled != nil || !v.replaying() || time.Since(began) > replaySlice })
		if v.height > from {
			v.described = document{}
			if v.replaying() {
				v.replayed = time.Now()
			}
		}
		if err != nil && ctx.Err() == nil {
			*v = viewing{}
			return document{}, err
		}
		return describe(v)
	})
}

// liveEpoch is the oldest that is pending, or else the last that closed.
func liveEpoch(status *api.StatusResponse) uint64 {
	return min(status.ConfirmedEpoch+1, status.OpenEpoch-1)
}

// viewingOf finds an epoch's viewing, or sets one. Without a status, it can only find one.
func (e *Explorer) viewingOf(ctx context.Context, status *api.StatusResponse, epoch uint64) (*viewing, error) {
	for _, v := range []*viewing{&e.newest, &e.older} {
		if v.mirror != nil && v.epoch == epoch {
			return v, nil
		}
	}
	v := &e.older
	switch {
	case status == nil:
		return nil, errors.New("the ledger does not answer")
	case epoch == 0 || epoch >= status.OpenEpoch:
		return nil, errNoGame
	case epoch == liveEpoch(status):
		v = &e.newest
	case time.Since(v.replayed) < yieldAfter:
		return nil, errBusy
	}
	m, err := openMirror(ctx, e.Ledger, status, epoch)
	if err == nil {
		*v = viewing{mirror: m, replayed: time.Now()}
	}
	return v, err
}

func (e *Explorer) forget() {
	_, _ = e.worker.do(e.ctx, func(context.Context) (document, error) { // If it is too busy for this, someone is looking.
		e.newest, e.older = viewing{}, viewing{}
		return document{}, nil
	})
}
