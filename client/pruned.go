package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// ErrPruned means that the answer may lie in blocks that no replica within reach still keeps.
// It does not mean "no": a move may have been saved, so do not order another in its place.
var ErrPruned = errors.New("that may be older than the history that these replicas keep, so they cannot say; ask one that keeps more")

// ErrUnheard comes with ErrPruned if some replica did not say what it keeps. That one may have the answer when it is back.
var ErrUnheard = errors.New("not every replica has answered")

// ErrOlderElsewhere comes with ErrUnheard, unless the replicas know that none of them keeps more.
var ErrOlderElsewhere = errors.New("some may keep older blocks")

func isPruned(err error) bool { return connect.CodeOf(err) == connect.CodeOutOfRange }

func explainPruned(said error, unheard int) error {
	coded, _ := errors.AsType[*connect.Error](said)
	if unheard > 0 && api.IsOlderElsewhere(said) {
		return fmt.Errorf("%w (%s); %w, and %w", ErrPruned, coded.Message(), ErrUnheard, ErrOlderElsewhere)
	} else if unheard > 0 {
		return fmt.Errorf("%w (%s); %w", ErrPruned, coded.Message(), ErrUnheard)
	}
	return fmt.Errorf("%w (%s)", ErrPruned, coded.Message())
}

// keeperPatience outlasts an election. Until it is over, a replica that is there but cannot answer may yet be the one that keeps more.
const keeperPatience = 4 * time.Second

// askEach puts a call that one replica answered "pruned" to the others in turn, since each has its
// own retention. The replica in use stays so, since nothing is wrong with it.
func (c *Client) askEach(ctx context.Context, v *visit, call func(context.Context, replica) error, said error) error {
	return c.findKeeper(ctx, v, said, func(r replica, pass int) (bool, error) {
		// A replica that is far from the others is slow to answer, so each pass waits twice as long.
		brief, cancel := context.WithTimeout(ctx, c.patience()<<min(pass, 3))
		defer cancel()
		served := r.desks.servedSoFar()
		err := call(brief, r)
		switch {
		case err == nil || final(err):
			return true, err
		case over(brief) && r.desks.servedSoFar() != served:
			// The call may have spent its time in our own queue. Passing over this replica could report a gap that is not there.
			return true, errCrowded
		case over(brief):
			return false, errSilent
		}
		return false, err
	})
}

// streamFromAny is askEach for a stream of blocks. It returns how the first stream ended that got anywhere.
func (f *follower) streamFromAny(ctx context.Context, v *visit, said error) error {
	return f.client.findKeeper(ctx, v, said, func(r replica, _ int) (bool, error) {
		from := f.next
		err := f.stream(ctx, r)
		return f.next != from || errors.Is(err, ErrFork), err
	})
}

// findKeeper tries every replica but that of v, which said "pruned", until one settles the matter. It tries again
// those that were silent or said that they could not serve, at least once. If ctx ends first, nothing is known, and the error is that of ctx.
func (c *Client) findKeeper(ctx context.Context, v *visit, said error, try func(r replica, pass int) (settled bool, err error)) error {
	left := slices.Concat(c.replicas[v.replica+1:], c.replicas[:v.replica])
	slices.SortStableFunc(left, byFloor)
	giveUp := time.Now().Add(keeperPatience)
	unheard := len(left)
	for pass := 0; ; pass++ {
		var again []replica
		for _, r := range left {
			settled, err := try(r, pass)
			if settled {
				return err
			}
			if over(ctx) {
				<-ctx.Done()
				return ctx.Err()
			}
			if isPruned(err) {
				unheard--
			}
			if errors.Is(err, errSilent) || connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeUnavailable {
				again = append(again, r)
			}
		}
		left = again
		if len(left) == 0 || pass > 0 && time.Now().After(giveUp) {
			return explainPruned(said, unheard)
		}
		wait.For(ctx, leastPatience/4)
	}
}
