package drill

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
)

// roller plays an operator who follows "Restart or upgrade" in the runbook.
type roller struct {
	*injector
	last chan struct{} // It is closed once the newest roll has ended, and is nil before the first.

	nodes, inDispute int // as in Report

	ownThrough uint64 // Up to this block, every node has run the drill's own program.
}

// start begins one of the scenario's rolls, once those before it have ended. It is called with the lock held.
func (r *roller) start(back bool) {
	before, done := r.last, make(chan struct{})
	r.last = done
	r.pending++
	r.busy.Go(func() {
		defer close(done)
		defer r.finished()
		if before != nil {
			<-before
		}
		r.fail(r.roll(back))
	})
}

func (r *roller) roll(back bool) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if !back {
		program = cmp.Or(r.OtherProgram, program)
	}
	nodes := slices.Concat(r.replicas, r.honest)
	for _, watcher := range r.cluster.Watchers {
		nodes = append(nodes, &victim{Daemon: watcher})
	}
	for _, v := range append(nodes, r.providers...) {
		if err := r.move(v, program); err != nil {
			return fmt.Errorf("moving %s to %s: %w", v.Name, program, err)
		}
	}
	return nil
}

// move returns once a node runs a program, and is ready.
func (r *roller) move(v *victim, program string) error {
	ctx, cancel := context.WithTimeout(r.ctx, patience+10*time.Duration(r.Chain.BlockTime))
	defer cancel()
	if err := r.awaitSafeToStop(ctx, v); err != nil {
		return err
	}
	h := r.announce(v, program)
	if err := v.stopFor(program); err != nil {
		return err
	}
	if err := r.end(1, h, []*victim{v}); err != nil {
		return err
	}
	for !v.Ready(ctx) {
		if !wait.For(ctx, pollTime) {
			return fmt.Errorf("it is not ready; see %s", v.Log)
		}
	}
	return nil
}

func (r *roller) awaitSafeToStop(ctx context.Context, v *victim) error {
	number := slices.Index(r.replicas, v) + 1
	for number > 0 {
		advice, err := upkeep.Advise(ctx, r.direct, upkeep.Stop{Replica: uint64(number)})
		if err != nil || advice.Safe {
			return err
		}
		if !wait.For(ctx, time.Second) {
			return fmt.Errorf("it is not safe to stop: %s", advice.Why)
		}
	}
	return ctx.Err()
}

// announce counts a stop, and has it treated as a kill until the node is started again.
func (r *roller) announce(v *victim, program string) *harm {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.nodes++; program == r.OtherProgram {
		r.ownThrough = min(r.ownThrough, r.now.height)
	}
	if sent := r.load.Progress(); r.disputing() && (r.flow == nil || sent.Saved+sent.Refused < sent.Planned) {
		r.inDispute++
	}
	h := &harm{scenario.Kill, []string{v.Name}}
	r.setHarms(append(slices.Clone(r.outage.harms), h))
	r.narrator.say(r.now.height, faults, "%s is stopped, to run %s", v.Name, program)
	return h
}

// disputing reports whether an epoch that is not confirmed has a false claim.
func (r *roller) disputing() bool {
	games := r.disputes
	if r.flow != nil {
		games = slices.Collect(maps.Values(r.flow.games))
	}
	return slices.ContainsFunc(games, func(p *dispute) bool { return p.confirmed == 0 && p.told.lies > 0 })
}
