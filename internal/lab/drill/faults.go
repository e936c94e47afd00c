package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// injector plays the scenario's faults, each on a goroutine of its own. The run's lock guards its fields.
type injector struct {
	*runner
	// These two are called with the lock held: when a fault's end has started a
	// process again, and when a fault that was to strike at once has done so.
	onRestart func(v *victim, epochs []uint64)
	onStrike  func()

	casts    map[uint64]func() ([]*victim, error) // for each epoch, which replica has which name
	oldDisks map[uint64]chan struct{}             // closed once the epoch's stale disks are copied

	outage   outage
	pending  int    // faults that have fired and not ended
	striking int    // those of them that are about to hit an honest validator
	calm     moment // when the last of them ended
	damaged  []Damage

	hindrances hindrances
	faulted    []uint64 // This is as in record.Note.
	faulting   bool     // A fault has troubled the honest validators since the last block, even if it has ended.
}

// account notes whether a fault troubled the honest validators before a block. It is called with the lock held.
func (in *injector) account(height uint64) {
	if in.faulting {
		in.faulted = append(in.faulted, height)
	}
	in.faulting = in.outage.troublesHonest()
}

// noteLeader reports whether a survey shows a leader, and tells of any new one.
func (in *injector) noteLeader(survey []*api.ReplicaResponse) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	now, leader := time.Now(), leaderOf(survey)
	var open []string
	for i, r := range in.replicas {
		if survey[i].GetGateOpen() {
			open = append(open, r.Name)
		}
	}
	if !in.outage.hasMajority(open) {
		in.hindrances.unable = now
	}
	if leader < 0 || survey[leader].Term < in.lastTerm {
		return false
	}
	term := survey[leader].Term
	if leader != in.leader || in.firstTerm == 0 {
		in.narrator.say(survey[leader].Height, ledger, "%s leads the ledger", in.replicas[leader].Name)
	}
	if in.firstTerm > 0 && term > in.lastTerm {
		in.hindrances.elected(now)
		in.hindrances.depose(in.replicas[in.leader].Name)
	}
	in.leader, in.firstTerm, in.lastTerm, in.hindrances.led = leader, cmp.Or(in.firstTerm, term), term, now
	in.noteHindrance()
	return true
}

func (in *injector) noteHindrance() {
	in.hindrances.follow(in.outage, in.replicas[in.leader].Name, time.Now())
}

func newInjector(rn *runner, onRestart func(*victim, []uint64), onStrike func()) *injector {
	in := &injector{
		runner: rn, onRestart: onRestart, onStrike: onStrike, hindrances: hindrances{blockTime: time.Duration(rn.Chain.BlockTime)},
		casts: map[uint64]func() ([]*victim, error){}, oldDisks: map[uint64]chan struct{}{},
	}
	for _, f := range rn.Faults {
		in.casts[f.Epoch], in.oldDisks[f.Epoch] = sync.OnceValues(in.castReplicas), make(chan struct{})
	}
	return in
}

// start begins one of the scenario's faults. It is called with the lock held.
func (in *injector) start(number int) {
	in.pending++
	if strikesAtOnce(in.Faults[number]) {
		in.striking++
	}
	in.busy.Go(func() { in.fail(in.play(number)) })
}

// play carries out one of the scenario's faults, from its trigger to its end.
func (in *injector) play(number int) error {
	f := in.Faults[number]
	struck := sync.OnceFunc(func() { in.struck(f) })
	defer struck()
	defer in.finished()
	if f.Action == scenario.Stale {
		select {
		case <-in.oldDisks[f.Epoch]:
		case <-in.ctx.Done():
		}
	}
	if !in.clock.Await(in.ctx, in.clock.Elapsed()+time.Duration(f.After)) {
		return nil
	}
	victims, err := in.victims(f)
	if err != nil || len(victims) == 0 {
		return err
	}
	h, ends, reading := in.begin(f, victims), time.Now().Add(f.Lasts(in.Chain)), in.clock.Elapsed()+f.Lasts(in.Chain)
	for _, v := range victims {
		if f.Action == scenario.SlowDisk || f.Action.Hangs() {
			defer v.disk.begin(f)() // It ends even if the run does, so that the node can stop.
		}
	}
	err = each(victims, func(_ int, v *victim) error {
		if f.Action == scenario.NextKey {
			return in.nameNextKey(number, v, struck)
		}
		if f.Action.Rekeys() && v.honest {
			return in.replacePlayingKey(number, v, struck)
		}
		if f.Action.Rekeys() {
			if err := in.rekey(v, f.Action); err != nil {
				return err
			}
		}
		return v.harm(f.Action, in.oldDisk(f.Epoch, v))
	})
	struck()
	if err == nil && f.Action.Damages() {
		err = each(victims, func(i int, v *victim) error { return in.damage(number, i, v) })
	}
	if f.Action == scenario.Starve {
		starving, stop := context.WithDeadline(in.ctx, ends)
		defer stop()
		for _, v := range victims {
			in.busy.Go(func() { v.starve(starving) })
		}
	}
	if f.HitsHonest() {
		in.attack.Fault()
	}
	defer in.load.AskAgain() // before the fault stops being pending
	if err != nil || f.Action == scenario.Destroy || !in.endure(f, ends, reading) {
		return err
	}
	return in.end(f.Epoch, h, victims)
}

func (in *injector) finished() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.pending--
	in.calm = in.present()
}

// endure waits for the end of a fault, by the real clock and then by the scenario's, and reports false if the run ends first.
// A fault that was meant to outlast the scenario does not keep the run going.
func (in *injector) endure(f scenario.Fault, ends time.Time, reading time.Duration) bool {
	var paid <-chan struct{}
	if f.UntilPaid {
		paid = in.paid
	}
	select {
	case <-paid:
	case <-time.After(time.Until(ends)):
		if f.UntilPaid {
			in.fail(fmt.Errorf("the epochs were not all paid in the %s for which %s lasted", f.Lasts(in.Chain), f.Action))
		}
		in.clock.Await(in.ctx, reading)
	case <-in.ctx.Done():
	case <-in.longPaid:
		in.mu.Lock()
		defer in.mu.Unlock()
		in.note("%s of epoch %d was ended %s early, a minute after the last payout", f.Action, f.Epoch, time.Until(ends).Round(time.Second))
	}
	return in.ctx.Err() == nil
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
func (in *injector) setHarms(harms []*harm) {
	before := in.outage
	in.outage.harms = harms
	in.hindrances.changed(before, in.outage, in.replicas[in.leader].Name)
	in.faulting = in.faulting || in.outage.troublesHonest()
	in.noteHindrance()
	in.clock.RunFree(slices.ContainsFunc(in.outage.replicas, in.outage.unsound))
	in.network.SetRule(in.outage.passes)
}

func (in *injector) begin(f scenario.Fault, victims []*victim) *harm {
	in.mu.Lock()
	defer in.mu.Unlock()
	h := &harm{f.Action, names(victims)}
	in.setHarms(append(slices.Clone(in.outage.harms), h))
	in.narrator.fault(in.now.height, f, h.nodes, f.Lasts(in.Chain))
	return h
}

func (in *injector) end(epoch uint64, h *harm, victims []*victim) error {
	restarted := make([][]uint64, len(victims))
	err := each(victims, func(i int, v *victim) (err error) {
		restarted[i], err = v.heal(h.action, epoch)
		return err
	})
	in.mu.Lock()
	defer in.mu.Unlock()
	in.setHarms(slices.DeleteFunc(slices.Clone(in.outage.harms), func(other *harm) bool { return other == h }))
	var back []string
	for i, v := range victims {
		if len(restarted[i]) > 0 {
			in.onRestart(v, restarted[i])
		}
		if len(restarted[i]) > 0 || !h.action.Restarts() {
			back = append(back, v.Name)
		}
	}
	in.narrator.healed(in.now.height, h.action, back)
	return err
}

// victims turns a fault's names into nodes. Those already destroyed are left out.
func (in *injector) victims(f scenario.Fault) ([]*victim, error) {
	var victims, cast []*victim
	if f.HitsReplica() {
		var err error
		name := in.casts[f.Epoch]
		if f.On == scenario.Clock {
			name = in.castReplicas
		}
		cast, err = name()
		if err != nil {
			return nil, err
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, who := range f.Who {
		v := in.named(who)
		if v == nil {
			v = cast[who.Number]
		}
		if in.outage.destroyed(v.Name) {
			in.note("%s of epoch %d left out %s (%s), which is destroyed", f.Action, f.Epoch, who, v.Name)
		} else if !slices.Contains(victims, v) {
			victims = append(victims, v)
		}
	}
	return victims, nil
}

// castReplicas gives the replicas their names: the leader, then the followers in
// the order of their ids, with the destroyed ones last.
func (in *injector) castReplicas() ([]*victim, error) {
	leader := leaderOf(in.survey())
	for ; leader < 0; leader = leaderOf(in.survey()) {
		if !wait.For(in.ctx, pollTime) {
			return nil, fmt.Errorf("no replica leads, so a fault cannot name them: %w", context.Cause(in.ctx))
		}
	}
	o := in.currentOutage()
	rank := map[*victim]int{}
	for i, r := range in.replicas {
		switch {
		case i == leader:
			rank[r] = -1
		case o.destroyed(r.Name):
			rank[r] = 1
		}
	}
	return slices.SortedStableFunc(slices.Values(in.replicas), func(a, b *victim) int { return rank[a] - rank[b] }), nil
}

func (in *injector) currentOutage() outage {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.outage
}

// survey asks each replica about itself. The answer is nil from one that gives none.
func (in *injector) survey() []*api.ReplicaResponse {
	ctx, cancel := context.WithTimeout(in.ctx, time.Second)
	defer cancel()
	o, answers := in.currentOutage(), make([]*api.ReplicaResponse, len(in.replicas))
	var asking sync.WaitGroup
	for i, r := range in.replicas {
		if o.runs(r.Name) {
			asking.Go(func() { answers[i], _ = in.direct.Pin(i).Replica(ctx) })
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
func (in *injector) replaceDestroyed(o outage, survey []*api.ReplicaResponse) error {
	open := 0
	for i, r := range in.replicas {
		if survey[i] == nil && !o.destroyed(r.Name) {
			return nil // it may yet turn out to be enough
		}
		if survey[i].GetGateOpen() {
			open++
		}
	}
	if 2*open > len(in.replicas) {
		return nil
	}
	for _, r := range in.replicas {
		if replaced, err := r.replace(); err != nil {
			return err
		} else if replaced {
			in.replaced(r.Name, open)
		}
	}
	return nil
}

func (in *injector) replaced(name string, open int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	var harms []*harm
	for _, h := range in.outage.harms {
		if h.action == scenario.Destroy {
			h = &harm{h.action, slices.DeleteFunc(slices.Clone(h.nodes), func(n string) bool { return n == name })}
		}
		harms = append(harms, h)
	}
	in.setHarms(harms)
	in.calm = in.present()
	in.note("at block %d only %d replicas were past their boot gates, so the destroyed %s was replaced by an empty one", in.now.height, open, name)
	in.narrator.say(in.now.height, faults, "the boot gate cannot pass without %s, so an empty one takes its place", name)
}

func (in *injector) oldDisk(epoch uint64, v *victim) string {
	return filepath.Join(in.scratch, fmt.Sprintf("%s-before-epoch%d", v.Name, epoch))
}

// keepOldDisks copies the disks to which the epoch's stale faults go back. It
// is called when the epoch opens: at the close of the one before, or at the start.
func (in *injector) keepOldDisks(epoch uint64) {
	var victims []*victim
	for _, f := range in.Faults {
		if f.Epoch != epoch || f.Action != scenario.Stale {
			continue
		}
		for _, v := range in.mayHit(f) {
			if !slices.Contains(victims, v) {
				victims = append(victims, v)
			}
		}
	}
	if len(victims) == 0 || in.ctx.Err() != nil {
		return
	}
	in.busy.Go(func() {
		defer close(in.oldDisks[epoch])
		for _, v := range victims {
			in.fail(v.copyDisk(in.oldDisk(epoch, v)))
		}
	})
}

// struck follows the harm that a fault does, or its failure to do any.
func (in *injector) struck(f scenario.Fault) {
	if strikesAtOnce(f) {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.striking--
		in.onStrike()
	}
}

// strikesAtOnce reports whether a fault is to hit an honest validator in the
// very block that fires its trigger.
func strikesAtOnce(f scenario.Fault) bool { return f.HitsHonest() && f.After == 0 }
