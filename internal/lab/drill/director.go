package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// cue is one trigger of one epoch.
type cue struct {
	epoch   uint64
	trigger scenario.Trigger
}

// director follows the blocks and fires the scenario's triggers. It leaves what
// a trigger starts to its parts. The run's lock guards its fields.
type director struct {
	*runner
	censorship *censorship
	injector   *injector
	flooder    *flooder
	recoveries *recoveries
	roller     *roller

	listed  atomic.Int64 // the listings that have ended
	amended chain.Amended
	fired   map[cue]bool
	sales   sales
	cpu     [][]time.Duration // of each honest validator, as each epoch was settled
}

func newDirector(ctx context.Context, s *stage) *director {
	rn := newRun(ctx, s)
	d := &director{
		runner: rn, fired: map[cue]bool{},
		censorship: &censorship{runner: rn, changed: make(chan struct{})},
		flooder:    &flooder{runner: rn, floodEnds: map[uint64][]func(){}},
		recoveries: &recoveries{runner: rn},
	}
	d.injector = newInjector(rn, d.restarted, d.censorship.enforce)
	d.roller = &roller{injector: d.injector, ownThrough: record.EveryBlock}
	return d
}

// watch follows one replica directly. All are watched, so that no fault
// delays the news of a block.
func (d *director) watch(i int) error {
	for {
		// A replica that was away for long may come back without the blocks that it missed.
		if err := d.watchFrom(i, d.height()+1); !errors.Is(err, client.ErrPruned) || !wait.For(d.ctx, pollTime) {
			return err
		}
	}
}

func (d *director) watchFrom(i int, height uint64) error {
	for b, err := range d.direct.Pin(i).Follow(d.ctx, height, client.GameOnly()) {
		if err == nil {
			err = d.block(d.withEntries(i, b))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// withEntries fetches the whole of a block whose proofs the narrator will tell, or which
// may show what the honest side claims. For any other, the outcome is enough, and is far smaller.
func (d *director) withEntries(replica int, b *chain.Block) *chain.Block {
	if d.needsEntries(b) {
		for whole, err := range d.direct.Pin(replica).Follow(d.ctx, b.Height) {
			if err == nil {
				return whole
			}
		}
	}
	return b
}

func (d *director) needsEntries(b *chain.Block) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.disputes) == 0 || b.Height <= d.now.height {
		return false
	}
	p, changes := d.disputes[len(d.disputes)-1], b.Outcome.Game
	_, attacked := d.attack.Truth(p.Epoch)
	return p.game != nil && (len(changes.Proofs) > 0 && p.proofs < proofsTold || len(changes.Claims) > 0 && !p.knowsTruth && !attacked)
}

func (d *director) block(b *chain.Block) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if b.Height <= d.now.height {
		return nil
	}
	d.now = moment{b.Height, time.Now()}
	if b.Tick {
		d.clock.Tick()
	}
	d.injector.account(b.Height)
	d.censorship.impose(b, d.injector.outage.holdsDown())
	d.followAmendments(b)
	d.narrator.sold(b, &d.sales, d.flow == nil)
	if d.flow != nil {
		d.followFlow(b)
	} else if err := d.followEpochs(b); err != nil {
		return err
	}
	d.censorship.enforce()
	d.narrator.show(b.Height, d.scene())
	return nil
}

// followEpochs takes the next block of an hourly chain.
func (d *director) followEpochs(b *chain.Block) error {
	for _, p := range d.disputes {
		if p.settled == 0 {
			if err := d.advance(p, b); err != nil {
				return fmt.Errorf("block %d does not fit the game: %w", b.Height, err)
			}
		}
	}
	if c := b.Outcome.Closed; c != nil && c.Epoch <= uint64(d.Epochs) {
		p := newDispute(d.Chain, b)
		d.disputes = append(d.disputes, p)
		d.narrator.closed(b.Height, p)
		d.injector.keepOldDisks(c.Epoch + 1)
		d.fire(cue{c.Epoch, scenario.Close})
	}
	if c := b.Outcome.Closed; c != nil && c.Epoch > uint64(d.Epochs) && c.Withdrawals > 0 && d.Load.Background == 0 && d.sybils == nil {
		d.note("%d withdrawals did not fit the scenario's epochs, and were saved in epoch %d", c.Withdrawals, c.Epoch)
	}
	return nil
}

// advance takes an epoch through a block.
func (d *director) advance(p *dispute, b *chain.Block) error {
	if span, ok := d.attack.Truth(p.Epoch); ok && !p.knowsTruth {
		p.truth, p.knowsTruth = span, true
	}
	for _, e := range b.Entries {
		claim, ok := e.Move.(chain.Claim)
		if ok && claim.Epoch == p.Epoch && slices.Contains(d.layout.Owners, e.Sender) {
			p.truth, p.knowsTruth = claim.Span, true
		}
	}
	if err := p.follow(b); err != nil {
		return err
	}
	d.narrator.played(b, p, d.genesis.Program)
	d.recoveries.discharge(p, b)
	for _, trigger := range p.reached() {
		d.fire(cue{p.Epoch, trigger})
	}
	if many := (cue{p.Epoch, scenario.Games500}); d.awaited(many) && p.peaked(b.Tick, d.attack.Paths(p.Epoch, lastParting(d.Chain))) {
		d.note("games_500 fired in epoch %d with %d honest nodes under dispute", p.Epoch, p.peak)
		d.fire(many)
	}
	if p.confirmed == b.Height {
		d.excuseProof(p.Epoch, p)
	}
	if p.confirmed > 0 {
		p.game = nil
	}
	if p.settled > 0 {
		d.settle(p.Epoch)
	}
	return nil
}

// excuseProof fires step_proof at a confirmation, if the liars of the scenario's epoch came too late to reach one.
func (d *director) excuseProof(epoch uint64, p *dispute) {
	if proof := (cue{epoch, scenario.StepProof}); d.awaited(proof) && cutShort(epoch, d.Attacks, p.tally().lies) {
		d.note("step_proof fired at the confirmation of epoch %d, whose dispute was decided before any proof", p.Epoch)
		d.fire(proof)
	}
}

// cutShort reports whether liars who meant to play on to a proof were beaten
// before they got there because they came late. Any others must reach one. Of a
// group that walks away, the last of several claims is played to the end.
func cutShort(epoch uint64, groups []attack.Group, falseClaims int) bool {
	beaten := false
	for _, g := range groups {
		walks := slices.Contains(g.Tactics, attack.WalkAway)
		switch {
		case g.Epoch != epoch:
		case g.Start >= attack.MidWindow || g.Timing != attack.AtOnce:
			beaten = beaten || !walks || falseClaims > 1
		case !walks:
			return false
		}
	}
	return beaten && falseClaims > 0
}

func (d *director) settle(epoch uint64) {
	d.flooder.endEpoch(epoch)
	d.censorship.endEpoch(epoch)
	var cpu []time.Duration
	for _, v := range d.honest {
		cpu = append(cpu, v.Usage().CPU)
	}
	d.cpu = append(d.cpu, cpu)
}

// cues lists what the scenario's censors, faults and floods wait for.
func (d *director) cues() []cue {
	var cues []cue
	for _, c := range d.Censors {
		cues = append(cues, cue{c.Epoch, c.On})
	}
	for _, f := range d.Faults {
		cues = append(cues, cue{f.Epoch, f.On})
	}
	for _, f := range d.Floods {
		cues = append(cues, cue{f.Epoch, f.On})
	}
	return slices.DeleteFunc(cues, func(c cue) bool { return c.trigger == scenario.Clock })
}

// awaited reports whether something waits for a trigger that has not fired.
func (d *director) awaited(c cue) bool { return !d.fired[c] && slices.Contains(d.cues(), c) }

// fire starts whatever waits for a trigger, the first time only.
func (d *director) fire(c cue) {
	if d.fired[c] || d.ctx.Err() != nil {
		return
	}
	d.fired[c] = true
	for _, plan := range d.Censors {
		if (cue{plan.Epoch, plan.On}) == c {
			d.censorship.start(plan)
		}
	}
	for i, f := range d.Faults {
		if (cue{f.Epoch, f.On}) == c {
			d.injector.start(i)
		}
	}
	for i, f := range d.Floods {
		if (cue{f.Epoch, f.On}) == c {
			d.flooder.start(i, f)
		}
	}
}

// restarted starts the clock of a recovery, and fires the trigger of each epoch
// whose faults had the node down. In an epoch that restarts an honest
// validator, the trigger waits for that restart.
func (d *director) restarted(v *victim, epochs []uint64) {
	if v.honest {
		d.recoveries.start(slices.Max(epochs), v.Name, v.takeFaults())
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

func (d *director) fireLoadCues() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for closed := range uint64(len(d.disputes) + 1) {
		d.fire(cue{closed + 1, scenario.LoadStart})
	}
	if sent := d.load.Progress(); d.flow != nil && 2*(sent.Saved+sent.Refused) >= sent.Planned {
		d.fire(cue{1, scenario.LoadHalf})
	}
	for epoch := range d.load.Progress().Halves {
		d.fire(cue{epoch + 1, scenario.LoadHalf})
	}
}
