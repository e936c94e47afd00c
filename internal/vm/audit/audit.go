// Package audit checks confirmed epochs by executing them again. Validators and watchers
// start from the recorded state on the ledger's word, and both use it to find a lie that won while they were away.
package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

var (
	// ErrFalseConfirmed is what every Lie is.
	ErrFalseConfirmed = errors.New("the ledger has confirmed a false claim")
	// ErrOtherStart means that the cursor is not on the ledger's history, as after a restore.
	ErrOtherStart = errors.New("the ledger begins the epoch from another state")
)

// Lie is a confirmed end of an epoch that is not its true one.
type Lie struct {
	Epoch          uint64
	Own, Confirmed chain.StateRoot
}

func (l Lie) Error() string {
	return fmt.Sprintf("%v: epoch %d ends in %s, not in %s", ErrFalseConfirmed, l.Epoch, l.Own, l.Confirmed)
}

func (Lie) Unwrap() error { return ErrFalseConfirmed }

// Check returns a Lie unless an epoch was confirmed with the end that the node has worked out.
func Check(epoch uint64, own, confirmed chain.StateRoot) error {
	if own == confirmed {
		return nil
	}
	return Lie{epoch, own, confirmed}
}

// Epoch is a confirmed epoch, as the ledger tells of it.
type Epoch struct {
	Start, End chain.StateRoot
	// Execute fetches its messages, holds them to its inbox's root, and runs the guest on them.
	Execute func(ctx context.Context, start *machine.State) (*machine.State, error)
}

// Source is a node's way to the ledger's past: the seats' port for a validator, and the public one for a watcher.
type Source func(ctx context.Context, epoch uint64) (Epoch, error)

// Cursor is the last epoch that has been checked, and its end. The genesis is epoch 0.
type Cursor struct {
	Epoch uint64
	End   *machine.State
}

// Advance executes the next epoch, and moves on only if that ends as the ledger says. If it does not, the error is a Lie.
func (c *Cursor) Advance(ctx context.Context, from Source) error {
	next := c.Epoch + 1
	said, err := from(ctx, next)
	if err != nil {
		return fmt.Errorf("looking up epoch %d: %w", next, err)
	}
	if said.Start != c.End.Root() {
		return ErrOtherStart
	}
	end, err := said.Execute(ctx, c.End)
	if err != nil {
		return fmt.Errorf("executing epoch %d: %w", next, err)
	}
	if err := Check(next, end.Root(), said.End); err != nil {
		return err
	}
	*c = Cursor{next, end}
	return nil
}
