package drill

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// cue is one trigger of one epoch.
type cue struct {
	epoch   uint64
	trigger scenario.Trigger
}

// director plays a scenario's censors and faults. It hears of every block and
// of every honest offer, fires the triggers, and keeps the figures that
// only someone who caused the trouble can know.
type director struct {
	*stage
	ctx  context.Context // of the run
	stop context.CancelCauseFunc
	busy sync.WaitGroup // faults and copies of disks

	heldAtStart atomic.Int32 // honest claims that wait for the liars' head start

	mu       sync.Mutex
	now      moment
	disputes []*dispute // of the epochs that have closed, from the first
	fired    map[cue]bool
	full     map[uint64]bool // the heights of the blocks that were not ticks
	notes    []string

	censors []*censor
	held    int           // honest offers that wait at a tap
	changed chan struct{} // closed when a hold may have ended
	imposed []uint64

	outage     outage
	pending    int    // faults that have fired and not ended
	striking   int    // those of them that are about to hit an honest validator
	calm       moment // when the last of them ended
	allPaid    sync.Once
	paid       chan struct{} // closed once every epoch has been paid
	longPaid   chan struct{} // and a while later
	casts      map[uint64]func() ([]*victim, error)
	oldDisks   map[uint64]chan struct{} // closed once the epoch's stale disks are copied
	recoveries []*recovery
	replayed   uint32 // epochs, the most in one recovery
	damaged    []Damage
	cpu        [][]time.Duration // of each honest validator, as each epoch was settled
	acting     []string          // the clients who have more to do

	stopStuffing func()
	freeWait     uint64 // blocks
	sales        sales

	flooding  int                 // floods that have started and not ended
	floodEnds map[uint64][]func() // of those that last until an epoch is paid
	floods    []FloodReport

	// These are supervise's alone.
	wholeArchives     int
	sampled, saved    int
	savedAt, diskPeak uint64
	lags              []time.Duration
}

// fail ends the run, unless err is nil or the run has ended already.
func (d *director) fail(err error) {
	if err != nil {
		d.stop(err)
	}
}

func (d *director) present() moment { return moment{d.now.height, time.Now()} }

// watch follows one replica directly. All are watched, so that no fault
// delays the news of a block.
func (d *director) watch(i int) error {
	for b, err := range d.direct.Pin(i).Follow(d.ctx, 1, client.GameOnly()) {
		if err == nil {
			err = d.block(d.withWitnesses(i, b))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// withWitnesses fetches the whole of a block whose proofs the narrator will tell.
// For any other, the outcome is enough, and is far smaller.
func (d *director) withWitnesses(replica int, b *chain.Block) *chain.Block {
	if proofs := b.Outcome.Game.Proofs; len(proofs) > 0 && d.tellsProofs(proofs[0].Epoch) {
		for whole, err := range d.direct.Pin(replica).Follow(d.ctx, b.Height) {
			if err == nil {
				return whole
			}
		}
	}
	return b
}

func (d *director) tellsProofs(epoch uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return epoch <= uint64(len(d.disputes)) && d.disputes[epoch-1].proofs < proofsTold
}

func (d *director) block(b *chain.Block) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if b.Height <= d.now.height {
		return nil
	}
	d.now = moment{b.Height, time.Now()}
	if !b.Outcome.Tick {
		d.full[b.Height] = true
	}
	d.impose(b)
	d.narrator.sold(b, &d.sales)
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
		d.keepOldDisks(c.Epoch + 1)
		d.fire(cue{c.Epoch, scenario.Close})
	}
	if c := b.Outcome.Closed; c != nil && c.Epoch > uint64(d.Epochs) && c.Withdrawals > 0 && d.Load.Background == 0 && d.sybils == nil {
		d.note("%d withdrawals did not fit the scenario's epochs, and were saved in epoch %d", c.Withdrawals, c.Epoch)
	}
	d.enforce()
	d.narrator.show(b.Height, d.scene())
	return nil
}

// impose charges a block to the censors, and notes whether the scenario kept
// every honest validator out of it.
func (d *director) impose(b *chain.Block) {
	imposed := d.outage.holdsDown() || d.heldAtStart.Load() > 0
	for _, c := range d.censors {
		imposed = c.endBlock(b.Outcome.Tick, d.waiting()) || imposed
	}
	if imposed && d.Validators.Honest > 0 {
		d.imposed = append(d.imposed, b.Height)
	}
}

// waiting reports whether an honest move that is due is being held back.
func (d *director) waiting() bool {
	return d.held > 0 && slices.ContainsFunc(d.disputes, func(p *dispute) bool { return p.settled == 0 && len(p.duties()) > 0 })
}

// advance takes an epoch through a block.
func (d *director) advance(p *dispute, b *chain.Block) error {
	if span, ok := d.attack.Truth(p.Epoch); ok && !p.knowsTruth {
		p.truth, p.knowsTruth = span, true
	}
	if err := p.follow(b); err != nil {
		return err
	}
	d.narrator.played(b, p, d.genesis.Program)
	d.discharge(p, b)
	for _, trigger := range p.reached() {
		d.fire(cue{p.Epoch, trigger})
	}
	if many := (cue{p.Epoch, scenario.Games500}); d.awaited(many) && p.peaked(b.Outcome.Tick, d.attack.Paths(p.Epoch, lastParting(d.Chain))) {
		d.note("games_500 fired in epoch %d with %d honest nodes under dispute", p.Epoch, p.peak)
		d.fire(many)
	}
	if proof := (cue{p.Epoch, scenario.StepProof}); p.confirmed == b.Height && d.awaited(proof) && cutShort(p.Epoch, d.Attacks, p.tally().lies) {
		d.note("step_proof fired at the confirmation of epoch %d, whose dispute was decided before any proof", p.Epoch)
		d.fire(proof)
	}
	if p.confirmed > 0 {
		p.game = nil
	}
	if p.settled > 0 {
		d.settle(p)
	}
	return nil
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
		case g.Start == attack.MidWindow || g.Start == attack.LastBlock || g.Timing != attack.AtOnce:
			beaten = beaten || !walks || falseClaims > 1
		case !walks:
			return false
		}
	}
	return beaten && falseClaims > 0
}

// discharge credits the recoveries with what a block did for an epoch.
func (d *director) discharge(p *dispute, b *chain.Block) {
	for _, r := range d.recoveries {
		if r.open == 0 {
			continue
		}
		for _, done := range dutiesDone(&b.Outcome) {
			r.discharge(done, d.now)
		}
		if p.claimed() {
			r.discharge(claimDuty(p.Epoch), d.now)
		}
		if p.confirmed == b.Height {
			r.waive(p.Epoch, d.now)
		}
	}
}

func (d *director) settle(p *dispute) {
	for _, end := range d.floodEnds[p.Epoch] {
		end()
	}
	d.censors = slices.DeleteFunc(d.censors, func(c *censor) bool {
		if c.Epoch == p.Epoch {
			d.note("the %s censor of epoch %d spent %d of its %d ticks", c.Pattern, c.Epoch, c.spent, c.budget)
		}
		return c.Epoch == p.Epoch
	})
	var cpu []time.Duration
	for _, v := range d.honest {
		cpu = append(cpu, v.Usage().CPU)
	}
	d.cpu = append(d.cpu, cpu)
}

func (d *director) note(format string, args ...any) {
	d.notes = append(d.notes, fmt.Sprintf(format, args...))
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
	return cues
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
			d.startCensor(plan)
		}
	}
	for i, f := range d.Faults {
		if (cue{f.Epoch, f.On}) == c {
			if d.pending++; strikesAtOnce(f) {
				d.striking++
			}
			d.busy.Go(func() { d.fail(d.play(i)) })
		}
	}
	for i, f := range d.Floods {
		if (cue{f.Epoch, f.On}) == c {
			d.startFlood(i, f)
		}
	}
}

func (d *director) startCensor(plan scenario.Censor) {
	p := d.disputes[plan.Epoch-1]
	if p.settled > 0 {
		d.note("the %s censor of epoch %d started after its last payout, and had nothing to hold back", plan.Pattern, plan.Epoch)
		return
	}
	c := newCensor(plan, d.Chain, p.windowLeft())
	d.censors = append(d.censors, c)
	d.narrator.say(d.now.height, attackers, "censors fill the blocks and hold back honest moves: %d ticks, %s", c.budget, c.Pattern)
	d.enforce()
}

// enforce brings the taps and the stuffing in line with the censors.
func (d *director) enforce() {
	close(d.changed)
	d.changed = make(chan struct{})
	d.stuff()
}

func (d *director) stuff() {
	d.stuffer.Fill(d.Stuffing.Blocks || slices.ContainsFunc(d.censors, func(c *censor) bool { return c.censors(d.waiting()) }))
}

// pass is called with each honest offer. It returns when the censors let that
// go on to the ledger.
func (d *director) pass(ctx context.Context, names []chain.Name) (moment, error) {
	d.giveHeadStart(names)
	d.letTriggersAct(ctx, names)
	d.mu.Lock()
	defer d.mu.Unlock()
	holds := func() bool { return slices.ContainsFunc(d.censors, (*censor).holds) }
	held := holds()
	for _, name := range names {
		if name.Kind == chain.KindClaim {
			d.claimShown(name.Node, held)
		}
	}
	for ; held && ctx.Err() == nil; held = holds() {
		changed := d.changed
		d.held++
		d.stuff()
		d.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		d.mu.Lock()
		d.held--
	}
	if held {
		return never, ctx.Err()
	}
	return d.present(), nil
}

// giveHeadStart holds an honest claim until the liars who are to claim first have
// sent theirs, but no longer than a move is allowed.
func (d *director) giveHeadStart(names []chain.Name) {
	blockTime := time.Duration(d.Chain.BlockTime)
	deadline := time.Now().Add(blockTime * time.Duration(d.Chain.TicksPerMove))
	for _, name := range names {
		if name.Kind != chain.KindClaim || !d.attack.Racing(name.Node.Epoch) {
			continue
		}
		d.heldAtStart.Add(1)
		for d.attack.Racing(name.Node.Epoch) && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(min(blockTime/4, 25*time.Millisecond)) // for their claim to reach the leader
		d.heldAtStart.Add(-1)
	}
}

// delivered is called with the name of each honest move whose body has gone to the leader.
func (d *director) delivered(name chain.Name) {
	if name.Kind == chain.KindClaim {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.claimShown(name.Node, true)
	}
}

// claimShown learns the truth from an honest claim. That counts as sent once its
// body has left, or a censor holds its offer. It waits a little for the epoch's
// close, in case the validator heard of it first.
func (d *director) claimShown(claim chain.Node, sent bool) {
	for range 100 {
		if claim.Epoch > uint64(d.Epochs) {
			return
		}
		if claim.Epoch <= uint64(len(d.disputes)) {
			p := d.disputes[claim.Epoch-1]
			p.truth, p.knowsTruth = claim.Span, true
			if sent {
				d.fire(cue{claim.Epoch, scenario.ClaimSent})
			}
			return
		}
		d.mu.Unlock()
		time.Sleep(10 * time.Millisecond)
		d.mu.Lock()
	}
}

// answered is called with the duties that a leader has had on offer, and since when.
func (d *director) answered(waited map[duty]moment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.recoveries {
		for duty, since := range waited {
			r.discharge(duty, since)
		}
	}
}

// wasFull reports whether the block at a height is known not to be a tick.
func (d *director) wasFull(height uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.full[height]
}
