package validator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// verdicts tells users what Kestrel made of their messages. It reads the loop's
// view, and the loop never waits for it. Three goroutines do its work:
//
//   - keep copies each confirmed epoch's verdicts from its state to the disk.
//   - preview executes the epochs that are not yet confirmed (preview.go).
//   - refill, in a watcher only, executes the past again if a file is missing.
type verdicts struct {
	v     *Validator
	files verdictFiles

	// unconfirmed holds the verdicts so far of the epoch in dispute and of the
	// open one. Preview replaces the map, and only appends to its slices.
	unconfirmed wait.Latest[map[uint64][]byte]
	asked       wait.Latest[bool]   // for anything unconfirmed, since the start
	lacking     wait.Latest[uint64] // an epoch whose file was asked for in vain, or 0
	newest      newestState
}

// start returns a function that stops the goroutines, and waits for them.
func (d *verdicts) start(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { d.repeat(ctx, "keeping verdicts", d.keep) })
	tasks.Go(func() { d.repeat(ctx, "executing the unconfirmed epochs", d.preview) })
	if d.v.Secret == nil {
		tasks.Go(func() { d.repeat(ctx, "executing past epochs for their verdicts", d.refill) })
	}
	return func() {
		cancel()
		tasks.Wait()
	}
}

// repeat starts a task again whenever it ends, and after a failure rests first.
func (d *verdicts) repeat(ctx context.Context, what string, task func(context.Context) error) {
	for ctx.Err() == nil {
		if err := task(ctx); err != nil && ctx.Err() == nil {
			d.v.Log.Warn(what+" failed, and will be tried again", "error", err)
			wait.For(ctx, 10*time.Duration(d.v.Genesis.Constants.BlockTime))
		}
	}
}

// await returns the first view that is good enough.
func (d *verdicts) await(ctx context.Context, enough func(view) bool) (w view, err error) {
	err = d.v.view.Await(ctx, func(next view) bool {
		w = next
		return enough(w)
	})
	return w, err
}

func (d *verdicts) keep(ctx context.Context) error {
	for kept := uint64(0); ; {
		w, err := d.await(ctx, func(w view) bool { return w.state != nil && w.caughtUp && w.confirmed > kept })
		if err != nil {
			return err
		}
		closed, _, err := d.v.Ledger.Decided(ctx, w.confirmed)
		if err != nil {
			return err
		}
		if err := d.files.write(w.confirmed, machine.Verdicts(w.state, 0, closed.Messages)); err != nil {
			return err
		}
		kept = w.confirmed
	}
}

// Verdict implements api.WatcherHandler.
func (s *service) Verdict(ctx context.Context, m *api.MessageID) (*api.VerdictResponse, error) {
	if m.Chain != s.v.chain.String() || m.Epoch == 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("watches chain %s; pass the message as that ledger's Move gives it", s.v.chain))
	}
	w, err := s.current(ctx)
	if err != nil {
		return nil, err
	}
	find, confirmed := s.v.verdicts.findUnconfirmed, m.Epoch <= w.confirmed
	if confirmed {
		find = s.findConfirmed
	}
	ctx, cancel := context.WithTimeout(ctx, max(2*time.Duration(s.v.Genesis.Constants.BlockTime), time.Second))
	defer cancel()
	status, err := find(ctx, w, m)
	if err == nil && status == 0 {
		err = connect.NewError(connect.CodeNotFound, errors.New("this chain's guest wrote no verdict on the message"))
	}
	if err != nil {
		return nil, err
	}
	return api.NewVerdict(uint32(status), m.Epoch, confirmed), nil
}

func (d *verdicts) findUnconfirmed(ctx context.Context, _ view, m *api.MessageID) (byte, error) {
	d.asked.Set(true)
	var statuses []byte
	executed := func(all map[uint64][]byte) bool {
		statuses = all[m.Epoch]
		return int(m.Number) < len(statuses)
	}
	err := daemon.Aside(ctx, func() error { return d.unconfirmed.Await(ctx, executed) })
	if err != nil {
		return 0, connect.NewError(connect.CodeUnavailable, fmt.Errorf("has yet to execute message %d of epoch %d", m.Number, m.Epoch))
	}
	return statuses[m.Number], nil
}

func (s *service) findConfirmed(ctx context.Context, w view, m *api.MessageID) (byte, error) {
	d := &s.v.verdicts
	closed, err := s.closed(ctx, m.Epoch)
	switch {
	case err != nil:
		return 0, connect.NewError(connect.CodeUnavailable, errors.New("cannot reach the ledger"))
	case m.Number >= closed.Messages:
		return 0, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("epoch %d has only %d messages", m.Epoch, closed.Messages))
	case m.Epoch == w.confirmed:
		return machine.Verdicts(w.state, m.Number, m.Number+1)[0], nil
	}
	status, err := d.files.read(m.Epoch, m.Number)
	if err == nil {
		return status, nil
	}
	if d.v.Secret != nil {
		return 0, connect.NewError(connect.CodeNotFound,
			fmt.Errorf("has no verdicts of epoch %d; a watcher without a key would work them out again", m.Epoch))
	}
	d.lacking.Set(m.Epoch)
	return 0, connect.NewError(connect.CodeUnavailable, fmt.Errorf("is executing the past again, to learn the verdicts of epoch %d", m.Epoch))
}

// show publishes an epoch's verdicts so far, and forgets those that no longer
// can be unconfirmed, since at most two epochs are.
func (d *verdicts) show(epoch uint64, statuses []byte) {
	all, _ := d.unconfirmed.Get()
	shown := map[uint64][]byte{}
	maps.Copy(shown, all)
	maps.DeleteFunc(shown, func(e uint64, _ []byte) bool { return e+1 < epoch })
	shown[epoch] = statuses
	d.unconfirmed.Set(shown)
}
