package explorer

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

const (
	// A mirror that nobody has looked at for forgetAfter is dropped.
	forgetAfter = time.Minute
	// A replay gives way to another once nobody has waited on it for yieldAfter.
	yieldAfter = 3 * time.Second
)

// Why a game cannot be shown.
var (
	errNoGame = errors.New("that epoch has not closed, so it has no game yet")
	errBusy   = errors.New("another old game is being replayed; this one is next")
)

// stage keeps a mirror up with the ledger. There is one for the epoch that
// closed last, and one for whichever older epoch was asked for last, so nobody
// can push the live game out by asking for others.
type stage struct {
	epoch    uint64
	ctx      context.Context // its cause says why the mirror is of no more use
	end      context.CancelCauseFunc
	idle     *time.Timer
	awaited  time.Time // Explorer.mu guards this
	game     memo[document]
	closeups memos[[2]uint64, document] // by position and height

	// Only jobs of the worker touch these.
	mirror      *mirror
	described   document // the game as of a height, which is worked out once
	describedAt uint64
}

// look runs a job on a stage's mirror.
func (e *Explorer) look(ctx context.Context, s *stage, job func(*mirror) error) error {
	return e.worker.do(ctx, func() error {
		if err := context.Cause(s.ctx); err != nil {
			return err
		}
		if s.mirror.replaying() {
			e.mu.Lock()
			s.awaited = time.Now()
			e.mu.Unlock()
		}
		return job(s.mirror)
	})
}

// stageOf finds an epoch's stage, or starts one.
func (e *Explorer) stageOf(ctx context.Context, epoch uint64) (*stage, error) {
	e.mu.Lock()
	s := e.find(epoch)
	e.mu.Unlock()
	if s != nil {
		return s, nil
	}
	status, err := e.chainStatus()
	if err != nil {
		return nil, err
	}
	if epoch == 0 || epoch >= status.OpenEpoch {
		return nil, errNoGame
	}
	newest := epoch+1 == status.OpenEpoch
	var answer *api.EpochResponse
	err = e.atDesk(ctx, func(ctx context.Context) (err error) {
		answer, err = e.Ledger.Epoch(ctx, epoch)
		if err != nil || newest {
			return err
		}
		return e.refusePruned(ctx, answer.Epoch.GetClosed())
	})
	if err != nil {
		return nil, err
	}
	m, err := newMirror(status, answer.Epoch)
	if err != nil {
		return nil, err
	}
	return e.install(m, epoch, newest)
}

// refusePruned fails if a block is pruned, since a game that starts there would be shown
// as waiting for its first claim. Any other trouble is left for the stage to meet.
func (e *Explorer) refusePruned(ctx context.Context, height uint64) error {
	ctx, cancel := context.WithTimeout(ctx, patience/8)
	defer cancel()
	for _, err := range e.Ledger.Follow(ctx, height, client.GameOnly()) {
		if errors.Is(err, client.ErrPruned) {
			return err
		}
		break
	}
	return nil
}

func (e *Explorer) find(epoch uint64) *stage {
	for _, s := range []*stage{e.newest, e.older} {
		if s != nil && s.epoch == epoch && s.ctx.Err() == nil {
			s.idle.Reset(forgetAfter)
			return s
		}
	}
	return nil
}

func (e *Explorer) install(m *mirror, epoch uint64, newest bool) (*stage, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if s := e.find(epoch); s != nil {
		return s, nil
	}
	place := &e.newest
	if !newest {
		place = &e.older
		if e.older != nil && time.Since(e.older.awaited) < yieldAfter {
			return nil, errBusy
		}
	}
	if *place != nil {
		(*place).end(errBusy)
	}
	s := &stage{epoch: epoch, mirror: m, awaited: time.Now()}
	s.ctx, s.end = context.WithCancelCause(e.ctx)
	s.idle = time.AfterFunc(forgetAfter, func() { s.end(errBusy) })
	context.AfterFunc(s.ctx, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		if s.idle.Stop(); *place == s {
			*place = nil
		}
	})
	*place = s
	go e.follow(s, m.height+1)
	return s, nil
}

// follow feeds the mirror until its game is decided.
func (e *Explorer) follow(s *stage, from uint64) {
	for b, err := range e.Ledger.Follow(s.ctx, from) {
		if err == nil {
			err = e.worker.do(s.ctx, func() error { return s.mirror.follow(b) })
		}
		if err != nil {
			s.end(err)
			return
		}
		if b.Outcome.Confirmed != nil {
			return
		}
	}
}
