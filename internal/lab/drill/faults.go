package drill

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/sys/pause"
)

// play carries out one of the scenario's faults, from its trigger to its end.
func (d *director) play(number int) error {
	f := d.Faults[number]
	struck := sync.OnceFunc(func() { d.struck(f) })
	defer struck()
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.pending--
		d.calm = d.present()
	}()
	if f.Action == scenario.Stale {
		select {
		case <-d.oldDisks[f.Epoch]:
		case <-d.ctx.Done():
		}
	}
	if !pause.For(d.ctx, time.Duration(f.After)) {
		return nil
	}
	victims, err := d.victims(f)
	if err != nil || len(victims) == 0 {
		return err
	}
	h, ends := d.begin(f, victims), time.Now().Add(f.Lasts(d.Chain))
	syncDelay := time.Duration(d.Chain.BlockTime) / 2
	err = each(victims, func(_ int, v *victim) error { return v.harm(f.Action, syncDelay, d.oldDisk(f.Epoch, v)) })
	struck()
	if err == nil && f.Action.Damages() {
		err = each(victims, func(i int, v *victim) error { return d.damage(number, i, v) })
	}
	if f.Action == scenario.Starve {
		starving, stop := context.WithDeadline(d.ctx, ends)
		defer stop()
		for _, v := range victims {
			d.busy.Go(func() { v.starve(starving) })
		}
	}
	if f.HitsHonest() {
		d.attack.Fault()
	}
	defer d.load.AskAgain() // before the fault stops being pending
	if err != nil || f.Action == scenario.Destroy || !d.endure(f, ends) {
		return err
	}
	return d.end(f.Epoch, h, victims)
}

// endure waits for the end of a fault, and reports false if the run ends first.
// A fault that was meant to outlast the scenario does not keep the run going.
func (d *director) endure(f scenario.Fault, ends time.Time) bool {
	select {
	case <-time.After(time.Until(ends)):
	case <-d.ctx.Done():
	case <-d.longPaid:
		d.mu.Lock()
		defer d.mu.Unlock()
		d.note("%s of epoch %d was ended %s early, a minute after the last payout", f.Action, f.Epoch, time.Until(ends).Round(time.Second))
	}
	return d.ctx.Err() == nil
}

// each does something to all the victims at once.
func each(victims []*victim, do func(int, *victim) error) error {
	errs := make([]error, len(victims))
	var all sync.WaitGroup
	for i, v := range victims {
		all.Go(func() { errs[i] = do(i, v) })
	}
	all.Wait()
	return errors.Join(errs...)
}

func names(victims []*victim) []string {
	list := make([]string, len(victims))
	for i, v := range victims {
		list[i] = v.Name
	}
	return list
}

// setHarms replaces the list, which the network's rule may still be reading.
func (d *director) setHarms(harms []*harm) {
	d.outage.harms = harms
	d.network.SetRule(d.outage.passes)
}

func (d *director) begin(f scenario.Fault, victims []*victim) *harm {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := &harm{f.Action, names(victims)}
	d.setHarms(append(slices.Clone(d.outage.harms), h))
	d.narrator.fault(d.now.height, f, h.nodes, f.Lasts(d.Chain))
	return h
}

func (d *director) end(epoch uint64, h *harm, victims []*victim) error {
	restarted := make([][]uint64, len(victims))
	err := each(victims, func(i int, v *victim) (err error) {
		restarted[i], err = v.heal(h.action, epoch)
		return err
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	d.setHarms(slices.DeleteFunc(slices.Clone(d.outage.harms), func(other *harm) bool { return other == h }))
	var back []string
	for i, v := range victims {
		if len(restarted[i]) > 0 {
			d.restarted(v, restarted[i])
		}
		if len(restarted[i]) > 0 || !h.action.Restarts() {
			back = append(back, v.Name)
		}
	}
	d.narrator.healed(d.now.height, h.action, back)
	return err
}

// restarted starts the clock of a recovery, and fires the trigger of each epoch
// whose faults had the node down. In an epoch that restarts an honest
// validator, the trigger waits for that restart.
func (d *director) restarted(v *victim, epochs []uint64) {
	if v.honest {
		var duties []duty
		for _, p := range d.disputes {
			duties = append(duties, p.duties()...)
		}
		d.recoveries = append(d.recoveries, newRecovery(slices.Max(epochs), v.Name, d.present(), duties))
	}
	for _, epoch := range epochs {
		restartsHonest := func(f scenario.Fault) bool {
			return f.Epoch == epoch && f.On != scenario.Restart && f.Action.Restarts() && f.HitsHonest()
		}
		if v.honest || !slices.ContainsFunc(d.Faults, restartsHonest) {
			d.fire(cue{epoch, scenario.Restart})
		}
	}
}

// victims turns a fault's names into nodes. Those already destroyed are left out.
func (d *director) victims(f scenario.Fault) ([]*victim, error) {
	var victims, cast []*victim
	if f.HitsReplica() {
		var err error
		if cast, err = d.casts[f.Epoch](); err != nil {
			return nil, err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, who := range f.Who {
		v := d.named(who)
		if v == nil {
			v = cast[who.Number]
		}
		if d.outage.destroyed(v.Name) {
			d.note("%s of epoch %d left out %s (%s), which is destroyed", f.Action, f.Epoch, who, v.Name)
		} else if !slices.Contains(victims, v) {
			victims = append(victims, v)
		}
	}
	return victims, nil
}

// castReplicas gives the replicas their names: the leader, then the followers in
// the order in which honest1 turns to them, with the destroyed ones last.
func (d *director) castReplicas() ([]*victim, error) {
	leader := leaderOf(d.survey())
	for ; leader < 0; leader = leaderOf(d.survey()) {
		if !pause.For(d.ctx, pollTime) {
			return nil, fmt.Errorf("no replica leads, so a fault cannot name them: %w", context.Cause(d.ctx))
		}
	}
	o := d.currentOutage()
	rank := map[*victim]int{}
	for i, r := range d.replicas {
		switch {
		case i == leader:
			rank[r] = -1
		case o.destroyed(r.Name):
			rank[r] = 1
		}
	}
	return slices.SortedStableFunc(slices.Values(d.replicas), func(a, b *victim) int { return rank[a] - rank[b] }), nil
}

func (d *director) currentOutage() outage {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.outage
}

// survey asks each replica about itself. The answer is nil from one that gives none.
func (d *director) survey() []*api.ReplicaResponse {
	ctx, cancel := context.WithTimeout(d.ctx, time.Second)
	defer cancel()
	o, answers := d.currentOutage(), make([]*api.ReplicaResponse, len(d.replicas))
	var asking sync.WaitGroup
	for i, r := range d.replicas {
		if o.runs(r.Name) {
			asking.Go(func() { answers[i], _ = d.direct.Pin(i).Replica(ctx) })
		}
	}
	asking.Wait()
	return answers
}

// leaderOf is the index of the replica that leads in the highest term, or -1.
func leaderOf(survey []*api.ReplicaResponse) int {
	leader := -1
	for i, r := range survey {
		if r.GetGateOpen() && r.Leader == r.Id && (leader < 0 || r.Term > survey[leader].Term) {
			leader = i
		}
	}
	return leader
}

// replaceDestroyed follows the runbook: if too few replicas are past their
// boot gates for the others to pass, each destroyed one is replaced by an empty one.
func (d *director) replaceDestroyed(o outage, survey []*api.ReplicaResponse) error {
	open := 0
	for i, r := range d.replicas {
		if survey[i] == nil && !o.destroyed(r.Name) {
			return nil // it may yet turn out to be enough
		}
		if survey[i].GetGateOpen() {
			open++
		}
	}
	if 2*open > len(d.replicas) {
		return nil
	}
	for _, r := range d.replicas {
		if replaced, err := r.replace(); err != nil {
			return err
		} else if replaced {
			d.replaced(r.Name, open)
		}
	}
	return nil
}

func (d *director) replaced(name string, open int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var harms []*harm
	for _, h := range d.outage.harms {
		if h.action == scenario.Destroy {
			h = &harm{h.action, slices.DeleteFunc(slices.Clone(h.nodes), func(n string) bool { return n == name })}
		}
		harms = append(harms, h)
	}
	d.setHarms(harms)
	d.calm = d.present()
	d.note("at block %d only %d replicas were past their boot gates, so the destroyed %s was replaced by an empty one", d.now.height, open, name)
	d.narrator.say(d.now.height, faults, "the boot gate cannot pass without %s, so an empty one takes its place", name)
}

func (d *director) oldDisk(epoch uint64, v *victim) string {
	return filepath.Join(d.scratch, fmt.Sprintf("%s-before-epoch%d", v.Name, epoch))
}

// keepOldDisks copies the disks to which the epoch's stale faults go back. It
// is called when the epoch opens: at the close of the one before, or at the start.
func (d *director) keepOldDisks(epoch uint64) {
	var victims []*victim
	for _, f := range d.Faults {
		if f.Epoch != epoch || f.Action != scenario.Stale {
			continue
		}
		for _, v := range d.mayHit(f) {
			if !slices.Contains(victims, v) {
				victims = append(victims, v)
			}
		}
	}
	if len(victims) == 0 || d.ctx.Err() != nil {
		return
	}
	d.busy.Go(func() {
		defer close(d.oldDisks[epoch])
		for _, v := range victims {
			d.fail(v.copyDisk(d.oldDisk(epoch, v)))
		}
	})
}
