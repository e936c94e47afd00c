package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/pace"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// GCPercent suits a process that sends thousands of requests a second. They would leave late while the collector ran.
// The mix needs no goroutine for each, and runs for long beside a large heap, so it gets less.
func (c Config) GCPercent() int {
	if !c.Crowded() && c.mixes() {
		return 150
	}
	return 400
}

// Load is a plan made ready for one run on one chain.
type Load struct {
	seed, tip uint64
	chain     chain.ID
	blockTime time.Duration
	director  *director
	crowdAt   []string // see Aim
	market    Market
	clock     *pace.Clock // for the phases
	faults    chan struct{}
	linger    chan struct{} // nil unless Run is to wait for it

	progress atomic.Pointer[Progress]
}

// Progress is how far a run has come.
type Progress struct {
	Height  uint64 `json:"height"`  // the highest block that any answer has shown
	Planned int    `json:"planned"` // requests of all kinds, but those in the background
	Saved   int    `json:"saved"`
	Refused int    `json:"refused"` // as replays and wrongly signed requests should be, or shed
	// Connected counts the requests that had a connection of their own. Diverted counts those that went
	// through a gateway instead, because this process could open no more files.
	Connected int `json:"connected"`
	Diverted  int `json:"diverted"`
	Late      int `json:"late"` // that left over 100 ms after they were due

	// SavedShare is that of the valid requests which were answered as saved, in the worst epoch.
	// SavedPerS is of the largest epoch, from when its first request was due until its last was answered.
	SavedShare float64 `json:"saved_share"`
	SavedPerS  float64 `json:"saved_per_s"`
	Sustained

	// Halves counts the epochs of which at least half of the requests have been sent.
	Halves uint64 `json:"-"`

	// Answered is the highest block that an answer has named.
	Answered uint64  `json:"-"`
	window   float64 // the share that has passed, of the game being played
}

// New writes the plan's script. The first accounts of g must be those that
// Accounts gives for the plan's seed.
func New(p Plan, g *genesis.Genesis) (*Load, error) {
	if err := p.Validate(); err != nil {
		return nil, err
	}
	if last := p.Accounts - 1; last >= len(g.Accounts) || g.Accounts[last].Key != chain.KeyOf(Secret(p.Seed, last)) {
		return nil, fmt.Errorf("the genesis does not fund %d users of seed %d; use the seed and accounts that made it", p.Accounts, p.Seed)
	}
	if len(p.Images) > 0 && !g.Constants.Kernel() && !p.AwaitsKernel {
		return nil, errors.New("the chain's guest is not the kernel, so it takes no applications")
	}
	l := &Load{
		seed: p.Seed, tip: p.Tip, chain: g.ID(), blockTime: time.Duration(g.Constants.BlockTime),
		director: newDirector(newAuthor(p, g)), faults: make(chan struct{}, 1), clock: new(pace.Clock),
	}
	if p.mixes() {
		nonces() // Otherwise the first moves would wait for them.
	}
	var start Progress
	for _, t := range l.tallies() {
		start.Planned += t.planned
	}
	l.progress.Store(&start)
	return l, nil
}

// tallies has an empty one for each epoch of the script. Call it before any request is released.
func (l *Load) tallies() []tally {
	all := make([]tally, len(l.director.script))
	for i, s := range l.director.script {
		all[i].planned = len(s.requests)
	}
	for i, phase := range l.director.author.Phases {
		all[i].planned += phase.moves()
	}
	return all
}

// AskAgain has the users who collect twice ask once more for all that they
// were paid. Call it when a fault ends.
func (l *Load) AskAgain() { wait.Wake(l.faults) }

// Linger keeps Run going until release is called, so that the users are still
// there after a fault that outlasts their last payout. Call it before Run.
func (l *Load) Linger() (release func()) {
	l.linger = make(chan struct{})
	return sync.OnceFunc(func() { close(l.linger) })
}

// Aim gives the addresses for a plan with own connections, if they are not those given to Run. Call it before Run.
func (l *Load) Aim(addrs []string) { l.crowdAt = addrs }

// GoBy gives the phases a clock that others share. Call it before Run.
func (l *Load) GoBy(c *pace.Clock) { l.clock = c }

// Progress may be called while Run runs.
func (l *Load) Progress() Progress { return *l.progress.Load() }

// Task is Progress for a progress bar.
func (l *Load) Task() (label string, share float64) {
	p := l.Progress()
	share = float64(p.Saved+p.Refused) / float64(p.Planned)
	if share < 1 {
		return "sending", share
	}
	return "waiting out the window", p.window
}

// loader is the shell around the director.
type loader struct {
	*Load
	writer   *record.Writer
	clients  []*client.Client // each starts at another replica
	crowd    *crowd           // nil unless some requests have their own connections
	gateways []gateway
	reader   *reader
	apps     *deployment // It is nil unless the plan has applications.
	senders  sync.WaitGroup
	answers  chan reply
	inFlight map[int]chan struct{} // closed once all that a user has sent is answered
	counts   Progress
	epochs   []tally // of the script
	meter    meter
	fail     context.CancelCauseFunc

	connected, diverted atomic.Int64 // as in Progress
}

type reply struct {
	dispatch
	receipt chain.Receipt
	due     time.Time
	late    time.Duration // that it left
	took    time.Duration // from when it was due
}

// Run sends the plan's requests to the replicas at addrs, starting in the
// epoch that is open, and adds them to the record in dir. It waits out any
// fault, and returns once its withdrawals are settled or ctx ends.
func (l *Load) Run(ctx context.Context, addrs []string, dir string, options ...client.Option) (err error) {
	r := &loader{Load: l, answers: make(chan reply, maxInFlight), inFlight: map[int]chan struct{}{}, counts: l.Progress()}
	plan, replicas, gateways := l.director.author.Plan, max(len(addrs), 1), 0
	if plan.Batched() {
		gateways = cmp.Or(plan.Gateways, defaultGateways)
	}
	for i := range replicas + gateways {
		c, err := client.Dial(slices.Concat(addrs[i%replicas:], addrs[:i%replicas]), append(options, client.InOrder())...)
		if err != nil {
			return err
		}
		defer c.Close()
		if i < replicas {
			r.clients = append(r.clients, c)
		} else {
			r.gateways = append(r.gateways, newGateway(c, plan.Config))
		}
	}
	r.epochs = l.tallies()
	if r.writer, err = record.Open(dir, record.Users); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.writer.Close()) }()
	r.reader = newReader(r.writer, r.clients[0], max(l.blockTime, readPause))
	defer r.finish()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.fail = cancel
	if err := r.deploy(ctx); err != nil {
		return err
	}
	if plan.Crowded() {
		targets := l.crowdAt
		if targets == nil {
			targets = addrs
		}
		if plan.OwnConnections && !plan.Spread {
			targets = targets[:1]
		}
		r.crowd = newCrowd(ctx, targets)
	}
	for _, g := range r.gateways {
		r.senders.Go(func() { r.gather(ctx, g) })
	}

	for i := range addrs {
		r.senders.Go(func() { r.reader.run(ctx, i) })
	}
	unbegun, blocks := make(chan struct{}), make(chan followed)
	r.senders.Go(func() { cancel(r.follow(ctx, unbegun, blocks)) })
	return r.direct(ctx, unbegun, blocks)
}

type followed struct {
	block  *chain.Block
	newest bool
}

// follow starts at the last close, which is never pruned. Every epoch before that one is paid.
// It closes unbegun if there is no block yet, so that requests which are due need not wait for the first.
func (r *loader) follow(ctx context.Context, unbegun chan<- struct{}, blocks chan<- followed) error {
	c := r.clients[0]
	status, err := c.Status(ctx)
	if err != nil {
		return fmt.Errorf("asking how the ledger stands: %w", err)
	}
	if status.ChainID() != r.chain {
		return fmt.Errorf("the replicas run chain %s, but the genesis is that of %s", status.Chain, r.chain)
	}
	if status.Height == 0 {
		close(unbegun)
	}
	open, err := c.Epoch(ctx, status.OpenEpoch)
	if err != nil {
		return fmt.Errorf("looking up epoch %d: %w", status.OpenEpoch, err)
	}
	var head uint64
	for b, err := range c.Follow(ctx, max(open.Epoch.GetOpened(), 2)-1, client.OnHead(func(h uint64) { head = h })) {
		if err != nil {
			return err
		}
		select {
		case blocks <- followed{b, b.Height >= head}:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (r *loader) direct(ctx context.Context, unbegun <-chan struct{}, blocks <-chan followed) error {
	fast := r.director.author.fast()
	if !fast {
		r.clock.Elapsed() // which starts it
	}
	var releases <-chan time.Time // nil until the newest block is known
	for d, linger := r.director, r.linger; !d.done() || linger != nil || len(r.faults) > 0; {
		select {
		case <-linger:
			linger = nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-r.faults:
			d.askAgain()
		case a := <-r.answers:
			r.count(a)
			for range len(r.answers) { // or slow releases would let in only one each
				r.count(<-r.answers)
			}
		case <-unbegun:
			if unbegun = nil; fast {
				releases = time.Tick(releaseEvery)
			}
		case <-releases:
			r.launchDue(ctx)
			r.publish()
		case f := <-blocks:
			maps.DeleteFunc(r.inFlight, func(_ int, answered chan struct{}) bool { return isClosed(answered) })
			own := d.follow(f.block)
			r.reader.follow(f.block, r.chain)
			if f.newest {
				r.launch(ctx, d.release())
				r.launch(ctx, d.schedule())
				r.launchDue(ctx)
				if releases == nil && fast {
					releases = time.Tick(releaseEvery)
				}
			}
			if f.newest || own > 0 { // An older block must not start the clock.
				r.measure(f.block, own)
			}
			r.counts.Height, r.counts.window = f.block.Height, min(float64(d.calendar.ticks)/float64(d.author.limits.Window), 1)
			r.publish()
		}
	}
	return nil
}

// launchDue launches what the phases' clock calls for.
func (r *loader) launchDue(ctx context.Context) {
	batch, shed := r.director.byTheClock(r.clock.Elapsed())
	r.launch(ctx, batch)
	for _, q := range shed {
		r.epochs[q.epoch-1].valid++
		r.meter.addWait(q.due, neverSave)
	}
	r.counts.Refused, r.counts.MovesShed = r.counts.Refused+len(shed), r.counts.MovesShed+len(shed)
}

// measure takes a block that holds so many of the load's moves.
func (r *loader) measure(b *chain.Block, own int) {
	if plan := &r.director.author.Plan; len(plan.Phases) > 0 {
		r.meter.addBlock(r.clock.Elapsed(), b.Time, own)
		r.counts.MovesSavedPerS, r.counts.MoveSaveP99MS = r.meter.lowestRate(plan.length()), r.meter.worstP99().Milliseconds()
	}
}

func (r *loader) publish() {
	r.counts.Halves, r.counts.Answered = max(r.counts.Halves, r.director.halves), r.director.answered
	r.counts.Connected, r.counts.Diverted = int(r.connected.Load()), int(r.diverted.Load())
	r.progress.Store(new(r.counts))
}

// finish waits for every call to return, since a late answer may name a block
// that the director never saw.
func (r *loader) finish() {
	r.senders.Wait()
	r.counts.MoveSaveP99MS = r.meter.worstP99().Milliseconds()
	for _, c := range r.clients {
		r.counts.Height = r.reader.saw(c.Height())
	}
	r.publish()
}

func (r *loader) count(a reply) {
	r.director.answer(a.request, a.receipt)
	if a.epoch > 0 {
		t := &r.epochs[a.epoch-1]
		r.counts.Late -= t.late
		t.add(a, time.Now())
		r.counts.Late += t.late
		r.counts.SavedShare, r.counts.SavedPerS = service(r.epochs)
		if r.director.author.PerS > 0 {
			r.keepSchedule(a.epoch, t)
		}
	}
	if a.request.due > 0 && slices.Contains([]role{withdrawal, deposit, transfer, call}, a.role) {
		if !a.receipt.Saved() {
			a.took = neverSave
		}
		r.meter.addWait(a.request.due, a.took)
	}
	switch {
	case a.role == background, a.role == collect:
	case a.role == replay:
		r.counts.Refused++
	case a.receipt.Saved():
		r.counts.Saved++
	case a.receipt.Reason != chain.Expired:
		r.counts.Refused++
	}
}

// keepSchedule follows an epoch whose requests were all released at once.
func (r *loader) keepSchedule(epoch int, t *tally) {
	if err := t.behind(); err != nil {
		r.fail(err)
	}
	if 2*t.answered >= t.planned {
		r.counts.Halves = max(r.counts.Halves, uint64(epoch))
	}
}

// launch sends each request of a batch when it is due. An overdraft waits for
// its sender's earlier requests, or it might be covered in their place. So does the
// replay of a fast exit, since it carries no quotes and might be saved in its place. Nothing
// waits for an overdraft, or a busy user could send only one a block.
func (r *loader) launch(ctx context.Context, batch []dispatch) {
	began, sends := time.Now(), make([]sending, len(batch))
	for i, d := range batch {
		if sends[i].dispatch = d; r.goesStraight(d.request) {
			continue
		}
		sends[i].earlier, sends[i].answered = r.inFlight[d.from], make(chan struct{})
		if d.role != overdraft {
			r.inFlight[d.from] = sends[i].answered
		}
	}
	released := time.Now() // once all are ready, which takes a while if there are many
	if len(batch) > 0 && batch[0].due > 0 {
		released = began // The phases' clock does not wait for that.
	}
	// Those that are not yet due are signed meanwhile, so that a crowd's cores are left for its handshakes.
	signers := min(mostCores(), 1+len(sends)/maxInFlight)
	for first := range signers {
		r.senders.Go(func() {
			for i := first; i < len(sends) && ctx.Err() == nil; i += signers {
				if sends[i].answered != nil && !r.awaitsApp(sends[i].request) {
					r.signed(&sends[i])
				}
			}
		})
	}
	// Every one of them runs, even once ctx has ended, since others may be waiting for it.
	r.senders.Go(func() {
		for i := range sends {
			due, straight := released.Add(sends[i].after), sends[i].answered == nil
			if early := time.Until(due); early > 0 && straight {
				wait.For(ctx, early+straightSlack)
			} else if early > 0 {
				wait.For(ctx, early)
			}
			if sends[i].due > r.clock.Elapsed() { // A clock that goes by ticks may have stood still.
				r.clock.Await(ctx, sends[i].due)
				due = time.Now()
			}
			if straight {
				r.sendStraight(ctx, sends[i].dispatch, due)
			} else {
				r.senders.Go(func() { r.send(ctx, &sends[i], due) })
			}
		}
	})
}
